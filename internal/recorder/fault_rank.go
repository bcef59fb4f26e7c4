package recorder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/recorder/remote"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// rankFaultState is the part of a tracedRank that only executions with faults use.
type rankFaultState struct {
	isKilled bool
	// ignoredCallCount counts the open calls that have begun after the kill.
	ignoredCallCount int
	// The rank has waited waitCount times in the operation waitingOperationID, since waitStartTime.
	waitingOperationID, waitCount int
	waitStartTime                 time.Duration
	// requestNumber is that of faults.Pause.
	requestNumber int
	// pausedCalls are those in which the rank has counted a request.
	pausedCalls []int32
	// lastCall is the innermost call of the rank's last exchange, unless that had none.
	lastCall    int32
	hasLastCall bool
}

// runFunction calls function, and returns nil if the rank is killed. After a fault, a panic is the rank's error.
func (t *tracedRank) runFunction(function func(Rank) error) (err error) {
	defer func() {
		if !t.isKilled && !t.recorder.isAfterFault() {
			return
		}
		if value := recover(); value != nil && !t.isKilled {
			err = consequenceError{fmt.Errorf("rank %d panics: %v", t.index, value), t.process, "client panics"}
		}
	}()
	return function(t)
}

// unwindIfKilled returns remote.ErrKilled if the rank is killed. Only EndCall has the arguments of its open calls.
func (t *tracedRank) unwindIfKilled() error {
	if !t.isKilled {
		return nil
	}
	if t.waitCount++; len(t.openCalls) == 0 || t.waitCount > callExchangeLimit {
		panic(remote.ErrKilled)
	}
	return remote.ErrKilled
}

// endOpenCalls makes the calls fail that the rank has not ended itself.
func (t *tracedRank) endOpenCalls() {
	for t.ignoredCallCount = 0; len(t.openCalls) > 0; {
		t.EndCall(t.recorder.trace.Calls[t.getCurrentCall()], false)
	}
}

// interceptSends precedes the sends of requests, or a collective call if there are none. It returns an error if the
// rank is killed.
func (t *tracedRank) interceptSends(requests []wire.Request) error {
	r := t.recorder
	if r.fault == nil || r.isSetup || r.fault.isInNextJob || t.isKilled {
		return t.unwindIfKilled()
	}
	if len(requests) > 0 && r.fault.HasPauses && (r.isAfterFault() || r.isRestartDue(r.fault.Process)) {
		t.pauseIfDue()
	}
	sendCount := &r.fault.execution.SendCounts[t.index]
	remainingCount := r.fault.Position - *sendCount
	*sendCount += max(1, len(requests))
	switch {
	case r.isFaultPending(faults.RankKill, t.index) && *sendCount > r.fault.Position:
		if e, err := r.sendRequests(t.process, origin{call: t.getCurrentCall()}, requests[:remainingCount]); err == nil {
			e.resumeSender = func() error { return nil }
			r.deliverRequests(e, 0, remainingCount)
		}
		description := r.beginFault(fmt.Sprintf("rank %d is killed", t.index), t.getCurrentCall())
		r.addFaultMark(t.process, t.getCurrentCall(), trace.RankKill, description)
		t.isKilled = true
	case r.isAfterFault() && t.operationID != t.waitingOperationID && t.isPolling():
		t.isKilled, r.fault.execution.HasEndedPoll = true, true // A batch system would end the job.
	}
	t.lastCall, t.hasLastCall = t.getCurrentCall(), len(t.openCalls) > 0
	return t.unwindIfKilled()
}

// pauseDuration exceeds connectionTimeout, and the time that the other ranks of a short workload need.
const pauseDuration = 250 * time.Millisecond

// pauseIfDue pauses the rank before the exchange that the fault names. An execution without a pause lists those that matter.
func (t *tracedRank) pauseIfDue() {
	r := t.recorder
	if call := t.getCurrentCall(); !slices.Contains(t.pausedCalls, call) {
		if len(t.pausedCalls) == faults.PausedCallCount {
			return
		}
		t.pausedCalls = append(t.pausedCalls, call)
	}
	t.requestNumber++
	canRun := func(other *tracedRank) bool {
		return other != t && !other.hasReturned && (r.gather == nil || !slices.Contains(r.gather.arrivals, other))
	}
	switch pause := (faults.Pause{Rank: t.index, RequestNumber: t.requestNumber}); {
	case pause == r.fault.Pause:
		r.fault.pauseDescription = fmt.Sprintf("rank %d is paused%s", t.index, r.describeCall("", t.getCurrentCall()))
		t.Sleep(pauseDuration)
	case slices.ContainsFunc(r.ranks, canRun):
		r.fault.execution.Pauses = append(r.fault.execution.Pauses, pause)
	}
}

// isPolling counts the rank's last operation if it can be a poll for another rank, and reports whether the ranks have made
// far more of those than the baseline has exchanges. A poll is a read, or a refused call on a name.
func (t *tracedRank) isPolling() bool {
	r := t.recorder
	if len(r.ranks) == 1 {
		return false
	}
	if t.hasLastCall {
		name, hasFailed := strings.CutPrefix(r.trace.Calls[t.lastCall].Name, trace.FailedPrefix)
		takesHandle, isChange := slices.Contains([]string{"write", "truncate", "fsync"}, name), slices.Contains(changeNames, name)
		if takesHandle || name == "barrier" || !hasFailed && (isChange || name == "fsync_dir" || name == "syncfs") {
			return false
		}
	}
	r.fault.exchangeLimit--
	return r.fault.exchangeLimit < 0
}

