package load

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
)

// RunLargeJob is RunSmallJob for the workload with the largest trace. A new build makes that trace a new blob.
func (l *Load) RunLargeJob(ctx context.Context) {
	l.recordFailure(l.StartBuild())
	l.runJob(ctx, l.prober, slices.MaxFunc(l.workloads, func(a, b workload) int { return cmp.Compare(a.traceBytes, b.traceBytes) }))
}

// StartLargeJobs repeats RunLargeJob until stopJobs is called. The job in progress then continues.
func (l *Load) StartLargeJobs() (stopJobs func()) {
	var isStopped atomic.Bool
	l.submitters.Go(func() {
		for !isStopped.Load() && l.ctx.Err() == nil {
			l.RunLargeJob(l.ctx)
		}
	})
	return func() { isStopped.Store(true) }
}
