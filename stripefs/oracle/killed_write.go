package oracle

import (
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

// The write of a killed rank may take effect or not. Once its requests have ended and another rank has found the file shorter, its
// bytes beyond that size are absent, so a later extension over them must expose zeros.

// splitKilledWrite divides such a write at the observed size, and sets r.absentWrite.
func (r *callResolver) splitKilledWrite() {
	kill := r.FindFaultMark(trace.RankKill)
	if kill == trace.None {
		return
	}
	index := r.Events[kill].Call
	if index == trace.None || len(r.resolved[index]) != 1 || r.resolved[index][0].Name != "write" {
		return
	}
	below := r.resolved[index][0]
	observation := r.findSizeObservation(index)
	if observation == nil {
		return
	}
	beyond, length := below, max(0, observation.Offset-below.Offset)
	below.Data, beyond.Offset, beyond.Data = below.Data[:length], below.Offset+length, below.Data[length:]
	r.resolved[index], r.absentWrite = []trace.Call{below, beyond}, &absentWrite{beyond.Begin, beyond.Offset, observation}
}

// findSizeObservation returns the first observation that follows all requests of the write with the given index, and has a size
// below its end. It returns nil if there is none, or if a change that is concurrent with both could still expose its bytes.
func (r *callResolver) findSizeObservation(writeIndex int32) *trace.Call {
	write, lastEvent := &r.Calls[writeIndex], int32(len(r.Events)-1)
	for r.Events[lastEvent].Call != writeIndex {
		lastEvent--
	}
	index := slices.IndexFunc(r.Calls, func(call trace.Call) bool {
		return call.Name == workload.SizeObservationCall && call.FileID == write.FileID && call.Begin > lastEvent &&
			call.Offset < write.Offset+int64(len(write.Data))
	})
	if index < 0 || slices.ContainsFunc(r.Calls, func(call trace.Call) bool {
		return call.FileID == write.FileID && call.Begin <= lastEvent && call.End > r.Calls[index].Begin
	}) {
		return nil
	}
	return &r.Calls[index]
}

// absentWrite identifies the part of a killed write that observation has found to be beyond the size.
type absentWrite struct {
	beginEvent  int32
	offset      int64
	observation *trace.Call
}

// findAbsence returns the condition that an extension over u is durable, if u is the absentWrite. No crash meets it otherwise.
func (h *history) findAbsence(c *content, u *update) condition {
	if h.faults == nil || h.faults.absentWrite == nil || u.isInitial() {
		return condition{}
	}
	absent, extensions := h.faults.absentWrite, []condition{}
	if u.call.Begin != absent.beginEvent || u.call.Offset != absent.offset {
		return condition{}
	}
	for _, later := range c.updates {
		if !later.isInitial() && later.extent >= u.extent && h.order.HappensBefore(absent.observation.End, later.call.Begin) {
			extensions = append(extensions, later.durability)
		}
	}
	return h.uniteConditions(extensions...)
}
