package oracle

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/workload"
)

// An epoch is the setup, or the calls of run between two barriers. A client may cache its changes until a barrier, so a read has
// one right result only if no other rank changes its object in its epoch, and the earlier changes of different ranks commute.

// maximumModelWork limits the extents that the model of one execution visits.
const maximumModelWork = 1 << 25

// severalRanks is the value of a rankSet with more than one member.
const severalRanks = -1

func init() { workload.RegisterResultChecker(newRunModel) }

// runModel applies a sequentialModel to the calls of setup and run. After changes that do not commute, it predicts nothing.
type runModel struct {
	*sequentialModel
	rankCount int
	isInRun   bool
	work      int
	// arrivalCounts has the number of ranks that have entered each barrier, and barrierCounts that of the barriers of each rank.
	arrivalCounts []int
	barrierCounts map[int]int
	// The other fields describe the current epoch. nameChanges has the paths that calls change, and subtreeChanges their ancestors too.
	nameChanges, subtreeChanges rankSets[string]
	// contentChanges has the files that calls write or truncate, and truncations those that they truncate.
	contentChanges, truncations rankSets[*modelObject]
	writes                      map[*modelObject][]writtenRange
}

// rankSets holds a rank or severalRanks for each key that has any.
type rankSets[K comparable] map[K]int

func (s rankSets[K]) addRank(key K, rank int) {
	if s.hasOtherRank(key, rank) {
		rank = severalRanks
	}
	s[key] = rank
}

func (s rankSets[K]) hasOtherRank(key K, rank int) bool {
	member, hasMember := s[key]
	return hasMember && member != rank
}

type writtenRange struct {
	rank       int
	start, end int64
}

func newRunModel(rankCount int) workload.ResultChecker {
	m := &runModel{sequentialModel: newSequentialModel(new(snapshot), nil), rankCount: rankCount, barrierCounts: map[int]int{}}
	m.beginEpoch()
	return m
}

// beginEpoch forgets the data of the files in which the writes of two ranks have overlapped.
func (m *runModel) beginEpoch() {
	for file, writes := range m.writes {
		slices.SortFunc(writes, func(first, second writtenRange) int { return cmp.Compare(first.start, second.start) })
		farthest := writes[0]
		for _, write := range writes[1:] {
			file.hasUnknownData = file.hasUnknownData || write.start < farthest.end && write.rank != farthest.rank
			if write.end > farthest.end {
				farthest = write
			}
		}
	}
	m.nameChanges, m.subtreeChanges = rankSets[string]{}, rankSets[string]{}
	m.contentChanges, m.truncations, m.writes = rankSets[*modelObject]{}, rankSets[*modelObject]{}, map[*modelObject][]writtenRange{}
}

func (m *runModel) EndSetup() {
	m.isInRun = true
	m.beginEpoch()
}

func (m *runModel) BeginCall(rank int, call *record.Call) {
	if call.Name == "barrier" && m.isInRun {
		m.enterBarrier(rank)
	}
	if m.hasDeviated {
		return
	}
	file := m.objects[call.FileID]
	switch call.Name {
	case "checkpoint": // The model does not follow the calls of the library.
		m.hasDeviated = true
	case "mkdir", "rmdir", "unlink":
		m.addNameChange(rank, call.Path)
	case "rename":
		m.addNameChange(rank, call.Path)
		m.addNameChange(rank, call.NewPath)
	case "create":
		m.addNameChange(rank, call.Path)
		m.addTruncation(rank, m.findObject(call.Path))
	case "truncate":
		m.hasDeviated = file == nil // Its create has not returned yet.
		m.addTruncation(rank, file)
	case "write":
		m.hasDeviated = file == nil || m.truncations.hasOtherRank(file, rank)
		if file != nil {
			m.contentChanges.addRank(file, rank)
			m.writes[file] = append(m.writes[file], writtenRange{rank, call.Offset, call.Offset + int64(len(call.Data))})
		}
	}
}

