package local

import (
	"context"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

const (
	treeDepth = 4
	leafCount = 1 << treeDepth
	unitCount = 2*leafCount - 1
)

func newCount(value int64) report.Count { return report.NewCount(big.NewInt(value)) }

// executeTree is a binary tree of units whose leaves each pass one state.
func executeTree(_ context.Context, _ job.Spec, unit job.Unit) (result job.Result, err error) {
	if len(unit.Payload) == 0 {
		result.Summary.States.Total = newCount(leafCount)
	}
	if len(unit.Payload) == treeDepth {
		result.Summary.States.Passed = newCount(1)
		return result, nil
	}
	for _, digit := range "01" {
		result.Children = append(result.Children, job.Unit{Payload: []byte(string(unit.Payload) + string(digit))})
	}
	return result, nil
}

// interceptUnit replaces the execution of the unit with the given payload.
func interceptUnit(payload string, replacement ExecuteFunc) ExecuteFunc {
	return func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
		if string(unit.Payload) == payload {
			return replacement(ctx, spec, unit)
		}
		return executeTree(ctx, spec, unit)
	}
}

func countCalls(callCount *atomic.Int64, execute ExecuteFunc) ExecuteFunc {
	return func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
		callCount.Add(1)
		return execute(ctx, spec, unit)
	}
}

// runJob returns the final report, and requires that it is observed once and that progress only goes up.
func runJob(ctx context.Context, t *testing.T, execute ExecuteFunc) (last report.Report) {
	pool := StartPool(ctx, 4, execute)
	pool.Add(job.Spec{Target: digest.Hash{1}}, 0, func(current report.Report) {
		if last.Status != "" && last.Status.IsFinal() || current.States.Passed.ToInt().Cmp(last.States.Passed.ToInt()) < 0 {
			t.Errorf("report %+v follows %+v", current, last)
		}
		last = current
	})
	pool.Wait()
	return last
}

func requireOutcome(t *testing.T, actual report.Report, status report.Status, errorText string) {
	t.Helper()
	if actual.Status != status || !strings.Contains(actual.Error, errorText) {
		t.Errorf("status = %s (%q), expected %s (%q)", actual.Status, actual.Error, status, errorText)
	}
}

func TestEqualSpecsRunOnce(t *testing.T) {
	var callCount atomic.Int64
	pool := StartPool(t.Context(), 3, countCalls(&callCount, executeTree))
	reports := make([]report.Report, 6)
	for index := range reports {
		pool.Add(job.Spec{Trace: digest.Hash{byte(index % 2)}}, 0, func(current report.Report) { reports[index] = current })
	}
	pool.Wait()
	for _, actual := range reports {
		requireOutcome(t, actual, report.Complete, "")
	}
	if callCount.Load() != 2*unitCount {
		t.Errorf("%d executions, expected %d", callCount.Load(), 2*unitCount)
	}
}

func TestJobsAlternateWithTheCheapestFirst(t *testing.T) {
	var order []byte
	var queued sync.WaitGroup
	queued.Add(1)
	pool := StartPool(t.Context(), 1, func(_ context.Context, spec job.Spec, unit job.Unit) (result job.Result, _ error) {
		queued.Wait()
		order, result.Summary.Statistics.CPUSeconds = append(order, spec.Trace[0]), serviceQuantum/2
		if len(unit.Payload) == 0 && spec.Trace[0] != 9 {
			result.Children = slices.Repeat([]job.Unit{{Payload: []byte{0}}}, 3)
		}
		return result, nil
	})
	for _, cost := range []byte{1, 9, 5} {
		pool.Add(job.Spec{Trace: digest.Hash{cost}}, int64(cost), func(report.Report) {})
	}
	queued.Done()
	pool.Wait()
	if expected := []byte{1, 1, 5, 5, 9, 1, 1, 5, 5}; !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}

func TestMostCostlyJobIsFirstWithinItsRound(t *testing.T) {
	var queue unitQueue
	for _, priority := range []job.Priority{{Cost: 1}, {EarlierUnitCount: job.EarlyUnitCount, Cost: 9}, {Cost: 5}} {
		queue = append(queue, &queuedUnit{priority: priority})
	}
	for _, expected := range []int64{5, 1, 9} {
		if actual := queue.takeUnit(compareByCost).priority.Cost; actual != expected {
			t.Errorf("the next unit has the cost %d, expected %d", actual, expected)
		}
	}
}

func TestFailingUnitIsRetried(t *testing.T) {
	for failureCount, status := range map[int]report.Status{maximumAttempts - 1: report.Complete, maximumAttempts: report.Incomplete} {
		actual := runJob(t.Context(), t, interceptUnit("01", func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
			result, err := executeTree(ctx, spec, unit)
			if failureCount--; failureCount >= 0 {
				err = errors.New("disk full")
			}
			return result, err
		}))
		if status == report.Complete {
			requireOutcome(t, actual, status, "")
		} else if requireOutcome(t, actual, status, "disk full"); actual.States.Passed.String() != "12" {
			t.Errorf("passed = %s, expected the 12 states outside the failing unit", actual.States.Passed)
		}
	}
}

