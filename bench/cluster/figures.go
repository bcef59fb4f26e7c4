package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

func measureNights(ctx context.Context, b *benchmark, traces []inputFile) error {
	m, err := b.runBatch(ctx, traces, nil)
	if err != nil {
		return err
	}
	b.printMeasurement(m)
	return b.checkJobs(m.jobs)
}

const (
	minimumSmallCallCount, maximumSmallCallCount = 125, 175
	smallJobDeveloperCount                       = 10
	latencyGoal                                  = 2 * time.Second
)

// measureLatency times each small job from the start of its command, which for a developer's first job
// includes the build. Its figures cover the small jobs that began before 90% of the batch was reported.
func measureLatency(ctx context.Context, b *benchmark, traces []inputFile, interval time.Duration) error {
	smallTraces := slices.DeleteFunc(slices.Clone(traces), func(file inputFile) bool {
		return file.callCount < minimumSmallCallCount || file.callCount > maximumSmallCallCount
	})
	if len(smallTraces) == 0 {
		return fmt.Errorf("no trace has %d to %d calls", minimumSmallCallCount, maximumSmallCallCount)
	}
	var smallJobs []finishedJob
	m, err := b.runBatch(ctx, traces, func(running context.Context) (err error) {
		smallJobs, err = b.runSmallJobs(ctx, running, smallTraces, interval)
		return err
	})
	if err != nil {
		return err
	}
	b.printMeasurement(m)
	var latencies, overheads []float64
	busySeconds, withinGoalCount := m.getReportTime(90), 0
	for _, finished := range smallJobs {
		if latency := finished.finishedAt.Sub(finished.startedAt); finished.startedAt.Sub(m.startedAt).Seconds() <= busySeconds {
			overheads = append(overheads, latency.Seconds()-finished.report.Statistics.CPUSeconds)
			if latencies = append(latencies, latency.Seconds()); latency <= latencyGoal {
				withinGoalCount++
			} else if len(latencies)-withinGoalCount <= 10 {
				b.printLine(
					"  slow small job %s: began after %.1f s, took %.1f s to submit and %.1f s in all, %.1f core-seconds",
					finished.report.Name,
					finished.startedAt.Sub(m.startedAt).Seconds(),
					finished.submittedAt.Sub(finished.startedAt).Seconds(),
					latency.Seconds(),
					finished.report.Statistics.CPUSeconds,
				)
			}
		}
	}
	if len(latencies) == 0 {
		return errors.New("the batch ended before the first small job")
	}
	b.printLine(
		"latency: %d small jobs, %.1f%% within %s; median %.2f s, 99th percentile %.2f s, maximum %.2f s",
		len(latencies),
		100*float64(withinGoalCount)/float64(
			len(latencies),
		),
		latencyGoal,
		getPercentile(latencies, 50),
		getPercentile(latencies, 99),
		slices.Max(latencies),
	)
	b.printLine("  beyond a job's own core-seconds: median %.2f s, 99th percentile %.2f s", getPercentile(overheads, 50),
		getPercentile(overheads, 99))
	return b.checkJobs(slices.Concat(m.jobs, smallJobs))
}

// runSmallJobs starts one job per interval, without waiting for earlier ones, until running ends or
// every pair of a trace and a build has been used.
func (b *benchmark) runSmallJobs(
	ctx, running context.Context, traces []inputFile, interval time.Duration,
) (finished []finishedJob, err error) {
	developers := make([]developer, smallJobDeveloperCount)
	for index := range developers {
		if developers[index], err = b.createDeveloper(b.developerCount + index); err != nil {
			return nil, err
		}
	}
	var mutex sync.Mutex
	var group errgroup.Group
	for index := 0; index < len(traces)*len(developers) && running.Err() == nil; index++ {
		source, owner := &traces[index%len(traces)], (index%len(traces)+index/len(traces))%len(developers)
		group.Go(func() error {
			prepared, err := b.prepareSubmission(developers[owner], []plannedJob{{source: source}})
			if err != nil {
				return err
			}
			results, err := prepared.runJobs(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			finished = append(finished, results...)
			return err
		})
		time.Sleep(interval)
	}
	err = group.Wait()
	return finished, errors.Join(err, b.setLeaderTimes(ctx, finished))
}
