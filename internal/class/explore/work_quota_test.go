package explore_test

import (
	"slices"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
)

const second = 1000 * millisecond

func TestCostlyWorkEndsBeforeTheUnitTimeout(t *testing.T) {
	const sectorCount, unitTimeout = 9, 180 * second
	for name, run := range map[string]func(task.Context, string) error{
		"runs": func(context task.Context, _ string) error {
			context.SetSource("test.star:1")
			return readLetters(context, 0, sectorCount, second)
		},
		"queries": func(context task.Context, _ string) error {
			context.ForEach(500, func(context task.Context, index int) error {
				context.SetSource("test.star:1")
				_, err := context.Evaluate(strconv.Itoa(index), func(context task.Context) (string, error) {
					return "", readLetters(context, 0, 1, second)
				})
				return err
			})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			program := task.Program{Oracle: []task.Phase{
				{Name: "costly", SharesQueries: true, Keys: []string{""}, Run: run},
				{Name: "later", Keys: []string{""}, Run: func(context task.Context, _ string) error {
					if letter, _ := context.EvaluateElement(getLetterElement(0)); letter == "n" {
						return &task.Failure{Damage: "later damage"}
					}
					return nil
				}},
			}}
			table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
			limited, err := explore.FindClasses(table, program, explore.Options{})
			if err != nil || limited.Work > unitTimeout {
				t.Fatalf("the work is %d s and the error %v, expected at most %d s", limited.Work/second, err, unitTimeout/second)
			}
			if !slices.ContainsFunc(limited.Leaves, func(leaf explore.Leaf) bool { return leaf.Failure != nil && leaf.Failure.Damage == "later damage" }) {
				t.Error("the failure of the later phase is missing")
			}
			for _, leaf := range limited.Leaves {
				if leaf.Limit != nil && (leaf.Limit.Source != "test.star:1" || leaf.Origin == nil) {
					t.Fatalf("the limit %v has the origin %v, expected one at test.star:1 that can be continued", leaf.Limit, leaf.Origin)
				}
			}
			const runBudget = 64 * explore.DefaultRunBudget
			remainder, final, err := explore.PlanContinuation(table, limited, runBudget)
			if remainder == nil {
				t.Fatalf("nothing remains to continue: %v", err)
			}
			continued := exploreAndImport(t, table, program, explore.Options{Part: remainder})
			whole := exploreAndImport(t, table, program, explore.Options{RunBudget: runBudget})
			requireEquivalentLeaves(t, table, append(final.Leaves, continued.Leaves...), whole.Leaves)
		})
	}
}

func TestPartWithCostlyQueriesIsNotDividedAgain(t *testing.T) {
	const sectorCount = 7
	run := func(context task.Context, _ string) error {
		_, _ = context.Evaluate("costly", func(context task.Context) (string, error) {
			context.(task.SymbolicContext).ChargeWork(10 * second)
			return "", nil
		})
		return readLetters(context, 0, sectorCount, 100*millisecond)
	}
	program := task.Program{Oracle: []task.Phase{{Name: "check", IsIndependent: true, Keys: []string{""}, Run: run}}}
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
	part := &explore.Part{Classes: table.Export([]guard.Guard{guard.True}), Depth: 1}
	result, err := explore.FindClasses(table, program, explore.Options{WorkBudget: explore.DefaultWorkBudget, Part: part})
	if err != nil || len(result.Parts) > 0 {
		t.Errorf("%d parts repeat the query and the error is %v, expected neither", len(result.Parts), err)
	}
}

// At 30 ns each, the solver steps would leave a tenth of a second of the quota.
func TestQuotaAllowsForSlowSolverSteps(t *testing.T) {
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, graphtest.PigeonholeSectorCount))
	run := func(context task.Context, key string) error {
		if key == "first" && table.GetSolverStepCount() < 1_000_000 { // The engine repeats the first run.
			table.NewSolver().Solve(graphtest.BuildPigeonholeFormula(table), 10_000, nil)
			task.ChargeWork(context, 120*second-100*millisecond-30*table.GetSolverStepCount())
		}
		return nil
	}
	program := task.Program{Oracle: []task.Phase{{Name: "check", Keys: []string{"first", "second"}, Run: run}}}
	if result, err := explore.FindClasses(table, program, explore.Options{}); len(result.Leaves) != 1 || result.Leaves[0].Limit == nil {
		t.Errorf("the leaves are %+v and the error %v, expected a limit for the second task", result.Leaves, err)
	}
}
