package check

import (
	"errors"
	"fmt"
	"strings"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// Expectations, callbacks and the iterations of a divided loop are separate tasks. A task thus also runs in states that an earlier
// statement rejects, where it may loop forever or return False. It leaves such a state to the sequential task, which runs
// the whole check in program order. Only that task can end the job with an error.

// sequentialKey is the key of the sequential task.
var sequentialKey = invocationTask + strings.Repeat("-", fsview.HashLength)

// findEndlessLoop returns the limit in err if it is that of a while statement, and otherwise nil.
func findEndlessLoop(err error) *task.LimitError {
	if limit, isLimit := errors.AsType[*task.LimitError](err); isLimit && limit.EndsPhase {
		return limit
	}
	return nil
}

// settleError returns the result of a task for which the stock interpreter has returned err.
func (r *run) settleError(err error) error {
	switch limit := findEndlessLoop(err); {
	case limit == nil:
		return err
	case r.isSequential:
		r.usage.recordScriptError(fmt.Errorf("%s: %s in some crash state", limit.Source, limit.Reason))
		return err
	case task.HasLazyDisks(r.view.Context) && !r.isReference: // Each further run might loop as long.
		return task.ReplacementError{Key: sequentialKey}
	}
	r.view.Context.Spawn(phaseName, sequentialKey)
	return nil
}
