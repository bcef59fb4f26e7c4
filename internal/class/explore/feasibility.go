package explore

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

func isFeasible(table *guard.Table, class guard.Guard) bool {
	return table.NewSolver().Solve(class, math.MaxInt32, nil) != guard.Unsatisfiable
}

// HasFeasibleFailure reports whether some crash fails in layer. table holds the guards of r.
func (r Result) HasFeasibleFailure(table *guard.Table, layer task.Layer) bool {
	return slices.ContainsFunc(r.Leaves, func(leaf Leaf) bool {
		return leaf.Failure != nil && leaf.Failure.Layer == layer && isFeasible(table, leaf.Guard)
	})
}
