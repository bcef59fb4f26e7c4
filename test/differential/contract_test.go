package differential

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/reference"
)

// This file reads the contract of docs/contracts.md naively: it takes a snapshot of the whole
// recovered file system, and tries every order of the calls on each byte, size and name.

type entryName struct {
	directory uint64
	name      string
}

type recoveredFile struct {
	// data has the length of the file, and stored is what an extension of the file would show.
	data, stored []byte
	// offsets are those that represent all bytes of data.
	offsets []int64
	// ranges partition data.
	ranges []byteRange
}

// snapshot is a recovered file system.
type snapshot struct {
	entries map[entryName]uint64
	// names lists the entries of each reachable object.
	names map[uint64][]entryName
	files map[uint64]recoveredFile
}

type diskList []disk.Disk

func (d diskList) GetDisk(server int) disk.Disk { return d[server] }

// storedLength exceeds the end of all data that the generator and the faults write.
const storedLength = 64 << 10

// readFile reads by page, because some mutants break the client's longer reads.
func readFile(client *stripefs.Client, entry stripefs.Entry) (recoveredFile, error) {
	size, err := client.GetSize(entry)
	stored := make([]byte, max(size, storedLength))
	for offset := 0; offset < len(stored) && err == nil; offset += trace.PageSize {
		err = client.ReadSparse(entry, stored[offset:min(offset+trace.PageSize, len(stored))], int64(offset))
	}
	return recoveredFile{data: stored[:size], stored: stored}, err
}

