//go:build amd64 || arm64

package capture

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/model/trace"
)

// A hold knows no synchronization mechanism. A call that does not depend on the held one arrives about as soon as in
// the baseline, whether its task sleeps, polls or computes meanwhile.

// gapFactor is the ratio of a hold to the time that the other tasks took in the baseline.
const gapFactor = 2

// A hold outlasts a timeout of up to maxAwaitedTimeout, until the holds of a rerun have spent maxExtensionTime on that.
const maxAwaitedTimeout, maxExtensionTime = 30 * time.Second, time.Minute

// Under Plan.IsBrief, a hold lasts at most briefHoldTime, and a rerun holds nothing after maxExpiredCount such holds.
const briefHoldTime, maxExpiredCount = 2 * tickDuration, 16

// heldStart is the start of task, which repeats the baseline step at stepIndex.
type heldStart struct {
	task      *task
	stepIndex int
}

// holder executes the Plan of a rerun.
type holder struct {
	*Rerun
	*matcher
	// heldCall is nil, or the call of result.
	heldCall *call
	result   Hold
	clock    holdClock
	// startTime is the time of clock at which the hold began.
	startTime time.Duration
	// endTime is the time of clock at which the hold expires. It is valid if hasEndTime, which each matched call clears.
	endTime    time.Duration
	hasEndTime bool
	// stepTimes holds the time of clock at the latest step of each task of the baseline.
	stepTimes map[string]time.Duration
	// lastTask has made all steps since the time switchTime of clock.
	lastTask   string
	switchTime time.Duration
	// lastReorderedIndex is the highest index of a baseline step that has run during a hold.
	lastReorderedIndex int
	// isExtended is whether the current hold has awaited the timeouts of the other tasks. timeoutsEnd is the time of clock
	// at which those expire, and extensionTime the sum of such waits in this rerun.
	isExtended                 bool
	timeoutsEnd, extensionTime time.Duration
	// skippedSleepCounts counts the skipped sleeps of each task during the current hold.
	skippedSleepCounts map[*task]int
	// surplusStepCount counts the changes and marks without a match during all holds under Plan.SkipsSleeps.
	surplusStepCount int
	// probeEndTime is zero, or the time at which a run with skipped sleeps ends unless it is in another hold.
	probeEndTime time.Time
	// expiredCount counts the holds that have lasted briefHoldTime under Plan.IsBrief.
	expiredCount int
	// lastChangeIndex and lastReadIndex are the highest indexes of the changes or marks, and of the reads, that have run under it.
	lastChangeIndex, lastReadIndex int
	// furtherStarts are held together with heldCall under Plan.HoldsTogether, in their order.
	furtherStarts []heldStart
}

// admitCall reports whether c may execute now. Otherwise t.holder holds it.
func (t *tracer) admitCall(c *call) bool {
	h := &t.holder
	if h.IsBrief && h.heldCall != nil && !h.heldCall.step.commutesWith(c.step) {
		t.releaseHeldCall()
	}
	var index int
	if c.step.Op == trace.Mark {
		index = h.matchOutput(c.task.name, c.task.outputLength)
	} else {
		index = h.matchStep(c.step)
	}
	if index != trace.None && h.SkipsSleeps && h.heldCall != nil && c.step.Op != trace.Mark &&
		h.baseline[index].Task != c.step.Task && h.baseline[index].Path != c.step.Path {
		// This may be the file of a heartbeat, for which no rerun needs to wait.
		h.isMatched[index] = false
		index = trace.None
	}
	if index == trace.None {
		if h.SkipsSleeps && h.heldCall != nil && c.step.Op != StartOp && !c.isPlainOpen {
			h.surplusStepCount++
		}
		return true // A loop of such calls must not extend a hold forever.
	}
	if c.step.Op != StartOp {
		h.recordProgress(c, index)
	}
	_, isPlanned := slices.BinarySearch(h.StepIndexes, index)
	isPlanned = isPlanned && h.surplusStepCount < maxSurplusStepCount && h.expiredCount < maxExpiredCount
	if h.IsBrief && !h.admitInOrder(c.step, index) {
		return true
	}
	if isPlanned && h.HoldsTogether && h.heldCall != nil {
		c.task.isHeldTogether = true
		h.furtherStarts = append(h.furtherStarts, heldStart{c.task, index})
		return false
	}
	if isLate := h.lastReorderedIndex > index; isPlanned && h.heldCall == nil && (!isLate || !h.IsStrict) {
		h.heldCall, h.result, c.isDelayed = c, Hold{StepIndex: index, IsLate: isLate}, true
		h.hasEndTime, h.isExtended, h.timeoutsEnd, h.startTime = false, false, 0, h.clock.time
		h.skippedSleepCounts = map[*task]int{}
		h.interruptSleeps(c.tasks)
	}
	return h.heldCall != c
}

