package guard_test

import (
	"testing"

	"github.com/cockroachdb/datadriven"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/test/graphtest"
)

// Run with -rewrite to update the expected output.
func TestFiveNodeCases(t *testing.T) {
	graph := graphtest.BuildFiveNodeGraph(t)
	datadriven.RunTest(t, "testdata/five_nodes.txt", func(t *testing.T, data *datadriven.TestData) string {
		table := guard.NewTable(graph)
		f := graphtest.ParseGuard(t, table, data.Input)
		switch data.Cmd {
		case "build":
		case "simplify":
			f = table.Simplify(f)
		case "project":
			f = table.ProjectOntoStates(f)
		case "solve":
			var cube guard.Cube
			if table.NewSolver().Solve(f, 1000, &cube) == guard.Unsatisfiable {
				return "unsatisfiable"
			}
			f = guard.True
			for _, node := range cube.In {
				f = table.And(f, table.NewLiteral(node))
			}
			for _, node := range cube.Out {
				f = table.And(f, table.NewLiteral(node).Not())
			}
		default:
			t.Fatalf("unknown command %q", data.Cmd)
		}
		return graphtest.FormatGuard(table, f)
	})
}
