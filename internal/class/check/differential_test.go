package check_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first random workload")
	workloadCount = flag.Uint64("workloads", 300, "number of random workloads")
)

const solverStepBudget = 100_000_000

// fixture is a recorded workload, with a program that runs only recovery and the check.
type fixture struct {
	*testing.T
	table   *guard.Table
	program task.Program
}

func newFixture(t *testing.T, source string, options workload.Options) fixture {
	t.Helper()
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("%v in:\n%s", err, source)
		}
	}
	loaded, err := workload.LoadScript(t.Context(), trace.Workload{Main: "test.star",
		Files: map[string][]byte{"test.star": []byte(source)}})
	requireSuccess(err)
	recorded, err := workload.Record(t.Context(), loaded, options)
	requireSuccess(err)
	graph, err := persistence.Build(recorded)
	requireSuccess(err)
	program, err := oracle.BuildProgram(recorded, "")
	requireSuccess(err)
	phases := slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
	return fixture{t, guard.NewTable(graph), task.Program{Recovery: program.Recovery, Oracle: phases}}
}

// classes is the result of one exploration of a fixture.
type classes struct {
	explore.Result
	failed, unexplored guard.Guard
	// usesInterpreter means that the lazy evaluator has abandoned some states.
	usesInterpreter bool
}

// findClasses explores with the lazy evaluator, or with the stock interpreter alone.
func (f fixture) findClasses(isInterpreted bool, runBudget int64) classes {
	f.Helper()
	result, phase := classes{failed: guard.False, unexplored: guard.False}, f.program.Oracle[0]
	phase.Run = func(context task.Context, key string) error {
		result.usesInterpreter = result.usesInterpreter || strings.HasPrefix(key, check.InterpretedPrefix)
		if isInterpreted {
			key = check.InterpretedPrefix + key
		}
		return f.program.Oracle[0].Run(context, key)
	}
	var err error
	program := task.Program{Recovery: f.program.Recovery, Oracle: []task.Phase{phase}}
	if result.Result, err = explore.FindClasses(f.table, program, explore.Options{RunBudget: runBudget}); err != nil {
		f.Fatal(err)
	}
	for _, leaf := range result.Leaves {
		switch {
		case leaf.Failure == nil:
			result.unexplored = f.table.Or(result.unexplored, leaf.Guard)
		case leaf.Failure.Damage == check.DamageCheckFailed:
			result.failed = f.table.Or(result.failed, leaf.Guard)
		default:
			f.Errorf("a task failed with %+v, expected only failures of the check", leaf.Failure)
		}
	}
	return result
}

func (f fixture) isPossible(conditions ...guard.Guard) bool {
	return f.table.NewSolver().Solve(f.table.And(conditions...), solverStepBudget, nil) != guard.Unsatisfiable
}

// requireSameFailures requires that each crash which fails in one result fails in the other, unless that has not explored it.
func (f fixture) requireSameFailures(lazyResult, stockResult classes) {
	f.Helper()
	for name, results := range map[string][2]classes{"lazy evaluator": {lazyResult, stockResult}, "stock interpreter": {stockResult,
		lazyResult}} {
		for _, leaf := range results[0].Leaves {
			if leaf.Failure != nil && f.isPossible(leaf.Guard, results[1].failed.Not(), results[1].unexplored.Not()) {
				f.Errorf("some crash fails only in the %s, with %.200q", name, leaf.Failure.Message)
			}
		}
	}
}

// The solver compares the two results for every crash of a workload, not for samples.
func TestLazyEvaluatorMatchesStockInterpreter(t *testing.T) {
	compareRandomWorkloads(t, *workloadCount, generator.generateWorkload)
}

func TestLogParsersMatchStockInterpreter(t *testing.T) {
	compareRandomWorkloads(t, *workloadCount/2, generator.generateLogWorkload)
}

