//go:build amd64 || arm64

package capture

import (
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// A rerun under Plan.SkipsSleeps is a probe. It finds the holds that a watchdog or a loop that counts its polls overtakes, so that only
// these need to wait for real sleeps.

const (
	// minPollSleep excludes the shorter sleeps, with which runtimes and MPI libraries spin.
	minPollSleep = 5 * time.Millisecond
	// maxSkippedSleepCount is the longest loop that can expire. It bounds the sleeps of one task, and the tasks, because a shell starts one per sleep.
	maxSkippedSleepCount = 1000
	// maxSurplusStepCount ends the skipping before a heartbeat has written much data.
	maxSurplusStepCount = 16
)

// decodeSleep notes a sleep. Under Plan.SkipsSleeps it skips one that begins during a hold, and lets the next hold end any other.
func decodeSleep(c *call) {
	sleep := blockedCall{number: int(ptrace.GetCallNumber(&c.registers))}
	for index := range sleep.arguments {
		sleep.arguments[index] = c.getArgument(index)
	}
	h := &c.holder
	duration := c.task.getSleepDuration(sleep)
	if !h.canSkipSleep(duration) {
		return
	}
	h.result.HasSleep = true // The next hold resets it.
	switch {
	case !h.SkipsSleeps:
	case h.heldCall != nil && h.skippedSleepCounts[c.task] < maxSkippedSleepCount && h.surplusStepCount < maxSurplusStepCount:
		h.skippedSleepCounts[c.task]++
		h.result.SkippedTime += duration
		h.endTime = max(h.endTime, h.clock.time+h.HoldTime)
		c.denyCall(0)
	default:
		c.sleepDuration, c.handleResult = duration, func(int64) {}
	}
}

// canSkipSleep reports whether duration is that of a poll or a watchdog which a real hold could outlast.
func (h *holder) canSkipSleep(duration time.Duration) bool {
	return duration >= minPollSleep && duration < h.MaxTimeout
}

// awaitsRealSleeps reports whether the current hold lacks the effect of its entry in Plan.ProbedHolds, and can still get it.
func (h *holder) awaitsRealSleeps() bool {
	probed, isProbed := h.ProbedHolds[h.result.StepIndex]
	return isProbed && (probed.IsAbandoned || h.result.ReorderedCount < probed.ReorderedCount) &&
		h.clock.time < h.startTime+gapFactor*(probed.SkippedTime+probed.Duration)
}

// isProbeOverdue reports whether a probe has run without a hold for longer than the baseline explains. A task that computes its sleeps
// from a deadline, or backs off, would now sleep for all the skipped time.
func (h *holder) isProbeOverdue() bool {
	return h.heldCall == nil && !h.probeEndTime.IsZero() && time.Now().After(h.probeEndTime)
}

// interruptSleeps makes each call with a sleepDuration return, and finishCall then reports its success.
func (h *holder) interruptSleeps(tasks map[int]*task) {
	for _, current := range tasks {
		if c := current.pendingCall; c != nil && c.sleepDuration > 0 {
			h.result.SkippedTime += c.sleepDuration
			c.isInterrupted = unix.PtraceInterrupt(current.id) == nil
		}
	}
}

// isSleep reports whether only a signal can end c before its time.
func (c blockedCall) isSleep() bool {
	isSelect := c.number == selectCall || c.number == unix.SYS_PSELECT6
	return c.number == unix.SYS_NANOSLEEP || c.number == unix.SYS_CLOCK_NANOSLEEP || isSelect && int32(c.arguments[0]) == 0
}

// getSleepDuration returns 0 unless c, a call of t, is a sleep.
func (t *task) getSleepDuration(c blockedCall) time.Duration {
	switch a := c.arguments; {
	case !c.isSleep():
		return 0
	case c.number == unix.SYS_NANOSLEEP:
		return t.readDuration(a[0], time.Nanosecond)
	case c.number == unix.SYS_CLOCK_NANOSLEEP && a[1]&unix.TIMER_ABSTIME != 0:
		return t.readTimeUntil(a[2], int32(a[0]))
	case c.number == unix.SYS_CLOCK_NANOSLEEP:
		return t.readDuration(a[2], time.Nanosecond)
	case c.number == selectCall:
		return t.readDuration(a[4], time.Microsecond)
	default:
		return t.readDuration(a[4], time.Nanosecond)
	}
}
