package persistence

import "iter"

// EnumerateStates yields every crash state once, as a set of persist nodes without events, starting
// with the state that loses nothing. The set is reused between iterations and must not be modified.
func (g *Graph) EnumerateStates() iter.Seq[Set] { return g.EnumerateStatesOf(g.NewClass()) }

// EnumerateStatesOf is EnumerateStates for the sets of class, which it restores afterwards.
func (g *Graph) EnumerateStatesOf(class *Class) iter.Seq[Set] {
	return func(yield func(Set) bool) {
		defer class.Undo(class.GetMark())
		type decision struct {
			node Node
			mark int
		}
		// Nodes are decided in topological order, so only exclusions constrain the remaining ones.
		var included []decision
		state := g.NewSet()
		for next := Node(0); ; {
			for node := next; int(node) < len(g.nodes); node++ {
				if g.IsPersist(node) && class.GetValue(node) != Out {
					if state.Add(node); !class.Contains(node) {
						included = append(included, decision{node, class.GetMark()})
					}
				}
			}
			if !yield(state) || len(included) == 0 {
				return
			}
			last := included[len(included)-1]
			included = included[:len(included)-1]
			class.Undo(last.mark)
			class.Exclude(last.node)
			state.Remove(last.node)
			next = last.node + 1
		}
	}
}