func compareRandomWorkloads(t *testing.T, count uint64, generate func(generator) string) {
	t.Helper()
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	if testing.Short() {
		count /= 10
	}
	var mixedCount, abandonedCount, unexploredCount uint64
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		source, model := generate(g), g.pickString("ext4-ordered", "ext4-ordered", "ext4-journal", "btrfs")
		// The files are small, so the lazy forms mostly run only without the limit.
		check.SetEagerLimit([]int{0, 0, 0, lazy.DefaultEagerLimit}[seed%4])
		f := newFixture(t, source, workload.Options{MetadataModel: model, StorageModel: model, SectorSize: sectorSize})
		lazyResult, stockResult := f.findClasses(false, 4096), f.findClasses(true, 4096)
		f.requireSameFailures(lazyResult, stockResult)
		if t.Failed() {
			t.Fatalf("seed %d, model %s:\n%s", seed, model, source)
		}
		if f.isPossible(stockResult.failed) && f.isPossible(stockResult.failed.Not()) {
			mixedCount++
		}
		if lazyResult.usesInterpreter {
			abandonedCount++
		}
		if stockResult.unexplored != guard.False {
			unexploredCount++
		}
	}
	t.Logf("%d workloads: %d fail in some crashes and pass in others, %d have abandoned states, %d exceed a limit of the stock interpreter",
		count, mixedCount, abandonedCount, unexploredCount)
	if mixedCount < count/3 || abandonedCount > count/10 {
		t.Error("expected a third of the workloads to have both verdicts, and at most a tenth to have abandoned states")
	}
}

func TestCRCThatLooksLikeFillerMatches(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	for _, comparison := range []string{`io.crc32(d + d) == 0`, `io.crc32(d + b"\xff\xff\xff\xff\x00") == 0xffffffff`} {
		f := newFixture(t, `
def setup(io): io.write(io.create("/a"), 0, b"a" * 600)
def run(io, rank): io.truncate(io.open("/a"), 0)
def check(io):
    d = io.read_file("/a")
    if `+comparison+`: fail("equal")
`, workload.Options{SectorSize: sectorSize})
		if result := f.findClasses(false, 0); !f.isPossible(result.failed) || !f.isPossible(result.failed.Not()) {
			t.Errorf("expected %s to hold only for the empty file", comparison)
		}
	}
}

func TestEmptyUnionOfAnIteratedDictFails(t *testing.T) {
	f := newFixture(t, `
def setup(io): io.create("/a")
def run(io, rank): io.create("/b")
def check(io):
    counts = {"a": 1} if io.exists("/b") else {}
    for key in counts:
        counts |= {}
`, workload.Options{SectorSize: sectorSize})
	stockResult := f.findClasses(true, 0)
	if !f.isPossible(stockResult.failed) {
		t.Fatal("expected the stock interpreter to fail where /b exists")
	}
	f.requireSameFailures(f.findClasses(false, 0), stockResult)
}

// A torn length in the header of a record gives such bounds.
func TestSliceBoundsOfAnySizeAreClamped(t *testing.T) {
	f := newFixture(t, `
def setup(io): io.create("/a")
def run(io, rank): io.write(io.open("/a"), 0, ("a" * 600)[:1 << 40])
def check(io):
    data = io.read_file("/a")
    for bound in [1 << 31, 1 << 70, len(data) + (1 << 31), io.crc32(data) + (1 << 31)]:
        if data[-bound - 1:bound] != data or data[bound:] or data[bound::-1] != data[::-1] or [1, 2][1:bound] != [2]:
            fail("unexpected slice")
`, workload.Options{SectorSize: sectorSize})
	for _, isInterpreted := range []bool{false, true} {
		if leaves := f.findClasses(isInterpreted, 0).Leaves; len(leaves) > 0 {
			t.Errorf("with isInterpreted %t, a leaf has the failure %+v, expected no leaf", isInterpreted, leaves[0].Failure)
		}
	}
}
