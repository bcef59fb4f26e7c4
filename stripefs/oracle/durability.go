package oracle

import (
	"sort"

	"lakemoor.example/crashcut/sdk/trace"
)

// callsByRank holds traced calls. Each rank's calls are in program order.
type callsByRank map[int32][]*trace.Call

func (c *callsByRank) addCall(call *trace.Call) {
	if call.Begin == trace.None {
		return
	}
	if *c == nil {
		*c = callsByRank{}
	}
	(*c)[call.Rank] = append((*c)[call.Rank], call)
}

// findCommits returns the earliest End events of the syncs that began after call returned.
func (h *history) findCommits(call *trace.Call, syncs callsByRank) []int32 {
	var events []int32
	for _, calls := range syncs {
		index := sort.Search(len(calls), func(i int) bool { return h.order.HappensBefore(call.End, calls[i].Begin) })
		// The next job cannot vouch for the calls of clients that have ended.
		if index < len(calls) && (call.Begin < h.nextJobEvent) == (calls[index].Begin < h.nextJobEvent) {
			events = append(events, calls[index].End)
		}
	}
	return h.order.KeepEarliest(events)
}

// isSkippedBySyncs reports whether u is never durable, although a later update of its rank may be.
func (h *history) isSkippedBySyncs(u *update) bool {
	return (h.faults != nil || h.nextJobEvent != trace.None) && !u.durability.isPossible()
}

// getDurability returns the condition under which the contract makes call durable.
func (h *history) getDurability(call *trace.Call, changesName bool) condition {
	if call.Begin == trace.None {
		return condition{isAlwaysMet: true}
	}
	if h.faults.mayHaveFailed(call) {
		return condition{}
	}
	if h.contract == strictContract {
		return condition{events: []int32{call.End}}
	}
	target := h.objects[call.FileID]
	var durability condition
	switch {
	case !changesName:
		durability.events = h.findCommits(call, target.syncs)
	case call.Name == "rename":
		durability = h.intersectEvents(
			h.findCommits(call, h.objects[call.DirectoryID].syncs),
			h.findCommits(call, h.objects[call.NewDirectoryID].syncs))
	default:
		durability.events = h.findCommits(call, h.objects[call.DirectoryID].syncs)
	}
	if h.contract == closeContract && call.Name != "unlink" {
		durability = h.uniteConditions(durability, condition{events: h.findCommits(call, target.closes)})
	}
	return durability
}
