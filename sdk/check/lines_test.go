package check

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestPrintedLinesAreMarksHoweverTheyAreWritten(t *testing.T) {
	recorded := &trace.Trace{}
	for _, output := range []string{"saved\nstep", " 1", "\r\n", "saved\n\ndone"} {
		recorded.Events = append(recorded.Events, trace.Event{Op: trace.Mark, Data: []byte(output)})
	}
	events := map[string][]int32{}
	for label, found := range indexPrintedLines(recorded) {
		events[label] = found.events
	}
	const expected = "map[done:[3] done#1:[3] saved:[0] saved#1:[0] saved#2:[3] step 1:[1] step 1#1:[1]]"
	if actual := fmt.Sprint(events); actual != expected {
		t.Errorf("marks %s, expected %s", actual, expected)
	}
}

// cutContext is a crash after the events in a bit mask.
type cutContext struct {
	task.Context
	executedEvents uint
}

func (c cutContext) HasExecutedAny(events ...int32) bool {
	return slices.ContainsFunc(events, func(event int32) bool { return c.executedEvents>>event&1 == 1 })
}

func TestNumberedLineCountsTheOccurrencesOfAllProcesses(t *testing.T) {
	recorded := &trace.Trace{}
	for _, process := range []int32{0, 0, 0, 1, 2, 2} {
		recorded.Events = append(recorded.Events, trace.Event{Op: trace.Mark, Process: process, Data: []byte("saved\n")})
	}
	marks := indexPrintedLines(recorded)
	for cut := range 4 * 2 * 3 {
		executedEvents := uint(1<<(cut%4)-1) | (1<<(cut/4%2)-1)<<3 | (1<<(cut/8)-1)<<4
		for number := 1; number <= len(recorded.Events); number++ {
			actual := marks[fmt.Sprint("saved#", number)].isReached(cutContext{executedEvents: executedEvents})
			if expected := bits.OnesCount(executedEvents) >= number; actual != expected {
				t.Errorf("saved#%d after the events %06b is %t, expected %t", number, executedEvents, actual, expected)
			}
		}
	}
}
