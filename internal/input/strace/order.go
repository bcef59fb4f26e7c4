package strace

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// clock holds, for each process of the trace, the number of the latest event that happens before a
// point in a traced program. Events are numbered from 1. The elements of timeline.getAwaitedChanges follow.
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
	clocks []clock
	// changeNumbers holds, for each process, the numbers of its events other than syncs. It is nil for a history.
	changeNumbers [][]int
	messageCount  int32
}

type timelineEntry struct {
	event trace.Event
	// entryLine and exitLine are those of the system call.
	entryLine, exitLine int
	// firstUnawaitedNumber is, for a sync, the number of the first change on its server that the caller does not follow, or 0.
	firstUnawaitedNumber int
	// receives precede the event, and sends follow it.
	receives, sends []int32
}

func newTimeline(processCount int) *timeline {
	t := &timeline{clocks: make([]clock, processCount), changeNumbers: make([][]int, processCount)}
	for process := range t.clocks {
		t.clocks[process] = make(clock, processCount)
	}
	return t
}

func (t *timeline) newClock() clock { return make(clock, len(t.clocks)+len(t.changeNumbers)) }

// getEventOrder returns the part of c that includes the order in which each server has executed its calls.
func (t *timeline) getEventOrder(c clock) clock { return c[:len(t.clocks)] }

// getAwaitedChanges returns the part of c that holds, for each server, the latest change that the program has made or waited for.
func (t *timeline) getAwaitedChanges(c clock) clock { return c[len(t.clocks):] }

// addEvent adds an entry without messages that a program at callerClock caused, and advances callerClock past it.
func (t *timeline) addEvent(entry timelineEntry, callerClock clock) {
	event := entry.event
	awaited, changes := t.getAwaitedChanges(callerClock), t.changeNumbers[event.Process]
	if number := len(t.entries) + 1; !event.Op.IsSync() {
		awaited[event.Process], t.changeNumbers[event.Process] = number, append(changes, number)
	} else if index, _ := slices.BinarySearch(changes, awaited[event.Process]+1); index < len(changes) {
		entry.firstUnawaitedNumber = changes[index]
	}
	known, callerClock := t.clocks[event.Process], t.getEventOrder(callerClock)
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
	// positions holds the index of each entry among the events of its process.
	positions := make([]int, len(t.entries))
	for index, entry := range t.entries {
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
		if positions[index] = len(exitLines[process]); entry.event.Op.IsSync() {
			completedCount, _ := slices.BinarySearch(exitLines[process], entry.entryLine+1)
			if entry.firstUnawaitedNumber > 0 { // In another schedule, the sync begins before that change.
				completedCount = min(completedCount, positions[entry.firstUnawaitedNumber-1])
			}
			entry.event.ConcurrentCount = int32(len(exitLines[process]) - completedCount)
		}
		addEvent(entry.event)
		addMessages(trace.Send, entry.sends)
	}
	return events
}
