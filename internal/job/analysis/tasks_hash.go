package analysis

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// hashTasks returns report.Configuration.TasksHash of recorded, or "" if coverage has no bound on the schedules or the trace lacks its orders.
// That bound counts the calls that run beside another task, so a removed wait changes it.
func hashTasks(recorded *trace.Trace, coverage report.Coverage) string {
	var lines []string
	for _, entry := range coverage {
		if entry.Kind == report.ScheduleBound {
			lines = append(lines, entry.Text)
		}
	}
	ordersIndex := slices.IndexFunc(recorded.Execution.Coverage, func(entry sdktrace.ScheduleCoverage) bool { return entry.Kind == sdktrace.CallOrders })
	if len(lines) == 0 || ordersIndex < 0 {
		return ""
	}
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Op.IsDiskCall() || event.Op == trace.Mark {
			lines = append(lines,
				fmt.Sprintln(event.Op, finding.GetStablePath(event.Path), finding.GetStablePath(event.NewPath), finding.GetPathPattern(event.Name)))
		}
	}
	slices.Sort(lines)
	hashes := strings.Fields(recorded.Execution.Coverage[ordersIndex].Text)
	for index, order := range hashes {
		if hashes[index] = hashCode([]byte(order + strings.Join(lines, ""))); strings.HasPrefix(order, report.CommandHashPrefix) {
			hashes[index] = report.CommandHashPrefix + hashes[index]
		}
	}
	return strings.Join(hashes, " ")
}
