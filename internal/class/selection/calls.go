package selection

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// hasSameCalls reports whether each rank makes the same calls in both executions, and none ends with an error in other.
func hasSameCalls(first, other *trace.Trace) bool {
	if len(first.Calls) != len(other.Calls) || slices.ContainsFunc(other.Events, func(e trace.Event) bool { return e.IsRankError() }) {
		return false
	}
	expectedCalls := map[int32][]*trace.Call{}
	for index := range first.Calls {
		call := &first.Calls[index]
		expectedCalls[call.Rank] = append(expectedCalls[call.Rank], call)
	}
	for index := range other.Calls {
		b := &other.Calls[index]
		if len(expectedCalls[b.Rank]) == 0 {
			return false
		}
		a := expectedCalls[b.Rank][0]
		expectedCalls[b.Rank] = expectedCalls[b.Rank][1:]
		if a.Name != b.Name || a.Path != b.Path || a.NewPath != b.NewPath || a.Offset != b.Offset || !bytes.Equal(a.Data, b.Data) {
			return false
		}
	}
	return true
}
