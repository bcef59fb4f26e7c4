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
// error. Otherwise it returns firstErr: the program is invalid, and has no race.
func recordFirstError(ctx context.Context, job Job, firstErr error) (*Trace, *profile, error) {
	_, isRankError := errors.AsType[rankError](firstErr)
	if !isRankError || IsLateError(firstErr) || job.RankCount == 1 || !job.hasSelector() || !hasRacingError(ctx, job) {
		return nil, nil, firstErr
	}
	endpoints, err := job.startServers()
	if err != nil {
		return nil, nil, err
	}
	job.sizeLimit = 0
	return recordVerified(ctx, endpoints, job, plan{exchangeLimit: math.MaxInt, idleExchangeLimit: math.MaxInt})
}

// hasRacingError reports whether the search finds both a class with an error of a rank and one without.
func hasRacingError(ctx context.Context, job Job) bool {
	recorder, search, outcomes := job.NewClassRecorder(job.startServers), schedule.NewSearch(job.Seed), map[bool]bool{}
	for eventCount, tasks := 0, search.TakeTasks(); len(tasks) > 0 && len(outcomes) < 2 && eventCount < errorSearchBudget; {
		class, err := recorder.RecordClass(ctx, tasks[0])
		if err != nil {
			return false
		}
		if eventCount += len(class.Trace.Setup) + len(class.Trace.Events); search.AddResult(class.Result) {
			outcomes[hasRankError(class.Trace)] = true
		}
		if tasks = tasks[1:]; len(tasks) == 0 {
			tasks = search.TakeTasks()
		}
	}
	return len(outcomes) == 2
}
