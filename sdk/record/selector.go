package record

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// Each assertion that fails on the relaxed graph gets at least minimumDictationCount schedules if it has that many, and
// more, up to maximumDictationCount, while they have at most dictationEventBudget events.
const minimumDictationCount, maximumDictationCount, dictationEventBudget = 3, 12, 50_000

// Selector judges the executions of one workload with its oracle. target.Definition.NewSelector returns one.
type Selector interface {
	// CoversApplication reports whether the application has no bug in any schedule or placement that the first
	// execution lacks, provided that the storage system keeps its contract.
	CoversApplication() bool
	// HasAllSchedules reports whether the application was evaluated for every order of the first execution's calls.
	HasAllSchedules() bool
	// IsRedundant reports whether CoversApplication holds, and recorded has the calls of the first execution.
	IsRedundant(recorded *Trace) bool
	// RetainExecution notes that the job has the further execution recorded.
	RetainExecution(recorded *Trace)
	// DictateSchedule returns a new schedule that may have a failure which no retained execution has. Each assertion gets
	// up to attemptLimit schedules.
	DictateSchedule(attemptLimit int) (schedule trace.Schedule, isFound bool)
	// IsSuspect reports whether a trace.Schedule.Assertion is not yet known to fail in a retained execution.
	IsSuspect(assertion string) bool
	// ListUntriedAssertions returns those that may fail, but for which DictateSchedule has found no schedule.
	ListUntriedAssertions() []string
	// HasNewFailure explores all first crashes of recorded. It reports whether an assertion fails that has failed in no earlier
	// call, or whether that is too costly to tell.
	HasNewFailure(recorded *Trace) bool
	// ConfirmFailures reports whether recorded has such a failure, or is too costly to tell.
	ConfirmFailures(recorded *Trace) bool
}

func (s *executionSet) isNotRedundant(recorded *Trace) bool {
	isRedundant := s.canOmit && s.selector.IsRedundant(recorded)
	if isRedundant {
		s.omittedCount++
	}
	return !isRedundant
}

func (s *executionSet) addDictatedExecutions(ctx context.Context) error {
	if s.selector == nil {
		return nil
	}
	attemptLimit := min(max(dictationEventBudget/(len(s.executions[0].Events)+1), minimumDictationCount), maximumDictationCount)
	triedPlans, hasMovedFiles := []plan{{}}, map[string]bool{}
	for schedule, isFound := s.selector.DictateSchedule(attemptLimit); isFound; schedule, isFound = s.selector.DictateSchedule(attemptLimit) {
		if hasMovedFiles[schedule.Assertion] {
			schedule.LossyFileIDs = nil
		} else {
			hasMovedFiles[schedule.Assertion] = len(schedule.LossyFileIDs) > 0
		}
		isConfirmed := false
		confirmFailures := func(recorded *Trace) bool {
			isNeeded := s.selector.ConfirmFailures(recorded)
			isConfirmed = !s.selector.IsSuspect(schedule.Assertion)
			return isNeeded
		}
		for _, dictated := range s.listDictatedPlans(schedule) {
			if isConfirmed || slices.ContainsFunc(triedPlans, func(tried plan) bool { return reflect.DeepEqual(tried, dictated) }) {
				continue
			}
			triedPlans = append(triedPlans, dictated)
			if err := s.addExecution(ctx, dictated, confirmFailures); err != nil {
				return err
			}
		}
	}
	for _, assertion := range s.selector.ListUntriedAssertions() {
		s.addError(assertion + ": the search for a schedule with this failure exceeded the solver's budget")
	}
	return nil
}

// listDictatedPlans returns schedule in each placement that may be needed to show its failure.
func (s *executionSet) listDictatedPlans(schedule trace.Schedule) (plans []plan) {
	first, dictated := s.executions[0], plan{}
	if s.profile.hasBackgroundWork {
		dictated.timers = lateTimers
	}
	if s.job.RankCount > 1 {
		dictated.pauses = schedule.Pauses
	}
	for _, dictated.directoryServers = range s.job.Placement.listLossyAssignments(first, schedule.SeparatedDirectoryIDs) {
		plans = append(plans, dictated)
	}
	dictated = plans[0]
	for _, dictated.fileServers = range s.job.Placement.listFileAssignments(first, schedule.LossyFileIDs) {
		plans = append(plans, dictated)
	}
	return plans
}

func (s *executionSet) describeCoverage(untriedPlacementCount int) (entries []trace.ScheduleCoverage) {
	addEntry := func(kind, text string, count int) {
		entries = append(entries, trace.ScheduleCoverage{Kind: kind, Text: text, Count: count})
	}
	if s.omittedCount > 0 {
		const text = "further executions in which the servers did nothing new, and which were not evaluated"
		addEntry(trace.RedundantExecutions, text, s.omittedCount)
	}
	if s.profile.hasPeriodicTask {
		text := fmt.Sprintf("periodic tasks were followed for %d timers, disk calls and pages after the last call", probeBudget)
		if s.job.RunsOnce {
			text = fmt.Sprintf("periodic tasks ran only %d times after the last call", finalGenerationCount)
		}
		addEntry("periodic_tasks", text, 0)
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
