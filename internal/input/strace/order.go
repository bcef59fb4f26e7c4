package strace

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// clock holds, for each process of the trace, the number of the latest event that happens before a
// point in a traced program. Events are numbered from 1.
type clock []int

// mergeClock advances c past other, and reports whether that changes c.
func (c clock) mergeClock(other clock) (hasChanged bool) {
	for process, number := range other {
		if number > c[process] {
			c[process], hasChanged = number, true
		}
	}
	return hasChanged
}

// joinClocks returns a new clock that covers both. other must not be longer than c.
func joinClocks(c, other clock) clock {
	joined := slices.Clone(c)
	joined.mergeClock(other)
	return joined
}

// timeline collects the disk calls and marks in the order of their return.
//
// The traced programs are not processes of the trace: only the servers and the standard output
// are. A program carries a clock, and the timeline adds a message wherever that clock orders two
// events that no earlier message does.
type timeline struct {
	entries []timelineEntry
	// clocks holds the clock of the latest event of each process.
	clocks       []clock
	messageCount int32
}

type timelineEntry struct {
	event trace.Event
	// entryLine and exitLine are those of the system call.
	entryLine, exitLine int
	// receives precede the event, and sends follow it.
	receives, sends []int32
}

func newTimeline(processCount int) *timeline {
	t := &timeline{clocks: make([]clock, processCount)}
	for process := range t.clocks {
		t.clocks[process] = make(clock, processCount)
	}
	return t
}

func (t *timeline) newClock() clock { return make(clock, len(t.clocks)) }

// addEvent adds an entry without messages that a program at callerClock caused, and advances callerClock past it.
func (t *timeline) addEvent(entry timelineEntry, callerClock clock) {
	event := entry.event
	known := t.clocks[event.Process]
	for process, number := range callerClock {
		if number > known[process] {
			sender := &t.entries[number-1]
			sender.sends = append(sender.sends, t.messageCount)
			entry.receives = append(entry.receives, t.messageCount)
			t.messageCount++
		}
	}
	t.entries = append(t.entries, entry)
	known.mergeClock(callerClock)
	known[event.Process] = len(t.entries)
	callerClock.mergeClock(known)
}

// listEvents returns the events with their messages, as a linear extension of happens-before.
func (t *timeline) listEvents() []trace.Event {
	var events []trace.Event
	// exitLines holds, per process, the line on which each of its events returned.
	exitLines := make([][]int, len(t.clocks))
	for _, entry := range t.entries {
		process := entry.event.Process
		addEvent := func(event trace.Event) {
			events = append(events, event)
			exitLines[process] = append(exitLines[process], entry.exitLine)
		}
		addMessages := func(op trace.Op, messages []int32) {
			for _, message := range messages {
				addEvent(trace.Event{Op: op, Process: process, Message: message, Call: trace.None, Site: trace.None})
			}
		}
		addMessages(trace.Receive, entry.receives)
		if entry.event.Op.IsSync() {
			completedCount, _ := slices.BinarySearch(exitLines[process], entry.entryLine+1)
			entry.event.ConcurrentCount = int32(len(exitLines[process]) - completedCount)
		}
		addEvent(entry.event)
		addMessages(trace.Send, entry.sends)
	}
	return events
}
