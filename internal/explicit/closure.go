package explicit

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// closures caches, per node, the micro-operations below and above it. Callers must not modify the sets.
type closures struct {
	graph *persistence.Graph
	// persistNodes lists all micro-operations in order, and persistSet holds them.
	persistNodes []persistence.Node
	persistSet   persistence.Set
	below, above []persistence.Set
	// work counts the nodes and words that have been visited. It is a function of the calls alone.
	work int64
}

func newClosures(g *persistence.Graph) *closures {
	c := &closures{
		graph:      g,
		persistSet: g.NewPersistSet(),
		below:      make([]persistence.Set, g.GetNodeCount()),
		above:      make([]persistence.Set, g.GetNodeCount()),
	}
	c.persistNodes = slices.Collect(c.persistSet.GetNodes())
	return c
}

// getBelow returns the micro-operations that are in whenever node is in.
func (c *closures) getBelow(node persistence.Node) persistence.Set {
	return c.getClosure(c.below, node, c.graph.CloseDownward)
}

// getAbove returns the micro-operations that are out whenever node is out.
func (c *closures) getAbove(node persistence.Node) persistence.Set {
	return c.getClosure(c.above, node, c.graph.CloseUpward)
}

func (c *closures) getClosure(cache []persistence.Set, node persistence.Node, closeSet func(persistence.Set)) persistence.Set {
	if cache[node] == nil {
		set := c.graph.NewSet()
		set.Add(node)
		closeSet(set)
		set.Intersect(c.persistSet)
		cache[node] = set
		c.work += int64(len(cache))
	}
	return cache[node]
}

// stateFilter is a set of states, given by the words of a persistence.Set that it constrains. The last word
// comes first, because most states lack the latest micro-operation that a filter requires.
type stateFilter []wordFilter

// wordFilter selects the states whose word at index has the given value in the bits of mask.
type wordFilter struct {
	index       int
	mask, value uint64
}

func (f stateFilter) containsState(state persistence.Set) bool {
	for _, word := range f {
		if state[word.index]&word.mask != word.value {
			return false
		}
	}
	return true
}

// newStateFilter returns the states that some cut with all events of executed and none of notExecuted
// permits, or nil if there is no such cut.
func (c *closures) newStateFilter(executed, notExecuted []int32) *stateFilter {
	g := c.graph
	required, forbidden := g.NewSet(), g.NewSet()
	for _, event := range executed {
		for index, word := range c.getBelow(g.GetEventNode(event)) {
			required[index] |= word
		}
	}
	for _, event := range notExecuted {
		node := g.GetEventNode(event)
		if slices.ContainsFunc(executed, func(later int32) bool { return g.Precedes(node, g.GetEventNode(later)) }) {
			return nil
		}
		for index, word := range c.getAbove(node) {
			forbidden[index] |= word
		}
	}
	if required.HasIntersection(forbidden) {
		return nil
	}
	var filter stateFilter
	for index, word := range slices.Backward(required) {
		if mask := word | forbidden[index]; mask != 0 {
			filter = append(filter, wordFilter{index, mask, word})
		}
	}
	return &filter
}
