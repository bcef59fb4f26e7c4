package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/submit"
)

// developer is one user of the cluster.
type developer struct {
	*submit.Connection
	submitter *submit.Submitter
}

func newDeveloper(ctx context.Context, authority *credentials.Authority, name string) (*developer, error) {
	credential, err := authority.Issue(credentials.Developer, name)
	if err != nil {
		return nil, err
	}
	connection := submit.NewConnection(credential)
	connection.DisableDeltaUploads()
	return &developer{connection, connection.NewSubmitter(ctx, "")}, nil
}

// submitJob waits as long as a refusal asks, and returns the job's ID.
func (d *developer) submitJob(ctx context.Context, planned plannedJob) (string, error) {
	trace, target := submit.Blob{Content: planned.content}, submit.Blob{Content: planned.build.content}
	for {
		results, err := d.submitter.SubmitJobs(ctx, trace, target, planned.submission)
		switch {
		case err != nil:
			return "", fmt.Errorf("%s: %w", planned.submission.Name, err)
		case results[0].Error == nil:
			return results[0].JobID, nil
		case results[0].Error.Code != api.Refused:
			return "", results[0].Error
		}
		time.Sleep(results[0].Error.RetryAfter)
	}
}

// finishedJob is a final report with the times at which the client saw each step.
type finishedJob struct {
	source                             *traceFile
	job                                api.Job
	startedAt, submittedAt, finishedAt time.Time
}

// runJobs submits the jobs and waits for their reports.
func (d *developer) runJobs(ctx context.Context, jobs []plannedJob) ([]finishedJob, error) {
	finished, jobIDs := make([]finishedJob, len(jobs)), make([]string, len(jobs))
	group, submitting := errgroup.WithContext(ctx)
	group.SetLimit(submit.WindowSize)
	for index, planned := range jobs {
		group.Go(func() (err error) {
			startedAt := time.Now()
			jobIDs[index], err = d.submitJob(submitting, planned)
			finished[index] = finishedJob{source: planned.source, startedAt: startedAt, submittedAt: time.Now()}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	indexes := map[string]int{}
	for index, id := range jobIDs {
		indexes[id] = index
	}
	err := d.WaitForJobs(ctx, jobIDs, func(current api.Job) {
		entry := &finished[indexes[current.Report.JobID]]
		entry.job, entry.finishedAt = current, time.Now()
	})
	if ctx.Err() != nil {
		// The jobs of an interrupted run would distort the next one.
		_, cancelError := d.Cancel(context.WithoutCancel(ctx), api.JobSelection{JobIDs: jobIDs})
		err = errors.Join(err, cancelError)
	}
	return finished, err
}
