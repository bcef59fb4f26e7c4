package audit

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// focusGap is the factor by which the next site must exceed all smaller ones together, for those to form a focus.
	focusGap = 2
	// flagNodeCount is the largest size of a site that writes a flag or an index, which a check may compare with its inputs.
	flagNodeCount = 3
)

// ListFocuses returns selectors that lose only operations of the sites with a node in inputs, and of flags, in ascending order
// of size. The last has all those sites. Each other has the sites below a gap in size, so that megabytes of bulk data do not
// hide the few states of a log or a manifest beside them.
func (s *Selector) ListFocuses(inputs persistence.Set) (focuses []*Selector) {
	hasInputNode := func(nodes []persistence.Node) bool { return slices.ContainsFunc(nodes, inputs.Contains) }
	isInput := func(current site) bool { return slices.ContainsFunc(current.calls, hasInputNode) }
	sites := slices.DeleteFunc(slices.Clone(s.sites), func(current site) bool {
		return !isInput(current) && (current.nodeCount > flagNodeCount || len(s.listSectors(current.calls[0])) == 0)
	})
	slices.SortStableFunc(sites, func(a, b site) int { return cmp.Compare(a.nodeCount, b.nodeCount) })
	nodeCount, hasInput := 0, false
	for index, current := range sites {
		nodeCount, hasInput = nodeCount+current.nodeCount, hasInput || isInput(current)
		if hasInput && (index+1 == len(sites) || sites[index+1].nodeCount > max(focusGap*nodeCount, enumerableNodeCount-nodeCount)) {
			focuses = append(focuses, s.restrictToSites(sites[:index+1]))
		}
	}
	return focuses
}

// CountNodes returns the number of nodes that s selects losses from.
func (s *Selector) CountNodes() int { return len(s.persistNodes) }

// enumerableNodeCount is the number of nodes that have at most EnumerationLimit states in any order.
const enumerableNodeCount = 12

func (s *Selector) restrictToSites(sites []site) *Selector {
	focus := &Selector{graph: s.graph, observableSet: s.observableSet, sites: sites}
	for _, current := range sites {
		for _, nodes := range current.calls {
			focus.persistNodes = append(focus.persistNodes, nodes...)
		}
	}
	slices.Sort(focus.persistNodes)
	focus.syncCuts, focus.callCuts = focus.restrictCuts(s.syncCuts), focus.restrictCuts(s.callCuts)
	return focus
}

// restrictCuts returns the first and the last of the cuts between two consecutive elements of persistNodes.
func (s *Selector) restrictCuts(cuts []persistence.Node) (kept []persistence.Node) {
	countNodes := func(index int) int {
		if index < 0 || index == len(cuts) {
			return -1
		}
		count, _ := slices.BinarySearch(s.persistNodes, cuts[index])
		return count
	}
	for index, cut := range cuts {
		if count := countNodes(index); count != countNodes(index-1) || count != countNodes(index+1) {
			kept = append(kept, cut)
		}
	}
	return kept
}
