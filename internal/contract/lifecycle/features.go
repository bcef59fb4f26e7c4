package lifecycle

import (
	"bytes"
	"slices"
	"strconv"
	"sync"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/disk"
)

func describeChange(call *recorder.DiskCall) string {
	return call.Site.File + ":" + strconv.Itoa(call.Site.Line) + " " + call.Event.Op.String() + describeOffset(call.Event.Offset)
}

// localPath is a file or a directory on one server.
type localPath struct {
	server int32
	path   string
}

// indexFirstSyncs maps each path to its first sync call, or to trace.None if the setup has made it.
func indexFirstSyncs(t *trace.Trace) map[localPath]int32 {
	firstSyncs := map[localPath]int32{}
	for index := len(t.Events) - 1; index >= 0; index-- {
		if event := &t.Events[index]; event.Op.IsSync() {
			firstSyncs[localPath{event.Process, event.Path}] = int32(index)
		}
	}
	for index := range t.Setup {
		firstSyncs[localPath{t.Setup[index].Process, t.Setup[index].Path}] = trace.None
	}
	return firstSyncs
}

// listChanges returns the distinct sites at which calls change the image of crash. A site counts
// separately where it can damage durable data: on a path that had been synced, and where it restores
// what the crash has lost although a sync had returned since.
func (s *search) listChanges(crash persistence.Set, calls []recorder.DiskCall) (changes []string) {
	crashedDisks, hasExecuted := s.builder.Build(crash).GetDisks(), newCutPredicate(s.graph, crash)
	getLostPaths := sync.OnceValue(func() map[localPath]bool { return s.listAcknowledgedLosses(crash) })
	for index := range calls {
		event := &calls[index].Event
		if event.Op.IsSync() || isRedundant(crashedDisks[event.Process], event) {
			continue
		}
		change, path := describeChange(&calls[index]), localPath{event.Process, event.Path}
		changes = append(changes, change)
		if first, isSynced := s.firstSyncs[path]; isSynced && (first == trace.None || hasExecuted(first)) {
			changes = append(changes, change+" after a sync")
		}
		if getLostPaths()[path] {
			changes = append(changes, change+" after a loss")
		}
	}
	slices.Sort(changes)
	return slices.Compact(changes)
}

// listChangePairs returns the sites of consecutive changes, between which a second crash can interrupt a recovery.
func listChangePairs(calls []recorder.DiskCall) (pairs []string) {
	previous := ""
	for index := range calls {
		if calls[index].Event.Op.IsSync() {
			continue
		}
		change := describeChange(&calls[index])
		pairs, previous = append(pairs, previous+" before "+change), change
	}
	slices.Sort(pairs)
	return slices.Compact(pairs)
}

// isRedundant reports whether event stores what local holds already.
func isRedundant(local disk.Disk, event *trace.Event) bool {
	switch event.Op {
	case trace.Write:
		stored := make([]byte, len(event.Data))
		count, _ := local.ReadAt(event.Path, stored, event.Offset)
		return bytes.Equal(stored[:count], event.Data)
	case trace.Setxattr:
		value, err := local.GetAttribute(event.Path, event.Name)
		return err == nil && value == string(event.Data)
	default:
		return false
	}
}

// listAcknowledgedLosses returns the paths of which crash loses an operation that precedes, on its
// server, a sync whose client call has returned. Recovery may have to restore them from a log.
func (s *search) listAcknowledgedLosses(crash persistence.Set) map[localPath]bool {
	t, hasExecuted, paths := s.graph.Trace, newCutPredicate(s.graph, crash), map[localPath]bool{}
	for server := range int32(len(t.Servers)) {
		var lost []string
		for _, index := range s.graph.Order.GetEvents(server) {
			if !hasExecuted(index) {
				break
			}
			event := &t.Events[index]
			if first, end := s.graph.GetPersistNodes(index); first < end && !crash.Contains(first) {
				lost = append(lost, event.Path)
			} else if event.Op.IsSync() && event.Call != trace.None && hasExecuted(max(index, t.Calls[event.Call].End)) {
				for ; len(lost) > 0; lost = lost[1:] {
					paths[localPath{server, lost[0]}] = true
				}
			}
		}
	}
	return paths
}

// listVolatileChanges pairs each change of a recovery with the last operation that a second crash can lose on each server.
func (s *search) listVolatileChanges(crash persistence.Set, calls []recorder.DiskCall, changes []string) (pairs []string) {
	for server, isVolatile := range findVolatileServers(s.graph, crash, calls) {
		if !isVolatile {
			continue
		}
		t := s.graph.Trace
		event := &t.Events[findUnsyncedEvent(s.graph, crash, int32(server))]
		unsynced := describeChange(&recorder.DiskCall{Event: *event, Site: getSite(t, event.Site)})
		if event.Call != trace.None {
			unsynced += t.Calls[event.Call].Name
		}
		for _, change := range changes {
			pairs = append(pairs, change+" after "+unsynced)
		}
	}
	return pairs
}
