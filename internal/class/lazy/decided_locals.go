package lazy

// dropExcludedCases replaces each local variable with two cases by the one that the flow is known to have. A variable that
// only one branch assigns would otherwise keep the excluded case through every later join, and gain one per iteration.
func (e *evaluator) dropExcludedCases() {
	if e.enumerationLimit > 0 {
		return // An enumeration can take back its flows, but not their assignments.
	}
	for index, local := range e.frame.locals {
		var cases []guarded
		if pending, isPending := local.(*pendingMerge); isPending {
			cases, local = pending.cases, pending.merged
		}
		if selected, isChoice := local.(*choice); isChoice {
			cases = selected.cases
		}
		for position := 0; len(cases) == 2 && position < 2; position++ {
			if e.isKnown[cases[position].condition] {
				e.frame.setLocal(index, cases[position].value)
			}
		}
	}
}
