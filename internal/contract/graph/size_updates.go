package graph

import "lakemoor.example/crashcut/sdk/trace"

// hasAtomicSizes reports whether each write of several sectors changes the size of its file in one step, as in the graph. The evidence
// is that it makes at most one change on the server that has created the file, and that some write of that file makes one there.
func (h *history) hasAtomicSizes() bool {
	servers, hasChange, hasSizeUpdate := map[uint64]int32{}, make([]bool, len(h.calls)), map[uint64]bool{}
	for _, events := range [][]trace.Event{h.recorded.Setup, h.recorded.Events} {
		for index := range events {
			event := &events[index]
			if event.Call == trace.None || !event.Op.IsDiskCall() || event.Op.IsSync() {
				continue
			}
			c := &h.calls[event.Call]
			switch server, isKnown := servers[c.FileID]; {
			case c.Created && !isKnown:
				servers[c.FileID] = event.Process
			case c.Name != "write" && c.Name != "truncate" || event.Process != server || event.Op == trace.Create:
			case hasChange[event.Call] && h.writesSeveralSectors(c):
				return false
			default:
				hasChange[event.Call], hasSizeUpdate[c.FileID] = true, true
			}
		}
	}
	for index := range h.calls {
		if c := &h.calls[index]; h.writesSeveralSectors(c) && !hasSizeUpdate[c.FileID] {
			return false
		}
	}
	return true
}

func (h *history) writesSeveralSectors(c *call) bool {
	return c.Name == "write" && !c.isSetup() && c.Offset%h.sectorSize+int64(len(c.Data)) > h.sectorSize
}
