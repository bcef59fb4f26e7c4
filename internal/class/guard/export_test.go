package guard

// NewCDCLSolver returns the CDCL solver's solve method without the search that precedes it in Solver.Solve.
func NewCDCLSolver(table *Table, eagerChainCount int) func(assumptions []Guard, stepBudget int, model *Cube) Answer {
	p := newCDCLSolver(table)
	p.eagerChainCount = eagerChainCount
	return func(assumptions []Guard, stepBudget int, model *Cube) Answer {
		return p.solveAssumptions(assumptions, stepBudget, nil, model)
	}
}
