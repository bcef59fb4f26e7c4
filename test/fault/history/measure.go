package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// replyDelay is the time after a leader's loss in which its last replies may still reach the workers' logs.
const replyDelay = 300 * time.Millisecond

// Figures says how much a run has exercised, and what its faults have cost.
type Figures struct {
	JobCount, RefusalCount int
	// SplitJobCounts has the number of jobs with several units, by engine.
	SplitJobCounts map[string]int
	// AnswerCounts has the number of successful reads of each coordinator, and of "" for any.
	AnswerCounts                    map[string]int
	FailedReadCount, ForbiddenCount int
	// PartialStateCount counts the visible states of unfinished jobs that had committed units.
	PartialStateCount int
	// ResumedJobCount counts the jobs that were seen cancelled with committed units, and ExpiredJobCount
	// those that the last listing lacks.
	ResumedJobCount, ExpiredJobCount int

	// RepeatedUnitCount counts the executions that began after their unit was known to be committed, and
	// LateResultCount the results that were delivered for a unit that another execution had committed.
	RepeatedUnitCount, LateResultCount int
	// LostSeconds has, for each death of a worker, how long its units had been running.
	LostSeconds []float64
	// UnitSeconds has the duration of each committed execution, which bounds what a death can lose.
	UnitSeconds []float64
	// PauseSeconds has, for each loss of the leader, the time until units were both committed and granted again.
	PauseSeconds []float64
}

// Measure computes the figures of a history. Its lists are sorted.
func Measure(h History) Figures {
	f := Figures{SplitJobCounts: map[string]int{}, AnswerCounts: map[string]int{}}
	jobIDs := map[string]bool{}
	for _, submission := range h.Submissions {
		if submission.JobID != "" {
			jobIDs[submission.JobID] = true
		} else if submission.Error != nil && submission.Error.Code == api.Refused {
			f.RefusalCount++
		}
	}
	f.JobCount = len(jobIDs)
	resumedJobIDs := map[string]bool{}
	for _, state := range h.States {
		switch {
		case state.Report.Status == report.Cancelled && state.CommittedUnitCount > 0:
			resumedJobIDs[state.Report.JobID] = true
		case state.IsFinal() && state.CommittedUnitCount > 1:
			f.SplitJobCounts[state.Spec.Options.Engine]++
		case !state.IsFinal() && state.CommittedUnitCount > 0:
			f.PartialStateCount++
		}
	}
	f.ResumedJobCount = len(resumedJobIDs)
	var lastListing Read
	for _, read := range h.Reads {
		if read.Error == nil && len(read.Submissions) == 0 && read.Start.After(lastListing.Start) {
			lastListing = read
		}
		switch {
		case read.Error == nil:
			f.AnswerCounts[read.Coordinator]++
		case read.Error.Code == api.Forbidden:
			f.ForbiddenCount++
		default:
			f.FailedReadCount++
		}
	}
	if h.Retention > 0 {
		f.ExpiredJobCount = f.JobCount - len(lastListing.States)
	}
	f.measureExecutions(h)
	for _, fault := range h.Faults {
		for _, death := range fault.WorkerDeaths {
			f.LostSeconds = append(f.LostSeconds, h.getLostWork(death.Worker, death.Time).Seconds())
		}
		if pause := h.getPause(fault.LeaderLostAt); !fault.LeaderLostAt.IsZero() && pause > 0 {
			f.PauseSeconds = append(f.PauseSeconds, pause.Seconds())
		}
	}
	slices.Sort(f.LostSeconds)
	slices.Sort(f.UnitSeconds)
	slices.Sort(f.PauseSeconds)
	return f
}

func (f *Figures) measureExecutions(h History) {
	commitTimes := h.GetCommitTimes()
	for _, execution := range h.Executions {
		committedAt, isCommitted := commitTimes[execution.Unit]
		if isCommitted && execution.Start.After(committedAt) {
			f.RepeatedUnitCount++
		}
		if execution.Outcome == duplicateOutcome && execution.End.After(committedAt) {
			f.LateResultCount++
		} else if execution.Outcome == committedOutcome {
			f.UnitSeconds = append(f.UnitSeconds, execution.Seconds)
		}
	}
}

