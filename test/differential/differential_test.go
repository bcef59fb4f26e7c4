package differential

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/reference"
)

var (
	workloadCount = flag.Uint64("workloads", quickWorkloadCount, "number of random workloads per test; -short runs a tenth")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first workload")
	stateLimit    = flag.Int("state-limit", 400, "largest number of crash states of a workload for the reference")
)

const (
	quickWorkloadCount = 200
	// shortCallCount bounds the calls of a workload for the reference.
	shortCallCount = 9
	// maximumDrawCount is the number of unusable draws after which a seed fails.
	maximumDrawCount = 10_000
	// maximumMismatchCount ends a test early.
	maximumMismatchCount = 5
	// slowSeedDuration is when a seed is named, to find workloads on which an engine is slow.
	slowSeedDuration = 20 * time.Second
)

// testCase is one recorded workload.
type testCase struct {
	script, contract string
	options          workload.Options
	fault            fault

	trace       *trace.Trace
	callIndexes map[*trace.Call]int
	graph       *persistence.Graph
	program     task.Program
	space       *reference.Space
	states      []judgedState
}

func (c *testCase) String() string {
	return fmt.Sprintf("%+v, contract %s, fault %q\n%s", c.options, c.contract, c.fault.name, c.script)
}

// errUnusable marks a draw that cannot be compared, and is replaced by the next one.
var errUnusable = errors.New("unusable workload")

func drawCase(random *rand.Rand, models []string, maximumCallCount int) *testCase {
	c := &testCase{contract: "commit", fault: fault{name: noFault}, options: workload.Options{MetadataModel: pickOne(random, models...), SectorSize: pickOne(random, 512, 4096), Seed: random.Uint64N(1000)}}
	c.options.StorageModel = pickOne(random, c.options.MetadataModel, pickOne(random, models...))
	c.script = generateScript(random, c.options.SectorSize, maximumCallCount)
	return c
}

func (c *testCase) drawContractAndFault(random *rand.Rand) {
	c.contract = pickOne(random, "commit", "commit", "commit", "commit", "commit", "close", "strict", "causal")
	c.fault = pickOne(random, c.fault, pickOne(random, listFaults()...))
}

// isExpectedToPass reports whether the file system and the checkpoint library may not fail. Stale
// data on a storage server is outside what stripefs defends against.
func (c *testCase) isExpectedToPass() bool {
	return c.fault.name == noFault && c.contract == "commit" && !slices.Contains([]string{"ext4-writeback", "posix"}, c.options.StorageModel)
}

// recordCase records the script, applies the fault, and builds the graph and the program.
func (c *testCase) recordCase(ctx context.Context, random *rand.Rand) error {
	script, err := workload.LoadScript(ctx, trace.Workload{Main: "random.star", Files: map[string][]byte{"random.star": []byte(c.script)}})
	if err != nil {
		return err
	}
	if c.trace, err = workload.Record(ctx, script, c.options); err != nil {
		if script.RankCount > 1 || *linkedMutant != "" {
			return errUnusable // Racing ranks or the seeded bug made a call fail.
		}
		return err
	}
	if c.fault.changeTrace != nil {
		c.fault.changeTrace(random, c.trace)
	}
	if c.graph, err = persistence.Build(c.trace); err != nil {
		if c.fault.changeTrace != nil {
			return errUnusable // A later disk call needs one that the fault skipped.
		}
		return err
	}
	if c.program, err = oracle.BuildProgram(c.trace, c.contract); err != nil {
		return err
	}
	if c.fault.changeProgram != nil {
		c.fault.changeProgram(random, &c.program)
	}
	c.callIndexes = map[*trace.Call]int{}
	for index := range c.trace.Calls {
		c.callIndexes[&c.trace.Calls[index]] = index
	}
	return nil
}

// coverage counts what a test has exercised.
type coverage struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (v *coverage) addCount(name string, count int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.counts[name] += count
}

// runSeeds calls test once per seed, and again with the same generator while it returns errUnusable.
func runSeeds(t *testing.T, test func(*rand.Rand, *coverage) (*testCase, error)) map[string]int {
	t.Helper()
	covered := &coverage{counts: map[string]int{}}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	count := *workloadCount
	if testing.Short() {
		count /= 10
	}
	mismatches := make(chan struct{}, maximumMismatchCount)
	for seed := *firstSeed; seed < *firstSeed+count && len(mismatches) < cap(mismatches); seed++ {
		group.Go(func() error {
			defer time.AfterFunc(slowSeedDuration, func() { fmt.Fprintf(os.Stderr, "%s: seed %d has run for %s\n", t.Name(), seed, slowSeedDuration) }).Stop()
			random := rand.New(rand.NewPCG(seed, 0))
			c, err := test(random, covered)
			for drawCount := 1; errors.Is(err, errUnusable) && drawCount < maximumDrawCount; drawCount++ {
				c, err = test(random, covered)
				covered.addCount("redrawn", 1)
			}
			covered.addCount("workloads", 1)
			if err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, c)
				select {
				case mismatches <- struct{}{}:
				default:
				}
			}
			return nil
		})
	}
	_ = group.Wait()
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(covered.counts)) {
		lines = append(lines, fmt.Sprintf("%12d %s", covered.counts[name], name))
	}
	t.Log("\n" + strings.Join(lines, "\n"))
	return covered.counts
}

