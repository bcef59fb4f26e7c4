package guard

// NewCDCLSolver returns the CDCL solver's solve method without the search that precedes it in Solver.Solve.
func NewCDCLSolver(table *Table) func(assumptions []Guard, stepBudget int, model *Cube) Answer {
	p := newCDCLSolver(table)
	return func(assumptions []Guard, stepBudget int, model *Cube) Answer {
		return p.solveQuery(query{assumptions: assumptions, stepBudget: stepBudget, model: model})
	}
}
