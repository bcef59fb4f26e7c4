package readset

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

const (
	// maxKindCount bounds the kinds of calls that are probed. The others are thinned out evenly.
	maxKindCount = 256
	// neighborCount is the number of other kinds, on each side of a call, that it is combined with.
	neighborCount = 16
)

// Probe is a crash at the earliest time at which two events have been executed, with the nodes from FirstLost
// up to EndLost and their dependents lost.
type Probe struct {
	_                  struct{} `cbor:",toarray"`
	Earlier, Later     int32
	FirstLost, EndLost persistence.Node
	// LosesAll replaces those nodes by all that are not yet durable.
	LosesAll bool
}

func (p *Probe) buildPair(g *persistence.Graph) persistence.Set {
	cut, lost := g.NewSet(), g.NewSet()
	cut.Add(g.GetEventNode(p.Earlier))
	cut.Add(g.GetEventNode(p.Later))
	if g.CloseDownward(cut); p.LosesAll {
		return cut
	}
	for node := range persistence.Node(g.GetNodeCount()) {
		if p.FirstLost <= node && node < p.EndLost || !g.IsPersist(node) && !cut.Contains(node) {
			lost.Add(node)
		}
	}
	return buildLargestPair(g, lost)
}

// buildLargestPair returns the pair with all nodes that do not depend on one of excluded, which it modifies.
func buildLargestPair(g *persistence.Graph, excluded persistence.Set) persistence.Set {
	g.CloseUpward(excluded)
	for index := range excluded {
		excluded[index] = ^excluded[index]
	}
	excluded.KeepPrefix(persistence.Node(g.GetNodeCount()))
	return excluded
}

// callKind is equal for the calls that a loop repeats.
type callKind struct {
	op               trace.Op
	site, clientSite int32
	// name is the path or the label, without digits.
	name   string
	length int
	// offset is -1 unless the write is at the start of the file, or small and repeated in place.
	offset int64
}

// classifyEvents returns the events that change a disk or print, and the kind of each.
func classifyEvents(g *persistence.Graph) (events []int32, kinds []callKind) {
	// callers holds the first client call or event of each kind, and isRepeated whether there is another.
	callers, isRepeated := map[callKind]int32{}, map[callKind]bool{}
	for index := range int32(len(g.Trace.Events)) {
		event := &g.Trace.Events[index]
		if first, end := g.GetPersistNodes(index); first == end && event.Op != trace.Mark {
			continue
		}
		kind, caller := callKind{event.Op, event.Site, trace.None, event.Path + event.Name, len(event.Data), event.Offset}, index
		if event.Call != trace.None {
			call := &g.Trace.Calls[event.Call]
			kind, caller = callKind{event.Op, event.Site, call.Site, call.Path, len(call.Data), call.Offset}, event.Call
		}
		kind.name = numbered.GetShape(kind.name)
		if first, exists := callers[kind]; !exists {
			callers[kind] = caller
		} else if first != caller {
			isRepeated[kind] = true
		}
		events, kinds = append(events, index), append(kinds, kind)
	}
	for index := range kinds {
		// Data is often written twice, as a fill value and then for real, and is larger than a structure.
		if kind := &kinds[index]; kind.offset > 0 && (!isRepeated[*kind] || kind.length > trace.PageSize) {
			kind.offset = -1
		}
	}
	return events, kinds
}

// listRepresentatives returns the indexes in kinds of the first occurrence of each kind, and then of the last.
func listRepresentatives(kinds []callKind) (first, last []int) {
	positions := map[callKind]int{}
	for index, kind := range kinds {
		if _, exists := positions[kind]; !exists {
			positions[kind], first, last = len(first), append(first, index), append(last, index)
		}
		last[positions[kind]] = index
	}
	count := min(len(first), maxKindCount)
	for index := range count {
		first[index], last[index] = first[index*len(first)/count], last[index*len(first)/count]
	}
	return first[:count], last[:count]
}

// listLosses returns the ranges of an event's nodes that probes lose: none, the first, all, and other single ones at both ends.
func listLosses(g *persistence.Graph, event int32) [][2]persistence.Node {
	first, end := g.GetPersistNodes(event)
	losses := [][2]persistence.Node{{}, {first, min(first+1, end)}, {first, end}}
	for _, node := range []persistence.Node{end - 1, end - 2, first + 1} {
		if first <= node && node < end {
			losses = append(losses, [2]persistence.Node{node, node + 1})
		}
	}
	return losses
}

// listProbes returns the probes in the order in which to try them. It combines the first and the last call of each
// kind with the nearest calls of the other kinds, so their number does not grow with the data.
func listProbes(g *persistence.Graph) []Probe {
	type rankedProbe struct {
		Probe
		rank int
	}
	var ranked []rankedProbe
	addProbes := func(earlier, later int32, rank int) {
		for variant, loss := range listLosses(g, earlier) {
			isKill := loss[0] == loss[1]
			if isKill && earlier == later || !isKill && !g.Precedes(loss[0], g.GetEventNode(later)) {
				probe := Probe{Earlier: earlier, Later: later, FirstLost: loss[0], EndLost: loss[1]}
				ranked = append(ranked, rankedProbe{probe, rank + neighborCount/4*variant})
			}
		}
	}
	events, kinds := classifyEvents(g)
	first, last := listRepresentatives(kinds)
	for position, index := range slices.Concat(first, last) {
		baseRank := position / len(first) * neighborCount / 2
		if kinds[index].op == trace.Mark {
			ranked = append(ranked, rankedProbe{Probe{Earlier: events[index], Later: events[index], LosesAll: true}, baseRank - 1})
		}
		addProbes(events[index], events[index], baseRank)
		for _, direction := range []int{-1, 1} {
			isSeen := map[callKind]bool{}
			for other := index + direction; other >= 0 && other < len(events) && len(isSeen) < neighborCount; other += direction {
				if !isSeen[kinds[other]] {
					isSeen[kinds[other]] = true
					addProbes(events[min(index, other)], events[max(index, other)], baseRank+len(isSeen))
				}
			}
		}
		addProbes(events[index], events[len(events)-1], baseRank+1)
	}
	slices.SortStableFunc(ranked, func(a, b rankedProbe) int { return cmp.Compare(a.rank, b.rank) })
	var probes []Probe
	isListed := map[Probe]bool{}
	for _, candidate := range ranked {
		if !isListed[candidate.Probe] {
			isListed[candidate.Probe], probes = true, append(probes, candidate.Probe)
		}
	}
	return probes
}
