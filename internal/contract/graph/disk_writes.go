package graph

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// DiskWrite is the event that writes Length bytes of the data of a call from Offset on.
type DiskWrite struct {
	Offset, Length int
	Event          int32
	// IsAmbiguous means that another server has written equal data.
	IsAmbiguous bool
}

// ListDiskWrites returns the writes among the diskEvents of one call by offset, as far as they partition its data.
func (g *Graph) ListDiskWrites(callIndex int32, diskEvents []int32) []DiskWrite {
	return g.history.listDiskWrites(&g.history.calls[callIndex], diskEvents)
}

func (h *history) listDiskWrites(c *call, diskEvents []int32) []DiskWrite {
	if pieces := h.matchLayout(c, groupWritesByServer(h.recorded, diskEvents)); pieces != nil {
		return pieces
	}
	return matchData(h.recorded, c.Data, groupWritesByServer(h.recorded, diskEvents))
}

func groupWritesByServer(t *trace.Trace, diskEvents []int32) [][]int32 {
	queues := make([][]int32, len(t.Servers))
	for _, index := range diskEvents {
		if event := &t.Events[index]; event.Op == trace.Write && len(event.Data) > 0 {
			queues[event.Process] = append(queues[event.Process], index)
		}
	}
	return queues
}

// matchLayout takes the data of c from the queues of the trace.Call.StripeServers of its file. One event can have several
// ranges of the file. The result is nil if the layout is unknown, or if the queues have other data.
func (h *history) matchLayout(c *call, queues [][]int32) (pieces []DiskWrite) {
	f := h.files[c.FileID]
	if f == nil || f.creation.StripeSize <= 0 || len(f.creation.StripeServers) == 0 || len(c.Data) == 0 {
		return nil
	}
	servers, stripeSize, consumedLengths := f.creation.StripeServers, f.creation.StripeSize, make([]int, len(queues))
	for offset := 0; offset < len(c.Data); {
		fileOffset := c.Offset + int64(offset)
		server := int(servers[fileOffset/stripeSize%int64(len(servers))])
		if server < 0 || server >= len(queues) || len(queues[server]) == 0 {
			return nil
		}
		written := h.recorded.Events[queues[server][0]].Data[consumedLengths[server]:]
		length := int(min(int64(len(written)), stripeSize-fileOffset%stripeSize))
		if !bytes.HasPrefix(c.Data[offset:], written[:length]) {
			return nil
		}
		pieces, offset = append(pieces, DiskWrite{Offset: offset, Length: length, Event: queues[server][0]}), offset+length
		if consumedLengths[server] += length; length == len(written) {
			queues[server], consumedLengths[server] = queues[server][1:], 0
		}
	}
	if slices.Max(consumedLengths) > 0 {
		return nil
	}
	return pieces
}

// matchData is matchLayout for an unknown layout. It assumes that each event has one range of the file.
func matchData(t *trace.Trace, data []byte, queues [][]int32) (pieces []DiskWrite) {
	startsWithZeros := func(queue []int32) bool {
		return len(queue) > 0 && len(bytes.Trim(t.Events[queue[0]].Data, "\x00")) == 0
	}
	for next := (DiskWrite{}); ; next.Offset += next.Length {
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
		next.Length = len(t.Events[next.Event].Data)
		pieces = append(pieces, next)
	}
}

// addWriteBounds sets call.writeEvents and call.writeBounds. A crash between two disk writes tears a sector that they share.
func (h *history) addWriteBounds() {
	writes := map[int32][]int32{}
	for index := range h.recorded.Events {
		if event := &h.recorded.Events[index]; event.Op == trace.Write && event.Call != trace.None {
			writes[event.Call] = append(writes[event.Call], int32(index))
		}
	}
	for index, events := range writes {
		c := &h.calls[index]
		if c.writeEvents = events; len(events) > 1 && c.Name == "write" {
			for _, write := range h.listDiskWrites(c, events) {
				if bound := c.Offset + int64(write.Offset); write.Offset > 0 && bound%h.sectorSize != 0 {
					c.writeBounds = append(c.writeBounds, bound)
				}
			}
		}
	}
}
