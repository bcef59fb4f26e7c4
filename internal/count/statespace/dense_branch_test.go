package statespace

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
)

func TestBatchedPropagationMatchesEnumeration(t *testing.T) {
	original := batchedPropagationWork
	t.Cleanup(func() { batchedPropagationWork = original })
	batchedPropagationWork = 20
	t.Run("counts", TestCountsMatchEnumeration)
}

// Each root forces one literal, and has a long chain of terms that mentions all of them.
func TestPropagationDoesNotRewriteSharedTermsPerAssignment(t *testing.T) {
	const rootCount, chainLength = 1000, 2000
	sparse, budget := new(problem), new(WorkBudget)
	for node := range persistence.Node(rootCount + 2) {
		sparse.addVertex(&module{count: two, node: node}, noProcess, nil)
	}
	p := sparse.buildClosure(1, budget).poset
	buildTerm := func(first, end int, children ...*term) *term {
		built := p.newTerm()
		for index := first; index < end; index++ {
			built.full.Add(index)
		}
		built.children = children
		built.hashLiterals(p)
		return built.finishTerm()
	}
	chain := buildTerm(0, rootCount+2)
	for range chainLength {
		chain = buildTerm(rootCount, rootCount+2, chain)
	}
	var roots []*term
	for index := range rootCount {
		roots = append(roots, buildTerm(0, 0, buildTerm(index, index+1)), buildTerm(rootCount, rootCount+1, chain))
	}
	b := &branch{subproblem: newSubproblem(p, roots), isFull: p.newSet(), isEmpty: p.newSet(), changed: p.newSet()}
	b.product.clearFactors()
	if !newSolver(defaultLimits, budget).propagateBranch(b) || b.isFull.CountNodes() != rootCount || budget.Work > 200_000_000 {
		t.Errorf("%d elements are full after the work %d, expected %d after at most 2e8", b.isFull.CountNodes(), budget.Work, rootCount)
	}
}
