package statespace

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// A problem is split on a vertex. The value of an auxiliary vertex is full if all modules below it are
// full, and partial otherwise. Assigning it the value empty only makes all modules above it empty.

// getValues returns the values that a vertex can take.
func (p *problem) getValues(vertex int32) []moduleValue {
	if m := p.modules[vertex]; m != nil {
		return m.getValues()
	}
	return []moduleValue{full, partial}
}

// getValue returns the value of a vertex in a state.
func (p *problem) getValue(vertex int32, state persistence.Set) moduleValue {
	if m := p.modules[vertex]; m != nil {
		return m.getValue(state)
	}
	isVisited := make([]bool, vertex)
	for pending := slices.Clone(p.predecessors.getNeighbors(vertex)); len(pending) > 0; pending = pending[1:] {
		switch below := pending[0]; {
		case isVisited[below]:
		case p.modules[below] == nil:
			isVisited[below], pending = true, append(pending, p.predecessors.getNeighbors(below)...)
		case p.modules[below].getValue(state) != full:
			return partial
		}
	}
	return full
}

// forbidFullBelow returns p without the states in which all modules below vertex are full.
func (p *problem) forbidFullBelow(vertex int32) *problem {
	result := &problem{
		modules: slices.Clip(p.modules), moduleCount: p.moduleCount, processes: slices.Clip(p.processes),
		predecessors: adjacency{slices.Clip(p.predecessors.ends), slices.Clip(p.predecessors.targets)},
	}
	result.terms = append(slices.Clip(p.terms), sparseTerm{full: result.addVertex(nil, noProcess, []int32{vertex}), empty: noVertex})
	result.roots = append(slices.Clip(p.roots), int32(len(p.terms)))
	return result
}

// selectVertex returns the vertex to split on. p must have a module.
//
// A module with few modules above or below it decides little in one of its branches. If the syncs come late, that holds
// for every module. An event with a large share of the modules on each side is then the better vertex.
func (s *solver) selectVertex(p *problem) int32 {
	sample := p.buildClosure((p.moduleCount+s.maxSampleSize-1)/s.maxSampleSize, s.budget)
	dense := newSubproblem(sample.poset, slices.DeleteFunc(sample.buildTerms(s.budget), func(t *term) bool { return t == trueTerm }))
	best := int32(slices.Index(sample.indexes, int32(s.selectPivot(dense).index)))
	upCount, downCount := dense.poset.countRelated(int(sample.indexes[best]), dense.lower)
	size := len(dense.poset.elements)
	// Each side of an event must hold a large share, because the second branch gains a term.
	bestBalance := max(2*min(upCount, downCount), size/8)
	for vertex, counts := range sample.relatedCounts {
		if balance := int(min(counts[0], counts[1])); balance > bestBalance {
			best, bestBalance = int32(vertex), balance
		}
	}
	return best
}

func (p *problem) forbidsFullBelow(a assignment) bool {
	return p.modules[a.vertex] == nil && a.value == partial
}

// minHubDegree is the number of successors from which a module is a hub, as a truncate is for the sectors after it.
const minHubDegree = 4

// selectHub returns the median hub of a large problem on one server, if the hubs nearly form a chain, or else noVertex.
// Bisecting that chain takes linear time per level, and leaves independent columns.
func (s *solver) selectHub(p *problem) int32 {
	if len(p.roots) > 0 || p.moduleCount <= s.maxFinalSize {
		return noVertex
	}
	degrees := make([]int32, len(p.modules))
	for _, predecessor := range p.predecessors.targets {
		degrees[predecessor]++
	}
	var hubs []int32
	var first *module
	for vertex, m := range p.modules {
		if m == nil {
			continue
		}
		if first = cmp.Or(first, m); m.server != first.server {
			return noVertex
		}
		if degrees[vertex] >= minHubDegree {
			hubs = append(hubs, int32(vertex))
		}
	}
	if len(hubs) == 0 {
		return noVertex
	}
	median, undecidedCount := hubs[len(hubs)/2], 0
	for _, value := range [2]moduleValue{empty, full} {
		s.budget.addPasses(propagatePassCount, p)
		c := newConditioner(p, []assignment{{median, value}})
		c.closeValues()
		for _, hub := range hubs {
			if c.values[hub] == undecided {
				undecidedCount++
			}
		}
	}
	if undecidedCount >= len(hubs)+len(hubs)/8 {
		return noVertex
	}
	return median
}
