package finding

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// HasScheduleDependentID reports whether the ID of found names a consequence of its cause. That of an
// application's finding names only the call at fault, and that from AttributeToSite only a function.
func HasScheduleDependentID(found report.Finding) bool {
	return found.Crash != nil && found.Fault == "" && found.Layer != string(task.Application) &&
		found.GetCauseID() != getSiteIDFromTitle(found)
}

func getSiteIDFromTitle(found report.Finding) string {
	failure := task.Failure{Layer: task.Layer(found.Layer), Damage: found.Damage}
	_, failure.Site.Function, _ = strings.Cut(found.Title, found.Damage+" in ")
	return getSiteID(failure)
}

// ExecutionGroups applies the rule of GroupCandidates to the findings of several executions.
type ExecutionGroups struct {
	// Findings has the first description of each cause, without failed states.
	Findings report.Findings
	// firstIDs maps each ID to that of an element of Findings.
	firstIDs map[string]string
}

// AddExecution returns, for each of findings whose cause an earlier execution has under another ID, that ID.
func (g *ExecutionGroups) AddExecution(findings report.Findings) map[string]string {
	if g.firstIDs == nil {
		g.firstIDs = map[string]string{}
	}
	earlier, changedIDs := g.Findings, map[string]string{}
	for _, found := range findings {
		if g.firstIDs[found.ID] == "" && found.Crash != nil {
			if index := slices.IndexFunc(earlier, func(other report.Finding) bool { return coversCause(other, found) }); index >= 0 {
				g.firstIDs[found.ID] = earlier[index].ID
			} else {
				found.FailedStates = report.Count{}
				g.firstIDs[found.ID], g.Findings = found.ID, append(g.Findings, found)
			}
		}
		if id := g.firstIDs[found.ID]; id != found.ID && id != "" {
			changedIDs[found.ID] = id
		}
	}
	return changedIDs
}

// coversCause reports whether first has every ordering of second, so that its fix removes both.
func coversCause(first, second report.Finding) bool {
	if !HasScheduleDependentID(first) || !HasScheduleDependentID(second) || first.Layer != second.Layer ||
		(first.Crash.Restart == nil) != (second.Crash.Restart == nil) {
		return false
	}
	getLine := func(side report.Operation) string {
		if first.Layer == string(task.Filesystem) {
			return side.DiskSource
		}
		return side.Source
	}
	return !slices.ContainsFunc(second.Orderings, func(b report.Ordering) bool {
		return !slices.ContainsFunc(first.Orderings, func(a report.Ordering) bool {
			if a.Kind == report.Atomicity || b.Kind == report.Atomicity {
				return a.Kind == b.Kind && getLine(a.First) == getLine(b.First) && getLine(a.Second) == getLine(b.Second)
			}
			return getLine(a.First) == getLine(b.First)
		})
	})
}

// RepeatsCause reports whether found, a finding of any layer in a second trace, has the cause of known.
func RepeatsCause(known, found report.Finding) bool {
	if known.GetCauseID() == found.GetCauseID() {
		return true
	}
	hasOrderingAsCause := HasScheduleDependentID(found)
	found.Layer, found.Crash, found.Orderings = known.Layer, known.Crash, found.Orderings[:min(1, len(found.Orderings))]
	return hasOrderingAsCause && coversCause(known, found)
}
