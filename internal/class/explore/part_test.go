package explore_test

import (
	"slices"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/exploretest"
	"lakemoor.example/crashcut/test/graphtest"
	"lakemoor.example/crashcut/test/testutil"
)

const millisecond = 1_000_000

func exploreParts(t *testing.T, table *guard.Table, program task.Program, options explore.Options) (explore.Result, int) {
	return exploretest.ExploreParts(t, table, func() task.Program { return program }, options)
}

func TestPartsHaveTheLeavesOfTheWholeOnEveryPair(t *testing.T) {
	graphtest.RunOnVectors(t, 150, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		program, table := buildRandomProgram(index, graph.Trace), guard.NewTable(graph)
		whole := exploreAndImport(t, table, program, explore.Options{})
		divided, partCount := exploreParts(t, table, program, explore.Options{WorkBudget: []explore.Work{1, 5000, 20_000}[index%3]})
		if partCount < 2 {
			t.Errorf("%d parts, expected several", partCount)
		}
		for _, pair := range pairs {
			expected, _ := classifyPair(table, whole.Leaves, pair)
			if damages, isUnexplored := classifyPair(table, divided.Leaves, pair); isUnexplored || !slices.Equal(damages, expected) {
				t.Fatalf("crash %v (unexplored: %v): the parts report %v, expected %v",
					graph.EncodeCrash(pair), isUnexplored, damages, expected)
			}
		}
	})
}

// readLetters reads the sectors from first to before end, charges work, and fails if their letters alternate.
func readLetters(context task.Context, first, end int, work int64) error {
	context.(task.SymbolicContext).ChargeWork(work)
	alternates := true
	for index := first; index < end; index++ {
		letter, _ := context.EvaluateElement(getLetterElement(index))
		alternates = alternates && letter == "no"[index%2:index%2+1]
	}
	if alternates {
		return &task.Failure{Damage: strconv.Itoa(first)}
	}
	return nil
}

func TestEachKindOfWorkSpreadsOverPartsWithoutRepetition(t *testing.T) {
	const sectorCount = 200
	checkSector := func(context task.Context, index int) error {
		return readLetters(context, index, index+1, 10*millisecond)
	}
	for name, test := range map[string]struct {
		isIndependent bool
		runRoot       func(task.Context) error
	}{
		"tasks": {true, func(context task.Context) error {
			for index := range sectorCount {
				context.Spawn("check", strconv.Itoa(index))
			}
			return nil
		}},
		"indexes after a write": {false, func(context task.Context) error {
			context.RaiseMaximum("runs", "", context.GetMaximum("runs", "")+1)
			for range 2 {
				context.ForEach(sectorCount-1, func(context task.Context, index int) error {
					return checkSector(context, index+int(context.GetMaximum("runs", "")))
				})
			}
			return nil
		}},
		"paths after a loop": {true, func(context task.Context) error {
			context.ForEach(sectorCount, func(context task.Context, index int) error { return readLetters(context, index, index+1, 0) })
			return readLetters(context, 0, 11, 3*millisecond)
		}},
		"exits of a chain": {true, func(context task.Context) error {
			for index := range sectorCount {
				if letter, _ := context.EvaluateElement(getLetterElement(index)); letter == "o" {
					return readLetters(context, index, index+1, 20*millisecond)
				}
			}
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCount := 0
			run := func(context task.Context, key string) error {
				runCount++
				if index, err := strconv.Atoi(key); err == nil {
					return checkSector(context, index)
				}
				return test.runRoot(context)
			}
			program := task.Program{Oracle: []task.Phase{{Name: "check", IsIndependent: test.isIndependent, Keys: []string{""}, Run: run}}}
			table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
			whole := exploreAndImport(t, table, program, explore.Options{})
			expectedCount := runCount
			divided, partCount := exploreParts(t, table, program, explore.Options{WorkBudget: explore.DefaultWorkBudget})
			if runCount -= expectedCount; partCount < 8 || partCount > 60 || runCount > expectedCount+12*partCount {
				t.Errorf("%d parts took %d runs of tasks, expected 8 to 60 and about %d", partCount, runCount, expectedCount)
			}
			requireEquivalentLeaves(t, table, divided.Leaves, whole.Leaves)
		})
	}
}

