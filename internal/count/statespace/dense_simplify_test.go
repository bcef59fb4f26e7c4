package statespace

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// Each level requires the previous one twice, each time with a literal that restricts a copy of the innermost cube.
func TestSimplifiedTermHasNoRepeatedChildren(t *testing.T) {
	const levelCount, moduleCount = 12, 26
	sparse, budget := new(problem), new(WorkBudget)
	for node := range persistence.Node(moduleCount) {
		sparse.addVertex(&module{count: two, node: node}, noProcess, nil)
	}
	p := sparse.buildClosure(1, budget).poset
	buildTerm := func(first, end int, children ...*term) *term {
		built := p.newTerm()
		for index := first; index < end; index++ {
			built.full.Add(index)
		}
		built.children = children
		return p.simplifyTerm(built, budget)
	}
	level := buildTerm(moduleCount-1, moduleCount, buildTerm(0, moduleCount-1))
	for index := 0; index < 2*levelCount; index += 2 {
		negation := buildTerm(0, 0, level)
		level = buildTerm(0, 0, buildTerm(0, 0, buildTerm(index, index+1, negation)), buildTerm(0, 0, buildTerm(index+1, index+2, negation)))
	}
	if len(level.children) != 1 || level.literalCount != moduleCount-1 {
		t.Errorf("the term has %d children and %d literals, expected 1 and %d", len(level.children), level.literalCount, moduleCount-1)
	}
}