// commutesWith reports whether the order of s and a later step of another task has no effect.
func (s Step) commutesWith(later Step) bool {
	return later.Op == StartOp && (later.ReadName == "" || s.ReadName != "")
}

// admitInOrder notes that step repeats the baseline step at index. It reports whether none of the steps that could have
// overtaken it has run yet, as one can after a hold without a result.
func (h *holder) admitInOrder(step Step, index int) bool {
	isInOrder := h.lastChangeIndex <= index && (step.ReadName != "" || h.lastReadIndex <= index)
	if step.Op != StartOp {
		h.lastChangeIndex = max(h.lastChangeIndex, index)
	} else if step.ReadName != "" {
		h.lastReadIndex = max(h.lastReadIndex, index)
	}
	return isInOrder
}

// recordProgress notes that c repeats the baseline step at index.
func (h *holder) recordProgress(c *call, index int) {
	task := h.baseline[index].Task
	if task != h.lastTask {
		h.lastTask, h.switchTime = task, h.clock.time
	}
	h.stepTimes[task], h.hasEndTime = h.clock.time, false
	if h.heldCall != nil {
		h.result.ReorderedCount++
		h.result.HasSleep = false
		h.lastReorderedIndex, c.isReordered = max(h.lastReorderedIndex, index), true
	}
}

// hasHoldExpired reports whether the other tasks have had enough time to run before the held call.
func (t *tracer) hasHoldExpired() bool {
	h, tasks := &t.holder, t.tasks
	for _, other := range tasks {
		if other.pendingCall != nil && other.pendingCall.isReordered {
			return false
		}
	}
	if len(h.skippedSleepCounts) > maxSkippedSleepCount {
		return true // An earlier rerun has waited for the real sleeps.
	}
	if !h.hasEndTime {
		h.endTime, h.hasEndTime = h.computeEndTime(), true
		h.clock.startTick(tasks)
	}
	h.clock.advanceTime(tasks, h.heldCall.task)
	if h.clock.time < h.endTime || h.awaitsRealSleeps() || t.awaitTimeouts() {
		return false
	}
	gaps := h.measureGaps(h.result.StepIndex)
	for _, other := range tasks {
		h.result.HasSleep = len(gaps) > 0 && (h.result.HasSleep || h.canSkipSleep(other.getSleepDuration(other.readBlockedCall())))
	}
	for _, gap := range gaps {
		h.result.IsShortened = h.result.IsShortened || h.clock.time < h.startTime+gapFactor*gap.next
	}
	return true
}

// awaitTimeouts reports whether it has extended the hold past the timeouts of the calls in which other tasks wait, and past
// the timers of all tasks. It does so once per hold, because a task may repeat such a call forever.
func (t *tracer) awaitTimeouts() bool {
	h := &t.holder
	if h.isExtended || h.computeEndTime() == h.clock.time {
		return false
	}
	extension, longExtension := t.measureTimeouts()
	if h.AwaitsLongTimeouts && longExtension > 0 && longExtension < time.Until(h.Deadline) {
		h.isExtended, h.timeoutsEnd, h.hasEndTime = true, h.clock.time+longExtension, false
		return true
	}
	if h.result.HasLongTimeout = longExtension > 0; extension == 0 || !h.AwaitsTimeouts || h.extensionTime+extension > maxExtensionTime {
		h.result.HasPendingTimeout = extension > 0
		return false
	}
	h.isExtended, h.timeoutsEnd, h.hasEndTime = true, h.clock.time+extension, false
	h.extensionTime += extension
	return true
}

