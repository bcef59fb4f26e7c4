package task

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/sdk/disk"
)

// The logical limits of RunProgram. Exceeding one yields a LimitError.
const (
	// MaximumRounds limits the rounds of one phase.
	MaximumRounds = taskrules.MaximumRounds
	// MaximumTasks limits the tasks of one phase, over all its rounds.
	MaximumTasks = taskrules.MaximumTasks
	// MaximumDiskCalls limits the disk calls of one task, including those of its queries.
	MaximumDiskCalls = taskrules.MaximumDiskCalls
)

// RunProgram runs program on concrete disks, and returns the failures and exceeded limits in the
// order of their tasks. hasExecuted reports whether the cut contains an event; it may be nil if
// program has no oracle.
func RunProgram(program Program, disks []disk.Disk, hasExecuted func(event int32) bool) (failures []Failure, limits []LimitError) {
	r := runPhases(program, disks, hasExecuted)
	return r.failures, r.limits
}

func runPhases(program Program, disks []disk.Disk, hasExecuted func(event int32) bool) *runner {
	phases := slices.Concat(program.Recovery, program.Oracle)
	r := &runner{rules: taskrules.State{RecoveryCount: len(program.Recovery)}, hasExecuted: hasExecuted}
	for _, phase := range phases {
		r.rules.PhaseNames = append(r.rules.PhaseNames, phase.Name)
	}
	r.spawned = make([]map[string]struct{}, len(phases))
	r.disks = make([]disk.Observed, len(disks))
	for index := range disks {
		r.disks[index] = disk.Observed{Inner: disks[index], Observe: r.observeCall}
	}
	for index := range phases {
		r.phase, r.rules.PhaseIndex = &phases[index], index
		r.rules.IsIndependent, r.rules.AllowsWrites = r.phase.IsIndependent, r.phase.AllowsWrites
		r.earlierLimitCount = len(r.limits)
		r.runPhase()
		if r.hasEnded() {
			break
		}
	}
	return r
}

// runner executes a Program and is the Context of all its tasks.
type runner struct {
	rules       taskrules.State
	disks       []disk.Observed
	hasExecuted func(event int32) bool

	// spawned holds the keys of each phase's next round.
	spawned []map[string]struct{}
	sets    map[scratchKey]struct{}
	maxima  map[scratchKey]int64
	// results and elements cache queries until the next write to a disk or a scratch table.
	results  map[queryKey]queryResult
	elements taskrules.ElementCache[elementResult]

	phase *Phase
	// earlierLimitCount is the length of limits before the current phase.
	earlierLimitCount int
	taskState
	failures []Failure
	limits   []LimitError
	// firstCause is the error that failures[0] describes.
	firstCause error
}

// taskState is the part of a runner that each task starts afresh.
type taskState struct {
	source        string
	diskCallCount int
}

func (r *runner) hasEnded() bool {
	isReadLater := r.phase.IsPrerequisite || r.phase.AllowsWrites
	return r.rules.IsInRecovery() && len(r.failures)+len(r.limits) > 0 || isReadLater && len(r.limits) > r.earlierLimitCount
}

func (r *runner) runPhase() {
	phase := r.phase
	for _, key := range phase.Keys {
		r.addTask(r.rules.PhaseIndex, key)
	}
	taskCount := 0
	for round := 0; len(r.spawned[r.rules.PhaseIndex]) > 0; round++ {
		keys := slices.Sorted(maps.Keys(r.spawned[r.rules.PhaseIndex]))
		clear(r.spawned[r.rules.PhaseIndex])
		taskCount += len(keys)
		if taskrules.ExceedsPhaseLimit(round, taskCount) {
			r.limits = append(r.limits, LimitError{Reason: taskrules.PhaseLimitReason, Source: "phase " + phase.Name})
			return
		}
		for _, key := range keys {
			r.runTask(taskState{}, func() error { return phase.Run(r, key) })
			if r.hasEnded() {
				return
			}
		}
	}
}

// runTask calls function as one task, records its result and restores the caller's taskState.
func (r *runner) runTask(state taskState, function func() error) {
	callerState := r.taskState
	r.taskState = state
	var err error
	defer func() {
		if value := recover(); value != nil {
			err = &taskrules.PanicError{Value: value}
		}
		r.taskState = callerState
		if err == nil {
			return
		}
		if failure, limit := r.phase.DescribeError(err); failure != nil {
			if r.failures = append(r.failures, *failure); len(r.failures) == 1 {
				r.firstCause = err
			}
		} else {
			r.limits = append(r.limits, *limit)
		}
	}()
	err = function()
}

func (r *runner) addTask(phaseIndex int, key string) {
	if r.spawned[phaseIndex] == nil {
		r.spawned[phaseIndex] = map[string]struct{}{}
	}
	r.spawned[phaseIndex][key] = struct{}{}
}
