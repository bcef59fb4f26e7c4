//go:build amd64 || arm64

package capture

import (
	"strconv"
	"strings"
	"time"
)

// tickDuration is the unit of the processor times in /proc.
const tickDuration = 10 * time.Millisecond

// holdClock measures the time that the tasks have had during all holds. A tick ends only when each task sleeps or has
// computed for its duration. No wait for a core, a disk or the tracer counts, so load does not shorten a hold.
type holdClock struct {
	time time.Duration
	// tickStart and initialCounts are the wall time and the processor ticks, by task ID, at the start of this tick.
	tickStart     time.Time
	initialCounts map[int]int
	// lastSample is the wall time of the last test for the end of a tick, which reads a file per task.
	lastSample time.Time
}

func (c *holdClock) startTick(tasks map[int]*task) {
	c.initialCounts = map[int]int{}
	for id, current := range tasks {
		c.initialCounts[id], _ = current.readActivity()
	}
	c.tickStart = time.Now()
}

// advanceTime ends the current tick if it is complete for all tasks other than heldTask.
func (c *holdClock) advanceTime(tasks map[int]*task, heldTask *task) {
	if time.Since(c.tickStart) < tickDuration || time.Since(c.lastSample) < maxPollPeriod {
		return
	}
	c.lastSample = time.Now()
	// In a loop of short processes, only the parent that reaps them accumulates a tick.
	hasBusyNewTask, hasComputed := false, false
	for id, current := range tasks {
		tickCount, isBusy := current.readActivity()
		switch initialCount, isKnown := c.initialCounts[id]; {
		case isKnown && tickCount > initialCount:
			hasComputed = true
		case !isBusy || current == heldTask || current.isHeldTogether:
		case isKnown:
			return
		case tickCount == 0:
			hasBusyNewTask = true
		}
	}
	if hasComputed || !hasBusyNewTask {
		c.time += tickDuration
		c.startTick(tasks)
	}
}

// readActivity returns the processor ticks of t and of its reaped children, and whether t needs no event to continue.
func (t *task) readActivity() (tickCount int, isBusy bool) {
	const firstTimeIndex, endTimeIndex = 11, 15
	status := readTaskFile(t.id, "stat")
	fields := strings.Fields(status[strings.LastIndexByte(status, ')')+1:])
	if len(fields) < endTimeIndex {
		return 0, false
	}
	for _, field := range fields[firstTimeIndex:endTimeIndex] {
		count, _ := strconv.Atoi(field) // The kernel has formatted it.
		tickCount += count
	}
	letter := fields[0]
	return tickCount, letter == "R" || letter == "t" && !t.isSuspended || letter == "D" && !t.isInVfork()
}
