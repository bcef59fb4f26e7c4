package guard

// UniteNested returns the disjunction of guards, of which each is likely to imply the one before it.
func (t *Table) UniteNested(guards []Guard) Guard {
	var operands []Guard
	for index, f := range guards {
		if index == 0 || !t.isImplication(f, guards[index-1]) {
			operands = append(operands, f)
		}
	}
	return t.Or(operands...)
}

// isImplication reports whether the literals of premise, with the graph's order, make conclusion true.
func (t *Table) isImplication(premise, conclusion Guard) bool {
	key := [2]Guard{min(premise, conclusion), max(premise, conclusion)}
	if union, isKnown := t.unions[key]; isKnown && union == conclusion {
		return true
	}
	if t.restrictor == nil {
		t.restrictor = t.NewSolver()
	}
	defer t.restrictor.Undo(t.restrictor.GetMark())
	if t.restrictor.Assume(premise) {
		t.values.startEpoch(len(t.terms))
		if t.evaluateTerm(conclusion, t.restrictor.getValue) != truthTrue {
			return false
		}
	}
	t.unions[key] = conclusion
	return true
}
