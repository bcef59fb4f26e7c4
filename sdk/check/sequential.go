package check

import (
	"errors"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/check/internal/lazy"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// Expectations, callbacks and the iterations of a divided loop are separate tasks. A task thus also runs in states that an earlier
// statement rejects, where it may loop or meet values of other types. It leaves such a state to the sequential task, which runs
// the whole check in program order. Only that task, and restart, can end the job with an error.

// sequentialKey is the key of the sequential task.
var sequentialKey = invocationTask + strings.Repeat("-", fsview.HashLength)

// isMistake reports whether err is an error that no content of the files avoids, or the limit of an endless while statement.
func (c *Check) isMistake(err error) bool {
	if limit, isLimit := errors.AsType[*task.LimitError](err); isLimit {
		return limit.EndsPhase
	}
	failure, isFailure := errors.AsType[*task.Failure](err)
	return isFailure && c.errorClassifier.IsScriptError(failure.Message)
}

// recordFeasibleMistake records err, the last of failures, if some crash has it and none of the others.
func (c *Check) recordFeasibleMistake(symbolic task.Symbolic, failures []lazy.Failure, err error) {
	path := slices.Clone(failures[len(failures)-1].Path)
	for _, earlier := range failures[:len(failures)-1] {
		path = append(path, symbolic.And(earlier.Path...).Not())
	}
	if symbolic.IsFeasible(path) {
		c.usage.recordMistake(err)
	}
}

// settleError returns the result of a task for which the stock interpreter has returned err.
func (r *run) settleError(err error) error {
	switch {
	case !r.isMistake(err):
		return err
	case r.isSequential:
		r.usage.recordMistake(err)
		return err
	case task.HasLazyDisks(r.view.Context) && !r.isReference: // Each further run might loop as long.
		return task.ReplacementError{Key: sequentialKey}
	}
	r.view.Context.Spawn(phaseName, sequentialKey)
	return nil
}
