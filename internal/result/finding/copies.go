package finding

import (
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// AreCopies reports whether a and b, which are operations of the application in t, differ only in their rank and step.
func AreCopies(t *trace.Trace, a, b report.Operation) bool {
	first, second := resolveEvent(t, task.Application, a.Event, false, ""), resolveEvent(t, task.Application, b.Event, false, "")
	getPattern := findConstantNames(t).getPattern
	return a.Source == b.Source && getPattern(a.Path) == getPattern(b.Path) &&
		(!hasSourceLine(t, first.call) || !hasSourceLine(t, second.call) || t.Sites[first.call.Site].Callers == t.Sites[second.call.Site].Callers)
}
