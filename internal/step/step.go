// Package step separates what a job computes from how that is divided into units.
//
// A step is a deterministic function of an immutable input. A [Plan] is a state machine without I/O that lists steps and
// receives their outputs. A [Runner] evaluates steps in the plan's own unit while they fit its budget, and otherwise
// suspends the plan with a [Round] of batches. Each batch becomes a unit, and the plan resumes in their join
// (job.SchedulePlanReply). Plans and steps never see that grouping, so it cannot change a report.
package step

import "context"

// Work is a count of logical operations, each weighted by the nanoseconds that it typically takes. It depends on the job alone.
type Work = int64

// UnitWork is the work of a unit that takes less than half a second; see journal/work-splitting.md.
const UnitWork Work = 500_000_000

// Step is one pending evaluation.
type Step[Input any] struct {
	Input Input
	// PredictedWork only groups and orders steps.
	PredictedWork Work
	// IsDeferrable means that the plan's other steps do not wait for this one. It then starts no round while they fit a unit.
	IsDeferrable bool
}

// Plan is a state machine whose state has a CBOR encoding. Its final state must not depend on the lengths of the
// prefixes that ApplyOutputs receives.
type Plan[Shared, Input, Output any] interface {
	// ListSteps returns the steps that can run now, with the deferrable ones last, and the input that all of them read. It
	// returns none if the plan has ended. It does not change the state.
	ListSteps() (Shared, []Step[Input])
	// ApplyOutputs receives the outputs of a non-empty prefix of those steps.
	ApplyOutputs(outputs []Output)
}

// Kind evaluates one step, and returns the work that it has taken. It must not modify shared or input.
type Kind[Shared, Input, Output any] func(ctx context.Context, shared Shared, input Input) (Output, Work, error)
