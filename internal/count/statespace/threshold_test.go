package statespace

import (
	"math/big"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
)

func TestQuorumOfIndependentNodesHasBinomialCount(t *testing.T) {
	const nodeCount, quorum = 48, 24
	g := newTestGraph()
	// atLeast[k] holds if k of the nodes so far are in.
	atLeast := []guard.Guard{guard.True}
	for index := range int32(nodeCount) {
		literal := g.newLiteral(g.addNode(index % 10))
		atLeast = append(atLeast, guard.False)
		for count := len(atLeast) - 1; count > 0; count-- {
			atLeast[count] = g.newOr(atLeast[count], g.newAnd(literal, atLeast[count-1]))
		}
	}
	expected := new(big.Int)
	for count := range int64(quorum) {
		expected.Add(expected, new(big.Int).Binomial(nodeCount, count))
	}
	for _, rewriteWork := range []int64{0, 1} {
		space := NewSpaceWithin(g, g, atLeast[quorum:quorum+1], Rewriting{RewriteWork: rewriteWork}, nil)
		actual := space.Count(Selection{TermCount: space.GetTermCount(1)}, &WorkBudget{Limit: 2_000_000_000})
		if actual == nil || actual.Cmp(expected) != 0 {
			t.Errorf("rewriteWork %d: %v states lack a quorum, expected %v", rewriteWork, actual, expected)
		}
	}
}