// getLostWork adds the ages of the executions that the death ended. It leaves out the jobs whose target
// is faulty, since they produce nothing.
func (h *History) getLostWork(worker string, diedAt time.Time) (lost time.Duration) {
	var previousDeath time.Time
	for _, fault := range h.Faults {
		for _, other := range fault.WorkerDeaths {
			if other.Worker == worker && other.Time.Before(diedAt) && other.Time.After(previousDeath) {
				previousDeath = other.Time
			}
		}
	}
	for _, execution := range h.Executions {
		if execution.Worker == worker && execution.Outcome == "" && execution.Start.After(previousDeath) && execution.Start.Before(diedAt) &&
			!h.HasFaultyTarget(execution.Unit) {
			lost += diedAt.Sub(execution.Start)
		}
	}
	return lost
}

// getPause returns 0 if no unit was committed or none was granted after lostAt.
func (h *History) getPause(lostAt time.Time) time.Duration {
	var commits, grants []time.Duration
	for _, execution := range h.Executions {
		if delay := execution.End.Sub(lostAt); delay > replyDelay && execution.Outcome == committedOutcome {
			commits = append(commits, delay)
		}
		if delay := execution.Start.Sub(lostAt); delay > replyDelay {
			grants = append(grants, delay)
		}
	}
	if len(commits) == 0 || len(grants) == 0 {
		return 0
	}
	return max(slices.Min(commits), slices.Min(grants))
}

// PrintSummary writes the figures of a history.
func PrintSummary(output io.Writer, h History) {
	f := Measure(h)
	answerCount := 0
	for _, count := range f.AnswerCounts {
		answerCount += count
	}
	fmt.Fprintf(output, "faults: %d\n", len(h.Faults))
	fmt.Fprintf(output, "jobs: %d acknowledged, %d refused, %d resumed, %d expired; with several units: %v\n",
		f.JobCount, f.RefusalCount, f.ResumedJobCount, f.ExpiredJobCount, f.SplitJobCounts)
	fmt.Fprintf(output, "reads: %d answered, %d failed, %d forbidden; %d job states, %d of them partial\n",
		answerCount, f.FailedReadCount, f.ForbiddenCount, len(h.States), f.PartialStateCount)
	fmt.Fprintf(output, "reports: %d; witnesses replayed: %d; blobs downloaded: %d\n", len(h.Reports), len(h.Replays), len(h.Downloads))
	if len(h.Executions) == 0 {
		fmt.Fprintln(output, "executions: not checked, because no worker log has any")
		return
	}
	fmt.Fprintf(output, "executions: %d; late results discarded: %d\n", len(h.Executions), f.LateResultCount)
	fmt.Fprintf(output, "committed units run again: %d\n", f.RepeatedUnitCount)
	fmt.Fprintf(output, "committed and interrupted executions by kind: %s\n", formatKinds(h))
	fmt.Fprintf(output, "pause after leader loss: %s\n", formatSeconds(f.PauseSeconds))
	fmt.Fprintf(output, "work lost per worker death: %s\n", formatSeconds(f.LostSeconds))
	fmt.Fprintf(output, "duration of a committed unit: %s\n", formatSeconds(f.UnitSeconds))
}

// formatKinds counts the executions of each kind that were committed, and those that a worker's death ended.
func formatKinds(h History) string {
	kindsByUnit, committedCounts, interruptedCounts := map[string]string{}, map[string]int{}, map[string]int{}
	for _, execution := range h.Executions {
		if execution.Outcome == committedOutcome {
			kindsByUnit[execution.Unit] = execution.Kind
			committedCounts[execution.Kind]++
		}
	}
	for _, execution := range h.Executions {
		if execution.Outcome == "" {
			interruptedCounts[kindsByUnit[execution.Unit]]++
		}
	}
	var descriptions []string
	for _, kind := range slices.Sorted(maps.Keys(committedCounts)) {
		descriptions = append(descriptions, fmt.Sprintf("%s %d+%d", kind, committedCounts[kind], interruptedCounts[kind]))
	}
	return strings.Join(descriptions, ", ")
}

func formatSeconds(sorted []float64) string {
	count := len(sorted)
	if count == 0 {
		return "no samples"
	}
	var sum float64
	for _, seconds := range sorted {
		sum += seconds
	}
	return fmt.Sprintf("median %.2f s, mean %.2f s, 99th percentile %.2f s, maximum %.2f s (%d samples)",
		sorted[count/2], sum/float64(count), sorted[count*99/100], sorted[count-1], count)
}
