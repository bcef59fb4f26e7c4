package guard

// GetStepBudget returns the stepBudget with which a hard query of Solver.Solve adds about stepCount to Table.GetSolverStepCount.
func GetStepBudget(stepCount int64) int {
	return int(max(1, min(stepCount, cdclStepLimit)/cdclStepsPerStep))
}
