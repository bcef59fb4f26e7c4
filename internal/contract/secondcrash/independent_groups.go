package secondcrash

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// ListIndependentGroups is ListRankGroups, but returns only nil if the restart of one rank depends on another after a crash in
// passing. The evaluation of a group sees only the dependence of its own ranks. Without this test, the other groups would
// report failures that the omitted restart prevents.
func ListIndependentGroups(
	recorded *trace.Trace, table *guard.Table, buildProgram func() task.Program, passing guard.Guard, runBudget int64,
) ([][]int, explore.Work) {
	groups := ListRankGroups(recorded)
	if len(groups) == 1 {
		return groups, 0
	}
	changes, err := EvaluateChanges(recorded, table, buildProgram(), explore.Domain{Condition: passing}, runBudget)
	if err != nil || changes.hasJoinedGroups { // The evaluation for all ranks reports the error.
		groups = [][]int{nil}
	}
	return groups, changes.Work
}
