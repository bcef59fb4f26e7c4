package schedules

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var (
	scriptCount = flag.Uint64("scripts-per-family", 12, "number of random scripts of each family")
	firstSeed   = flag.Uint64("first-script-seed", 0, "seed of the first of them")
)

// runOnRandomScripts runs test on *scriptCount scripts of each family, and logs the sum of its results.
func runOnRandomScripts(t *testing.T, test func(t *testing.T, source string, options workload.Options) (outcomeCount int)) {
	t.Helper()
	var total atomic.Int64
	t.Cleanup(func() { t.Logf("made %d comparisons", total.Load()) })
	for family, generate := range scriptFamilies {
		for seed := *firstSeed; seed < *firstSeed+*scriptCount; seed++ {
			t.Run(fmt.Sprintf("%s/%d", family, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 1))
				total.Add(int64(test(t, generate(random), generateOptions(random, seed))))
			})
		}
	}
}

func TestGraphOfAnExecutionHasItsOutcomes(t *testing.T) {
	t.Parallel()
	runOnRandomScripts(t, func(t *testing.T, source string, options workload.Options) (outcomeCount int) {
		for index, recorded := range recordScript(t, source, options) {
			outcomes := listRealOutcomes(t, recorded)
			declared := listContractOutcomes(t, recorded, nil, definition.VerifyGuarantees(recorded))
			requireSubset(t, recorded, outcomes, declared)
			if outcomeCount += len(outcomes); index == 0 && len(declared) < 500 {
				requireSubset(t, recorded, declared, listContractOutcomes(t, recorded, nil, trace.Guarantees{}))
			}
		}
		return outcomeCount
	})
}

// listClasses returns all classes of the script of first.
func listClasses(t *testing.T, first *trace.Trace, search *schedule.Search) (classes []*recorder.Class) {
	t.Helper()
	job := testutil.RequireValue(workload.LoadScript(t.Context(), first.Workload))(t).NewJob(t.Context())
	job.Workload = first.Workload
	classRecorder := job.NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(first.Servers) })
	for !search.GetBound().IsComplete {
		for _, task := range search.TakeTasks() {
			if class := testutil.RequireValue(classRecorder.RecordClass(t.Context(), task))(t); search.AddResult(class.Result) {
				classes = append(classes, class)
			}
		}
	}
	return classes
}

func TestGraphsOfAllClassesHaveTheOutcomesOfEverySchedule(t *testing.T) {
	t.Parallel()
	runOnRandomScripts(t, compareClassesWithSchedules)
}

func TestGraphsOfAllClassesHaveAWriteThatAnExtendingTruncateCuts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		compareClassesWithSchedules(t, `ranks = 2
def setup(io):
  io.write(io.create("/file", stripe_count=2, stripe_size=4096), 0, "o" * 100)
def run(io, rank):
  file = io.open("/file")
  io.barrier()
  if rank == 0: io.write(file, 60, "A" * 200); io.write(file, 0, "B" * 40)
  if rank == 1: io.truncate(file, 4000); io.write(file, 150, "D" * 4096); io.truncate(file, 150)
`, workload.Options{StorageModel: "unordered", Seed: 4 * seed, ExecutionLimit: 4})
	}
}

func compareClassesWithSchedules(t *testing.T, source string, options workload.Options) (outcomeCount int) {
	executions := recordScript(t, source, options)
	for range 3 {
		options.Seed, options.ExecutionLimit = options.Seed+1, 1
		executions = append(executions, recordScript(t, source, options)...)
	}
	expected := map[string]bool{}
	for _, class := range listClasses(t, executions[0], schedule.NewSearch(0)) {
		maps.Copy(expected, listDeclaredOutcomes(t, class.Trace, class.Edges))
	}
	for _, recorded := range executions {
		outcomes := listRealOutcomes(t, recorded)
		requireSubset(t, recorded, outcomes, expected)
		outcomeCount += len(outcomes)
	}
	return outcomeCount
}
