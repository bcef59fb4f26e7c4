package lifecycle

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUndecidedRecoveryPathIsALimit(t *testing.T) {
	const source = `def run(io, rank):
    file = io.create("/a", stripe_count = 1)
    for _ in range(3):
        io.write(file, 0, io.pattern("a", 9000))
        io.truncate(file, 100)
    io.close(file)
    io.unlink("/a")
`
	defer func() { pathSolverBudget = classSolverBudget }()
	for _, pathSolverBudget = range []int{classSolverBudget, 0} {
		graph, program := recordScript(t, source)
		result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
		hasLimit := slices.ContainsFunc(result.Limits, func(limit task.LimitError) bool { return limit.Reason == undecidedPathReason })
		if hasLimit != (pathSolverBudget == 0) {
			t.Errorf("budget %d: the limits are %v", pathSolverBudget, result.Limits)
		}
	}
}

func TestRecoveryPathsOfManyTruncatesStayWithinTheRunBudget(t *testing.T) {
	graph, program := recordScript(t, `def run(io, rank):
    file = io.create("/a", stripe_count = 1)
    for step in range(40):
        io.write(file, 0, io.pattern(str(step), 9000))
        io.truncate(file, step * 7919 % 9000)
`)
	program.Scenarios = nil
	result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{RunBudget: 500}, Features{}))(t)
	if len(result.Limits) > 0 {
		t.Errorf("the limits are %v, expected none", result.Limits)
	}
}
