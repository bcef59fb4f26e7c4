package task

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
)

// The logical limits of RunProgram. Exceeding one yields a LimitError.
const (
	// MaximumRounds limits the rounds of one phase.
	MaximumRounds = 4096
	// MaximumTasks limits the tasks of one phase, over all its rounds.
	MaximumTasks = 1 << 24
	// MaximumDiskCalls limits the disk calls of one task, including those of its queries.
	MaximumDiskCalls = 1 << 22
)

// The damage of a task that returns an error other than a *Failure, and of one that panics.
const (
	DamageError = "task returned an error"
	DamagePanic = "task panicked"
)

// RunProgram runs program on concrete disks, and returns the failures and exceeded limits in the
// order of their tasks. hasExecuted reports whether the cut contains an event; it may be nil if
// program has no oracle.
func RunProgram(program Program, disks []disk.Disk, hasExecuted func(event int32) bool) (failures []Failure, limits []LimitError) {
	r := &runner{phases: slices.Concat(program.Recovery, program.Oracle), recoveryCount: len(program.Recovery), hasExecuted: hasExecuted}
	r.spawned = make([]map[string]struct{}, len(r.phases))
	r.disks = make([]disk.Observed, len(disks))
	for index := range disks {
		r.disks[index] = disk.Observed{Inner: disks[index], Observe: r.observeCall}
	}
	for r.phaseIndex = range r.phases {
		r.earlierLimitCount = len(r.limits)
		r.runPhase()
		if r.hasEnded() {
			break
		}
	}
	return r.failures, r.limits
}

// ConvertError classifies the non-nil result of a task of the given layer. Exactly one result is not nil.
func ConvertError(layer Layer, err error) (*Failure, *LimitError) {
	if limit, isLimit := errors.AsType[*LimitError](err); isLimit {
		return nil, limit
	}
	failure := Failure{Damage: DamageError, Message: err.Error()}
	if described, isFailure := errors.AsType[*Failure](err); isFailure {
		failure = *described
	}
	if failure.Layer == "" {
		failure.Layer = layer
	}
	return &failure, nil
}

// ConvertPanic returns the result of a task that panicked with value.
func ConvertPanic(value any) error {
	if limit, isLimit := value.(*LimitError); isLimit {
		return limit
	}
	return &Failure{Damage: DamagePanic, Message: fmt.Sprint("panic: ", value)}
}

// runner executes a Program and is the Context of all its tasks.
type runner struct {
	phases        []Phase
	recoveryCount int
	disks         []disk.Observed
	hasExecuted   func(event int32) bool

	// spawned holds the keys of each phase's next round.
	spawned []map[string]struct{}
	sets    map[scratchKey]struct{}
	maxima  map[scratchKey]int64
	// results and elements cache queries until the next write to a disk or a scratch table.
	results  map[queryKey]queryResult
	elements ElementCache[elementResult]

	phaseIndex int
	// earlierLimitCount is the length of limits before the current phase.
	earlierLimitCount int
	taskState
	failures []Failure
	limits   []LimitError
}

// taskState is the part of a runner that each task starts afresh.
type taskState struct {
	source        string
	diskCallCount int
	isInQuery     bool
}

func (r *runner) isInRecovery() bool { return r.phaseIndex < r.recoveryCount }

func (r *runner) hasEnded() bool {
	return r.isInRecovery() && len(r.failures)+len(r.limits) > 0 || r.phases[r.phaseIndex].IsPrerequisite && len(r.limits) > r.earlierLimitCount
}

func (r *runner) runPhase() {
	phase := &r.phases[r.phaseIndex]
	for _, key := range phase.Keys {
		r.addTask(r.phaseIndex, key)
	}
	taskCount := 0
	for round := 0; len(r.spawned[r.phaseIndex]) > 0; round++ {
		keys := slices.Sorted(maps.Keys(r.spawned[r.phaseIndex]))
		clear(r.spawned[r.phaseIndex])
		taskCount += len(keys)
		if round >= MaximumRounds || taskCount > MaximumTasks {
			reason := fmt.Sprintf("more than %d rounds or %d tasks", MaximumRounds, MaximumTasks)
			r.limits = append(r.limits, LimitError{Reason: reason, Source: "phase " + phase.Name})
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
			err = ConvertPanic(value)
		}
		r.taskState = callerState
		if err == nil {
			return
		}
		if failure, limit := ConvertError(r.phases[r.phaseIndex].Layer, err); failure != nil {
			r.failures = append(r.failures, *failure)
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
