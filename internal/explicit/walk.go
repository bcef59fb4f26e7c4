package explicit

import (
	"iter"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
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

// walker enumerates states depth first.
type walker struct {
	*closures
	// path holds the branches that lead to the visited state.
	path []decision
	// words is a stack with the undecided nodes of each level.
	words []uint64
}

// visitStates calls visit once for each completion of a, which is then in a.in. The first undecided node
// is out before it is in. It returns false as soon as visit does, and otherwise restores a.
func (w *walker) visitStates(a assignment, visit func() bool) bool {
	return w.visitWindow(a.in, a.undecided, 0, visit)
}

// visitWindow is visitStates with undecided nodes only in the words from the index offset on, which window
// holds. Those narrow quickly, so a state costs a few operations however large the graph is.
func (w *walker) visitWindow(in persistence.Set, window []uint64, offset int, visit func() bool) bool {
	for len(window) > 0 && window[len(window)-1] == 0 {
		window = window[:len(window)-1]
	}
	pathLength, wordCount := len(w.path), len(w.words)
	w.words = slices.Grow(w.words, len(window))[:wordCount+len(window)]
	later := w.words[wordCount:]
	for first, word := range window {
		// Nodes are in topological order, so the first undecided one implies no other by being in.
		for ; word != 0; word &= word - 1 {
			node := persistence.Node((offset+first)*64 + bits.TrailingZeros64(word))
			above := w.getAbove(node)[offset:]
			later[first] = word &^ above[first]
			for index := first + 1; index < len(window); index++ {
				later[index] = window[index] &^ above[index]
			}
			w.path = append(w.path, decision{Node: node})
			if !w.visitWindow(in, later[first:], offset+first, visit) {
				return false
			}
			w.path[len(w.path)-1].IsIn = true
			in.Add(node)
		}
	}
	proceed := visit()
	in[offset:].Subtract(window)
	w.path, w.words = w.path[:pathLength], w.words[:wordCount]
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
