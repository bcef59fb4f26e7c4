package recorder

import (
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
)

// Whether two changes commute follows from their calls, whatever the build declares. If those of two ranks between the same barriers
// do not, but their footprints have no conflict, the audit adds one.

// changeLog holds the footprints of the changes in one execution, by the index of their call and by server.
type changeLog struct {
	recorder   *recorder
	footprints map[int32]map[int][]instrument.Footprint
}

// anyServer selects the requests to all servers.
const anyServer = -1

func (l *changeLog) addRequest(rank *tracedRank, server int, footprint instrument.Footprint) {
	call := rank.getCurrentCall()
	if l.recorder = rank.recorder; call == trace.None || rank.isInReadingCall() {
		return
	}
	if l.footprints[call] == nil {
		l.footprints[call] = map[int][]instrument.Footprint{}
	}
	for _, key := range []int{server, anyServer} {
		l.footprints[call][key] = append(l.footprints[call][key], footprint)
	}
}

// addChangeConflicts follows the execution that has filled a.changes.
func (a *footprintAudit) addChangeConflicts() {
	if len(a.changes.footprints) == 0 {
		return
	}
	calls, creations := a.changes.recorder.trace.Calls, map[uint64]*Call{}
	barrierCounts, epochs := map[int32]int{}, make([]int, len(calls))
	for index := range calls {
		call := &calls[index]
		if call.Created {
			creations[call.FileID] = call
		}
		if call.Name == "barrier" && call.Begin != trace.None {
			barrierCounts[call.Rank]++
		}
		epochs[index] = barrierCounts[call.Rank]
	}
	indexes := slices.DeleteFunc(slices.Sorted(maps.Keys(a.changes.footprints)), func(index int32) bool {
		return a.changes.recorder.failedCalls[index] || calls[index].FileID == 0
	})
	for position, first := range indexes {
		for _, second := range indexes[position+1:] {
			if calls[first].Rank == calls[second].Rank || epochs[first] != epochs[second] {
				continue
			}
			for _, server := range listOrderedServers(&calls[first], &calls[second], creations[calls[first].FileID]) {
				a.requireConflict(a.changes.footprints[first][server], a.changes.footprints[second][server])
			}
		}
	}
}

// listOrderedServers returns the servers at which the order of two calls decides the state. creation is that of the first's file, or nil.
func listOrderedServers(first, second, creation *Call) []int {
	otherEntries := listChangedEntries(second)
	if slices.ContainsFunc(listChangedEntries(first), func(entry changedEntry) bool { return slices.Contains(otherEntries, entry) }) {
		return []int{anyServer}
	}
	if first.FileID != second.FileID {
		return nil
	}
	start, end := findDifferentRange(first, second)
	if start >= end {
		return nil
	}
	servers := []int{anyServer}
	if creation != nil && creation.StripeSize > 0 && len(creation.StripeServers) > 0 && (first.Name == "write" || second.Name == "write") {
		for _, offset := range []int64{start, end - 1} {
			servers = append(servers, int(creation.StripeServers[offset/creation.StripeSize%int64(len(creation.StripeServers))]))
		}
	}
	return servers
}

type changedEntry struct {
	directoryID uint64
	name        string
}

// listChangedEntries returns the entries that call has added, replaced or removed.
func listChangedEntries(call *Call) []changedEntry {
	entry := changedEntry{call.DirectoryID, path.Base(call.Path)}
	switch {
	case call.Name == "rename" && call.Path != call.NewPath:
		return []changedEntry{entry, {call.NewDirectoryID, path.Base(call.NewPath)}}
	case call.Name == "mkdir", call.Name == "rmdir", call.Name == "unlink", call.Created:
		return []changedEntry{entry}
	}
	return nil
}

// findDifferentRange returns the smallest range with all bytes of a file that depend on the order of two calls on it.
func findDifferentRange(first, second *Call) (start, end int64) {
	if second.Name == "write" {
		first, second = second, first
	}
	switch {
	case first.Name == "write" && second.Name == "write":
		start, end = max(first.Offset, second.Offset), min(first.Offset+int64(len(first.Data)), second.Offset+int64(len(second.Data)))
		isEqual := func(offset int64) bool { return first.Data[offset-first.Offset] == second.Data[offset-second.Offset] }
		for start < end && isEqual(start) {
			start++
		}
		for start < end && isEqual(end-1) {
			end--
		}
	case first.Name == "write" && isTruncation(second):
		start, end = max(first.Offset, second.Offset), first.Offset+int64(len(first.Data))
	case isTruncation(first) && isTruncation(second):
		start, end = min(first.Offset, second.Offset), max(first.Offset, second.Offset)
	}
	return start, end
}

func isTruncation(call *Call) bool {
	return call.Name == "truncate" || call.Name == "create" && !call.Created
}

// requireConflict makes each of first conflict with each of second, unless one such pair does already.
func (a *footprintAudit) requireConflict(first, second []instrument.Footprint) {
	for _, footprint := range first {
		if slices.ContainsFunc(second, func(other instrument.Footprint) bool { return conflictsWithRead(other, footprint) }) {
			return
		}
	}
	for _, footprint := range selectChanges(first) {
		for _, other := range selectChanges(second) {
			a.addConflict(footprint, other, true)
		}
	}
}