func (s *snapshot) readDirectory(client *stripefs.Client, directory stripefs.ID) error {
	names, err := client.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		entry, err := client.Lookup(directory, name)
		if err != nil || entry.Kind == disk.Absent {
			return fmt.Errorf("cannot open %s: %w", name, err)
		}
		id, key := uint64(entry.ID), entryName{uint64(directory), name}
		s.entries[key], s.names[id] = id, append(s.names[id], key)
		switch {
		case len(s.names[id]) > 1:
		case entry.Kind == disk.Directory:
			err = s.readDirectory(client, entry.ID)
		default:
			s.files[id], err = readFile(client, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// naiveJudge judges snapshots for one cut.
type naiveJudge struct {
	*testCase
	// started lists the calls that have begun, and isDurable those of them that the contract covers.
	started   []*trace.Call
	isDurable map[*trace.Call]bool
}

func isCreation(call *trace.Call) bool {
	return call.Name == "mkdir" || call.Name == "create" && call.Created
}

// getSource and getDestination return the name that a call vacates and the one that it fills.
func getSource(call *trace.Call) entryName {
	if call.Name == "unlink" || call.Name == "rmdir" || call.Name == "rename" && !isSelfRename(call) {
		return entryName{call.DirectoryID, path.Base(call.Path)}
	}
	return entryName{}
}

func getDestination(call *trace.Call) entryName {
	switch {
	case isCreation(call):
		return entryName{call.DirectoryID, path.Base(call.Path)}
	case call.Name == "rename" && !isSelfRename(call):
		return entryName{call.NewDirectoryID, path.Base(call.NewPath)}
	}
	return entryName{}
}

func isSelfRename(call *trace.Call) bool {
	return call.DirectoryID == call.NewDirectoryID && path.Base(call.Path) == path.Base(call.NewPath)
}

func changesName(call *trace.Call) bool {
	return getSource(call) != entryName{} || getDestination(call) != entryName{}
}

func (c *testCase) returnsBefore(first, second *trace.Call) bool {
	if first.Begin == trace.None || second.Begin == trace.None {
		return first.Begin == trace.None && (second.Begin != trace.None || c.callIndexes[first] < c.callIndexes[second])
	}
	return c.graph.Order.HappensBefore(first.End, second.Begin)
}

func (c *testCase) newNaiveJudge(cut []int32) *naiveJudge {
	j := &naiveJudge{testCase: c, isDurable: map[*trace.Call]bool{}}
	isExecuted := func(event int32) bool { return event == trace.None || c.space.Contains(cut, event) }
	for index := range c.trace.Calls {
		if call := &c.trace.Calls[index]; isExecuted(call.Begin) {
			j.started = append(j.started, call)
		}
	}
	for _, call := range j.started {
		isFollowedBy := func(name string, id uint64) bool {
			return slices.ContainsFunc(j.started, func(sync *trace.Call) bool {
				return sync.Name == name && sync.FileID == id && isExecuted(sync.End) && c.returnsBefore(call, sync)
			})
		}
		isDurable := isFollowedBy("fsync", call.FileID)
		if changesName(call) {
			isDurable = isFollowedBy("fsync_dir", call.DirectoryID) && (call.Name != "rename" || isFollowedBy("fsync_dir", call.NewDirectoryID))
		}
		j.isDurable[call] = isDurable || call.Begin == trace.None || c.contract == "strict" && isExecuted(call.End) ||
			c.contract == "close" && call.Name != "unlink" && isFollowedBy("close", call.FileID)
	}
	return j
}

// isLegalInSomeOrder reports whether isLegal accepts an order of the started calls that isSelected accepts.
func (j *naiveJudge) isLegalInSomeOrder(isSelected func(*trace.Call) bool, isLegal func(order []*trace.Call) bool) bool {
	var extend func(order, remaining []*trace.Call) bool
	extend = func(order, remaining []*trace.Call) bool {
		if len(remaining) == 0 {
			return isLegal(order)
		}
		for index, next := range remaining {
			isBlocked := slices.ContainsFunc(remaining, func(other *trace.Call) bool {
				return other != next && (j.returnsBefore(other, next) || isCreation(other) && other.FileID == next.FileID && changesName(next))
			})
			if !isBlocked && extend(append(order, next), slices.Delete(slices.Clone(remaining), index, index+1)) {
				return true
			}
		}
		return false
	}
	return extend(nil, slices.DeleteFunc(slices.Clone(j.started), func(call *trace.Call) bool { return !isSelected(call) }))
}

// listValues applies the calls of order, and returns the last durable value and all later ones.
func listValues[T any](order []*trace.Call, isDurable func(*trace.Call) bool, apply func(previous T, call *trace.Call) T) []T {
	values := make([]T, 1)
	for _, call := range order {
		if values = append(values, apply(values[len(values)-1], call)); isDurable(call) {
			values = values[len(values)-1:]
		}
	}
	return values
}

func (j *naiveJudge) isNameDurable(call *trace.Call) bool { return j.isDurable[call] }

// isDataDurable differs from isNameDurable for a creation, which is also a truncate if it races with one.
func (j *naiveJudge) isDataDurable(call *trace.Call) bool {
	return j.isDurable[call] && !isCreation(call)
}

// changesData reports whether a call writes or truncates the file id.
func (j *naiveJudge) changesData(call *trace.Call, id uint64) bool {
	if call.FileID != id {
		return false
	}
	if isCreation(call) {
		return slices.ContainsFunc(j.trace.Calls, func(other trace.Call) bool {
			return other.Name == "create" && !other.Created && other.FileID == id && call.Begin != trace.None && !j.returnsBefore(call, &other)
		})
	}
	return call.Name == "create" || call.Name == "truncate" || call.Name == "write" && len(call.Data) > 0
}

// getWrittenByte returns the value that a write or a truncate gives to a byte, or -1.
func getWrittenByte(call *trace.Call, offset int64) int {
	switch {
	case call.Name == "create", call.Name == "truncate" && offset >= call.Offset:
		return 0
	case call.Name == "write" && offset >= call.Offset && offset < call.Offset+int64(len(call.Data)):
		return int(call.Data[offset-call.Offset])
	}
	return -1
}

// listDistinctOffsets returns one offset for each distinct relation between a recovered byte and the calls.
func (c *testCase) listDistinctOffsets(id uint64, data []byte) []int64 {
	var calls []*trace.Call
	for index := range c.trace.Calls {
		if call := &c.trace.Calls[index]; call.FileID == id && slices.Contains([]string{"write", "truncate"}, call.Name) {
			calls = append(calls, call)
		}
	}
	var offsets []int64
	var relations []uint64
	for offset, value := range data {
		relation := uint64(min(value, 1))
		for _, call := range calls {
			relation *= 3
			if written := getWrittenByte(call, int64(offset)); written == int(value) {
				relation += 2
			} else if written >= 0 {
				relation++
			}
		}
		if !slices.Contains(relations, relation) {
			offsets, relations = append(offsets, int64(offset)), append(relations, relation)
		}
	}
	return offsets
}

// getSizeAfter returns the size that a write or a truncate gives to a file of size bytes.
func getSizeAfter(size int64, call *trace.Call) int64 {
	if call.Name == "write" {
		return max(size, call.Offset+int64(len(call.Data)))
	}
	if call.Name == "truncate" {
		return call.Offset
	}
	return 0
}

func (j *naiveJudge) findDataViolation(id uint64, data []byte, offsets []int64) string {
	for _, offset := range offsets {
		isSelected := func(call *trace.Call) bool { return j.changesData(call, id) && getWrittenByte(call, offset) >= 0 }
		if !j.isLegalInSomeOrder(isSelected, func(order []*trace.Call) bool {
			return slices.Contains(listValues(order, j.isDataDurable, func(_ int, call *trace.Call) int { return getWrittenByte(call, offset) }), int(data[offset]))
		}) {
			return fmt.Sprintf("byte %d of file %d", offset, id)
		}
	}
	listSizes := func(order []*trace.Call) []int64 { return listValues(order, j.isDataDurable, getSizeAfter) }
	isSelected := func(call *trace.Call) bool { return j.changesData(call, id) }
	if !j.isLegalInSomeOrder(isSelected, func(order []*trace.Call) bool { return slices.Min(listSizes(order)) <= int64(len(data)) }) ||
		!j.isLegalInSomeOrder(isSelected, func(order []*trace.Call) bool { return slices.Max(listSizes(order)) >= int64(len(data)) }) {
		return fmt.Sprintf("size of file %d", id)
	}
	return ""
}

// findOrderViolation requires that each byte and each bound on the size come from one order of the calls.
func (j *naiveJudge) findOrderViolation(id uint64, data []byte, offsets []int64) string {
	isSelected, size := func(call *trace.Call) bool { return j.changesData(call, id) }, int64(len(data))
	for _, offset := range offsets {
		getByte := func(_ int, call *trace.Call) int { return getWrittenByte(call, offset) }
		for _, isBound := range []func(int64) bool{
			func(other int64) bool { return other <= size }, func(other int64) bool { return other >= size },
		} {
			if !j.isLegalInSomeOrder(isSelected, func(order []*trace.Call) bool {
				setters := slices.DeleteFunc(slices.Clone(order), func(call *trace.Call) bool { return getByte(0, call) < 0 })
				return slices.Contains(listValues(setters, j.isDataDurable, getByte), int(data[offset])) &&
					slices.ContainsFunc(listValues(order, j.isDataDurable, getSizeAfter), isBound)
			}) {
				return fmt.Sprintf("no order explains both byte %d and the size of file %d", offset, id)
			}
		}
	}
	return ""
}

func touchesName(call *trace.Call, name entryName) bool {
	return getSource(call) == name || getDestination(call) == name
}

// canHold reports whether name may hold the object id, or nothing if id is 0.
func (j *naiveJudge) canHold(name entryName, id uint64) bool {
	isPlacement := func(call *trace.Call) bool { return call.FileID == id && getDestination(call) != entryName{} }
	return j.isLegalInSomeOrder(func(call *trace.Call) bool { return touchesName(call, name) || isPlacement(call) }, func(order []*trace.Call) bool {
		isPossible := id == 0
		for _, call := range order {
			givesValue := id == 0 && getSource(call) == name || isPlacement(call) && getDestination(call) == name
			isPossible = givesValue || isPossible && !j.isNameDurable(call)
		}
		return isPossible
	})
}

// canBeRemoved reports whether, in some order, a call removes or replaces a name while it holds id.
func (j *naiveJudge) canBeRemoved(id uint64) bool {
	return slices.ContainsFunc(j.started, func(placement *trace.Call) bool {
		name := getDestination(placement)
		return placement.FileID == id && name != entryName{} && j.isLegalInSomeOrder(func(call *trace.Call) bool { return touchesName(call, name) }, func(order []*trace.Call) bool {
			for _, call := range order[slices.Index(order, placement)+1:] {
				if call.Name == "rename" && call.FileID == id {
					return false
				}
				if call.Name == "unlink" || call.Name == "rmdir" || call.Name == "rename" && getDestination(call) == name {
					return true
				}
			}
			return false
		})
	})
}

func (j *naiveJudge) findNameViolation(s *snapshot) string {
	for name, id := range s.entries {
		if len(s.names[id]) > 1 || !j.canHold(name, id) {
			return fmt.Sprintf("entry %v", name)
		}
	}
	hasDurablePath := map[uint64]bool{uint64(stripefs.RootID): true}
	for range j.started {
		for _, call := range j.started {
			if j.isNameDurable(call) && hasDurablePath[getDestination(call).directory] {
				hasDurablePath[call.FileID] = true
			}
		}
	}
	for _, call := range j.started {
		name := getDestination(call)
		if name == (entryName{}) {
			continue
		}
		if _, isReached := s.names[name.directory]; isReached && s.entries[name] == 0 && !j.canHold(name, 0) {
			return fmt.Sprintf("missing entry %v", name)
		}
		// Any placement counts, because the survivors can have a rename without the creation that races with it.
		if s.names[call.FileID] == nil && hasDurablePath[call.FileID] && !j.canBeRemoved(call.FileID) {
			return "missing object " + call.Path
		}
	}
	return ""
}

func (j *naiveJudge) findViolation(s *snapshot) string {
	violation := j.findNameViolation(s)
	for id, file := range s.files {
		violation += j.findDataViolation(id, file.data, file.offsets)
		if j.contract != "causal" { // hasCausalExplanation searches the orders itself.
			violation += j.findOrderViolation(id, file.data, file.offsets)
		}
	}
	return violation
}

// findViolations returns, for each cut of a state, a violation of the contract or "". It returns nil
// if recovery does not finish.
func (c *testCase) findViolations(state *reference.State, judges map[string]*naiveJudge) []string {
	disks := c.space.BuildImage(state)
	if failures, limits := task.RunProgram(task.Program{Recovery: c.program.Recovery}, disks, nil); len(failures)+len(limits) > 0 {
		return nil
	}
	s := &snapshot{entries: map[entryName]uint64{}, names: map[uint64][]entryName{uint64(stripefs.RootID): {{}}}, files: map[uint64]recoveredFile{}}
	if err := s.readDirectory(stripefs.NewLocalClient(diskList(disks)), stripefs.RootID); err != nil {
		return slices.Repeat([]string{err.Error()}, len(state.Cuts))
	}
	for id, file := range s.files {
		if beyond := file.stored[len(file.data):]; bytes.Count(beyond, []byte{0}) != len(beyond) {
			return slices.Repeat([]string{"data beyond the size"}, len(state.Cuts))
		}
		file.offsets, file.ranges = c.listDistinctOffsets(id, file.data), c.listRanges(id, len(file.data))
		s.files[id] = file
	}
	var violations []string
	var key []byte
	results := map[*naiveJudge]string{}
	for _, cut := range state.Cuts {
		// Only the calls that have begun and ended matter.
		key = key[:0]
		for index := range c.trace.Calls {
			for _, event := range [...]int32{c.trace.Calls[index].Begin, c.trace.Calls[index].End} {
				if event != trace.None && c.space.Contains(cut, event) {
					key = binary.AppendUvarint(key, uint64(event))
				}
			}
		}
		judge := judges[string(key)]
		if judge == nil {
			judge = c.newNaiveJudge(cut)
			judges[string(key)] = judge
		}
		violation, isKnown := results[judge]
		if !isKnown {
			if violation = judge.findViolation(s); violation == "" && c.contract == "causal" && !judge.hasCausalExplanation(s) {
				violation = causalViolation
			}
			results[judge] = violation
		}
		violations = append(violations, violation)
	}
	return violations
}

// compareContractOracle requires that the oracle rejects exactly the pairs that the naive reading
// does. Under the causal contract it may instead leave a pair undecided, but never pass a violation.
func (c *testCase) compareContractOracle(covered *coverage) error {
	judges := map[string]*naiveJudge{}
	for _, state := range c.states {
		for index, violation := range c.findViolations(state.State, judges) {
			failures := slices.DeleteFunc(slices.Clone(state.runs[index].Failures), func(failure task.Failure) bool {
				// A server rightly refuses a disk that was formatted for a stronger model, and a snapshot starts none.
				if failure.Damage == "server start failed" && c.fault.name == "weaker model than assumed" &&
					strings.Contains(failure.Message, "the disk was formatted for one that does not") {
					return true
				}
				// A snapshot has no unnamed data, which a skipped recovery phase leaves on the servers.
				if failure.Damage == "space not reclaimed" && c.fault.name == "recovery phase skipped" && violation == "" {
					return true
				}
				// A snapshot shows neither new files nor what a mutant's longer reads return.
				return failure.Layer != task.Filesystem || failure.Damage == "new file damaged" || failure.Damage == "wrong read result" && *linkedMutant != ""
			})
			isUndecided := len(failures) == 0 && slices.ContainsFunc(state.runs[index].Limits, func(limit task.LimitError) bool {
				return strings.Contains(limit.Reason, "which calls survived")
			})
			if c.contract == "causal" && (violation == "" || violation == causalViolation) {
				covered.addCount(fmt.Sprintf("causal pairs, violation %t, undecided %t", violation != "", isUndecided), 1)
				if isUndecided {
					continue
				}
			}
			if (violation != "") != (len(failures) > 0) {
				return fmt.Errorf("contract: in the crash %v the naive reading finds %q, and the oracle %v", c.space.DescribeCrash(state.State, state.Cuts[index]), violation, failures)
			}
		}
	}
	return nil
}
