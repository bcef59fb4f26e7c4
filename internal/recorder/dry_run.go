package recorder

import (
	"context"
	"errors"
)

// An endless loop would take half a minute to reach a limit on server processes. A first execution that exceeds
// dryRunTaskCount requests or dryRunPayloadBytes therefore pauses for a dry run: the same execution in this process, without
// its events. That must fail beyond dryRunFactor times as much, or the first execution continues and prints up to its error.
const (
	dryRunTaskCount    = 50_000
	dryRunPayloadBytes = 5 << 28
	dryRunFactor       = 3
)

// isLong reports whether the execution exceeds factor times the thresholds of a dry run.
func (r *recorder) isLong(factor int) bool {
	return r.taskCount > factor*dryRunTaskCount || r.payloadBytes > int64(factor)*dryRunPayloadBytes
}

// runDry returns the error with which the first execution of job ends if it is long.
func runDry(ctx context.Context, job Job) error {
	endpoints, err := job.startServers()
	if err != nil {
		return err
	}
	r := newRecorder(endpoints, job, plan{}, payloadPool{})
	r.isDryRun = true
	if err := r.markLateError(r.runJob(ctx, job, plan{})); IsLateError(err) {
		return err
	}
	return nil
}

type lateError struct{ error }

func (e lateError) Unwrap() error { return e.error }

// IsLateError reports whether err has ended an execution that is so long that its server processes need not reach it.
func IsLateError(err error) bool {
	_, isLate := errors.AsType[lateError](err)
	return isLate
}

func (r *recorder) markLateError(err error) error {
	if _, isRankError := errors.AsType[rankError](err); isRankError && r.isLong(dryRunFactor) {
		return lateError{err}
	}
	return err
}
