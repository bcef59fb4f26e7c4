package persistence

import "lakemoor.example/crashcut/internal/base/bitset"

// Set is a bitset over nodes. A down-closed Set is a cut and a crash state that the cut permits.
type Set = bitset.Set[Node]

// NewSet returns an empty set.
func (g *Graph) NewSet() Set { return bitset.NewSet[Node](len(g.nodes)) }

// NewPersistSet returns the set of all persist nodes.
func (g *Graph) NewPersistSet() Set {
	set := g.NewSet()
	for node := range Node(len(g.nodes)) {
		if g.IsPersist(node) {
			set.Add(node)
		}
	}
	return set
}

// CloseDownward adds every node that precedes a node of set.
func (g *Graph) CloseDownward(set Set) {
	for node := Node(len(g.nodes)) - 1; node >= 0; node-- {
		if set[node>>6] == 0 {
			node &^= 63
		} else if set.Contains(node) {
			for _, predecessor := range g.GetPredecessors(node) {
				set.Add(predecessor)
			}
		}
	}
}

// FindCut returns the events that are or precede one of nodes. Unlike CloseDownward, it visits no persist node.
func (g *Graph) FindCut(nodes []Node) bitset.Set[int32] {
	cut, last := bitset.NewSet[int32](len(g.Trace.Events)), int32(none)
	for _, node := range nodes {
		cut.Add(g.GetEvent(node))
		last = max(last, g.GetEvent(node))
	}
	for event := last; event >= 0; event-- {
		if !cut.Contains(event) {
			continue
		}
		for _, source := range [...]int32{g.Order.GetPrevious(event), g.Order.GetSend(event)} {
			if source != none {
				cut.Add(source)
			}
		}
	}
	return cut
}

// CloseUpward adds every node that a node of set precedes.
func (g *Graph) CloseUpward(set Set) {
	for first := range set.GetNodes() {
		for node := first + 1; int(node) < len(g.nodes); node++ {
			for _, predecessor := range g.GetPredecessors(node) {
				if set.Contains(predecessor) {
					set.Add(node)
					break
				}
			}
		}
		return
	}
}
