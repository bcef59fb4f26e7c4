package explore_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
)

// classifyPair returns the sorted damages of the leaves that cover pair, and whether one of them has a limit.
func classifyPair(table *guard.Table, leaves []explore.Leaf, pair persistence.Set) (damages []string, isUnexplored bool) {
	for _, leaf := range leaves {
		if covers := table.Evaluate(leaf.Guard, pair); covers && leaf.Limit != nil {
			isUnexplored = true
		} else if covers {
			damages = append(damages, leaf.Failure.Damage)
		}
	}
	return sortDistinct(damages), isUnexplored
}

// exploreAndImport runs one exploration on a table of its own, as a target does.
func exploreAndImport(t *testing.T, table *guard.Table, program task.Program, options explore.Options) explore.Result {
	result, _ := exploreParts(t, table, program, options)
	return result
}

func continueExploration(t *testing.T, table *guard.Table, program task.Program, earlier explore.Result, workBudget int64) explore.Result {
	remainder, final, err := explore.PlanContinuation(table, earlier, 0)
	if err != nil {
		t.Fatal(err)
	}
	if remainder == nil {
		return final
	}
	continued, _ := exploreParts(t, table, program, explore.Options{Part: remainder, WorkBudget: workBudget})
	continued.Leaves = append(final.Leaves, continued.Leaves...)
	return continued
}

func TestRunBudgetIsSoundAndAContinuationCompletesIt(t *testing.T) {
	graphtest.RunOnVectors(t, 300, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		program, table, builder := buildRandomProgram(index, graph.Trace), guard.NewTable(graph), image.NewBuilder(graph)
		limited := exploreAndImport(t, table, program, explore.Options{RunBudget: []int64{3, 3, 6, 16}[index%4]})
		continued := continueExploration(t, table, program, limited, int64(index%3)*20_000)
		for _, pair := range pairs {
			hasExecuted := func(event int32) bool { return pair.Contains(graph.GetEventNode(event)) }
			failures, _ := task.RunProgram(program, builder.Build(pair).GetDisks(), hasExecuted)
			var expected []string
			for _, failure := range failures {
				expected = append(expected, failure.Damage)
			}
			expected = sortDistinct(expected)
			reported, isUnexplored := classifyPair(table, limited.Leaves, pair)
			if slices.ContainsFunc(reported, func(damage string) bool { return !slices.Contains(expected, damage) }) ||
				!isUnexplored && !slices.Equal(reported, expected) {
				t.Fatalf("crash %v (unexplored: %v): reported %v, expected %v", graph.EncodeCrash(pair), isUnexplored, reported, expected)
			}
			if reported, isUnexplored = classifyPair(table, continued.Leaves, pair); isUnexplored || !slices.Equal(reported, expected) {
				t.Fatalf("crash %v (unexplored: %v): continued to %v, expected %v", graph.EncodeCrash(pair), isUnexplored, reported, expected)
			}
		}
	})
}

// buildReader returns a program with taskCount tasks, which each read sectorCount sectors and fail on failingLetters.
func buildReader(taskCount, sectorCount int, failingLetters string) task.Program {
	run := func(context task.Context, key string) error {
		if key == "" {
			for index := range taskCount {
				context.Spawn("check", strconv.Itoa(index))
			}
			return nil
		}
		var letters strings.Builder
		for index := range sectorCount {
			letter, err := context.EvaluateElement(getLetterElement(index))
			if err != nil {
				return err
			}
			letters.WriteString(letter)
		}
		if letters.String() == failingLetters {
			return &task.Failure{Damage: key}
		}
		return nil
	}
	return task.Program{Oracle: []task.Phase{{Name: "check", IsIndependent: true, Keys: []string{""}, Run: run}}}
}

