package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/test/fault/history"
)

const (
	// interruptionCount is how often interruptJobs cancels one job.
	interruptionCount = 3
	// suspendedWorkloadCount is the number of workloads of each engine that SuspendJobs uses.
	suspendedWorkloadCount = 4
)

// listSplitWorkloads returns the workloads that had several units, those with the most first.
func (l *Load) listSplitWorkloads() []workload {
	split := slices.DeleteFunc(slices.Clone(l.workloads), func(w workload) bool { return w.statistics.UnitCount < 2 })
	slices.SortStableFunc(split, func(a, b workload) int { return cmp.Compare(b.statistics.UnitCount, a.statistics.UnitCount) })
	return split
}

// controlJob runs "crashcut cancel", or "crashcut resume" until it is not refused.
func (l *Load) controlJob(ctx context.Context, d *developer, jobID string, isResume bool) {
	record, arguments := history.Interruption{
		Interval: history.Interval{Start: time.Now()},
		JobID:    jobID,
		IsResume: isResume,
	}, []string{
		"cancel",
		jobID,
	}
	if isResume {
		arguments = []string{"resume", "--detach", jobID}
	}
	appendRecord := func(h *history.History) { h.Interruptions = append(h.Interruptions, record) }
	l.Append(appendRecord)
	l.mutex.Lock()
	isEarlierClient := l.isBeforeUpgrade()
	l.mutex.Unlock()
	output := l.runClusterCommand(ctx, d, arguments...)
	// A command that spans an upgrade is refused. The developer follows its remedy, once.
	isRefused := output.exitStatus != 0 && strings.Contains(output.String(), "install the later release")
	if isEarlierClient && isRefused && Sleep(ctx, retryDelay) {
		output = l.runClusterCommand(ctx, d, arguments...)
	}
	for isResume && output.exitStatus == exitRefused && Sleep(ctx, retryDelay) {
		output = l.runClusterCommand(ctx, d, arguments...)
	}
	if record.End = time.Now(); output.exitStatus != 0 {
		record.Error = output.String()
	}
	if ctx.Err() == nil {
		l.Append(appendRecord)
	}
}

// interruptJobs runs one job after another, and cancels and resumes each after some of its commits.
func (l *Load) interruptJobs() {
	split := l.listSplitWorkloads()
	for index := 0; len(split) > 0 && (index == 0 || !l.isFinishing.Load()); index++ {
		submission, isAdmitted := l.admitJob(l.ctx, l.interrupter, split[index%len(split)])
		if !isAdmitted {
			return
		}
		unitCount := int64(1)
		for range interruptionCount {
			if state := l.followJob(l.ctx, l.interrupter, submission, unitCount); state != nil {
				l.controlJob(l.ctx, l.interrupter, state.Report.JobID, false)
				Sleep(l.ctx, retryDelay)
				l.controlJob(l.ctx, l.interrupter, state.Report.JobID, true)
				unitCount = 2 * state.CommittedUnitCount
			}
		}
		l.followJob(l.ctx, l.interrupter, submission, math.MaxInt64)
	}
}

// SuspendJobs cancels jobs of the workloads with the most units at each stage: after 1, 3, 9, ... commits,
// and before the last few. It returns a function that resumes them.
func (l *Load) SuspendJobs(ctx context.Context) (resumeJobs func(context.Context), err error) {
	var suspensions errgroup.Group
	var mutex sync.Mutex
	owners, workloadCounts := map[string]*developer{}, map[string]int{}
	for _, w := range l.listSplitWorkloads() {
		if workloadCounts[w.options.Engine]++; workloadCounts[w.options.Engine] > suspendedWorkloadCount {
			continue
		}
		unitCounts := []int64{w.statistics.UnitCount * 9 / 10}
		for unitCount := int64(1); unitCount < unitCounts[0]; unitCount *= 3 {
			unitCounts = append(unitCounts, unitCount)
		}
		suspensions.Go(func() error {
			// One developer for all would get too small a share of the workers.
			d, err := l.createDeveloper(fmt.Sprintf("suspender-%d", l.serial.Add(1)))
			if err != nil {
				return err
			}
			for _, unitCount := range unitCounts {
				if submission, isAdmitted := l.admitJob(ctx, d, w); !isAdmitted {
					break
				} else if state := l.followJob(ctx, d, submission, unitCount); state != nil {
					l.controlJob(ctx, d, state.Report.JobID, false)
					mutex.Lock()
					owners[state.Report.JobID] = d
					mutex.Unlock()
				}
			}
			return context.Cause(ctx)
		})
	}
	return func(ctx context.Context) {
		for jobID, d := range owners {
			l.controlJob(ctx, d, jobID, true)
		}
	}, suspensions.Wait()
}
