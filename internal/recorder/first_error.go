package recorder

import (
	"context"
	"errors"
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/trace"
)

// errorSearchBudget is the number of events after which a mistake that every schedule so far has makes a program invalid.
const errorSearchBudget = 250_000

func hasRankError(t *Trace) bool {
	return slices.ContainsFunc(t.Events, func(event trace.Event) bool { return event.IsRankError() })
}

// recordFirstError returns the first execution of job with an event for firstErr, if only some schedules end with an
// error, or without one if firstErr is a timeout. Otherwise it returns firstErr: the program is invalid, and has no race.
func recordFirstError(ctx context.Context, job Job, firstErr error) (*Trace, *profile, error) {
	_, isRankError := errors.AsType[rankError](firstErr)
	if !isRankError || IsLateError(firstErr) || job.RankCount == 1 || !job.hasSelector() {
		return nil, nil, firstErr
	}
	canSucceed, canFail := searchOutcomes(ctx, job)
	if !canSucceed {
		return nil, nil, firstErr
	}
	endpoints, err := job.startServers()
	if err != nil {
		return nil, nil, err
	}
	job.sizeLimit = 0
	first, firstProfile, err := recordVerified(ctx, endpoints, job, plan{requestLimit: math.MaxInt, idleRequestLimit: math.MaxInt})
	if err == nil && !canFail && hasRankError(first) {
		return nil, nil, firstErr
	}
	return first, firstProfile, err
}

// searchOutcomes reports whether the search finds a class without an error of a rank, and one with an error.
func searchOutcomes(ctx context.Context, job Job) (canSucceed, canFail bool) {
	outcomes := map[bool]bool{}
	err := job.NewClassRecorder(job.startServers).VisitClasses(ctx, func(recorded *Trace) bool {
		outcomes[hasRankError(recorded)] = true
		return len(outcomes) < 2
	})
	return err == nil && outcomes[false], outcomes[true]
}

// VisitClasses calls visit with the trace of each class until it returns false, or for errorSearchBudget events.
func (c *ClassRecorder) VisitClasses(ctx context.Context, visit func(*Trace) bool) error {
	search := schedule.NewSearch(c.job.Seed)
	for eventCount, tasks := 0, search.TakeTasks(); len(tasks) > 0 && eventCount < errorSearchBudget; {
		class, err := c.RecordClass(ctx, tasks[0])
		if err != nil || search.AddResult(class.Result) && !visit(class.Trace) {
			return err
		}
		if eventCount, tasks = eventCount+len(class.Trace.Setup)+len(class.Trace.Events), tasks[1:]; len(tasks) == 0 {
			tasks = search.TakeTasks()
		}
	}
	return nil
}
