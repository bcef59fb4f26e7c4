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

// holder executes the Plan of a rerun.
type holder struct {
	*Rerun
	*matcher
	// heldCall is nil, or the call of result.
	heldCall *call
	result   Hold
	clock    holdClock
	// endTime is the time of clock at which the hold expires. It is valid if hasEndTime, which each matched call clears.
	endTime    time.Duration
	hasEndTime bool
	// stepTimes holds the time of clock at the latest step of each task of the baseline.
	stepTimes map[string]time.Duration
	// lastTask has made all steps since the time switchTime of clock.
	lastTask   string
	switchTime time.Duration
}

// admitCall reports whether c may execute now. Otherwise c becomes h.heldCall.
func (h *holder) admitCall(c *call) bool {
	var index int
	if c.step.Op == trace.Mark {
		index = h.matchOutput(c.task.name, c.task.outputLength)
	} else {
		index = h.matchStep(c.step)
	}
	if index == trace.None {
		return true // A loop of such calls must not extend a hold forever.
	}
	task := h.baseline[index].Task
	if task != h.lastTask {
		h.lastTask, h.switchTime = task, h.clock.time
	}
	h.stepTimes[task], h.hasEndTime = h.clock.time, false
	if h.heldCall != nil {
		h.result.ReorderedCount++
		c.isReordered = true
	} else if _, isPlanned := slices.BinarySearch(h.StepIndexes, index); isPlanned {
		h.heldCall, h.result, c.isDelayed = c, Hold{StepIndex: index}, true
	}
	return h.heldCall != c
}

// hasExpired reports whether the other tasks have had enough time to run before h.heldCall.
func (h *holder) hasExpired(tasks map[int]*task) bool {
	for _, other := range tasks {
		if other.pendingCall != nil && other.pendingCall.isReordered {
			return false
		}
	}
	if !h.hasEndTime {
		h.endTime, h.hasEndTime = h.computeEndTime(), true
		h.clock.startTick(tasks)
	}
	h.clock.advanceTime(tasks, h.heldCall.task)
	return h.clock.time >= h.endTime
}

// computeEndTime returns h.endTime. Holds share the wait for a distant step, so their sum is linear in the duration of
// the baseline.
func (h *holder) computeEndTime() time.Duration {
	gaps, endTime := h.measureGaps(h.result.StepIndex), h.clock.time
	if len(gaps) == 0 || h.ReorderedLimit > 0 && h.result.ReorderedCount >= h.ReorderedLimit {
		return endTime
	}
	for task, gap := range gaps {
		endTime = max(endTime, h.clock.time+gapFactor*gap.adjacent, h.switchTime+gapFactor*gap.next,
			h.stepTimes[task]+gap.own)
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
		t.summary.Holds = append(t.summary.Holds, h.result)
	}
	t.queuedCalls, h.heldCall = append(t.queuedCalls, h.heldCall), nil
}