func TestSearchPastTheBudgetFindsFewLossesAndReportsItsLevel(t *testing.T) {
	const sectorCount = 40
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
	for _, test := range []struct {
		runBudget      int64
		lostSectors    []int
		expectedLevel  int
		expectsFailure bool
	}{{100, []int{0}, 1, true}, {100, []int{19}, 1, true}, {1000, []int{3, 20}, 2, true}, {1000, []int{3, 9, 20}, 2, false}, {20, []int{19}, 0, false}} {
		letters := []byte(strings.Repeat("n", sectorCount))
		for _, index := range test.lostSectors {
			letters[index] = 'o'
		}
		result := exploreAndImport(t, table, buildReader(1, sectorCount, string(letters)), explore.Options{RunBudget: test.runBudget})
		hasFailure := slices.ContainsFunc(result.Leaves, func(leaf explore.Leaf) bool { return leaf.Failure != nil })
		if hasFailure != test.expectsFailure || len(result.Coverage) != 2 || result.Coverage[1].Level != test.expectedLevel {
			t.Errorf("%+v: hasFailure is %v with the coverage %+v", test, hasFailure, result.Coverage)
		}
	}
}

func TestNearlyCompleteFunctionFinishes(t *testing.T) {
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, 8))
	for _, runBudget := range []int64{200, 255, 256, 257} {
		for _, taskCount := range []int{1, 40} {
			if result := exploreAndImport(t, table, buildReader(taskCount, 8, ""), explore.Options{RunBudget: runBudget}); len(result.Leaves) > 0 {
				t.Errorf("%d tasks of 256 paths leave %d classes at the budget %d, expected none", taskCount, len(result.Leaves), runBudget)
			}
		}
	}
}

func TestUnexploredClassesDoNotDependOnShards(t *testing.T) {
	const taskCount = 12
	table, program := guard.NewTable(graphtest.BuildOverwriteGraph(t, 12)), buildReader(taskCount, 12, "")
	expected := exploreAndImport(t, table, program, explore.Options{RunBudget: 600}).Leaves
	var sharded []explore.Leaf
	for shard := range 5 {
		options := explore.Options{RunBudget: 600, Shard: shard, ShardCount: 5}
		sharded = append(sharded, exploreAndImport(t, table, program, options).Leaves...)
	}
	isDifferent := func(leaf explore.Leaf) bool { return leaf.Guard != expected[0].Guard }
	if len(expected) != taskCount || len(sharded) != taskCount || slices.ContainsFunc(slices.Concat(expected, sharded), isDifferent) {
		t.Errorf("the leaves are %v in one shard and %v in five, expected %d equal ones", expected, sharded, taskCount)
	}
}

func TestContinuationRunsOnlyTheRemainingPaths(t *testing.T) {
	const sectorCount, runBudget = 11, 1024
	table, program := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount)), buildReader(1, sectorCount, "onononononn")
	continued := continueExploration(t, table, program, exploreAndImport(t, table, program, explore.Options{RunBudget: runBudget}), 0)
	if len(continued.Leaves) != 1 || continued.Leaves[0].Failure == nil || continued.RunCount > 1<<sectorCount-runBudget+100 {
		t.Errorf("%d runs gave %v, expected one failure from about %d", continued.RunCount, continued.Leaves, 1<<sectorCount-runBudget)
	}
}

func TestEndsPhaseAtLimitSkipsTheRemainingTasks(t *testing.T) {
	for endsPhase, expectedCount := range map[bool]int{false: 3, true: 1} {
		program, hasRun := buildReader(1, 1, ""), map[string]bool{}
		program.Oracle[0].Keys = []string{"0", "1", "2"}
		program.Oracle[0].Run = func(_ task.Context, key string) error {
			hasRun[key] = true
			return &task.LimitError{Reason: "step limit"}
		}
		table := guard.NewTable(graphtest.BuildOverwriteGraph(t, 1))
		result := exploreAndImport(t, table, program, explore.Options{EndsPhaseAtLimit: endsPhase})
		if len(hasRun) != expectedCount || len(result.Leaves) == 0 || result.Leaves[0].Limit == nil {
			t.Errorf("EndsPhaseAtLimit=%v: %d tasks and leaves %+v, expected %d tasks and a limit", endsPhase, len(hasRun), result.Leaves, expectedCount)
		}
	}
}
