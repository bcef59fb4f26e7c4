package record

import (
	"context"
	"errors"
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/trace"
)

// errorSearchBudget is the number of events after which a program that has failed in every schedule so far is invalid.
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
	recorder, search, outcomes := job.NewClassRecorder(job.startServers), schedule.NewSearch(job.Seed), map[bool]bool{}
	for eventCount, tasks := 0, search.TakeTasks(); len(tasks) > 0 && len(outcomes) < 2 && eventCount < errorSearchBudget; {
		class, err := recorder.RecordClass(ctx, tasks[0])
		if err != nil {
			return false, false
		}
		if eventCount += len(class.Trace.Setup) + len(class.Trace.Events); search.AddResult(class.Result) {
			outcomes[hasRankError(class.Trace)] = true
		}
		if tasks = tasks[1:]; len(tasks) == 0 {
			tasks = search.TakeTasks()
		}
	}
	return outcomes[false], outcomes[true]
}
