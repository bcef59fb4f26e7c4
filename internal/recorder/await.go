package recorder

import (
	"errors"
	"slices"
	"strings"
	"syscall"
)

// An observation is a read or a refused call. An await is a round of observations that a rank retries with the same
// results, and it lasts until the rank observes something else. It is premature if another rank later changes what it
// has observed. An error during an await is a timeout, and no finding, if its execution has a premature await: an
// error with another cause also occurs in the schedule that omits those retries. See journal/awaits.md.

// maximumRoundLength limits the search for a repeated round.
const maximumRoundLength = 4 * MaximumRankCount

// changeNames are the calls that change what another rank can observe.
var changeNames = []string{"create", "write", "truncate", "mkdir", "rmdir", "rename", "unlink"}

// observedObject is a file or directory. fileID is 0 unless a handle names it.
type observedObject struct {
	path   string
	fileID uint64
}

// overlapsWith reports whether the objects are equal, or one contains the other.
func (o observedObject) overlapsWith(other observedObject) bool {
	isWithin := func(inner, outer string) bool {
		return inner != "" && outer != "" && strings.HasPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
	}
	return o.fileID != 0 && o.fileID == other.fileID || isWithin(o.path, other.path) || isWithin(other.path, o.path)
}

type observation struct {
	observedObject
	// site has no callers.
	site       Site
	resultHash uint64
	// firstEvent is the length of Trace.Events at its start, and callDepth that of DeclareCallDepth.
	firstEvent int32
	callDepth  int
}

func (o observation) isRepeatedBy(later observation) bool {
	return o.resultHash == later.resultHash && o.observedObject == later.observedObject && o.site == later.site
}

// awaitState is the part of a tracedRank that detects its awaits.
type awaitState struct {
	// observations are those since the last barrier, and awaitedRound is that of the current await, or nil.
	observations, awaitedRound []observation
	// resultHash covers the responses of the current call or read by path.
	resultHash uint64
	callDepth  int
	// hasChanged is whether a change has followed awaitedRound. followsAwait is whether the last observation has begun
	// during an await, before any change.
	hasChanged, followsAwait bool
}

// addObservation is called at the end of a read or a refused call.
func (t *tracedRank) addObservation(object observedObject, site Site, firstEvent int32) {
	if !t.recorder.detectsAwaits {
		return
	}
	added := observation{object, Site{File: site.File, Line: site.Line}, t.resultHash, firstEvent, t.callDepth}
	t.observations, t.followsAwait = append(t.observations, added), t.awaitedRound != nil && !t.hasChanged
	isContinued := func(awaited observation) bool { return awaited.site == added.site || awaited.overlapsWith(object) }
	if !slices.ContainsFunc(t.awaitedRound, isContinued) {
		t.awaitedRound = nil
	}
	// Under a stepper, only a recursion retries without a Loop.
	previous, last := t.findRepeatedRound()
	if last != nil && (t.recorder.stepper == nil || last[0].callDepth > previous[0].callDepth) {
		t.beginAwait(last)
	}
}

// findRepeatedRound returns the shortest two equal rounds at the end of the observations, or nil.
func (a *awaitState) findRepeatedRound() (previous, last []observation) {
	count := len(a.observations)
	for length := 1; length <= min(count/2, maximumRoundLength); length++ {
		previous, last = a.observations[count-2*length:count-length], a.observations[count-length:]
		if previous[length-1].isRepeatedBy(last[length-1]) && slices.EqualFunc(previous, last, observation.isRepeatedBy) {
			return previous, last
		}
	}
	return nil, nil
}

// beginAwait does nothing if round is empty.
func (t *tracedRank) beginAwait(round []observation) {
	for _, awaited := range round {
		t.awaitedRound, t.hasChanged = round, false
		key := awaitKey{t.index, awaited.observedObject}
		if _, isKnown := t.recorder.awaitEvents[key]; !isKnown {
			t.recorder.awaitEvents[key] = awaited.firstEvent
		}
	}
}

type awaitKey struct {
	rank int
	observedObject
}

func (r *recorder) hasPrematureAwait() bool {
	for index := range r.trace.Calls {
		call := &r.trace.Calls[index]
		if r.failedCalls[int32(index)] || !slices.Contains(changeNames, call.Name) {
			continue
		}
		changed, renamed := observedObject{call.Path, call.FileID}, observedObject{path: call.NewPath}
		for key, firstEvent := range r.awaitEvents {
			if key.rank != int(call.Rank) && call.End >= firstEvent && (key.overlapsWith(changed) || key.overlapsWith(renamed)) {
				return true
			}
		}
	}
	return false
}

// hasFailedInAwait requires that the rank has returned an error. A failed call is itself an observation.
func (t *tracedRank) hasFailedInAwait() bool {
	if _, isErrno := errors.AsType[syscall.Errno](t.result); isErrno {
		return t.followsAwait
	}
	scriptErr, isFromScript := errors.AsType[scriptError](t.result)
	return t.awaitedRound != nil && (!isFromScript || scriptErr.IsFromBuiltin("fail", "checkpoint"))
}

// scriptError is an error of a script. IsFromBuiltin reports whether a function with one of names has raised it.
type scriptError interface {
	error
	IsFromBuiltin(names ...string) bool
}

// findTimeouts returns the processes whose errors are timeouts. A rank that waits for a failed one has a timeout too.
func (r *recorder) findTimeouts() (processes []int32) {
	hasOtherError := false
	for _, rank := range r.ranks {
		switch {
		case !rank.hasReturned || rank.result == nil:
		case rank.hasFailedInAwait():
			processes = append(processes, rank.process)
		default:
			hasOtherError = true
		}
	}
	if len(processes) > 0 && (hasOtherError || r.hasPrematureAwait()) {
		return processes
	}
	return nil
}