func (m *runModel) enterBarrier(rank int) {
	index := m.barrierCounts[rank]
	if m.barrierCounts[rank]++; index == len(m.arrivalCounts) {
		m.arrivalCounts = append(m.arrivalCounts, 0)
	}
	if m.arrivalCounts[index]++; m.arrivalCounts[index] == m.rankCount {
		m.beginEpoch()
	}
}

func (m *runModel) addNameChange(rank int, name string) {
	m.hasDeviated = m.hasDeviated || m.racesWithPath(rank, name) || m.subtreeChanges.hasOtherRank(name, rank)
	m.nameChanges.addRank(name, rank)
	for parent := ""; parent != name; parent, name = name, path.Dir(name) {
		m.subtreeChanges.addRank(name, rank)
	}
}

// racesWithPath reports whether another rank changes name or one of its ancestors.
func (m *runModel) racesWithPath(rank int, name string) bool {
	return m.nameChanges.hasOtherRank(name, rank) || path.Dir(name) != name && m.racesWithPath(rank, path.Dir(name))
}

func (m *runModel) addTruncation(rank int, file *modelObject) {
	if file != nil {
		m.addWork(file)
		m.hasDeviated = m.hasDeviated || m.contentChanges.hasOtherRank(file, rank)
		m.contentChanges.addRank(file, rank)
		m.truncations.addRank(file, rank)
	}
}

func (m *runModel) addWork(file *modelObject) {
	m.work += len(file.content.extents) + len(file.children)
	m.hasDeviated = m.hasDeviated || m.work > maximumModelWork
}

func (m *runModel) EndCall(rank int, call *record.Call, isSuccessful bool) *workload.WrongResult {
	switch {
	case call.Name == "barrier" && m.isInRun && isSuccessful:
		if count := m.arrivalCounts[m.barrierCounts[rank]-1]; count < m.rankCount && m.wrongRead == nil {
			m.wrongRead = errors.New("a barrier has returned early")
			return &workload.WrongResult{Path: "/", Expected: fmt.Sprintf("that io.barrier waits for %d ranks", m.rankCount), Actual: "an earlier return"}
		}
	case m.hasDeviated, call.Name == "read", call.Name == "fsync", call.Name == "fsync_dir", call.Name == "close":
	case call.Name == "open": // The handle of the create keeps each file open in the model.
	case !isSuccessful && m.objects[call.FileID] != nil && (call.Name == "write" || call.Name == "truncate"):
		m.hasDeviated = true // It may have had a part of its effect.
	default:
		// BeginCall has not known a new file.
		if m.addCall(call, isSuccessful); call.Name == "create" && isSuccessful {
			m.addTruncation(rank, m.objects[call.FileID])
		}
	}
	return nil
}

func (m *runModel) CheckRead(rank int, read workload.RestartRead, fileID uint64) *workload.WrongResult {
	if m.hasDeviated || m.wrongRead != nil || !m.isInRun || read.Err != nil {
		return nil
	}
	named := m.objects[fileID]
	if name := path.Clean(read.Path); fileID == 0 {
		if named = m.findObject(name); m.racesWithPath(rank, name) || read.Name == "list_dir" && m.subtreeChanges.hasOtherRank(name, rank) {
			return nil
		}
	}
	if read.Name != "exists" {
		if named == nil || m.contentChanges.hasOtherRank(named, rank) {
			return nil
		}
		m.addWork(named)
	}
	m.lastRead = named
	m.compareReadIn("run", read)
	if failure, isWrong := errors.AsType[*task.Failure](m.wrongRead); isWrong {
		return &workload.WrongResult{Path: read.Path, Expected: failure.Expected, Actual: failure.Recovered}
	}
	return nil
}

// buildWrongResultPhases returns a phase that fails after the call whose result a runModel has rejected, or none.
func (h *history) buildWrongResultPhases() []task.Phase {
	for index := range h.trace.Calls {
		if call := &h.trace.Calls[index]; call.Name == workload.WrongResultCall {
			expected := fmt.Sprintf("%s (%s)", call.NewPath, h.getSource(call))
			return []task.Phase{newFailingPhase(call.End, newFailure(damageWrongRead, call.Path, expected, string(call.Data)))}
		}
	}
	return nil
}
