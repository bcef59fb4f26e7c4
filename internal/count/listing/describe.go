package listing

import (
	"fmt"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// maxDescribedCalls is the number of disk calls that DescribeLost names.
const maxDescribedCalls = 4

// DescribeCut says how many events of the trace ran before the crash.
func DescribeCut(recorded *trace.Trace, crash report.Crash) string {
	executedCount := 0
	for _, count := range crash.Cut {
		executedCount += int(count)
	}
	return fmt.Sprintf("%d of %d events ran", executedCount, len(recorded.Events))
}

// DescribeLost names the first disk calls that ran but did not fully persist.
func DescribeLost(recorded *trace.Trace, crash report.Crash) string {
	if len(crash.Lost) == 0 {
		return "nothing"
	}
	var calls []string
	callCount := 0
	for index, lost := range crash.Lost {
		if index > 0 && lost.Event == crash.Lost[index-1].Event {
			continue
		}
		if callCount++; callCount <= maxDescribedCalls {
			event := &recorded.Events[lost.Event]
			calls = append(calls, fmt.Sprintf("%s %v %s", recorded.Processes[event.Process], event.Op, event.Path))
		}
	}
	if callCount > maxDescribedCalls {
		calls = append(calls, fmt.Sprintf("and %d more calls", callCount-maxDescribedCalls))
	}
	return fmt.Sprintf("%d micro-operations: %s", crash.GetLostCount(), strings.Join(calls, ", "))
}
