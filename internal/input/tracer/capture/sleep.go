//go:build amd64 || arm64

package capture

import (
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// A watchdog, or a loop that counts its polls, cannot tell a skipped sleep from a slower held call. A loop that reads the clock only polls more often.

const (
	// minPollSleep excludes the shorter sleeps, with which runtimes and MPI libraries spin.
	minPollSleep = 5 * time.Millisecond
	// maxSkippedSleepCount is the longest loop that can expire. The next sleep ends the hold.
	maxSkippedSleepCount = 1000
	// maxSurplusStepCount ends the skipping before a heartbeat has multiplied the crash states of the execution.
	maxSurplusStepCount = 16
)

// decodeSleep notes a sleep. Under Plan.SkipsSleeps it skips one that begins during a hold, and lets the next hold end any other.
func decodeSleep(c *call) {
	var arguments [5]uint64
	for index := range arguments {
		arguments[index] = c.getArgument(index)
	}
	h := &c.holder
	if c.task.getSleepDuration(int(ptrace.GetCallNumber(&c.registers)), arguments) < minPollSleep {
		return
	}
	h.result.HasSleep = true // The next hold resets it.
	switch {
	case !h.SkipsSleeps:
	case h.heldCall != nil && h.skippedSleepCount <= maxSkippedSleepCount && h.surplusStepCount < maxSurplusStepCount:
		h.skippedSleepCount, h.endTime = h.skippedSleepCount+1, max(h.endTime, h.clock.time+h.HoldTime)
		c.denyCall(0)
	default:
		c.isSleep, c.handleResult = true, func(int64) {}
	}
}

// interruptSleeps makes each call with isSleep return, and finishCall then reports its success.
func interruptSleeps(tasks map[int]*task) {
	for _, current := range tasks {
		if c := current.pendingCall; c != nil && c.isSleep {
			c.isInterrupted = unix.PtraceInterrupt(current.id) == nil
		}
	}
}

// getSleepDuration returns 0 unless the system call of t with number and the arguments a only sleeps.
func (t *task) getSleepDuration(number int, a [5]uint64) time.Duration {
	switch {
	case number == unix.SYS_NANOSLEEP:
		return t.readDuration(a[0], time.Nanosecond)
	case number == unix.SYS_CLOCK_NANOSLEEP && a[1]&unix.TIMER_ABSTIME != 0:
		return t.readTimeUntil(a[2], int32(a[0]))
	case number == unix.SYS_CLOCK_NANOSLEEP:
		return t.readDuration(a[2], time.Nanosecond)
	case number == selectCall && int32(a[0]) == 0:
		return t.readDuration(a[4], time.Microsecond)
	case number == unix.SYS_PSELECT6 && int32(a[0]) == 0:
		return t.readDuration(a[4], time.Nanosecond)
	}
	return 0
}
