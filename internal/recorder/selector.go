package recorder

import (
	"context"

	"lakemoor.example/crashcut/sdk/trace"
)

// Selector judges the executions of one workload with its oracle. target.Definition.NewSelector returns one.
type Selector interface {
	// SelectSchedules evaluates the program in its other schedules and placements.
	SelectSchedules(ctx context.Context, recorder *ClassRecorder) (Selection, error)
	// HasNewStorageFailure explores the file system's layer of recorded. It reports whether an assertion fails that has
	// failed in no earlier call, or whether that is too costly to tell.
	HasNewStorageFailure(recorded *Trace) bool
	// HasProgramFailure reports whether a short exploration of recorded finds a failure above the file system's layer.
	HasProgramFailure(recorded *Trace) bool
	// HasStorageLimit reports whether HasNewStorageFailure has found a crash that is unexplorable with any run budget.
	HasStorageLimit() bool
}

// Selection is the result of Selector.SelectSchedules.
type Selection struct {
	// IsDeferred means that other work units complete the selection, from Progress unless that is empty. The other fields are then zero.
	IsDeferred bool
	Progress   []byte
	// Executions have the failures of the program that the first execution lacks.
	Executions []*Trace
	// CoversProgram means that no execution within the bound of the search has another failure of the program.
	CoversProgram bool
	// HasFailure means that the first execution or one of Executions has a failure of the program.
	HasFailure bool
	// Errors and Coverage are those of trace.Execution.
	Errors   []string
	Coverage []trace.ScheduleCoverage
}

func (s *executionSet) describeCoverage(untriedPlacementCount int) (entries []trace.ScheduleCoverage) {
	addEntry := func(kind, text string, count int) {
		entries = append(entries, trace.ScheduleCoverage{Kind: kind, Text: text, Count: count})
	}
	if s.profile.hasPeriodicTask {
		addEntry("periodic_tasks", s.describeIdlePeriod(), 0)
	}
	// The oracle of a selector lacks the check of a program that is its own target.
	first := s.executions[0]
	isSearched, hasUntriedPlacement := s.selector != nil && first.System.ProgramPath == "", untriedPlacementCount > 0
	if s.selector != nil && !isSearched {
		hasUntriedPlacement = len(s.executions) <= len(listAssignments(s.job.Placement, first))
	}
	if !isSearched && (s.job.RankCount > 1 || hasUntriedPlacement) {
		addEntry(trace.ScheduleBound, trace.TestedSchedules, 0)
	}
	if untriedPlacementCount > 0 {
		addEntry("untried_placements", "placements of directories that need more --executions", untriedPlacementCount)
	}
	return entries
}
