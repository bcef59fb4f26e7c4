package finding

import (
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

func TestFailedRenameRacesOnEitherOperand(t *testing.T) {
	// The error is the event with the index 2.
	newCall := func(name, filePath string, end int32) trace.Call {
		return trace.Call{Name: name, Path: filePath, Created: true, Parent: trace.None, Site: trace.None, End: end}
	}
	const directoryRule, sourceRule = "mkdir /out runs before rename to /out/new runs", "create /old runs before rename to /out/new runs"
	for _, test := range []struct {
		calls    []trace.Call
		expected string
	}{
		{[]trace.Call{newCall("mkdir", "/out", 3)}, directoryRule},
		{[]trace.Call{newCall("mkdir", "/out", 1)}, directoryRule},
		{[]trace.Call{newCall("create", "/old", 3)}, sourceRule},
		{[]trace.Call{newCall("create", "/old", 1), newCall("mkdir", "/out", 3)}, directoryRule},
		{[]trace.Call{newCall("mkdir", "/out", 1), newCall("create", "/old", 4)}, sourceRule},
		{[]trace.Call{newCall("mkdir", "/other", 3)}, ""},
	} {
		recorded := &trace.Trace{Calls: test.calls, Events: make([]trace.Event, 5)}
		recorded.Events[2] = trace.Event{
			Op: trace.Mark, Offset: trace.RankErrorOffset, Process: 1, Name: "rename /old", NewPath: "/out/new",
			Data: []byte("rename /old /out/new: no such file or directory"),
		}
		if actual := DescribeErrorOrder(recorded); actual != test.expected {
			t.Errorf("the calls %+v give the order %q, expected %q", test.calls, actual, test.expected)
		}
	}
}
