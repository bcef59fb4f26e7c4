package guard

import "slices"

func (t *Table) getRestrictor() *Solver {
	if t.restrictor == nil {
		t.restrictor = t.NewPruningSolver()
	}
	return t.restrictor
}

// IsEvidentImplication reports whether the literals and atoms of premise, with the graph's order, make conclusion true.
func (t *Table) IsEvidentImplication(premise, conclusion Guard) bool {
	solver := t.getRestrictor()
	defer solver.Undo(solver.GetMark())
	if !solver.Assume(premise) {
		return true
	}
	solver.startEvaluation()
	return solver.evaluateTerm(conclusion) == truthTrue
}

// propagateUnits returns f as the conjunction of its literals, and of what they leave of its disjunctions.
func (t *Table) propagateUnits(f Guard) Guard {
	solver := t.getRestrictor()
	defer solver.Undo(solver.GetMark())
	for previous := False; f != previous; {
		if !solver.Assume(f) {
			return False
		}
		previous, f = f, solver.Restrict(f)
	}
	return t.And(slices.Concat(solver.literals, solver.abstractTerms, []Guard{f})...)
}
