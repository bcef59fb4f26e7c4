package check

import (
	"fmt"
	"testing"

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
