package record

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// pendingSync is a call of SyncConcurrently whose events are not yet in the trace.
type pendingSync struct {
	server, call int32
	events       []diskEvent
	// begin is the number of events that the trace had when the call began.
	begin int
}

// finishSync appends the events of pending, unless that has happened.
func (r *recorder) finishSync(pending *pendingSync) {
	if index := slices.Index(r.pendingSyncs, pending); index >= 0 {
		r.pendingSyncs = slices.Delete(r.pendingSyncs, index, index+1)
		r.addConcurrentSyncs(pending.server, pending.call, pending.events, pending.begin)
	}
}

// addEventsAfterSyncs is addDiskEvents. An event names its file by path, so a concurrent sync follows the renames of
// its file, and finishes before the file loses its name.
func (r *recorder) addEventsAfterSyncs(server, call int32, events []diskEvent) {
	for index, event := range events {
		for _, pending := range slices.Clone(r.pendingSyncs) {
			if pending.server == server && slices.ContainsFunc(pending.events, event.removesPathOf) {
				r.finishSync(pending)
			} else if pending.server == server && event.Op == trace.Rename {
				pending.renamePaths(event.Path, event.NewPath)
			}
		}
		r.addDiskEvents(server, call, events[index:index+1])
	}
}

func (e diskEvent) removesPathOf(other diskEvent) bool {
	return e.Op == trace.Rename && e.NewPath == other.Path || (e.Op == trace.Unlink || e.Op == trace.Rmdir) && e.Path == other.Path
}

func (p *pendingSync) renamePaths(oldPath, newPath string) {
	for index, event := range p.events {
		if strings.HasPrefix(event.Path+"/", oldPath+"/") {
			p.events[index].Path = newPath + event.Path[len(oldPath):]
		}
	}
}