func TestPartsRequireAWorkBudgetAndCannotBeDropped(t *testing.T) {
	const sectorCount = 200
	run := func(context task.Context, _ string) error {
		context.ForEach(sectorCount, func(context task.Context, index int) error {
			return readLetters(context, index, index+1, 10*millisecond)
		})
		return nil
	}
	program := task.Program{Oracle: []task.Phase{{Name: "check", IsIndependent: true, Keys: []string{""}, Run: run}}}
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
	for _, workBudget := range []explore.Work{0, explore.DefaultWorkBudget} {
		result := testutil.RequireValue(explore.FindClasses(table, program, explore.Options{WorkBudget: workBudget}))(t)
		_, err := explore.ImportShards(table, result.Export(table))
		if expectsParts := workBudget > 0; (len(result.Parts) > 0) != expectsParts || (err != nil) != expectsParts {
			t.Errorf("WorkBudget = %d: %d parts and the import error %v, expected both only above 0", workBudget, len(result.Parts), err)
		}
	}
}

func requireEquivalentLeaves(t *testing.T, table *guard.Table, actual, expected []explore.Leaf) {
	t.Helper()
	classes := map[string][2][]guard.Guard{}
	for side, leaves := range [][]explore.Leaf{actual, expected} {
		for _, leaf := range leaves {
			if leaf.Failure == nil {
				t.Fatalf("a leaf has the limit %v", leaf.Limit)
			}
			sides := classes[leaf.Failure.Damage]
			sides[side] = append(sides[side], leaf.Guard)
			classes[leaf.Failure.Damage] = sides
		}
	}
	for damage, sides := range classes {
		a, b := table.Or(sides[0]...), table.Or(sides[1]...)
		if table.NewSolver().Solve(table.Or(table.And(a, b.Not()), table.And(a.Not(), b)), 1<<20, nil) != guard.Unsatisfiable {
			t.Errorf("the classes of the damage %s differ", damage)
		}
	}
}

func TestQueryBeyondTheDefaultRunBudgetSpreadsOverParts(t *testing.T) {
	const sectorCount = 17
	run := func(context task.Context, _ string) error {
		_, err := context.Evaluate("letters", func(context task.Context) (string, error) {
			return "", readLetters(context, 0, sectorCount, 50_000)
		})
		return err
	}
	table := guard.NewTable(graphtest.BuildOverwriteGraph(t, sectorCount))
	program := task.Program{Recovery: []task.Phase{{Name: "read", Keys: []string{""}, Run: run}}}
	divided, partCount := exploreParts(t, table, program, explore.Options{RunBudget: 1 << 20, WorkBudget: explore.DefaultWorkBudget})
	if partCount < 4 || divided.RunCount > 1<<sectorCount+1000 {
		t.Errorf("%d parts took %d runs, expected at least 4 and about %d", partCount, divided.RunCount, 1<<sectorCount)
	}
	requireEquivalentLeaves(t, table, divided.Leaves, exploreAndImport(t, table, program, explore.Options{RunBudget: 1 << 20}).Leaves)
}

// The preimage of a stored checksum may be a content that only another range has.
func TestEachRangeOfCutsListsAllContentsOfASector(t *testing.T) {
	const letters = "abcdefgh"
	var events []trace.Event
	for _, letter := range []byte(letters) {
		events = append(events, trace.Event{Op: trace.Write, Path: "/a", Data: []byte{letter}}, trace.Event{Op: trace.Fsync, Path: "/a"})
	}
	recorded := tracetest.NewSingleServer("ext4-ordered", []trace.Event{{Op: trace.Create, Path: "/a"}, events[0]}, events[2:])
	element := task.Element{Key: "letter", Read: func(context task.Context, _ int64) (string, error) {
		buffer := make([]byte, 1)
		_, err := context.GetDisk(0).ReadAt("/a", buffer, 0)
		return string(buffer), err
	}}
	run := func(context task.Context, _ string) error {
		context.(task.SymbolicContext).RunSymbolically(func(symbolic task.Symbolic) {
			cases, _ := symbolic.ListElementCases(element)
			if len(cases) != len(letters) {
				t.Errorf("the sector has the contents %v, expected %q", cases, letters)
			}
			symbolic.ChargeWork(0)
		})
		return nil
	}
	program := task.Program{Oracle: []task.Phase{{Name: "check", IsIndependent: true, Keys: []string{""}, Run: run}}}
	table := guard.NewTable(testutil.RequireValue(persistence.Build(recorded))(t))
	if result, partCount := exploreParts(t, table, program, explore.Options{WorkBudget: 100}); partCount < 4 || len(result.Leaves) > 0 {
		t.Errorf("%d parts have the leaves %v, expected at least 4 without any", partCount, result.Leaves)
	}
}
