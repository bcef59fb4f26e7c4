package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// SubmitHangingBuilds admits one job with a spinning target for each of developerCount new developers. It returns a
// function that stops those jobs.
func (l *Load) SubmitHangingBuilds(ctx context.Context, developerCount int) (stopJobs func() error, err error) {
	owners := map[string]*developer{}
	for range developerCount {
		d, err := l.createDeveloper(fmt.Sprintf("hanging-%d", l.serial.Add(1)))
		if err != nil {
			return nil, err
		}
		jobID, err := l.admitFaultyJob(ctx, d, "spin", l.smallest)
		if err != nil {
			return nil, err
		}
		owners[jobID] = d
	}
	return func() (err error) {
		for jobID, d := range owners {
			_, stopError := d.Stop(ctx, api.JobSelection{JobIDs: []string{jobID}}, "the fault has ended")
			err = errors.Join(err, stopError)
		}
		return err
	}, nil
}

// SubmitHangingJobs admits jobCount jobs for one new developer. Each has one unit, which hangs in the recording of its script.
func (l *Load) SubmitHangingJobs(ctx context.Context, jobCount int) (jobIDs []string, stopJobs func() error, err error) {
	d, err := l.createDeveloper(fmt.Sprintf("hanging-%d", l.serial.Add(1)))
	if err != nil {
		return nil, nil, err
	}
	w := l.smallest
	w.isScript, jobIDs = true, make([]string, jobCount)
	for index := range jobIDs {
		if jobIDs[index], err = l.admitFaultyJob(ctx, d, "spin", w); err != nil {
			return nil, nil, err
		}
	}
	return jobIDs, func() error {
		_, err := d.Stop(ctx, api.JobSelection{JobIDs: jobIDs}, "the fault has ended")
		return err
	}, nil
}

// admitFaultyJob submits a job of w with a new build of faultyTargets[name] until it is admitted.
func (l *Load) admitFaultyJob(ctx context.Context, d *developer, name string, w workload) (jobID string, err error) {
	b, err := l.writeBuild(fmt.Appendf(nil, "#!/bin/sh\n%s\n# %s\n", faultyTargets[name], rand.Text()))
	if err != nil {
		return "", err
	}
	for w.name = name; ; {
		p, err := l.planJobs(w, b, 1)
		if err != nil {
			return "", err
		}
		p.hasFaultyTarget = true
		if acknowledged := l.submitPlan(ctx, d, p); len(acknowledged) > 0 {
			h, _ := l.GetHistory()
			return h.Submissions[acknowledged[0]].JobID, nil
		} else if !Sleep(ctx, retryDelay) {
			return "", ctx.Err()
		}
	}
}
