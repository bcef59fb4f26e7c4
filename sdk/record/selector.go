package record

import (
	"context"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// shortEventCount is the length up to which a workload retains all its executions, as those of the suites do.
	shortEventCount = 300
	// A job records at least minimumDictationCount dictated schedules if it has that many, and more, up to
	// maximumDictationCount, while they have at most dictationEventBudget events.
	minimumDictationCount, maximumDictationCount, dictationEventBudget = 3, 12, 50_000
)

// Selector judges the executions of one workload with its oracle. target.Definition.NewSelector returns one.
type Selector interface {
	// CoversApplication reports whether the application has no bug in any schedule or placement that the first
	// execution lacks, provided that the storage system keeps its contract.
	CoversApplication() bool
	// HasAllSchedules reports whether the application was evaluated for every order of the first execution's calls.
	HasAllSchedules() bool
	// IsRedundant reports whether CoversApplication holds, and the storage system does nothing in recorded that it
	// does not do in a retained execution.
	IsRedundant(recorded *Trace, finalDisks []disk.Disk) bool
	// RetainExecution notes that the job has the further execution recorded.
	RetainExecution(recorded *Trace)
	// DictateSchedule returns a new schedule that may have a failure which no retained execution has.
	DictateSchedule() (schedule trace.Schedule, isFound bool)
	// ConfirmFailures reports whether recorded has such a failure, or is too costly to tell.
	ConfirmFailures(recorded *Trace) bool
}

func (s *executionSet) isNotRedundant(recorded *Trace, finalDisks []disk.Disk) bool {
	return !s.canOmit || !s.selector.IsRedundant(recorded, finalDisks)
}

func (s *executionSet) addDictatedExecutions(ctx context.Context) error {
	if s.selector == nil {
		return nil
	}
	first := s.executions[0]
	attemptCount := min(max(dictationEventBudget/(len(first.Events)+1), minimumDictationCount), maximumDictationCount)
	for range min(attemptCount, trace.MaxExecutionCount-len(s.executions)) {
		schedule, isFound := s.selector.DictateSchedule()
		if !isFound {
			break
		}
		dictated := plan{pauses: schedule.Pauses, directoryServers: s.job.Placement.separateDirectories(first, schedule.SeparatedDirectoryIDs)}
		if s.profile.hasBackgroundWork {
			dictated.timers = lateTimers
		}
		if s.job.RankCount == 1 {
			dictated.pauses = nil
		}
		isNeeded := func(recorded *Trace, _ []disk.Disk) bool { return s.selector.ConfirmFailures(recorded) }
		if err := s.addExecution(ctx, dictated, isNeeded); err != nil {
			return err
		}
	}
	return nil
}

func (s *executionSet) describeCoverage(untriedPlacementCount int) (entries []trace.ScheduleCoverage) {
	addEntry := func(kind, text string, count int) {
		entries = append(entries, trace.ScheduleCoverage{Kind: kind, Text: text, Count: count})
	}
	if s.omittedCount > 0 {
		const text = "further executions in which the servers did nothing new, and which were not evaluated"
		addEntry(trace.RedundantExecutions, text, s.omittedCount)
	}
	if s.selector != nil && s.selector.CoversApplication() {
		addEntry("relaxed_graph", "for other schedules and placements, only the application was evaluated, on a graph of its calls", 0)
		if s.profile.hasRacingRead() {
			addEntry("untried_schedules", "reads that no barrier orders had only the results of the recorded schedules", 0)
		}
		return entries
	}
	if s.profile.hasSharedServer() || s.profile.hasRacingMark() {
		addEntry("untried_schedules", "calls that no barrier orders were evaluated only in the orders of the recorded schedules", 0)
	}
	if untriedPlacementCount > 0 {
		addEntry("untried_placements", "placements of directories that need more --executions", untriedPlacementCount)
	}
	return entries
}