func (c *testCase) addCoverage(covered *coverage) {
	counts := map[string]int{
		"contract " + c.contract: 1, "fault " + c.fault.name: 1, "metadata model " + c.options.MetadataModel: 1, "storage model " + c.options.StorageModel: 1,
		fmt.Sprint("sector size ", c.options.SectorSize): 1, strings.SplitN(c.script, "\n", 2)[0]: 1,
	}
	for _, state := range c.states {
		counts["states "+state.verdict.String()]++
		counts["pairs"] += len(state.Cuts)
		for _, run := range state.runs {
			for _, failure := range run.Failures {
				counts["damage "+failure.Damage], counts["layer "+string(failure.Layer)] = 1, 1
			}
		}
	}
	for name, count := range counts {
		covered.addCount(name, count)
	}
}

// findFalseAlarm returns an error if unmodified stripefs or its checkpoint library fails.
func (c *testCase) findFalseAlarm() error {
	if !c.isExpectedToPass() {
		return nil
	}
	for _, state := range c.states {
		for _, run := range state.runs {
			if len(run.Failures) > 0 && run.Failures[0].Layer != task.Application {
				return fmt.Errorf("the unmodified build fails in the crash %v: %v", c.space.DescribeCrash(state.State, run.Cut), run.Failures)
			}
		}
	}
	return nil
}

// judgeWithReference records the case, and enumerates and judges its states.
func (c *testCase) judgeWithReference(ctx context.Context, random *rand.Rand) error {
	err := c.recordCase(ctx, random)
	if err != nil {
		return err
	}
	c.space, err = reference.EnumerateStates(c.trace, reference.Limits{StateCount: *stateLimit, PairCount: 100 * *stateLimit})
	if errors.Is(err, reference.ErrTooLarge) || err == nil && len(c.space.States) == 1 {
		return errUnusable
	}
	if err != nil {
		return err
	}
	return c.judgeStates()
}

// compareWithReference records the case and makes all comparisons.
func (c *testCase) compareWithReference(ctx context.Context, random *rand.Rand, covered *coverage) error {
	if err := c.judgeWithReference(ctx, random); err != nil {
		return err
	}
	c.addCoverage(covered)
	return errors.Join(c.findFalseAlarm(), c.compareContractOracle(covered),
		c.compareClassEngine(0), c.compareClassEngine(1+random.Int64N(6)), c.compareExplicitEngine(ctx))
}

func compareRandomCase(ctx context.Context, random *rand.Rand, covered *coverage) (*testCase, error) {
	c := drawCase(random, append(reference.GetModelNames(), "ext4-ordered", "ext4-ordered", "ext4-journal", "unordered"), shortCallCount)
	c.drawContractAndFault(random)
	return c, c.compareWithReference(ctx, random, covered)
}

// Under the strict contract, these seeds recover the size of a write that races with a truncate, but not its data.
func TestTruncateRacesMatchReference(t *testing.T) {
	for _, seed := range []uint64{97000061, 97000746, 97003132, 97003181, 97007356} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, covered := rand.New(rand.NewPCG(seed, 0)), &coverage{counts: map[string]int{}}
			c, err := compareRandomCase(t.Context(), random, covered)
			for drawCount := 1; errors.Is(err, errUnusable) && drawCount < maximumDrawCount; drawCount++ {
				c, err = compareRandomCase(t.Context(), random, covered)
			}
			if err != nil {
				t.Fatalf("%v\n%s", err, c)
			}
			if name := "damage racing calls in neither order"; covered.counts[name] == 0 {
				t.Errorf("the workload did not cover %q\n%s", name, c)
			}
		})
	}
}

func TestTruncateRaceIsJudgedAfterALaterWrite(t *testing.T) {
	c := &testCase{contract: "strict", script: `
ranks = 2

def setup(io):
    io.create("/a", stripe_count=1)

def run(io, rank):
    file = io.open("/a")
    if rank == 0: io.write(file, 0, "A" * 10)
    if rank == 1: io.truncate(file, 0)
    if rank == 0: io.write(file, 10, "B" * 20)
`, options: workload.Options{MetadataModel: "ext4-ordered", StorageModel: "ext4-ordered", SectorSize: 4096, Seed: 709}}
	if err := c.judgeWithReference(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	if err := c.compareContractOracle(&coverage{counts: map[string]int{}}); err != nil {
		t.Error(err)
	}
}

func TestEnginesAndOracleMatchReference(t *testing.T) {
	counts := runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		return compareRandomCase(t.Context(), random, covered)
	})
	for _, name := range []string{"states passed", "states failed", "states unexplorable", "damage durable data lost", "damage durable name lost", "damage check failed"} {
		if counts[name] == 0 && counts["workloads"] >= quickWorkloadCount {
			t.Errorf("no workload covered %q", name)
		}
	}
}