// measureTimeouts returns the longest pending timeout of up to maxAwaitedTimeout, and the longest one of Hold.HasLongTimeout.
// The housekeeping threads of runtimes always have long timeouts, but make no steps.
func (t *tracer) measureTimeouts() (short, long time.Duration) {
	h := &t.holder
	for _, current := range t.tasks {
		timeouts := current.process.listTimerDelays()
		hasFurtherStep := slices.ContainsFunc(h.taskQueues[current.name], func(index int) bool { return !h.isMatched[index] })
		if timeout := t.readWait(current).timeout; timeout <= maxAwaitedTimeout || hasFurtherStep {
			timeouts = append(timeouts, timeout)
		}
		for _, timeout := range timeouts {
			if timeout <= maxAwaitedTimeout {
				short = max(short, timeout)
			} else if timeout <= h.MaxTimeout {
				long = max(long, timeout)
			}
		}
	}
	return short, long
}

// computeEndTime returns h.endTime. Without Plan.IsStrict, holds share the wait for a distant step, so their sum is linear in the duration of
// the baseline. It returns the current time only if no step is left to run during the hold.
func (h *holder) computeEndTime() time.Duration {
	gaps, endTime := h.measureGaps(h.result.StepIndex), h.clock.time
	if len(gaps) == 0 || h.ReorderedLimit > 0 && h.result.ReorderedCount >= h.ReorderedLimit {
		return endTime
	}
	waitStart := h.switchTime
	if h.IsStrict {
		waitStart = max(waitStart, h.startTime)
	}
	for task, gap := range gaps {
		endTime = max(endTime, h.clock.time+gapFactor*gap.adjacent, waitStart+gapFactor*gap.next,
			h.stepTimes[task]+gap.own, h.timeoutsEnd)
	}
	return endTime + h.HoldTime
}

// updateHold releases the held call if its test is complete. isIdle is whether no task has a pending event.
func (t *tracer) updateHold(isIdle bool) {
	h := &t.holder
	if !time.Now().Before(h.Deadline) {
		t.releaseHeldCall()
		return
	}
	state := runnableState
	if isIdle {
		state = t.sampleOtherTasks(h.heldCall.task)
	}
	switch {
	case state != runnableState && len(h.furtherStarts) > 0:
		h.releaseLastStart() // A task most likely waits for the thread that it has just created.
	case state != runnableState || t.hasHoldExpired():
		h.result.IsAwaited = state == awaitingState && h.result.ReorderedCount == 0 && !t.hasPeers(h.heldCall.task)
		t.recordHold(state != runnableState && h.surplusStepCount > 0)
		t.releaseHeldCall()
	case h.IsBrief && h.clock.time >= h.startTime+briefHoldTime:
		h.expiredCount++
		t.releaseHeldCall()
	}
}

// releaseHeldCall ends the current hold, and lets its call execute before any later one.
func (t *tracer) releaseHeldCall() {
	if held := t.holder.heldCall; held.step.Op == StartOp {
		resumeTask(held.task)
	} else {
		t.queuedCalls = append(t.queuedCalls, held)
	}
	t.holder.endHold()
}

func (h *holder) releaseLastStart() {
	last := len(h.furtherStarts) - 1
	h.furtherStarts[last].task.isHeldTogether = false
	resumeTask(h.furtherStarts[last].task)
	h.furtherStarts = h.furtherStarts[:last]
}

// endHold leaves h without a held call.
func (h *holder) endHold() {
	h.heldCall = nil
	for len(h.furtherStarts) > 0 {
		h.releaseLastStart()
	}
	if h.result.SkippedTime > 0 || !h.probeEndTime.IsZero() {
		h.probeEndTime = time.Now().Add(time.Second + gapFactor*h.Baseline[len(h.Baseline)-1].EndTime)
	}
}

// recordHold adds the result of the current hold to the summary.
func (t *tracer) recordHold(isAbandoned bool) {
	h := &t.holder
	h.result.Duration, h.result.IsAbandoned = h.clock.time-h.startTime, isAbandoned
	if h.HoldsTogether && len(h.measureGaps(h.result.StepIndex)) > 0 {
		return // The steps that are left may wait for any one of the starts.
	}
	t.summary.Holds = append(t.summary.Holds, h.result)
	for _, start := range h.furtherStarts {
		further := h.result
		further.StepIndex = start.stepIndex
		t.summary.Holds = append(t.summary.Holds, further)
	}
}
