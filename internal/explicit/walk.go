package explicit

import (
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/persistence"
)

// decision puts one micro-operation in or out.
type decision struct {
	Node persistence.Node `json:"node"`
	IsIn bool             `json:"in,omitempty"`
}

// assignment is a partial state that is closed under the order of micro-operations. Those in neither set are out.
type assignment struct{ in, undecided persistence.Set }

func (c *closures) newAssignment() assignment {
	return assignment{in: c.graph.NewSet(), undecided: slices.Clone(c.persistSet)}
}

// permitsDecisions reports whether a state agrees with a and with decisions, which must agree with each other.
func (a assignment) permitsDecisions(decisions []decision) bool {
	// The last decisions of two local states are the likeliest to conflict.
	for _, d := range slices.Backward(decisions) {
		if !a.undecided.Contains(d.Node) && a.in.Contains(d.Node) != d.IsIn {
			return false
		}
	}
	return true
}

// applyDecisions requires a.permitsDecisions(decisions).
func (c *closures) applyDecisions(a assignment, decisions []decision) {
	for _, d := range slices.Backward(decisions) { // A later decision implies many earlier ones.
		switch {
		case !a.undecided.Contains(d.Node):
		case d.IsIn:
			for index, word := range c.getBelow(d.Node) {
				a.in[index] |= word
				a.undecided[index] &^= word
			}
		default:
			a.undecided.Subtract(c.getAbove(d.Node))
		}
	}
}

// walker enumerates states depth first, in time linear in the words of a set per state.
type walker struct {
	*closures
	// path holds the branches that lead to the visited state.
	path []decision
	// idleSets is the storage of the levels that are not in use.
	idleSets []persistence.Set
}

// visitStates calls visit once for each completion of a, which is then in a.in. The first undecided node
// is out before it is in. It returns false as soon as visit does, and otherwise restores a.
func (w *walker) visitStates(a assignment, visit func() bool) bool {
	if len(w.idleSets) == 0 {
		w.idleSets = append(w.idleSets, w.graph.NewSet())
	}
	later, pathLength := w.idleSets[len(w.idleSets)-1], len(w.path)
	w.idleSets = w.idleSets[:len(w.idleSets)-1]
	// Nodes are in topological order, so the first undecided one implies no other by being in.
	for node := range a.undecided.GetNodes() {
		for index, word := range w.getAbove(node) {
			later[index] = a.undecided[index] &^ (word | a.in[index])
		}
		w.path = append(w.path, decision{Node: node})
		if !w.visitStates(assignment{a.in, later}, visit) {
			return false
		}
		w.path[len(w.path)-1].IsIn = true
		a.in.Add(node)
	}
	proceed := visit()
	a.in.Subtract(a.undecided)
	w.path, w.idleSets = w.path[:pathLength], append(w.idleSets, later)
	return proceed
}

// countStates returns the number of states, or limit+1 if there are more than limit.
func countStates(states iter.Seq[persistence.Set], limit int64) int64 {
	var stateCount int64
	for range states {
		if stateCount++; stateCount > limit {
			break
		}
	}
	return stateCount
}
