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
		jobID, err := l.admitFaultyJob(ctx, d, "spin")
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

// admitFaultyJob submits a job with a new build of faultyTargets[name] until it is admitted.
func (l *Load) admitFaultyJob(ctx context.Context, d *developer, name string) (jobID string, err error) {
	b, err := l.writeBuild(fmt.Appendf(nil, "#!/bin/sh\n%s\n# %s\n", faultyTargets[name], rand.Text()))
	if err != nil {
		return "", err
	}
	w := l.smallest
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
