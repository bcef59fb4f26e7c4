package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/api"
	"lakemoor.example/crashcut/internal/blobstore"
	"lakemoor.example/crashcut/internal/client"
	"lakemoor.example/crashcut/internal/coalesce"
	"lakemoor.example/crashcut/internal/credentials"
)

const uploadAttemptCount = 10

// developer submits as "crashcut submit" does: each job after its blobs, with concurrent jobs in one request.
type developer struct {
	client *client.Client
	blobs  *blobstore.Client
	queue  *coalesce.Queue[api.Submission, api.SubmitResult]
	// uploadBuild uploads the developer's only build, once.
	uploadBuild func() error
}

func newDeveloper(ctx context.Context, authority *credentials.Authority, name string, target build) (*developer, error) {
	credential, err := authority.Issue(credentials.Developer, name)
	if err != nil {
		return nil, err
	}
	d := &developer{client: client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator)), blobs: blobstore.NewClient(credential)}
	d.queue = d.client.NewSubmissionQueue(ctx, "")
	d.uploadBuild = sync.OnceValue(func() error { return d.uploadBlob(ctx, target.content) })
	return d, nil
}

func (d *developer) closeClients() {
	d.client.Close()
	d.blobs.Close()
}

func (d *developer) uploadBlob(ctx context.Context, content []byte) (err error) {
	for range uploadAttemptCount {
		if _, err = d.blobs.UploadBytes(ctx, content); !errors.Is(err, blobstore.ErrUnavailable) || ctx.Err() != nil {
			break
		}
		time.Sleep(500 * time.Millisecond)
	}
	return err
}

// submitJob waits as long as a refusal asks, and returns the job's ID.
func (d *developer) submitJob(ctx context.Context, planned plannedJob) (string, error) {
	if err := errors.Join(d.uploadBuild(), d.uploadBlob(ctx, planned.content)); err != nil {
		return "", fmt.Errorf("%s: %w", planned.submission.Name, err)
	}
	for {
		result, err := d.queue.ProcessItem(ctx, planned.submission)
		switch {
		case err != nil:
			return "", err
		case result.Error == nil:
			return result.JobID, nil
		case result.Error.Code != api.Refused:
			return "", result.Error
		}
		time.Sleep(result.Error.RetryAfter)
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
	group.SetLimit(client.SubmissionWindow)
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
	err := d.client.WaitForJobs(ctx, jobIDs, func(current api.Job) {
		entry := &finished[indexes[current.Report.JobID]]
		entry.job, entry.finishedAt = current, time.Now()
	})
	if ctx.Err() != nil {
		// The jobs of an interrupted run would distort the next one.
		_, cancelError := d.client.Cancel(context.WithoutCancel(ctx), api.JobSelection{JobIDs: jobIDs})
		err = errors.Join(err, cancelError)
	}
	return finished, err
}
