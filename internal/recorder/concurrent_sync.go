package recorder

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

// finishSync appends the events of pending.
func (r *recorder) finishSync(pending *pendingSync) {
	r.pendingSyncs = slices.DeleteFunc(r.pendingSyncs, func(other *pendingSync) bool { return other == pending })
	r.addConcurrentSyncs(pending.server, pending.call, pending.events, pending.begin)
}

// addEventsAfterSyncs is addDiskEvents. An event names its file by path, so a concurrent sync follows the renames of
// its file, and gets a handle when the file loses its name.
func (r *recorder) addEventsAfterSyncs(server, call int32, events []diskEvent) {
	for index := range events {
		for _, pending := range r.pendingSyncs {
			if pending.server == server {
				pending.followEvent(&events[index], &r.handleCount)
			}
		}
	}
	r.addDiskEvents(server, call, events)
}

func (e *diskEvent) removesPath(path string) bool {
	return e.Op == trace.Rename && e.NewPath == path || (e.Op == trace.Unlink || e.Op == trace.Rmdir) && e.Path == path
}

// followEvent keeps the files of p addressable after event. It may give event a new handle, which increments *handleCount.
func (p *pendingSync) followEvent(event *diskEvent, handleCount *int32) {
	for index := range p.events {
		switch sync := &p.events[index]; {
		case sync.handle != 0:
		case event.removesPath(sync.Path):
			if event.handle == 0 {
				*handleCount++
				event.handle = *handleCount
			}
			sync.handle = event.handle
		case event.Op == trace.Rename && strings.HasPrefix(sync.Path+"/", event.Path+"/"):
			sync.Path = event.NewPath + sync.Path[len(event.Path):]
		}
	}
}
