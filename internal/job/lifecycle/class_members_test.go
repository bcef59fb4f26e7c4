package lifecycle

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUndecidedRequiredMemberIsALimit(t *testing.T) {
	const source = `INITIAL = ["0", "0", "0"]
def run(io, rank):
    for data in ["1", "2", "3"]:
        store_file(io, "/a", data, False)
        store_file(io, "/b", data, False)
def restart(io):
    if load_file(io, "/a") != load_file(io, "/b"):
        remove_file(io, "/c")
def check(io):
    if not io.exists("/a"):
        fail("/a is missing")
`
	defer func() { memberSolverBudget = pointSolverBudget }()
	for _, memberSolverBudget = range []int{pointSolverBudget, 0} {
		graph, program := recordScript(t, scriptPrelude+source)
		program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
		result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
		hasLimit := slices.ContainsFunc(result.Limits, func(limit task.LimitError) bool { return limit.Reason == solverBudgetReason })
		if hasLimit != (memberSolverBudget == 0) || len(result.Findings) > 0 {
			t.Errorf("budget %d: %d findings and the limits %v", memberSolverBudget, len(result.Findings), result.Limits)
		}
	}
}
