package lifecycle

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUndecidedRecoveryPathIsInTheCoverage(t *testing.T) {
	const source = `def run(io, rank):
    file = io.create("/a", stripe_count = 1)
    for _ in range(3):
        io.write(file, 0, io.pattern("a", 9000))
        io.truncate(file, 100)
    io.close(file)
    io.unlink("/a")
`
	defer func() { memberSolverBudget = pointSolverBudget }()
	for _, memberSolverBudget = range []int{pointSolverBudget, 0} {
		graph, program := recordScript(t, source)
		result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
		hasEntry := slices.ContainsFunc(result.Coverage, func(entry report.CoverageEntry) bool { return entry.Text == undecidedPathText })
		if hasEntry != (memberSolverBudget == 0) {
			t.Errorf("budget %d: the coverage is %v", memberSolverBudget, result.Coverage)
		}
	}
}