func TestInvalidResultsEndInError(t *testing.T) {
	for expected, result := range map[string]job.Result{"audit failed": {Error: "audit failed"}, "do not add up": {}} {
		requireOutcome(t, runJob(t.Context(), t, interceptUnit("10", func(context.Context, job.Spec, job.Unit) (job.Result, error) {
			return result, nil
		})), report.Error, expected)
	}
}

func TestUnitThatIgnoresItsContextIsAbandoned(t *testing.T) {
	ctx, stop := context.WithCancelCause(t.Context())
	requireOutcome(t, runJob(ctx, t, interceptUnit("1", func(context.Context, job.Spec, job.Unit) (job.Result, error) {
		stop(errors.New("timeout"))
		<-t.Context().Done()
		return job.Result{}, nil
	})), report.Incomplete, "timeout")
}

func TestStoppedJobResumesFromCache(t *testing.T) {
	directory := t.TempDir()
	var callCount atomic.Int64
	run := func(ctx context.Context, execute ExecuteFunc) report.Report {
		cache, err := OpenCache(directory)
		if err != nil {
			t.Fatal(err)
		}
		return runJob(ctx, t, cache.Wrap(countCalls(&callCount, execute)))
	}
	ctx, stop := context.WithCancelCause(t.Context())
	requireOutcome(t, run(ctx, interceptUnit("011", func(context.Context, job.Spec, job.Unit) (job.Result, error) {
		stop(errors.New("timeout"))
		return job.Result{}, context.Canceled
	})), report.Incomplete, "timeout")
	requireOutcome(t, run(t.Context(), executeTree), report.Complete, "")
	if callCount.Load() != unitCount+1 {
		t.Errorf("%d executions in both runs, expected each of %d units once, and the interrupted one again", callCount.Load(), unitCount)
	}

	paths, _ := filepath.Glob(filepath.Join(directory, "*.result"))
	if err := os.Truncate(paths[0], 40); err != nil {
		t.Fatal(err)
	}
	callCount.Store(0)
	if requireOutcome(t, run(t.Context(), executeTree), report.Complete, ""); callCount.Load() != 1 {
		t.Errorf("%d executions, expected that of the damaged entry", callCount.Load())
	}
}

func TestCacheRecomputesMissingBlob(t *testing.T) {
	directory, blob := t.TempDir(), []byte("classes")
	for _, step := range []struct {
		removesBlob       bool
		expectedCallCount int64
	}{{false, 1}, {true, 0}, {false, 1}} {
		cache, err := OpenCache(directory)
		if err != nil {
			t.Fatal(err)
		}
		var callCount atomic.Int64
		result, err := cache.Wrap(countCalls(&callCount, func(ctx context.Context, _ job.Spec, _ job.Unit) (job.Result, error) {
			hash, err := cache.Blobs.Put(ctx, blob)
			return job.Result{Children: []job.Unit{{Blobs: []digest.Hash{hash}}}}, err
		}))(t.Context(), job.Spec{Target: digest.Hash{1}}, job.Unit{})
		if err != nil || callCount.Load() != step.expectedCallCount {
			t.Fatalf("%d executions, %v; expected %d", callCount.Load(), err, step.expectedCallCount)
		}
		path, _, err := cache.Blobs.Acquire(t.Context(), result.Children[0].Blobs[0])
		if err == nil && step.removesBlob {
			err = os.Remove(path)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestStopDuringFixUnitEndsJob(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	actual := runJob(ctx, t, func(_ context.Context, _ job.Spec, unit job.Unit) (result job.Result, err error) {
		if len(unit.Payload) > 0 {
			cancel(errors.New("interrupt"))
		}
		result.Summary.Findings = make(report.Findings, 1)
		result.Summary.Findings[0].IsFixPending = true
		return result, ctx.Err()
	})
	requireOutcome(t, actual, report.Incomplete, "interrupt")
}

func TestErrorThatDoesNotRecurEndsNoJob(t *testing.T) {
	var hasFailed atomic.Bool
	pool, final := StartPool(t.Context(), 1, func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
		if !hasFailed.Swap(true) {
			return job.Result{Error: "input/output error"}, nil
		}
		return executeTree(ctx, spec, unit)
	}), report.Report{}
	pool.Add(job.Spec{}, 1, func(current report.Report) { final = current })
	if pool.Wait(); final.Status != report.Complete {
		t.Errorf("the job is %s with the error %q, expected complete", final.Status, final.Error)
	}
}

func TestDisagreementThatDoesNotRecurEndsTheJob(t *testing.T) {
	for _, message := range []string{
		branch.ErrNondeterministic.Error(), "audit failed: the tally has 3 states", "recovery or its check is not deterministic",
	} {
		for _, first := range []job.Result{{Error: message}, {Summary: report.Summary{DeferredError: message}}} {
			first.ErrorCode = step.Disagreement
			var callCount atomic.Int64
			requireOutcome(t, runJob(t.Context(), t, func(context.Context, job.Spec, job.Unit) (job.Result, error) {
				if callCount.Add(1) == 1 {
					return first, nil
				}
				return job.Result{}, nil
			}), report.Error, message)
		}
	}
}
