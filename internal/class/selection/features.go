package selection

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// hasSameCalls reports whether each rank makes the same calls in both executions, and none ends with an error in other.
func hasSameCalls(first, other *trace.Trace) bool {
	if len(first.Calls) != len(other.Calls) || slices.ContainsFunc(other.Events, func(e trace.Event) bool { return e.IsRankError() }) {
		return false
	}
	expectedCalls := map[int32][]*trace.Call{}
	for index := range first.Calls {
		call := &first.Calls[index]
		expectedCalls[call.Rank] = append(expectedCalls[call.Rank], call)
	}
	for index := range other.Calls {
		b := &other.Calls[index]
		if len(expectedCalls[b.Rank]) == 0 {
			return false
		}
		a := expectedCalls[b.Rank][0]
		expectedCalls[b.Rank] = expectedCalls[b.Rank][1:]
		if a.Name != b.Name || a.Path != b.Path || a.NewPath != b.NewPath || a.Offset != b.Offset || !bytes.Equal(a.Data, b.Data) {
			return false
		}
	}
	return true
}

type featureKind uint8

const (
	// runsCode: a call of some name makes the disk call at site.
	runsCode featureKind = iota
	// leavesUnforced: the disk call at site can be lost after a sync that covers its call has returned.
	leavesUnforced
	// leavesUnordered: the disk call at laterSite can persist without that at site, which belongs to the same call or
	// to the previous one on the same file or directory.
	leavesUnordered
	// isInterrupted: a call of some name changes a file or directory in the middle of another, before its disk call at site.
	isInterrupted
	// leavesUnsent: a call has made no disk call before the sync of another rank that covers it.
	leavesUnsent
)

// feature is a behavior of the storage system that a crash bug needs. It names no rank, server or file.
type feature struct {
	kind featureKind
	name string
	// callSite is the line of the workload. It is set only for what a sync leaves.
	callSite, site, laterSite trace.Site
}

type featureSet map[feature]bool

// featureFinder visits the calls of one execution in the order in which they return.
type featureFinder struct {
	*persistence.Graph
	features featureSet
	isBefore func(a, b int32) bool
	// changes holds the disk calls of each client call that have micro-operations: the last one per server and site.
	changes [][]int32
	// lastCalls and unsyncedCalls hold calls by the ID of a file or directory.
	lastCalls     map[uint64]int32
	unsyncedCalls map[uint64][]int32
}

// addFeatures adds those of g. A sync covers a call if isBefore holds for the end of that and its own beginning.
func (s featureSet) addFeatures(g *persistence.Graph, isBefore func(a, b int32) bool) {
	t := g.Trace
	f := &featureFinder{g, s, isBefore, make([][]int32, len(t.Calls)), map[uint64]int32{}, map[uint64][]int32{}}
	for index := range int32(len(t.Events)) {
		event := &t.Events[index]
		if !event.Op.IsDiskCall() || event.Call == trace.None {
			continue
		}
		changes := &f.changes[event.Call]
		isRepeated := func(other int32) bool {
			return t.Events[other].Site == event.Site && t.Events[other].Process == event.Process
		}
		if position := slices.IndexFunc(*changes, isRepeated); position >= 0 {
			*changes = slices.Delete(*changes, position, position+1)
		} else {
			s[feature{kind: runsCode, name: t.Calls[event.Call].Name, site: f.getSite(event.Site)}] = true
		}
		if first, end := g.GetPersistNodes(index); first < end {
			*changes = append(*changes, index)
		}
	}
	for index := range t.Events {
		if event := &t.Events[index]; event.Op == trace.CallEnd {
			f.visitCall(event.Call)
		}
	}
}

func (f *featureFinder) getSite(index int32) trace.Site {
	if index == trace.None {
		return trace.Site{}
	}
	return f.Trace.Sites[index]
}

func (f *featureFinder) getLastNode(event int32) persistence.Node {
	_, end := f.GetPersistNodes(event)
	return end - 1
}

func (f *featureFinder) visitCall(index int32) {
	call := &f.Trace.Calls[index]
	f.addUnordered(index, index)
	for _, id := range []uint64{call.FileID, call.ReplacedID, call.DirectoryID, call.NewDirectoryID} {
		if id == 0 || len(f.changes[index]) == 0 {
			continue
		}
		if previous, exists := f.lastCalls[id]; exists && previous != index {
			f.addUnordered(previous, index)
			f.addInterruption(previous, index)
			if call.Name == "write" && f.Trace.Calls[previous].Name == "write" { // The one that returns later may also begin later.
				f.addInterruption(index, previous)
			}
		}
		f.lastCalls[id] = index
	}
	syncedIDs := []uint64{call.FileID}
	switch {
	case call.Name == "write" || call.Name == "truncate" || call.Name == "create" && !call.Created:
	case isSync(call):
		defer f.visitSync(index)
	case slices.Contains([]string{"create", "mkdir", "unlink", "rmdir", "rename"}, call.Name):
		syncedIDs = slices.Compact([]uint64{call.DirectoryID, call.NewDirectoryID})
	default:
		return
	}
	for _, id := range syncedIDs {
		f.unsyncedCalls[id] = append(f.unsyncedCalls[id], index)
	}
}

func (f *featureFinder) visitSync(syncIndex int32) {
	t, sync := f.Trace, &f.Trace.Calls[syncIndex]
	f.unsyncedCalls[sync.FileID] = slices.DeleteFunc(f.unsyncedCalls[sync.FileID], func(index int32) bool {
		call := &t.Calls[index]
		if f.addUnordered(index, syncIndex); index != syncIndex && !f.isBefore(call.End, sync.Begin) {
			return false
		}
		if len(f.changes[index]) == 0 && call.Rank != sync.Rank {
			f.addFeature(leavesUnsent, call, trace.None)
		}
		for _, event := range f.changes[index] {
			if !f.Precedes(f.getLastNode(event), f.GetEventNode(sync.End)) {
				f.addFeature(leavesUnforced, call, t.Events[event].Site)
			}
		}
		return true
	})
}

func (f *featureFinder) addUnordered(earlierCall, laterCall int32) {
	events := f.Trace.Events
	var added [2]int32
	for _, earlier := range f.changes[earlierCall] {
		for _, later := range f.changes[laterCall] {
			sites := [2]int32{events[earlier].Site + 2, events[later].Site + 2}
			if earlier < later && sites != added && !f.Precedes(f.getLastNode(earlier), f.getLastNode(later)) {
				found := feature{kind: leavesUnordered, name: f.Trace.Calls[earlierCall].Name, laterSite: f.getSite(events[later].Site)}
				if earlierCall == laterCall || isSync(&f.Trace.Calls[laterCall]) {
					found.site = f.getSite(events[earlier].Site)
				}
				f.features[found], added = true, sites
			}
		}
	}
}

func (f *featureFinder) addInterruption(innerCall, outerCall int32) {
	events, inner, outer := f.Trace.Events, f.changes[innerCall][0], f.changes[outerCall]
	if position, _ := slices.BinarySearch(outer, inner); position > 0 && position < len(outer) {
		f.features[feature{kind: isInterrupted, name: f.Trace.Calls[innerCall].Name, site: f.getSite(events[outer[position]].Site)}] = true
	}
}

func (f *featureFinder) addFeature(kind featureKind, call *trace.Call, site int32) {
	f.features[feature{kind: kind, name: call.Name, callSite: f.getSite(call.Site), site: f.getSite(site)}] = true
}

func isSync(call *trace.Call) bool { return call.Name == "fsync" || call.Name == "fsync_dir" }
