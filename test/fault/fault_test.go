package fault_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/fault"
	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/fault/load"
)

var seed = flag.Uint64("seed", 1, "seed of the order and the victims of the faults")

// nightDirectory holds the programs and the traces of all tests.
var nightDirectory string

func TestMain(m *testing.M) {
	var err error
	if nightDirectory, err = os.MkdirTemp("", "crashcut-fault-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(nightDirectory)
	m.Run()
}

// quickWorkloads matches the workloads whose jobs take a fraction of a second.
var quickWorkloads = regexp.MustCompile("^classes-.*(library|cesm|netcdf)")

var prepareNight = sync.OnceValues(func() (*load.Night, error) {
	quick, quickError := fault.SelectForms(
		night.Parameters{Label: "quick", Ranks: 4, Steps: 3, Writes: 1, TransferSize: 6000, StripeCount: 10, StripeSize: 4096},
		"library|cesm-pointer_first|netcdf-no_sync")
	hard, hardError := fault.GenerateHardWorkloads(32)
	explicit, explicitError := fault.SelectExplicitForms("(truncate_in_place|trusts_size)$")
	if err := errors.Join(quickError, hardError, explicitError,
		fault.BuildPrograms(context.Background(), filepath.Join(nightDirectory, "bin"))); err != nil {
		return nil, err
	}
	return fault.PrepareNight(context.Background(), nightDirectory, slices.Concat(quick, hard), explicit, 4)
})

func newScenario(t *testing.T, faultNames ...string) fault.Scenario {
	t.Helper()
	prepared, err := prepareNight()
	if err != nil {
		t.Fatal(err)
	}
	return fault.Scenario{
		Night: prepared, FaultNames: faultNames, Seed: *seed, CoordinatorCount: 3, WorkerCount: 3, DeveloperCount: 3, ConcurrentJobCount: 3,
		FullDiskPeriod: 2 * time.Second, Directory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

// runScenario keeps the history and the logs of a test that fails.
func runScenario(t *testing.T, scenario fault.Scenario) history.History {
	t.Helper()
	ctx := t.Context()
	if deadline, exists := t.Deadline(); exists {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-30*time.Second))
		defer cancel()
	}
	h, err := fault.Run(ctx, scenario)
	t.Cleanup(func() {
		if t.Failed() {
			directory, err := os.MkdirTemp("", "crashcut-failed-test-")
			err = errors.Join(err, os.CopyFS(directory, os.DirFS(scenario.Directory)), h.WriteFile(filepath.Join(directory, "history.json.gz")))
			t.Logf("the logs and the history are in %s (error: %v)", directory, err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	var summary bytes.Buffer
	history.PrintSummary(&summary, h)
	t.Log("\n" + summary.String())
	return h
}

func requireNoViolations(t *testing.T, h history.History) {
	t.Helper()
	for _, violation := range history.Check(h) {
		t.Error(violation)
	}
	if t.Failed() || !h.IsFinished {
		t.Fatalf("the run failed; IsFinished is %t", h.IsFinished)
	}
}

// quickFaults and buildFaults run on quickWorkloads, and all other faults on the whole night.
var (
	quickFaults = []string{"faulty-targets", "corrupt-blobs", "fill-worker-disk"}
	buildFaults = []string{"hang-builds", "kill-targets", "lose-bases", "replace-all-addresses"}
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	faultNames := slices.DeleteFunc(fault.Scenario{}.ListFaults(), func(name string) bool {
		return slices.Contains(quickFaults, name) || slices.Contains(buildFaults, name)
	})
	if testing.Short() {
		faultNames = []string{"pause-leader", "wipe-disk", "overload", "kill-workers", "flood"}
	}
	h := runScenario(t, newScenario(t, faultNames...))
	requireNoViolations(t, h)

	// A history without these would keep some promises vacuously.
	figures := history.Measure(h)
	for description, count := range map[string]int{
		"explicit jobs of several units": figures.SplitJobCounts[analysis.ExplicitEngine],
		"refusals":                       figures.RefusalCount, "partial states": figures.PartialStateCount, "resumed jobs": figures.ResumedJobCount,
		"failed reads":                    figures.FailedReadCount,
		"reads with a revoked credential": figures.ForbiddenCount, "replays": len(h.Replays), "downloads": len(h.Downloads), "executions": len(h.Executions),
	} {
		if count == 0 {
			t.Errorf("the history has no %s", description)
		}
	}
	for _, name := range []string{"lightning", "auto_fox"} {
		if !slices.ContainsFunc(h.States, func(state api.Job) bool {
			return strings.Contains(state.Report.Name, name) && state.CommittedUnitCount > 1
		}) {
			t.Errorf("the workload %s has one unit; make it harder in GenerateHardWorkloads", name)
		}
	}
	if len(figures.AnswerCounts) < 4 || len(h.Faults) != len(faultNames) {
		t.Errorf("the answers came from %v after %d faults, expected 3 coordinators and any after %d", figures.AnswerCounts,
			len(h.Faults), len(faultNames))
	}
	t.Run("forged", func(t *testing.T) { testForgedHistories(t, h) })
}

// TestQuickJobs is one test, so that on two cores TestPromisesHoldUnderFaults starts at once.
func TestQuickJobs(t *testing.T) {
	t.Parallel()
	// These scenarios mostly wait for timeouts, so they overlap whatever -parallel is.
	var scenarios sync.WaitGroup
	defer scenarios.Wait()
	for name, test := range map[string]func(*testing.T){
		"faulty targets": testFaultyTargets, "broken coordinators": testBrokenBuilds, "five coordinators": testFiveCoordinators,
		"retention": testRetention, "builds and replacements": testBuildFaults,
	} {
		scenarios.Go(func() { t.Run(name, test) })
	}
}

func testFiveCoordinators(t *testing.T) {
	scenario := newScenario(t, "kill-two", "wipe-storage-node")
	if !testing.Short() {
		scenario.FaultNames = append(scenario.FaultNames, "pause-two", "partition-two", "restart-beside-dead", "wipe-disk",
			"pause-storage-node", "fill-storage-node")
	}
	scenario.Night, scenario.CoordinatorCount, scenario.StorageNodeCount = scenario.Night.Select(quickWorkloads), 5, 2
	requireNoViolations(t, runScenario(t, scenario))
}

func testBuildFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("each replacement waits for a scan of the blobs")
	}
	scenario := newScenario(t, buildFaults...)
	scenario.Night, scenario.DeveloperCount, scenario.ConcurrentJobCount = scenario.Night.Select(quickWorkloads), 1, 1
	h := runScenario(t, scenario)
	requireNoViolations(t, h)
	if !slices.ContainsFunc(h.States, func(state api.Job) bool { return state.Report.Recording != nil }) {
		t.Error("no worker has recorded a script")
	}
}

func testRetention(t *testing.T) {
	if testing.Short() {
		t.Skip("a blob must outlast its grace period")
	}
	scenario := newScenario(t, "pause-leader", "restore-old-disk", "flood")
	scenario.Night, scenario.Retention = scenario.Night.Select(quickWorkloads), 5*time.Second
	h := runScenario(t, scenario)
	if requireNoViolations(t, h); history.Measure(h).ExpiredJobCount == 0 {
		t.Error("no job has expired")
	}
}

// testFaultyTargets has a cluster of its own, because its unit timeout suits only quick jobs.
func testFaultyTargets(t *testing.T) {
	if testing.Short() {
		t.Skip("a spinning target must time out three times")
	}
	scenario := newScenario(t, quickFaults...)
	scenario.WaitsForFaultyJobs = true
	scenario.Night, scenario.WorkerFlags = scenario.Night.Select(quickWorkloads), []string{"--unit-timeout=10s", "--memory-limit=256"}
	h := runScenario(t, scenario)
	requireNoViolations(t, h)
	for suffix, cause := range map[string]string{"-crash": "", "-leak": "memory", "-spin": "timeout"} {
		if !slices.ContainsFunc(h.States, func(state api.Job) bool {
			return strings.HasSuffix(state.Report.Name, suffix) && state.Report.Status == report.Incomplete &&
				strings.Contains(state.Report.Error, cause)
		}) {
			t.Errorf("no job named *%s is incomplete with the cause %q", suffix, cause)
		}
	}
}
