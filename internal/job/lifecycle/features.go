package lifecycle

import (
	"fmt"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

func describeChange(call *record.DiskCall) string {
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

// listChanges returns the distinct sites at which calls change a disk. A site also counts separately
// if it changes a path that had been synced, because only there it can damage durable data.
func (s *search) listChanges(calls []record.DiskCall, hasExecuted func(event int32) bool) (changes []string) {
	for index := range calls {
		call := &calls[index]
		if call.Event.Op.IsSync() {
			continue
		}
		changes = append(changes, describeChange(call))
		if sync, isSynced := s.firstSyncs[localPath{call.Event.Process, call.Event.Path}]; isSynced && (sync == trace.None || hasExecuted(sync)) {
			changes = append(changes, describeChange(call)+" after a sync")
		}
	}
	slices.Sort(changes)
	return slices.Compact(changes)
}

// listDeviations returns the sites at which Recover, which made calls, makes more or fewer changes
// than the recovery phases that the class engine has evaluated.
func (s *search) listDeviations(crash persistence.Set, calls []record.DiskCall) (deviations []string) {
	phaseCalls, _ := record.TraceDisks(s.builder.Build(crash).GetDisks(), func(disks []disk.Disk) error {
		task.RunProgram(task.Program{Recovery: s.program.Recovery}, disks, nil)
		return nil
	})
	surplus := map[string]int{}
	for sign, list := range map[int][]record.DiskCall{1: calls, -1: phaseCalls} {
		for index := range list {
			if !list[index].Event.Op.IsSync() {
				surplus[describeChange(&list[index])] += sign
			}
		}
	}
	for change, count := range surplus {
		if count != 0 {
			deviations = append(deviations, change+strconv.FormatBool(count > 0))
		}
	}
	return deviations
}

// listVolatileChanges pairs each change of a recovery with the last operation that a second crash can lose on each server.
func (s *search) listVolatileChanges(crash persistence.Set, calls []record.DiskCall, changes []string) (pairs []string) {
	for server, isVolatile := range findVolatileServers(s.graph, crash, calls) {
		if !isVolatile {
			continue
		}
		t := s.graph.Trace
		event := &t.Events[findUnsyncedEvent(s.graph, crash, int32(server))]
		unsynced := describeChange(&record.DiskCall{Event: *event, Site: getSite(t, event.Site)})
		if event.Call != trace.None {
			unsynced += t.Calls[event.Call].Name
		}
		for _, change := range changes {
			pairs = append(pairs, change+" after "+unsynced)
		}
	}
	return pairs
}

// listCallPairs returns the sites of the consecutive client calls that scenario makes after crash.
func (s *search) listCallPairs(crash persistence.Set, scenario *task.Scenario) (pairs []string) {
	second, result := s.recordRestart(crash, s.builder.Build(crash).GetDisks(), scenario)
	if second == nil {
		return []string{fmt.Sprint("fails: ", len(result.Failures) > 0)}
	}
	var previous trace.Site
	for _, call := range second.recorded.Calls {
		site := getSite(second.recorded, call.Site)
		pairs, previous = append(pairs, fmt.Sprint(previous, site, s.hasExecutedMark(crash))), site
	}
	return pairs
}

// hasExecutedMark reports whether the program had promised anything before crash.
func (s *search) hasExecutedMark(crash persistence.Set) bool {
	for node := range crash.GetNodes() {
		if s.graph.Trace.Events[s.graph.GetEvent(node)].Op == trace.Mark {
			return true
		}
	}
	return false
}
