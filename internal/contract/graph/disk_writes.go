package graph

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// DiskWrite is the event that writes the data of a call from Offset on.
type DiskWrite struct {
	Offset int
	Event  int32
	// IsAmbiguous means that another server has written equal data.
	IsAmbiguous bool
}

// ListDiskWrites returns the writes among the diskEvents of one call by offset, as far as they partition its data.
func ListDiskWrites(t *trace.Trace, data []byte, diskEvents []int32) (pieces []DiskWrite) {
	queues := make([][]int32, len(t.Servers))
	for _, index := range diskEvents {
		if event := &t.Events[index]; event.Op == trace.Write {
			queues[event.Process] = append(queues[event.Process], index)
		}
	}
	startsWithZeros := func(queue []int32) bool {
		return len(queue) > 0 && len(bytes.Trim(t.Events[queue[0]].Data, "\x00")) == 0
	}
	for next := (DiskWrite{}); ; next.Offset += len(t.Events[next.Event].Data) {
		isNext := func(queue []int32) bool {
			return len(queue) > 0 && bytes.HasPrefix(data[next.Offset:], t.Events[queue[0]].Data)
		}
		server := slices.IndexFunc(queues, isNext)
		for ; server < 0; server = slices.IndexFunc(queues, isNext) {
			padded := slices.IndexFunc(queues, startsWithZeros) // A server may fill the hole before its piece.
			if padded < 0 {
				return pieces
			}
			queues[padded] = queues[padded][1:]
		}
		next.IsAmbiguous = next.IsAmbiguous || slices.ContainsFunc(queues[server+1:], isNext)
		next.Event, queues[server] = queues[server][0], queues[server][1:]
		pieces = append(pieces, next)
	}
}

// addWriteBounds sets call.writeBounds. A crash between two disk writes tears a sector that they share.
func (h *history) addWriteBounds() {
	writes := map[int32][]int32{}
	for index := range h.recorded.Events {
		if event := &h.recorded.Events[index]; event.Op == trace.Write && event.Call != trace.None {
			writes[event.Call] = append(writes[event.Call], int32(index))
		}
	}
	for index, events := range writes {
		if c := &h.calls[index]; len(events) > 1 && c.Name == "write" {
			for _, write := range ListDiskWrites(h.recorded, c.Data, events) {
				if bound := c.Offset + int64(write.Offset); write.Offset > 0 && bound%h.sectorSize != 0 {
					c.writeBounds = append(c.writeBounds, bound)
				}
			}
		}
	}
}
