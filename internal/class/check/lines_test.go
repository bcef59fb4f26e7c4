package check

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

func indexLines(t *testing.T, recorded *trace.Trace) map[string]mark {
	t.Helper()
	recorded.Processes = []string{"rank 0", "rank 1", "rank 2"}
	order, err := trace.BuildOrder(recorded)
	if err != nil {
		t.Fatal(err)
	}
	return indexPrintedLines(trace.Indexed{Trace: recorded, Order: order})
}

func TestLineThatOrderedProcessesPrintInTurnIsAMark(t *testing.T) {
	printText := func(process int32, text string) trace.Event {
		return trace.Event{Op: trace.Mark, Process: process, Data: []byte(text)}
	}
	recorded := &trace.Trace{Events: []trace.Event{
		printText(0, "step: "), {Op: trace.Send}, {Op: trace.Receive, Process: 1}, printText(1, "saved\n"),
		printText(2, "unordered "), printText(1, "line\n"),
		printText(0, "done\n"), printText(0, "done\n"),
		printText(1, "once"), {Op: trace.Send, Process: 1, Message: 1}, {Op: trace.Receive, Message: 1}, printText(0, "\n"),
	}}
	events := map[string][]int32{}
	for label, found := range indexLines(t, recorded) {
		if !strings.HasSuffix(label, "#1") {
			events[label] = found.events
		}
	}
	const expected = "map[done:[6] done#2:[7] line:[5] once:[8] saved:[3] step: done:[6] step: saved:[3] unordered:[4]]"
	if actual := fmt.Sprint(events); actual != expected {
		t.Errorf("marks %s, expected %s", actual, expected)
	}
}

func TestPrintedLinesAreMarksHoweverTheyAreWritten(t *testing.T) {
	recorded := &trace.Trace{}
	for _, output := range []string{"saved\nstep", " 1", "\r\n", "saved\n\ndone"} {
		recorded.Events = append(recorded.Events, trace.Event{Op: trace.Mark, Data: []byte(output)})
	}
	events := map[string][]int32{}
	for label, found := range indexLines(t, recorded) {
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
	marks := indexLines(t, recorded)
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

func TestPrefixOfASharedLineCountsOnce(t *testing.T) {
	marks := indexLines(t, &trace.Trace{Events: []trace.Event{
		{Op: trace.Mark, Data: []byte("step ")}, {Op: trace.Send}, {Op: trace.Receive, Process: 1},
		{Op: trace.Mark, Process: 1, Data: []byte("saved\n")}, {Op: trace.Mark, Data: []byte("saved\n")},
	}})
	if _, exists := marks["step saved#2"]; exists || fmt.Sprint(marks["step saved"].events) != "[3]" {
		t.Errorf("marks %v, expected one occurrence of \"step saved\", at event 3", marks)
	}
}
