package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job/analysis"
)

func measureNights(ctx context.Context, b *benchmark, traces []inputFile) error {
	m, err := b.runBatch(ctx, traces, b.copyCount, nil, nil)
	if err != nil {
		return err
	}
	b.printMeasurement(m)
	return b.checkJobs(m.jobs, true)
}

// measureDuplicates takes the number of distinct images from the shards of the shared table. That number
// is exact only if no shard dies or evicts during the run.
func measureDuplicates(ctx context.Context, b *benchmark, traces []inputFile) (violations error) {
	var distinctCount float64
	for _, setting := range []string{"on", "off"} {
		flags := []string{"--engine=" + analysis.ExplicitEngine, fmt.Sprint("--disable-shared-table=", setting == "off")}
		m, err := b.runBatch(ctx, traces, b.copyCount, flags, nil)
		if err != nil {
			return err
		}
		b.printMeasurement(m)
		violations = errors.Join(violations, b.checkJobs(m.jobs, false))
		const keys = "crashcut_table_keys_total/"
		distinctCount = cmp.Or(distinctCount, m.getWorkerIncrease("crashcut_table_inserted_keys_total"))
		replayCount := float64(m.sumStatistics().ReplayCount)
		b.printLine(
			"  table: %.0f hits, %.0f misses, %.0f unanswered, %.0f stores dropped, %.0f evicted",
			m.getWorkerIncrease(keys+"hit"),
			m.getWorkerIncrease(keys+"miss"),
			m.getWorkerIncrease(keys+"unanswered"),
			m.getWorkerIncrease(keys+"store_dropped"),
			m.getWorkerIncrease("crashcut_table_evicted_keys_total"),
		)
		b.printLine("duplicates: table %s: %.0f replays of %.0f distinct images, %.2f%% duplicates", setting, replayCount,
			distinctCount, 100*(1-distinctCount/replayCount))
	}
	return violations
}

// measureEfficiency runs the same batch, with new builds, on each number of workers.
func measureEfficiency(ctx context.Context, b *benchmark, traces []inputFile, workerCounts []int) (violations error) {
	workers, err := b.listWorkers(ctx)
	if err != nil {
		return err
	}
	if len(workerCounts) == 0 || slices.Min(workerCounts) < 1 || slices.Max(workerCounts) > len(workers) {
		return fmt.Errorf("--workers is %v, expected numbers from 1 to %d", workerCounts, len(workers))
	}
	var firstThroughput, firstBusyThroughput float64
	for _, workerCount := range workerCounts {
		var m *measurement
		err := b.setDraining(ctx, workers[workerCount:], true)
		if err == nil {
			m, err = b.runBatch(ctx, traces, b.copyCount, nil, nil)
		}
		if err = errors.Join(err, b.setDraining(context.WithoutCancel(ctx), workers[workerCount:], false)); err != nil {
			return err
		}
		b.printMeasurement(m)
		violations = errors.Join(violations, b.checkJobs(m.jobs, true))
		jobsPerSlot := float64(len(m.jobs)) / float64(m.slotCount)
		throughput, busyThroughput := jobsPerSlot/m.wallSeconds, jobsPerSlot/m.getReportTime(99)
		firstThroughput, firstBusyThroughput = cmp.Or(firstThroughput, throughput), cmp.Or(firstBusyThroughput, busyThroughput)
		b.printLine(
			"efficiency: %d workers against %d: %.0f%% to the last report (%.3f jobs per slot-second), %.0f%% to 99%% of the reports (%.3f)",
			m.workerCount, workerCounts[0], 100*throughput/firstThroughput, throughput, 100*busyThroughput/firstBusyThroughput,
			busyThroughput)
	}
	return violations
}

func (b *benchmark) setDraining(ctx context.Context, workers []api.Worker, isDraining bool) error {
	var group errgroup.Group
	group.SetLimit(maximumScrapeCount)
	for _, worker := range workers {
		group.Go(func() error {
			return b.operator.DrainWorker(ctx, api.DrainRequest{WorkerName: worker.Name, IsDraining: isDraining})
		})
	}
	return group.Wait()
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
	m, err := b.runBatch(ctx, traces, b.copyCount, nil, func(running context.Context) (err error) {
		smallJobs, err = b.runSmallJobs(ctx, running, smallTraces, interval)
		return err
	})
	if err != nil {
		return err
	}
	b.printMeasurement(m)
	var latencies, overheads []float64
	busySeconds, timelyCount := m.getReportTime(90), 0
	for _, finished := range smallJobs {
		if latency := finished.finishedAt.Sub(finished.startedAt); finished.startedAt.Sub(m.startedAt).Seconds() <= busySeconds {
			overheads = append(overheads, latency.Seconds()-finished.report.Statistics.CPUSeconds)
			if latencies = append(latencies, latency.Seconds()); latency <= latencyGoal {
				timelyCount++
			} else if len(latencies)-timelyCount <= 10 {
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
		100*float64(timelyCount)/float64(
			len(latencies),
		),
		latencyGoal,
		getPercentile(latencies, 50),
		getPercentile(latencies, 99),
		slices.Max(latencies),
	)
	b.printLine("  beyond a job's own core-seconds: median %.2f s, 99th percentile %.2f s", getPercentile(overheads, 50),
		getPercentile(overheads, 99))
	return b.checkJobs(slices.Concat(m.jobs, smallJobs), true)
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
			prepared, err := b.prepareSubmission(developers[owner], []plannedJob{{source: source}}, nil)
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
