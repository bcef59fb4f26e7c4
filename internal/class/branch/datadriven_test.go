package branch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/test/graphtest"
)

// Each input line is a condition on which the function branches. Run with -rewrite to update the expected output.
func TestFiveNodeCases(t *testing.T) {
	graph := graphtest.BuildFiveNodeGraph(t)
	datadriven.RunTest(t, "testdata/five_nodes.txt", func(t *testing.T, data *datadriven.TestData) string {
		table := guard.NewTable(graph)
		engine := branch.NewEngine(table)
		var (
			output                  strings.Builder
			results                 []bool
			runCount, runBudget     int
			pathsWithFalseCondition branch.PathUnions[struct{}]
		)
		if data.HasArg("run-budget") {
			data.ScanArgs(t, "run-budget", &runBudget)
		}
		engine.ExplorePaths(func() {
			results = results[:0]
			for line := range strings.Lines(data.Input) {
				results = append(results, engine.BranchOnCondition(graphtest.ParseGuard(t, table, line)))
				if data.HasArg("return-on-false") && slices.Contains(results, false) {
					return
				}
			}
		}, func() {
			if slices.Contains(results, false) {
				pathsWithFalseCondition.Add(table, struct{}{}, runCount, engine.GetPath())
			}
			runCount++
			fmt.Fprintf(&output, "run %d: %v where %s\n", runCount, results, graphtest.FormatGuard(table, engine.GetPathGuard()))
			if runCount == runBudget {
				fmt.Fprintf(&output, "abandoned: %s\n", graphtest.FormatGuard(table, engine.AbandonPaths(0)))
			}
		})
		pathsWithFalseCondition.Drain(table, func(_ struct{}, union guard.Guard) {
			fmt.Fprintf(&output, "some result is false where %s\n", graphtest.FormatGuard(table, union))
		})
		return output.String()
	})
}
