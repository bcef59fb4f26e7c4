package repair

import (
	"slices"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// LacksSyncInRestart reports whether found is a second crash of the application whose orderings all need only a sync of restart's own changes.
func LacksSyncInRestart(found report.Finding) bool {
	return !found.FollowsJobKill() && found.Layer == string(task.Application) && found.Crash != nil && found.Crash.Restart != nil && found.Crash.Restart.Crash != nil &&
		!slices.ContainsFunc(found.Orderings, func(ordering report.Ordering) bool { return ordering.Kind == report.Atomicity })
}

// proposeSyncfs returns the requirement of a finding that follows a kill of the job alone, if the main file defines restart.
func proposeSyncfs(source *sourcetext.Script) []Requirement {
	first, receiver, isFound := source.FindFirstStatement(script.RestartName)
	if !isFound {
		return nil
	}
	return []Requirement{{{first.InsertBefore(receiver + ".syncfs()")}}}
}

// DiagnoseRestart is DiagnoseFinding for a finding with LacksSyncInRestart. restart has the calls and the sites of
// the restart that the second crash interrupts. A lost call from before the first crash gets no requirement.
func DiagnoseRestart(found report.Finding, restart *trace.Trace, source *sourcetext.Script, applied Change) Defect {
	defect, t := Defect{ID: found.ID, Title: found.Title}, newTimeline(restoreLines(restart, applied), source)
	for _, ordering := range found.Orderings {
		var lost *scriptCall
		for index, call := range t.byIndex {
			if call != nil && lost != nil && finding.IsCallOf(restart, &restart.Calls[index], ordering.Second) {
				// A loop may repeat both calls, and sync only in some iterations.
				if syncs := t.proposeSyncs(lost, call.getStart()); len(syncs) > 0 {
					defect.Requirements = append(defect.Requirements, syncs...)
					break
				}
			}
			if finding.IsCallOf(restart, &restart.Calls[index], ordering.First) {
				lost = call
			}
		}
	}
	return defect
}
