// Package taskrules states once what a task may do with its task.Context. The production runner and
// the explorer both apply it. A call that breaks a rule panics, which fails the task.
package taskrules

import (
	"fmt"
	"slices"
)

// The logical limits of a program.
const (
	// MaximumRounds limits the rounds of one phase.
	MaximumRounds = 4096
	// MaximumTasks limits the tasks of one phase, over all its rounds.
	MaximumTasks = 1 << 24
	// MaximumDiskCalls limits the disk calls of one run of a task.
	MaximumDiskCalls = 1 << 22
)

// The values of task.LimitError.Reason for the limits.
var (
	PhaseLimitReason    = fmt.Sprintf("more than %d rounds or %d tasks", MaximumRounds, MaximumTasks)
	DiskCallLimitReason = fmt.Sprintf("more than %d disk calls in one task", MaximumDiskCalls)
)

// ExceedsPhaseLimit reports whether a phase may not start round, after which it would have run taskCount tasks.
func ExceedsPhaseLimit(round, taskCount int) bool {
	return round >= MaximumRounds || taskCount > MaximumTasks
}

// FunctionKind is the role of the running function. Each kind may do less than those before it, and
// a function is at least as restricted as its caller.
type FunctionKind uint8

const (
	// Task is the function of a phase.
	Task FunctionKind = iota
	// Query is an index of ForEach, or a query without a key. It may neither write nor spawn.
	Query
	// CachedQuery is an element, or a query with a key. It may not call ForEach either, because a cached result would omit the call.
	CachedQuery
)

// GetQueryKind returns the kind of the query with the given key.
func GetQueryKind(key string) FunctionKind {
	if key == "" {
		return Query
	}
	return CachedQuery
}

// State is the position in a program, on which the rules depend.
type State struct {
	// PhaseNames starts with the RecoveryCount phases of recovery.
	PhaseNames    []string
	RecoveryCount int

	PhaseIndex int
	// IsIndependent and AllowsWrites are those of the current task.Phase.
	IsIndependent, AllowsWrites bool
	Function                    FunctionKind
}

// IsInRecovery reports whether the current phase belongs to recovery.
func (s *State) IsInRecovery() bool { return s.PhaseIndex < s.RecoveryCount }

// EnterFunction precedes the call of a function of the given kind, and returns the argument of LeaveFunction.
func (s *State) EnterFunction(kind FunctionKind) (caller FunctionKind) {
	caller, s.Function = s.Function, max(s.Function, kind)
	return caller
}

// LeaveFunction follows the return or the panic of a function.
func (s *State) LeaveFunction(caller FunctionKind) { s.Function = caller }

// CheckSpawn returns the index of the phase into which the current function spawns.
func (s *State) CheckSpawn(phaseName string) int {
	distance := slices.Index(s.PhaseNames[s.PhaseIndex:], phaseName)
	switch {
	case s.Function != Task:
		panic("a query function spawned a task")
	case distance < 0:
		panic(fmt.Sprintf("phase %q is neither the current phase nor a later one", phaseName))
	case distance > 0 && s.IsIndependent:
		panic("a task of an independent phase spawned into another phase")
	}
	return s.PhaseIndex + distance
}

// CheckScratchWrite precedes a change to a scratch table.
func (s *State) CheckScratchWrite() {
	switch {
	case s.Function != Task:
		panic("a query function wrote to a disk or a scratch table")
	case s.IsIndependent:
		panic("a task of an independent phase wrote to a disk or a scratch table")
	}
}

// CheckDiskWrite precedes a change to a disk.
func (s *State) CheckDiskWrite() {
	if !s.IsInRecovery() && !s.AllowsWrites && s.PhaseIndex != len(s.PhaseNames)-1 {
		panic("an oracle phase other than the last wrote to a disk without AllowsWrites")
	}
	s.CheckScratchWrite()
}

// CheckCutQuery precedes HasExecutedAny.
func (s *State) CheckCutQuery() {
	if s.IsInRecovery() {
		panic("a recovery task called HasExecutedAny")
	}
	if s.AllowsWrites {
		panic("a task of a phase with AllowsWrites called HasExecutedAny")
	}
}

// CheckForEach precedes ForEach.
func (s *State) CheckForEach() {
	if s.Function == CachedQuery {
		panic("a cached query function called ForEach")
	}
}

// PanicError is the result of a function that panicked with Value.
type PanicError struct{ Value any }

func (e *PanicError) Error() string { return fmt.Sprint("panic: ", e.Value) }
