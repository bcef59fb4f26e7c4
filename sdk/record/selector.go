package record

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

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
	// DictateSchedule returns a schedule that may have a failure which no retained execution has. The previous one must have been
	// recorded. If it has confirmed no failure, the crashes that it was dictated for are refuted.
	DictateSchedule() (schedule trace.Schedule, isFound bool)
	// IsSuspect reports whether a trace.Schedule.Assertion is not yet known to fail in a retained execution.
	IsSuspect(assertion string) bool
	// ListLimits describes what the run budget has left neither confirmed nor refuted, once DictateSchedule finds no more.
	ListLimits() []string
	// ReplaceFirstExecution makes the other methods refer to the relaxed graph of the retained execution recorded.
	ReplaceFirstExecution(recorded *Trace)
	// ChargeRecording counts the work of recording an execution, and IsOverBudget reports whether all work exceeds the run budget.
	ChargeRecording(recorded *Trace)
	IsOverBudget() bool
	// HasNewFailure explores the crashes and restarts of recorded. It reports whether an assertion fails that has failed in no earlier
	// call, or whether that is too costly to tell.
	HasNewFailure(recorded *Trace) bool
	// HasNewStorageFailure is HasNewFailure for the file system's layer alone.
	HasNewStorageFailure(recorded *Trace) bool
	// HasStorageLimit reports whether HasNewStorageFailure has found a crash that is unexplorable with any run budget.
	HasStorageLimit() bool
	// HasNewFirstCrashFailure is HasNewFailure without second crashes.
	HasNewFirstCrashFailure(recorded *Trace) bool
	// ConfirmFailures reports whether recorded has a failure of the relaxed graph that no retained execution has, or is too costly to tell.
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
	return s.dictateExecutions(ctx, plannedExecution{recorded: s.executions[0]})
}

// addBranchExecutions is addDictatedExecutions for the executions with a new branch of the program or outcome of a race.
func (s *executionSet) addBranchExecutions(ctx context.Context) error {
	for ; len(s.branches) > 0; s.branches = s.branches[1:] {
		if s.selector.IsOverBudget() {
			s.addLimit("the schedules and placements of the calls that depend on a race exceeded the run budget")
			return nil
		}
		s.selector.ReplaceFirstExecution(s.branches[0].recorded)
		if err := s.dictateExecutions(ctx, s.branches[0]); err != nil {
			return err
		}
		if err := s.addBranchRaces(ctx, s.branches[0]); err != nil {
			return err
		}
	}
	return nil
}

// dictateExecutions records the schedules of the selector, whose first execution must be base.
func (s *executionSet) dictateExecutions(ctx context.Context, base plannedExecution) error {
	triedPlans := []plan{base.plan}
	for schedule, isFound := s.selector.DictateSchedule(); isFound; schedule, isFound = s.selector.DictateSchedule() {
		if !slices.Contains(s.dictatedAssertions, schedule.Assertion) {
			s.dictatedAssertions = append(s.dictatedAssertions, schedule.Assertion)
		}
		for _, dictated := range s.listDictatedPlans(base, schedule) {
			isTried := func(tried plan) bool { return reflect.DeepEqual(tried, dictated) }
			if !s.selector.IsSuspect(schedule.Assertion) || slices.ContainsFunc(triedPlans, isTried) {
				continue
			}
			triedPlans = append(triedPlans, dictated)
			if err := s.addExecution(ctx, dictated, s.selector.ConfirmFailures); err != nil {
				return err
			}
		}
	}
	for _, message := range s.selector.ListLimits() {
		s.addLimit(message)
	}
	return nil
}

// addLimit is addError for work that a higher run budget would do.
func (s *executionSet) addLimit(message string) {
	s.addError(message)
	s.hasLimit = true
}

// listDictatedPlans returns schedule in each placement that may be needed to show its failure.
func (s *executionSet) listDictatedPlans(base plannedExecution, schedule trace.Schedule) (plans []plan) {
	pauseLists := [][]trace.Pause{schedule.Pauses}
	if s.job.RankCount == 1 {
		pauseLists[0] = nil
	} else if len(schedule.SyncedPauses) > 0 {
		pauseLists = append(pauseLists, schedule.SyncedPauses)
	}
	if base.recorded != s.executions[0] { // Other pauses can keep the rank from taking its branch.
		pauseLists = append(pauseLists, base.pauses)
	}
	for _, pauses := range pauseLists {
		dictated, firstIndex := base.plan, len(plans)
		if dictated.pauses = pauses; s.profile.hasBackgroundWork {
			dictated.timers = lateTimers
		}
		for _, dictated.directoryServers = range s.job.Placement.listLossyAssignments(base.recorded, schedule.SeparatedDirectoryIDs) {
			if dictated.directoryServers == nil {
				dictated.directoryServers = base.directoryServers
			}
			plans = append(plans, dictated)
		}
		dictated = plans[firstIndex]
		for _, dictated.fileServers = range s.job.Placement.listFileAssignments(base.recorded, schedule.LossyFileIDs) {
			plans = append(plans, dictated)
		}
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
	if s.judgedCount > 0 {
		addEntry(trace.RedundantExecutions, "further races that the recorder has judged, and whose states are not counted", s.judgedCount)
	}
	if s.hasLimit {
		addEntry(trace.SelectionLimit, "the selection of schedules needs a higher --run-budget", 0)
	}
	if s.profile.hasPeriodicTask {
		text := fmt.Sprintf("periodic tasks were followed for %d timers, disk calls and pages after their last new kind of disk call", probeBudget)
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
