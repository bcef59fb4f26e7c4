package oracle

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// An epoch is the setup, or the calls of run between two barriers. A client may cache its changes until a barrier, so a read has
// one right result only if no other rank changes its object in its epoch, and the earlier changes of different ranks commute.

// maximumModelWork limits the extents that the model of one execution visits.
const maximumModelWork = 1 << 25

// severalRanks is the value of a rankSet with more than one member.
const severalRanks = -1

// severalSizes is the value in runModel.truncatedSizes after truncations to different sizes.
const severalSizes = -1

func init() { workload.RegisterResultChecker(newRunModel) }

// runModel applies a sequentialModel to the calls of setup and run. Changes that do not commute make their paths or files unknown.
type runModel struct {
	*sequentialModel
	rankCount int
	isInRun   bool
	work      int
	// arrivalCounts has the number of ranks that have entered each barrier, and barrierCounts that of the barriers of each rank.
	arrivalCounts []int
	barrierCounts map[int]int
	// Nothing is predicted at or below unknownPaths, which the tree of the model omits. unknownSubtrees has their ancestors too.
	unknownPaths, unknownSubtrees map[string]bool
	// unknownFiles have no predicted size or data. libraryFiles have none either, and never get them again.
	unknownFiles, libraryFiles map[*modelObject]bool
	// pendingCreates has the path of each rank's create in progress.
	pendingCreates map[int]string
	// The other fields describe the current epoch. nameChanges has the paths that calls change, and subtreeChanges their ancestors too.
	// nameRemovals omits those of mkdir and create, which commute with each other and with the changes below their paths.
	nameChanges, subtreeChanges, nameRemovals rankSets[string]
	// contentChanges has the files that calls write or truncate, and truncations those that they truncate.
	contentChanges, truncations rankSets[*modelObject]
	// truncatedSizes has the common size of all truncations of a file, or severalSizes.
	truncatedSizes map[*modelObject]int64
	writes         map[*modelObject][]writtenRange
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
	m := &runModel{
		sequentialModel: newSequentialModel(new(snapshot), nil), rankCount: rankCount, barrierCounts: map[int]int{},
		unknownPaths: map[string]bool{}, unknownSubtrees: map[string]bool{}, pendingCreates: map[int]string{},
		unknownFiles: map[*modelObject]bool{}, libraryFiles: map[*modelObject]bool{},
	}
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
	m.nameChanges, m.subtreeChanges, m.nameRemovals = rankSets[string]{}, rankSets[string]{}, rankSets[string]{}
	m.truncatedSizes = map[*modelObject]int64{}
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
	switch call.Name {
	case "mkdir":
		m.addNameChange(rank, call.Path)
	case "rmdir", "unlink":
		m.addNameRemoval(rank, call.Path)
	case "rename":
		m.addNameRemoval(rank, call.Path)
		m.addNameRemoval(rank, call.NewPath)
	case "create":
		m.pendingCreates[rank] = call.Path
		if m.addNameChange(rank, call.Path); m.findObject(call.Path).isFile() {
			m.addTruncation(rank, m.findObject(call.Path), 0)
		}
	case "truncate":
		m.addTruncation(rank, m.getFile(call.FileID), call.Offset)
	case "write":
		file := m.getFile(call.FileID)
		m.unknownFiles[file] = m.unknownFiles[file] || m.truncations.hasOtherRank(file, rank)
		m.contentChanges.addRank(file, rank)
		m.writes[file] = append(m.writes[file], writtenRange{rank, call.Offset, call.Offset + int64(len(call.Data))})
	}
}

// getFile returns the file with the given ID, whose create may not have returned yet.
func (m *runModel) getFile(id uint64) *modelObject {
	if m.objects[id] == nil {
		m.objects[id] = new(modelObject)
	}
	return m.objects[id]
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

// iterateAncestors yields name, and then each of its ancestors.
func iterateAncestors(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for current, child := name, ""; current != child && yield(current); {
			current, child = path.Dir(current), current
		}
	}
}

func (m *runModel) addNameChange(rank int, name string) {
	m.nameChanges.addRank(name, rank)
	for ancestor := range iterateAncestors(name) {
		if m.subtreeChanges.addRank(ancestor, rank); m.nameRemovals.hasOtherRank(ancestor, rank) {
			m.forgetPath(ancestor)
		}
	}
}

func (m *runModel) addNameRemoval(rank int, name string) {
	if m.subtreeChanges.hasOtherRank(name, rank) {
		m.forgetPath(name)
	}
	m.nameRemovals.addRank(name, rank)
	m.addNameChange(rank, name)
}

func (m *runModel) forgetPath(name string) {
	if m.findObject(name) != nil {
		m.setName(name, nil)
	}
	m.unknownPaths[name] = true
	for ancestor := range iterateAncestors(name) {
		m.unknownSubtrees[ancestor] = true
	}
}

func (m *runModel) isUnknownPath(name string) bool {
	return m.unknownPaths[name] || len(m.unknownPaths) > 0 && path.Dir(name) != name && m.isUnknownPath(path.Dir(name))
}

// racesWithPath reports whether another rank changes name or one of its ancestors.
func (m *runModel) racesWithPath(rank int, name string) bool {
	return m.nameChanges.hasOtherRank(name, rank) || path.Dir(name) != name && m.racesWithPath(rank, path.Dir(name))
}

