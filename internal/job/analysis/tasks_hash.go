package analysis

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// hashTasks returns report.Configuration.TasksHash of recorded, or "" if coverage has no bound on the schedules.
// That bound counts the calls that run beside another task, so a removed wait changes it.
func hashTasks(recorded *trace.Trace, coverage report.Coverage) string {
	var lines []string
	for _, entry := range coverage {
		if entry.Kind == report.ScheduleBound {
			lines = append(lines, entry.Text)
		}
	}
	if len(lines) == 0 {
		return ""
	}
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Op.IsDiskCall() || event.Op == trace.Mark {
			lines = append(lines,
				fmt.Sprintln(event.Op, finding.GetStablePath(event.Path), finding.GetStablePath(event.NewPath), finding.GetPathPattern(event.Name)))
		}
	}
	slices.Sort(lines)
	return hashCode([]byte(strings.Join(lines, "")))
}
