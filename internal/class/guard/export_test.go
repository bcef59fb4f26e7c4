package guard

// NewCDCLSolver returns the CDCL solver's solve method without the search that precedes it in Solver.Solve. It restarts early.
func NewCDCLSolver(table *Table, isDeferring bool) func(assumptions []Guard, stepBudget int, model *Cube) Answer {
	p := newCDCLSolver(table, isDeferring)
	return func(assumptions []Guard, stepBudget int, model *Cube) Answer {
		return p.solveQuery(query{assumptions: assumptions, stepBudget: stepBudget, firstRoundStepCount: 16, model: model})
	}
}
