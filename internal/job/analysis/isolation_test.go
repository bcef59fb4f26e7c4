package analysis

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// TestMain lets the test binary act as a target with hidden state: it judges every trace as it judged its first.
func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != target.Subcommand {
		os.Exit(m.Run())
	}
	var paths []string
	_ = target.Definition{BuildProgram: func(recorded trace.Indexed, _ string) (task.Program, error) {
		paths = append(paths, recorded.Events[0].Path)
		return task.Program{Oracle: []task.Phase{{Name: "check", Keys: []string{""}, Run: func(context task.Context, _ string) error {
			names, _ := context.GetDisk(0).List("/")
			if paths[0] == "/broken" && len(names) > 0 {
				return errors.New("the file exists")
			}
			if paths[0] == "/costly" {
				task.ChargeWork(context, 20_000_000_000)
			}
			if paths[0] == "/inconsistent" && (len(names) > 0 || !task.HasLazyDisks(context)) {
				return errors.New("the file exists, or the image is whole")
			}
			return nil
		}}}}, nil
	}}.Serve()
}

// newPooledRunner returns a runner with a sandbox and one slot, and a function that returns the job of the creation of a path.
func newPooledRunner(t *testing.T, executor job.Executor) (execution.Runner, func(path string) job.Spec) {
	blobs, limits := execution.NewLocalBlobs(t.TempDir()), &sandbox.Limits{MemoryBytes: 4 << 30, ScratchBytes: 1 << 30}
	runner := execution.Runner{Executor: executor, Blobs: blobs, ScratchRoot: t.TempDir(), Sandbox: limits}
	runner.Processes = process.NewPool(runner.ScratchRoot, limits, 1)
	t.Cleanup(runner.Processes.Close)
	return runner, func(path string) job.Spec {
		tracePath := runner.ScratchRoot + path
		recorded := tracetest.NewSingleServer("unordered", nil, []trace.Event{{Op: trace.Create, Path: path}})
		if err := recorder.WriteTrace(tracePath, recorded); err != nil {
			t.Fatal(err)
		}
		return job.Spec{Trace: testutil.RequireValue(blobs.AddFile(tracePath))(t), Target: testutil.RequireValue(blobs.AddFile(os.Args[0]))(t)}
	}
}

func TestHiddenStateOfATargetReachesNoOtherJob(t *testing.T) {
	runner, newSpec := newPooledRunner(t, ExecuteUnit)
	for index, path := range []string{"/correct", "/broken", "/other"} {
		spec := newSpec(path)
		summary, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) { return runner.Execute(t.Context(), spec, unit) })
		if err != nil || failure.Message != "" || len(summary.Findings) != index%2 {
			t.Errorf("%s has the findings %v and the errors %q and %v, expected %d findings", path, summary.Findings, failure.Message, err, index%2)
		}
	}
}

func TestCostlyExplorationIsExplainedInAnotherUnit(t *testing.T) {
	runner, newSpec := newPooledRunner(t, ExecuteUnit)
	for path, expected := range map[string]bool{"/correct": true, "/costly": false} {
		spec, exploresAndCounts := newSpec(path), false
		_, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
			result, err := runner.Execute(t.Context(), spec, unit)
			exploresAndCounts = exploresAndCounts || result.Summary.Statistics.RunCount > 0 && result.Join == nil && len(unit.Payload) == 0
			return result, err
		})
		if err != nil || failure.Message != "" || exploresAndCounts != expected {
			t.Errorf("%s: the root unit finishes the job: %t, with the errors %q and %v; expected %t", path, exploresAndCounts, failure.Message, err, expected)
		}
	}
}

func TestWitnessesAndErrorsAreConfirmedInNewProcesses(t *testing.T) {
	var reuses []bool
	// The unit ends with an error in a reused auditor. With a payload it first replays a witness.
	runner, newSpec := newPooledRunner(t, func(ctx context.Context, spec job.Spec, unit job.Unit, e job.Environment) (job.Result, error) {
		return executeClassUnit(ctx, spec, unit, e, func(u *classUnit) (result job.Result, err error) {
			if _, err = u.replaySamples([]persistence.Set{u.graph.NewSet()}); err == nil && unit.Payload != nil {
				_, err = u.replayOnDisk(protocol.ReplayRequest{Set: u.graph.NewSet()})
			}
			if reuses = append(reuses, err == nil && u.auditor.IsReused()); reuses[len(reuses)-1] {
				result.Error = "disagreement"
			}
			return result, err
		})
	})
	spec := newSpec("/correct")
	for _, unit := range []job.Unit{{}, {}, {Payload: []byte("witness")}} {
		if result, err := runner.Execute(t.Context(), spec, unit); err != nil || result.Error != "" {
			t.Fatalf("the errors are %v and %q", err, result.Error)
		}
	}
	if expected := []bool{false, true, false, false}; !slices.Equal(reuses, expected) {
		t.Errorf("the auditor was reused in the executions %v, expected %v", reuses, expected)
	}
}

func TestFailedAuditOfAReusedProcessIsNotRetried(t *testing.T) {
	runner, newSpec := newPooledRunner(t, func(ctx context.Context, spec job.Spec, unit job.Unit, e job.Environment) (job.Result, error) {
		return executeClassUnit(ctx, spec, unit, e, func(u *classUnit) (result job.Result, err error) {
			if _, err = u.replaySamples([]persistence.Set{u.graph.NewSet()}); err == nil && u.auditor.IsReused() {
				err = u.describeDisagreement(u.graph.NewSet(), "fails", protocol.ReplayResult{})
			}
			return result, err
		})
	})
	spec := newSpec("/correct")
	for _, isReused := range []bool{false, true} {
		if result, err := runner.Execute(t.Context(), spec, job.Unit{}); err != nil || (result.Error != "") != isReused {
			t.Fatalf("isReused is %t, and the errors are %v and %q", isReused, err, result.Error)
		}
	}
}
