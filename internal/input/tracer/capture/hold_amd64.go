package capture

import (
	"os"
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
	// timer is nil until the hold is first tested after its start or an overtaking call. It expires after duration.
	timer    *holdTimer
	duration time.Duration
	// idleTime is the sum of the holds of idleTask since the last step of another task.
	idleTask string
	idleTime time.Duration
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
	if task := h.baseline[index].Task; task != h.idleTask {
		h.idleTask, h.idleTime = task, 0
	}
	if h.timer = nil; h.heldCall != nil {
		h.result.OvertakeCount++
		c.isOvertaking = true
	} else if _, isPlanned := slices.BinarySearch(h.StepIndexes, index); isPlanned {
		h.heldCall, h.result = c, Hold{StepIndex: index}
	}
	return h.heldCall != c
}

// hasExpired reports whether the other tasks have had enough time to overtake h.heldCall. The consecutive holds of one
// task share the wait for a distant step, so their sum is linear in the duration of the baseline.
func (h *holder) hasExpired(tasks map[int]*task) bool {
	for _, other := range tasks {
		if other.pendingCall != nil && other.pendingCall.isOvertaking {
			return false
		}
	}
	if h.timer == nil {
		h.timer, h.duration = startHoldTimer(tasks), 0
		longestGap, adjacentGap, hasRemainingSteps := h.measureGaps(h.result.StepIndex)
		if hasRemainingSteps && (h.OvertakeLimit == 0 || h.result.OvertakeCount < h.OvertakeLimit) {
			h.duration = h.HoldTime + max(gapFactor*adjacentGap, gapFactor*longestGap-h.idleTime)
		}
	}
	if !h.timer.hasElapsed(h.duration, tasks) {
		return false
	}
	h.idleTask, h.idleTime = h.baseline[h.result.StepIndex].Task, h.idleTime+h.duration
	return true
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
		h.result.IsAwaited = state == awaitingState && h.result.OvertakeCount == 0 && !t.hasPeers(h.heldCall.task)
		t.summary.Holds = append(t.summary.Holds, h.result)
	}
	t.queuedCalls, h.heldCall = append(t.queuedCalls, h.heldCall), nil
}

// holdTimer measures wall time less the waits for a core, so that load does not shorten a hold.
type holdTimer struct {
	startTime time.Time
	// initialDelays is indexed by a task ID. endedDelay is the sum of the waits of the tasks that have ended since.
	initialDelays map[int]time.Duration
	endedDelay    time.Duration
}

func startHoldTimer(tasks map[int]*task) *holdTimer {
	timer := &holdTimer{startTime: time.Now(), initialDelays: map[int]time.Duration{}}
	timer.initialDelays[os.Getpid()] = timer.measureDelay(os.Getpid())
	for taskID := range tasks {
		timer.initialDelays[taskID] = timer.measureDelay(taskID)
	}
	return timer
}

func (h *holdTimer) measureDelay(taskID int) time.Duration {
	delay, _ := readSchedulerStatistics(taskID)
	return max(delay-h.initialDelays[taskID], 0)
}

func (h *holdTimer) hasElapsed(duration time.Duration, tasks map[int]*task) bool {
	// The waits of concurrent tasks overlap, so their sum can grow as fast as the wall time.
	const maxExtensionFactor = 20
	elapsed := time.Since(h.startTime)
	if elapsed < duration || elapsed >= maxExtensionFactor*duration {
		return elapsed >= duration
	}
	elapsed -= h.endedDelay + h.measureDelay(os.Getpid())
	for taskID := range tasks {
		if elapsed-h.measureDelay(taskID) < duration {
			return false
		}
	}
	return true
}
