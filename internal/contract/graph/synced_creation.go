package graph

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// serverLine is a line of the storage system, on one server.
type serverLine struct{ server, site int32 }

// findCreationSyncs returns the fsync calls that also make the creation of their file durable, although no contract promises it. The
// evidence is a disk sync of the call that follows the forcing of the creation, at a line that has been the first to force the creation of
// its call's file. Without these edges, each such file would need a schedule of its own to refute its loss.
func (h *history) findCreationSyncs() map[*call]bool {
	g, err := persistence.Build(h.recorded)
	if err != nil {
		return nil
	}
	// forcingEvents has the last forcing event of each creation. It is beyond the trace if a part is never forced, or on another server.
	forcingEvents, isForcing, lines := map[uint64]int32{}, map[serverLine]bool{}, map[*call][]serverLine{}
	events := h.recorded.Events
	for index := range int32(len(events)) {
		event := &events[index]
		if event.Call == trace.None {
			continue
		}
		c := &h.calls[event.Call]
		for node, end := g.GetPersistNodes(index); c.Created && node < end; node++ {
			forcing := g.GetForcingEvent(node)
			if forcing == trace.None || event.Process != events[c.firstChange].Process {
				forcing = int32(len(events))
			}
			forcingEvents[c.FileID] = max(forcingEvents[c.FileID], forcing)
		}
		forcing, isCreated := forcingEvents[c.FileID]
		if c.Name == "fsync" && event.Op.IsSync() && isCreated && forcing <= index && events[forcing].Process == event.Process {
			line := serverLine{event.Process, event.Site}
			isForcing[line], lines[c] = isForcing[line] || forcing == index, append(lines[c], line)
		}
	}
	syncs := map[*call]bool{}
	for c, callLines := range lines {
		for _, line := range callLines {
			syncs[c] = syncs[c] || isForcing[line]
		}
	}
	return syncs
}
