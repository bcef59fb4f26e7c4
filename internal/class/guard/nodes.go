package guard

import "lakemoor.example/crashcut/internal/model/persistence"

// VisitNodes calls visit once for each node that occurs in one of formulas.
func (t *Table) VisitNodes(formulas []Guard, visit func(persistence.Node)) {
	isVisited := make([]bool, len(t.terms))
	var visitTerms func(formulas []Guard)
	visitTerms = func(formulas []Guard) {
		for _, f := range formulas {
			if isVisited[f>>1] {
				continue
			}
			isVisited[f>>1] = true
			if node := t.terms[f>>1].node; node != noNode {
				visit(node)
			} else {
				visitTerms(t.getTermOperands(int32(f >> 1)))
			}
		}
	}
	visitTerms(formulas)
}

// IsKnownTrue reports whether the assumed literals make f true without a search.
func (s *Solver) IsKnownTrue(f Guard) bool {
	s.startEvaluation()
	return s.evaluateTerm(f) == truthTrue
}
