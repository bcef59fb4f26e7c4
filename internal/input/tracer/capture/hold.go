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
}

// admitCall reports whether c may execute now. Otherwise c becomes h.heldCall.
func (h *holder) admitCall(c *call) bool {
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
	isPlanned = isPlanned && h.surplusStepCount < maxSurplusStepCount
	if isLate := h.lastReorderedIndex > index; isPlanned && h.heldCall == nil && (!isLate || !h.IsStrict) {
		h.heldCall, h.result, c.isDelayed = c, Hold{StepIndex: index, IsLate: isLate}, true
		h.hasEndTime, h.isExtended, h.timeoutsEnd, h.startTime = false, false, 0, h.clock.time
		h.skippedSleepCounts = map[*task]int{}
		h.interruptSleeps(c.tasks)
	}
	return h.heldCall != c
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

// hasExpired reports whether the other tasks have had enough time to run before h.heldCall.
func (h *holder) hasExpired(tasks map[int]*task) bool {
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
	if h.clock.time < h.endTime || h.awaitsRealSleeps() || h.awaitTimeouts(tasks) {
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
func (h *holder) awaitTimeouts(tasks map[int]*task) bool {
	if h.isExtended || h.computeEndTime() == h.clock.time {
		return false
	}
	extension, longExtension := h.measureTimeouts(tasks)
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
func (h *holder) measureTimeouts(tasks map[int]*task) (short, long time.Duration) {
	for _, current := range tasks {
		timeouts := current.process.listTimerDelays()
		hasFurtherStep := slices.ContainsFunc(h.taskQueues[current.name], func(index int) bool { return !h.isMatched[index] })
		if timeout := current.readTimeout(); timeout <= maxAwaitedTimeout || hasFurtherStep {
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

// updateHold queues the held call if its test is complete. isIdle is whether no task has a pending event.
func (t *tracer) updateHold(isIdle bool) {
	h := &t.holder
	if time.Now().Before(h.Deadline) {
		state := runnableState
		if isIdle {
			state = t.sampleOtherTasks(h.heldCall.task)
		}
		if state == runnableState && !h.hasExpired(t.tasks) {
			return
		}
		h.result.IsAwaited = state == awaitingState && h.result.ReorderedCount == 0 && !t.hasPeers(h.heldCall.task)
		t.recordHold(state != runnableState && h.surplusStepCount > 0)
	}
	if h.heldCall.step.Op == StartOp {
		resumeTask(h.heldCall.task)
	} else {
		t.queuedCalls = append(t.queuedCalls, h.heldCall)
	}
	h.endHold()
}

// endHold leaves h without a held call.
func (h *holder) endHold() {
	h.heldCall = nil
	if h.result.SkippedTime > 0 || !h.probeEndTime.IsZero() {
		h.probeEndTime = time.Now().Add(time.Second + gapFactor*h.Baseline[len(h.Baseline)-1].EndTime)
	}
}

// recordHold adds the result of the current hold to the summary.
func (t *tracer) recordHold(isAbandoned bool) {
	h := &t.holder
	h.result.Duration, h.result.IsAbandoned = h.clock.time-h.startTime, isAbandoned
	t.summary.Holds = append(t.summary.Holds, h.result)
}