// ReportError tells the recorder that the program of rank has received an error. The trace has no call for a failed read by path.
func ReportError(rank Rank) {
	if t, isTraced := rank.(*tracedRank); isTraced && t.recorder.isAfterFault() && !t.recorder.fault.isInNextJob {
		if fault := t.recorder.fault; fault.eventCountsAtError[t.process] == 0 {
			fault.eventCountsAtError[t.process] = len(t.recorder.trace.Events)
		}
		t.recordFailedRead()
	}
}

// recordFailedRead adds the last operation of the rank to the mark of a disk error, if it is the read by path that has had that error.
func (t *tracedRank) recordFailedRead() {
	recorded, fault := &t.recorder.trace, t.recorder.fault
	if fault.readingRank != t || t.operationID != fault.readOperationID+1 {
		return
	}
	if index := recorded.FindFaultMark(trace.DiskError); index != trace.None {
		mark, read := &recorded.Events[index], t.lastRead
		mark.Path, mark.Data = read.name+" "+read.path, fmt.Appendf(nil, "%s, in the %s at %s:%d", mark.Data, read.name, read.site.File, read.site.Line)
	}
	fault.readingRank = nil
}

// hasRunHandler reports whether a rank has done more than close files after one of its outermost calls or reads has failed.
func (r *recorder) hasRunHandler() bool {
	hasFailed := map[int32]bool{}
	for index := range r.trace.Events {
		event := &r.trace.Events[index]
		if count, hasError := r.fault.eventCountsAtError[event.Process]; hasError && index >= count {
			hasFailed[event.Process] = true
		}
		switch {
		case event.IsFaultMark(trace.NextJob):
			return false
		case event.Op == trace.CallBegin && r.trace.Calls[event.Call].Name == "close":
		case hasFailed[event.Process] && (event.Op == trace.CallBegin || event.Op == trace.Mark && event.Offset != trace.FaultOffset):
			return true
		case event.Op == trace.CallEnd && r.trace.Calls[event.Call].Parent == trace.None && r.trace.Calls[event.Call].HasFailed():
			hasFailed[event.Process] = true
		}
	}
	return false
}

// checkProgress returns an error if the rank has been waiting in one operation for too long since the fault.
func (t *tracedRank) checkProgress() error {
	now := t.recorder.clock.now
	if t.operationID != t.waitingOperationID || !t.recorder.isAfterFault() {
		t.waitingOperationID, t.waitStartTime, t.waitCount = t.operationID, now, 0
	}
	if t.waitCount++; t.waitCount <= callExchangeLimit && now-t.waitStartTime <= callTimeout {
		return nil
	}
	return t.describeHang()
}

// killRanks ends the open calls of all ranks before the execution ends with a consequence of its fault.
func (r *recorder) killRanks() {
	for _, rank := range r.ranks {
		rank.isKilled, rank.waitCount = true, 0
		rank.stop()
		rank.endOpenCalls()
	}
}

func (t *tracedRank) describeHang() error {
	err := fmt.Errorf("a call of rank %d does not return", t.index)
	if t.recorder.fault.isInNextJob {
		err = errors.New("a call of the next job does not return")
	}
	return consequenceError{t.locateError(err), t.process, damageHang}
}

// endAfterFault handles the end of a rank. An error of the first job is a legal result of the fault.
func (t *tracedRank) endAfterFault() error {
	r := t.recorder
	t.endOpenCalls()
	if _, isConsequence := errors.AsType[consequenceError](t.result); isConsequence {
		return t.result
	}
	if r.fault.isInNextJob && t.result != nil {
		return consequenceError{fmt.Errorf("the next job fails: %w", t.result), t.process, damageNextJob}
	}
	if _, isLimit := errors.AsType[LimitError](t.result); isLimit && !t.isKilled {
		return t.result
	}
	if t.result != nil && !t.isKilled && r.fault.getDamage != nil && r.fault.getDamage(t.result) != "" {
		return consequenceError{t.result, t.process, r.fault.getDamage(t.result)}
	}
	r.abortGather()
	return nil
}

// abortGather makes the collective call in progress fail.
func (r *recorder) abortGather() {
	if r.gather == nil {
		return
	}
	for _, rank := range r.gather.arrivals {
		r.clock.scheduleDelivery(0, rank.resumeExecution)
	}
	r.gather.err, r.gather = remote.ErrRankEnded, nil
}

// isGatherBroken reports whether a fault keeps a collective call with the given name from completing.
func (r *recorder) isGatherBroken(name string) bool {
	hasEnded := func(rank *tracedRank) bool { return rank.hasReturned }
	return r.isAfterFault() && (slices.ContainsFunc(r.ranks, hasEnded) || r.gather != nil && r.gather.name != name)
}

// findHang returns an error if a rank still waits although nothing is left to run.
func (r *recorder) findHang() error {
	for _, rank := range r.ranks {
		if !rank.hasReturned && (r.gather == nil || !slices.Contains(r.gather.arrivals, rank)) {
			return rank.describeHang()
		}
	}
	return nil
}
