package recorder

import (
	"slices"

	"lakemoor.example/crashcut/internal/contract/schedule"
)

// The interpreter of a program uses this file to tell a ClassRecorder about the program's loops and local state.

// Unlimited is the number of remaining iterations of a loop without a limit.
const Unlimited = schedule.Unlimited

// LoopKind says what the limit of a loop means.
type LoopKind = schedule.LoopKind

// A Repetition has no other exit than its limit. A Poll has, and a FailingPoll ends its rank at the limit.
const (
	Repetition  = schedule.Repetition
	Poll        = schedule.Poll
	FailingPoll = schedule.FailingPoll
)

// IsControlled reports whether a ClassRecorder runs rank. BeginLoop and DeclareState require that.
func IsControlled(rank Rank) bool {
	traced, isTraced := rank.(*tracedRank)
	return isTraced && traced.recorder.stepper != nil
}

// DeclareState passes an encoding of the local state of rank, at its start or else just before a barrier. Ranks with
// equal states must behave alike from there on.
func DeclareState(rank Rank, state []byte, isInitial bool) {
	traced := rank.(*tracedRank)
	s := traced.recorder.stepper
	if isInitial {
		s.states[traced.index] = schedule.HashBytes(state)
	} else {
		s.barrierStates[traced.index] = schedule.HashBytes(state)
	}
}

// DeclareCallDepth passes the depth of the call stack of rank before each of its calls, which reveals a recursion.
func DeclareCallDepth(rank Rank, depth int) { rank.(*tracedRank).callDepth = depth }

// Loop is one execution of a loop by one rank.
type Loop struct {
	rank *tracedRank
	id   uint64
	// run is nil in a linearization.
	run *schedule.LoopRun
	// isPoll is whether the loop has another exit than its limit.
	isPoll bool
	// start is that of the rank at the start of the current iteration.
	start progress
	// observationCount is the length of the rank's observations at that time.
	observationCount int
	// previousRound has the observations of the previous iteration.
	previousRound []observation
}

// BeginLoop is called before the first iteration. id identifies the loop in all executions.
func BeginLoop(rank Rank, id uint64, kind LoopKind) *Loop {
	traced := rank.(*tracedRank)
	s := traced.recorder.stepper
	l := &Loop{rank: traced, id: id, isPoll: kind != Repetition, start: s.ranks[traced.index].progress}
	l.observationCount = len(traced.observations)
	if s.controller != nil {
		l.run = s.controller.BeginLoop(traced.index, id, kind)
	}
	return l
}

// HasSteps reports whether the current iteration has used the file system.
func (l *Loop) HasSteps() bool {
	return l.rank.recorder.stepper.ranks[l.rank.index].stepCount > l.start.stepCount
}

// NoteCounterUse is called when the program reads the number of the current iteration of a loop with a limit.
func (l *Loop) NoteCounterUse() {
	if l.run != nil {
		l.run.NoteCounterUse()
	}
}

// EndIteration is called after each iteration that does not leave the loop. hasEqualState says that it has changed no
// local state but the counter, and remainingCount is the number of further iterations before the counter has an effect.
// The caller must advance the counter by skippedCount iterations, which can be -1.
func (l *Loop) EndIteration(hasEqualState bool, remainingCount int) (skippedCount int) {
	s := l.rank.recorder.stepper
	state := &s.ranks[l.rank.index]
	isUnchanged := l.HasSteps() && state.changeCount == l.start.changeCount && hasEqualState
	round := l.rank.observations[min(l.observationCount, len(l.rank.observations)):]
	l.start, l.observationCount = state.progress, len(l.rank.observations)
	var hasTimedOut bool
	switch {
	case s.hasEnded:
	case l.run != nil:
		s.endStep(l.rank)
		skippedCount = remainingCount - l.run.EndIteration(isUnchanged, remainingCount)
		if hasTimedOut = isUnchanged && l.run.HasTimedOut(); hasTimedOut {
			last := &s.steps[state.lastStep]
			last.timeouts = append(last.timeouts, loopTimeout{l.id, skippedCount})
		}
	case isUnchanged:
		skippedCount, hasTimedOut = s.linearization.skippedCounts[timeoutKey{l.rank.index, state.operationCount, l.id}]
	}
	// The search erases the unchanged iterations that do not count towards the limit.
	isRetry := (!isUnchanged || skippedCount == remainingCount) &&
		slices.EqualFunc(l.previousRound, round, observation.isRepeatedBy)
	if l.isPoll && (hasTimedOut || isRetry) {
		l.rank.beginAwait(round)
	}
	l.previousRound = round
	return skippedCount
}

// loopTimeout is a result of EndIteration that a linearization repeats.
type loopTimeout struct {
	loopID       uint64
	skippedCount int
}
