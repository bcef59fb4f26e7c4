package analysis

import (
	"context"
	"errors"
	"os"
	"slices"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
)

// The first unit of a large execution only lists its children. Its parent has the trace already, and so runs it too. That
// saves a round trip to the coordinator, and a download of the trace.

// An execution with fewer than plannedEventCount events, in a file below plannedFileSize, is rarely large.
const plannedEventCount, plannedFileSize = 6000, 4 << 20

// errNeedsOwnUnit is the error of a first unit that runs in its parent, and would do more than list its children.
var errNeedsOwnUnit = errors.New("the first unit of the execution explores it")

// planningKey marks the context of such a unit.
type planningKey struct{}

func isPlanning(ctx context.Context) bool { return ctx.Value(planningKey{}) != nil }

// shouldPlanExecution reports whether the execution at tracePath is likely enough to be large to build its graph.
func shouldPlanExecution(header trace.Header, tracePath string) bool {
	filePath, _ := trace.SplitPath(tracePath)
	file, err := os.Stat(filePath)
	return header.EventCount >= plannedEventCount || err == nil && file.Size() >= plannedFileSize
}

// isFirstUnit reports whether unit is the root of an execution.
func isFirstUnit(unit job.Unit) bool {
	if len(unit.Payload) == 0 {
		return true
	} else if trial, err := trialUnitKind.DecodeArguments(unit); err == nil {
		return isFirstUnit(job.Unit{Payload: trial.Payload})
	}
	execution, err := executionKind.DecodeArguments(unit)
	return err == nil && len(execution.Payload) == 0 && execution.DeferredResult.IsZero() && !execution.IncludesNext
}

// planFirstUnit replaces the earliest first unit among the children of result by its own children, if it does no other work.
func planFirstUnit(ctx context.Context, spec job.Spec, environment job.Environment, result *job.Result) {
	index := slices.IndexFunc(result.Children, isFirstUnit)
	if index < 0 || recording.NeedsAllExecutions(spec) || !spec.Continuation.IsZero() {
		return
	}
	if recorded := result.Summary.Recording; recorded != nil {
		spec.Trace = recorded.Trace
	}
	planned, err := dispatchUnit(context.WithValue(ctx, planningKey{}, true), spec, result.Children[index], environment)
	if err != nil || planned.Error != "" { // The child reports any other error than errNeedsOwnUnit.
		return
	}
	result.Summary.Merge(planned.Summary)
	result.Children = slices.Delete(result.Children, index, index+1)
	result.Subtrees = append(result.Subtrees, job.Subtree{Children: planned.Children, Join: planned.Join})
}
