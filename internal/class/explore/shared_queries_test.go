package explore_test

import (
	"strconv"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestLoopWithSharedQueriesIsDividedOnlyIfTheyAreCheap(t *testing.T) {
	const sectorCount = 100
	for _, test := range []struct {
		queryWork, indexWork int64
		isDivided            bool
	}{{40 * millisecond, millisecond, false}, {millisecond, 40 * millisecond, true}} {
		var evaluatePrefix func(task.Context, int) (string, error)
		evaluatePrefix = func(context task.Context, index int) (string, error) {
			return context.Evaluate(strconv.Itoa(index), func(context task.Context) (string, error) {
				if context.(task.SymbolicContext).ChargeWork(test.queryWork); index == 0 {
					return "", nil
				}
				return evaluatePrefix(context, index-1)
			})
		}
		run := func(context task.Context, _ string) error {
			context.ForEach(sectorCount, func(context task.Context, index int) error {
				if _, err := evaluatePrefix(context, index); err != nil {
					return err
				}
				return readLetters(context, index, index+1, test.indexWork)
			})
			return nil
		}
		program := task.Program{Oracle: []task.Phase{{Name: "check", SharesQueries: true, Keys: []string{""}, Run: run}}}
		table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
		divided, partCount := exploreParts(t, table, program, explore.Options{WorkBudget: explore.DefaultWorkBudget})
		if (partCount > 1) != test.isDivided {
			t.Errorf("queryWork %d, indexWork %d: %d parts, expected several: %v", test.queryWork, test.indexWork, partCount, test.isDivided)
		}
		requireEquivalentLeaves(t, table, divided.Leaves, exploreAndImport(t, table, program, explore.Options{}).Leaves)
	}
}

func TestPathsOfIndexWithSharedQueriesAreNotDivided(t *testing.T) {
	const sectorCount = 6
	run := func(context task.Context, _ string) error {
		context.ForEach(1, func(context task.Context, _ int) error {
			letters := ""
			for index := range sectorCount {
				letter, _ := context.EvaluateElement(getLetterElement(index))
				letters += letter
			}
			_, err := context.Evaluate(letters[sectorCount-2:], func(context task.Context) (string, error) {
				context.(task.SymbolicContext).ChargeWork(200 * millisecond)
				return "", nil
			})
			return err
		})
		return nil
	}
	program := task.Program{Oracle: []task.Phase{{Name: "check", SharesQueries: true, Keys: []string{""}, Run: run}}}
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
	if _, partCount := exploreParts(t, table, program, explore.Options{WorkBudget: explore.DefaultWorkBudget}); partCount > 0 {
		t.Errorf("%d parts repeat the queries, expected none", partCount)
	}
}

func TestLoopWhoseFirstIndexFillsTheCacheIsDividedOnlyForMuchOtherWork(t *testing.T) {
	const sectorCount, queryWork = 100, 3000 * millisecond
	for _, test := range []struct {
		indexWork int64
		isDivided bool
	}{{10 * millisecond, false}, {200 * millisecond, true}} {
		var queryCount atomic.Int64
		run := func(context task.Context, _ string) error {
			context.ForEach(sectorCount, func(context task.Context, index int) error {
				_, _ = context.Evaluate("shared", func(context task.Context) (string, error) {
					queryCount.Add(1)
					context.(task.SymbolicContext).ChargeWork(queryWork)
					return "", nil
				})
				return readLetters(context, index, index+1, test.indexWork)
			})
			return nil
		}
		program := task.Program{Oracle: []task.Phase{{Name: "check", IsIndependent: true, Keys: []string{""}, Run: run}}}
		table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
		divided, partCount := exploreParts(t, table, program, explore.Options{WorkBudget: explore.DefaultWorkBudget})
		if (partCount > 1) != test.isDivided || queryCount.Load() > 20 {
			t.Errorf("indexWork %d: %d parts run the query %d times, expected several: %v, and at most 20 runs",
				test.indexWork, partCount, queryCount.Load(), test.isDivided)
		}
		requireEquivalentLeaves(t, table, divided.Leaves, exploreAndImport(t, table, program, explore.Options{}).Leaves)
	}
}
