//go:build amd64

package readset

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// newSharingRunners returns runners that have one table.
func newSharingRunners(t *testing.T, g *persistence.Graph, count int) (runners []*Runner) {
	table := sharedtable.NewMemory(16 << 20)
	for range count {
		environment := testutil.RequireValue(execution.Runner{ScratchRoot: t.TempDir(), Table: table}.NewEnvironment())(t)
		runner := NewRunner(g, image.NewBuilder(g), job.Spec{}, environment)
		t.Cleanup(func() {
			runner.Close()
			environment.Close()
		})
		runners = append(runners, runner)
	}
	return runners
}

func sumReplayCounts(runners []*Runner) (replayCount int64) {
	for _, runner := range runners {
		replayCount += runner.ReplayCount
	}
	return replayCount
}

// buildPointerGraph has 16 images for each of the two values of the file that the checker reads.
func buildPointerGraph(t *testing.T) *persistence.Graph {
	events := []trace.Event{{Op: trace.Create, Path: "/pointer"}}
	for index := range 4 {
		events = append(events, trace.Event{Op: trace.Create, Path: fmt.Sprint("/unread", index)})
	}
	return buildGraph(t, "unordered", "#!/bin/sh\nexec <\"$1/server0/pointer\"\n", nil, events)
}

func TestCheckerRunsOncePerDistinctObservation(t *testing.T) {
	g := buildPointerGraph(t)
	runners := newSharingRunners(t, g, 3)
	imageCount := 0
	for state := range g.EnumerateStates() {
		runner := runners[imageCount%len(runners)]
		_ = testutil.RequireValue(runner.CheckImage(t.Context(), state, runner.source.Build(state)))(t)
		imageCount++
	}
	if replayCount := sumReplayCounts(runners); replayCount != 2 || imageCount < 32 {
		t.Errorf("%d runs for %d images, expected 2 for at least 32", replayCount, imageCount)
	}
	_ = testutil.RequireValue(runners[0].AuditImage(t.Context(), g.NewSet(), runners[0].source.Build(g.NewSet())))(t)
	if replayCount := sumReplayCounts(runners); replayCount != 3 {
		t.Errorf("%d runs after an audit, expected 3", replayCount)
	}
}

func TestConcurrentMissesRunOnce(t *testing.T) {
	g := buildPointerGraph(t)
	runners := newSharingRunners(t, g, 4)
	var group sync.WaitGroup
	for _, runner := range runners {
		runner.waitTime = -maxClaimWait * 100 // The load of the machine must not end the wait.
		group.Go(func() {
			if failure, err := runner.CheckImage(t.Context(), g.NewSet(), runner.source.Build(g.NewSet())); err != nil || failure == nil {
				t.Errorf("the failure is %v and the error %v, expected only a failure", failure, err)
			}
		})
	}
	group.Wait()
	if replayCount := sumReplayCounts(runners); replayCount != 1 {
		t.Errorf("%d runs, expected 1", replayCount)
	}
}

func TestPythonCheckerThatLoadsTimesRunsWithOtherTimes(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip("the test needs /usr/bin/python3")
	}
	setup := []trace.Event{{Op: trace.Create, Path: "/a"}, {Op: trace.Create, Path: "/b"}}
	for _, key := range []string{"a.st_mtime", "a.st_ino", "a[8]", "list(a)", "a"} {
		program := "#!/usr/bin/python3\nimport os, sys\nos.chdir(sys.argv[1] + '/server0')\nkey = lambda a: " + key +
			"\nsys.exit(key(os.stat('a')) > key(os.stat('b')))\n"
		g := buildGraph(t, trace.DefaultModel, program, setup, nil)
		runner := newSharingRunners(t, g, 1)[0]
		_, err := runner.CheckImage(t.Context(), g.NewSet(), runner.source.Build(g.NewSet()))
		if !strings.Contains(fmt.Sprint(err), "changes with the modification times") {
			t.Errorf("with the key %s, the error is %v", key, err)
		}
	}
}

func TestOneNewProcessConfirmsEachStatusWithTheMessageOfAFork(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip("the test needs /usr/bin/python3")
	}
	g := buildGraph(t, trace.DefaultModel, "#!/usr/bin/python3\nimport os, sys\nassert os.listdir(sys.argv[1] + '/server0')\n", nil, nil)
	runners, files := newSharingRunners(t, g, 2), image.NewBuilder(g).Build(g.NewSet())
	expected := testutil.RequireValue(checker.Replay(t.Context(), newEnvironment(t), g, g.NewSet(), t.TempDir()+"/image"))(t).Failures[0]
	for _, runner := range runners {
		if actual := testutil.RequireValue(runner.ConfirmImage(t.Context(), g.NewSet(), files))(t); actual.Message != expected.Message {
			t.Errorf("the message is %q, expected %q", actual.Message, expected.Message)
		}
	}
	if replayCount := sumReplayCounts(runners); replayCount != 2 {
		t.Errorf("%d runs, expected one fork and one new process", replayCount)
	}
}

func TestStartedCheckerServesLaterUnitsOfItsJobOnly(t *testing.T) {
	g := buildGraph(t, trace.DefaultModel, "#!/bin/sh\ncd \"$1\"; echo \"$1\" | cksum; exit 3\n", nil, nil)
	units := execution.Runner{ScratchRoot: t.TempDir()}
	units.Processes = process.NewPool(units.ScratchRoot, nil, 1)
	defer units.Processes.Close()
	var directoryHashes []string
	units.Executor = func(ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment) (job.Result, error) {
		runner := NewRunner(g, image.NewBuilder(g), spec, environment)
		defer runner.Close()
		failure := testutil.RequireValue(runner.CheckImage(ctx, g.NewSet(), runner.source.Build(g.NewSet())))(t)
		directoryHashes = append(directoryHashes, failure.Message)
		return job.Result{}, nil
	}
	for _, traceHash := range []digest.Hash{{1}, {2}, {1}} {
		testutil.RequireValue(units.Execute(t.Context(), job.Spec{Trace: traceHash}, job.Unit{}))(t)
	}
	if directoryHashes[0] == directoryHashes[1] || directoryHashes[0] != directoryHashes[2] {
		t.Errorf("the image directories have the hashes %q, expected one per job", directoryHashes)
	}
}

// The MPI build of netCDF4 initializes MPI when it is imported, which starts a thread.
func TestCheckerThatImportsNetCDFStartsOnce(t *testing.T) {
	testutil.SkipLongTest(t)
	if exec.Command("python3", "-c", "import netCDF4").Run() != nil {
		t.Skip("the test needs a python3 with netCDF4")
	}
	const program = "#!/usr/bin/env python3\nimport os, sys, netCDF4\nprint(os.urandom(8).hex(), flush=True)\n" +
		"netCDF4.Dataset(sys.argv[1] + '/server0/absent.nc')\n"
	g := buildGraph(t, trace.DefaultModel, program, nil, nil)
	runner := newSharingRunners(t, g, 1)[0]
	first := testutil.RequireValue(runner.AuditImage(t.Context(), g.NewSet(), runner.source.Build(g.NewSet())))(t)
	second := testutil.RequireValue(runner.AuditImage(t.Context(), g.NewSet(), runner.source.Build(g.NewSet())))(t)
	if first.Message != second.Message || !strings.Contains(first.Message, "No such file") {
		t.Errorf("two runs give %q and %q, expected one random number and a missing file", first.Message, second.Message)
	}
}