// addTruncation makes file unknown if another rank changes it, unless all changes are truncations to size.
func (m *runModel) addTruncation(rank int, file *modelObject, size int64) {
	m.addWork(file)
	if earlierSize, isTruncated := m.truncatedSizes[file]; isTruncated && earlierSize != size {
		size = severalSizes
	}
	if m.contentChanges.hasOtherRank(file, rank) && (size == severalSizes || len(m.writes[file]) > 0) {
		m.unknownFiles[file] = true
	}
	m.truncatedSizes[file] = size
	m.contentChanges.addRank(file, rank)
	m.truncations.addRank(file, rank)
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
	case m.hasDeviated:
	case call.Name == "write" || call.Name == "truncate":
		m.endContentChange(rank, call, isSuccessful)
	case slices.Contains([]string{"mkdir", "rmdir", "unlink", "rename", "create"}, call.Name):
		delete(m.pendingCreates, rank)
		if m.endNameChange(rank, call, isSuccessful); call.Name == "create" && isSuccessful {
			truncation := &record.Call{Name: "truncate", FileID: call.FileID} // BeginCall may not have known the file.
			m.BeginCall(rank, truncation)
			m.endContentChange(rank, truncation, true)
		}
	}
	return nil
}

func (m *runModel) AddLibraryFile(fileID uint64) { m.libraryFiles[m.getFile(fileID)] = true }

func (m *runModel) endContentChange(rank int, call *record.Call, isSuccessful bool) {
	switch file := m.getFile(call.FileID); {
	case !isSuccessful: // It may have had a part of its effect.
		m.unknownFiles[file] = true
	case call.Offset < 0 || call.Offset > stripefs.MaximumFileSize-int64(len(call.Data)):
		m.hasDeviated = true
	case call.Name == "truncate":
		file.content.setSize(int(call.Offset))
		file.hasUnknownData = (file.hasUnknownData || m.unknownFiles[file]) && call.Offset > 0
		m.unknownFiles[file] = m.unknownFiles[file] && m.contentChanges.hasOtherRank(file, rank)
	case len(call.Data) > 0:
		file.content.writeRange(int(call.Offset), call.Data)
	}
}

func (m *runModel) endNameChange(rank int, call *record.Call, isSuccessful bool) {
	names, isAddition := []string{call.Path}, call.Name == "mkdir" || call.Name == "create"
	if call.Name == "rename" {
		names = append(names, call.NewPath)
	}
	isUnknown := slices.ContainsFunc(names, func(name string) bool { return m.isUnknownPath(name) || !isAddition && m.unknownSubtrees[name] })
	isRacing := slices.ContainsFunc(names, func(name string) bool {
		return m.racesWithPath(rank, name) || m.subtreeChanges.hasOtherRank(name, rank)
	})
	switch {
	case !isSuccessful && (isUnknown || isRacing):
	case isUnknown:
		for _, name := range names {
			m.forgetPath(name)
		}
		removedID := call.ReplacedID
		if call.Name == "unlink" {
			removedID = call.FileID
		}
		if removedID != 0 {
			m.getFile(removedID).isRemoved = true
		}
	case isRacing && call.Name == "mkdir":
		m.addDirectories(call.Path)
	default:
		if isRacing { // The mkdir of another rank may not have returned yet.
			m.addDirectories(path.Dir(names[len(names)-1]))
		}
		// Another rank may have opened a new file before its create returns.
		opened := m.objects[call.FileID]
		if isSuccessful && call.Name == "create" && opened.isFile() && !opened.isRemoved && m.findObject(call.Path) == nil && m.acceptsName(call.Path) {
			m.setName(call.Path, opened)
		}
		m.addCall(call, isSuccessful)
		m.hasDeviated = m.hasDeviated || isSuccessful && call.Name == "create" && m.findObject(call.Path) != m.objects[call.FileID]
	}
}

// addDirectories adds name and its ancestors, as far as they are missing.
func (m *runModel) addDirectories(name string) {
	for _, ancestor := range slices.Backward(slices.Collect(iterateAncestors(name))) {
		if m.findObject(ancestor) == nil && m.acceptsName(ancestor) {
			m.setName(ancestor, &modelObject{children: map[string]*modelObject{}})
		}
	}
}

// hasKnownContent reports whether the size and the data of file, or the names of a directory, have one value for rank.
func (m *runModel) hasKnownContent(rank int, file *modelObject) bool {
	for otherRank, name := range m.pendingCreates {
		if otherRank != rank && file.isFile() && m.isUnknownPath(name) { // It may have truncated any file.
			return false
		}
	}
	return file != nil && !m.unknownFiles[file] && !m.libraryFiles[file] && !m.contentChanges.hasOtherRank(file, rank)
}

// omitUnknownNames returns the listing of directory without the names in m.unknownPaths.
func (m *runModel) omitUnknownNames(directory string, listing *starlark.List) *starlark.List {
	return starlark.NewList(slices.DeleteFunc(slices.Collect(listing.Elements()), func(element starlark.Value) bool {
		name, _ := starlark.AsString(element)
		return m.unknownPaths[path.Join(directory, name)]
	}))
}

func (m *runModel) CheckRead(rank int, read workload.RestartRead, fileID uint64) *workload.WrongResult {
	if m.hasDeviated || m.wrongRead != nil || !m.isInRun || read.Err != nil {
		return nil
	}
	named := m.objects[fileID]
	if name := path.Clean(read.Path); fileID == 0 {
		if m.isUnknownPath(name) || m.racesWithPath(rank, name) || read.Name == "list_dir" && m.subtreeChanges.hasOtherRank(name, rank) {
			return nil
		}
		if listing, isListing := read.Result.(*starlark.List); isListing && m.unknownSubtrees[name] {
			read.Result = m.omitUnknownNames(name, listing)
		}
		named = m.findObject(name)
	}
	if read.Name != "exists" {
		if !m.hasKnownContent(rank, named) {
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
