package repair

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// maximumAlternativeCount limits the changes of one Requirement.
const maximumAlternativeCount = 6

// Change is a set of insertions in source order. The barrier calls of different branches form one Change.
type Change []sourcetext.Insertion

// Requirement lists changes of which any one adds a missing sync or barrier, the best first.
type Requirement []Change

func (r Requirement) containsChange(change Change) bool {
	return slices.ContainsFunc(r, func(other Change) bool { return slices.Equal(other, change) })
}

func (r Requirement) addChange(insertions ...sourcetext.Insertion) Requirement {
	if change := sourcetext.SortInsertions(insertions); len(r) < maximumAlternativeCount && !r.containsChange(change) {
		return append(r, change)
	}
	return r
}

// Defect is a finding with the changes that would remove its orderings.
type Defect struct {
	ID, Title string
	// Orderings describes each ordering in terms that no insertion changes.
	Orderings    []string
	Requirements []Requirement
	// Pattern is the untested advice for an ordering for which no sync or barrier is proposed, or empty.
	Pattern string
	// NeedsNoCrash means that a rank ends with an error, which no restart can repair.
	NeedsNoCrash bool
}

// IsRepairable reports whether an edit of the script may remove found.
func IsRepairable(found report.Finding) bool {
	return found.Layer == string(task.Application) && found.Crash != nil && found.Crash.Restart == nil ||
		LacksSyncInRestart(found) || found.FollowsJobKill()
}

// DiagnoseFinding proposes changes to source for found. recorded is the execution that found refers to, and
// was recorded from source with the insertions applied.
func DiagnoseFinding(found report.Finding, recorded *trace.Trace, source *sourcetext.Script, applied Change) Defect {
	defect := Defect{ID: found.ID, Title: found.Title, NeedsNoCrash: found.Damage == finding.DamageRankError}
	if found.FollowsJobKill() {
		defect.Requirements = proposeSyncfs(source)
	}
	if !IsRepairable(found) || found.Crash.Restart != nil {
		return defect
	}
	t := newTimeline(restoreLines(recorded, applied), source)
	for _, ordering := range found.Orderings {
		first, second := t.findCall(ordering.First), t.findCall(ordering.Second)
		if ordering.IsContentWrong {
			defect.Pattern = found.Fix
			continue
		}
		var requirements []Requirement
		if first != nil && second != nil {
			defect.Orderings = append(defect.Orderings, fmt.Sprint(ordering.Kind, t.describeCall(first), t.describeCall(second)))
			requirements = t.proposeChanges(ordering.Kind, first, second)
		}
		if defect.Requirements = append(defect.Requirements, requirements...); len(requirements) == 0 && defect.Pattern == "" {
			defect.Pattern = finding.DescribePattern(t.trace, ordering)
		}
	}
	defect.diagnoseRankError(found, t.trace, source)
	return defect
}

func (t *timeline) describeCall(call *scriptCall) string {
	return fmt.Sprint(call.Name, t.trace.Sites[call.Site], finding.GetPathPattern(call.Path))
}

// proposeChanges returns nothing if no sync or barrier can add the ordering.
func (t *timeline) proposeChanges(kind report.OrderingKind, missing, early *scriptCall) []Requirement {
	if kind == report.Atomicity {
		missing, early = early, missing
	}
	if missing.Rank == early.Rank && missing.index >= early.index {
		return nil
	}
	if t.isOrdered(missing.getEnd(), early.getStart()) {
		return t.proposeSyncs(missing, early.getStart())
	}
	barriers := t.proposeBarriers(missing, early)
	// The ranks may wait for each other through a file, so a barrier is added only if the sync is not enough.
	if kind != report.Atomicity && t.getEpoch(missing.getStart()) == t.getEpoch(early.getStart()) {
		signal, later := t.findNextSignal(missing), t.calls[missing.Rank][missing.index:]
		syncs := t.proposeSyncs(missing, signal)
		// A sync that neither a signal nor a mark follows can pass its trial only because that records other races.
		if signal.index == len(t.calls[missing.Rank]) && !slices.ContainsFunc(later, func(call *scriptCall) bool { return call.Name == "mark" }) {
			for index := range syncs {
				syncs[index] = slices.Concat(barriers, syncs[index])
			}
		}
		if len(syncs) > 0 {
			return syncs
		}
	}
	if len(barriers) > 0 {
		return []Requirement{barriers}
	}
	return nil
}

// restoreLines returns a copy of recorded whose sites have the line numbers of the script without the insertions.
func restoreLines(recorded *trace.Trace, insertions []sourcetext.Insertion) *trace.Trace {
	restored := *recorded
	restored.Sites = nil
	for _, site := range recorded.Sites {
		frames := site.ListFrames()
		for index, frame := range frames {
			frames[index].Line = sourcetext.GetOriginalLine(insertions, frame.File, frame.Line)
		}
		site.Line, site.Callers = frames[0].Line, trace.EncodeCallers(frames[1:])
		restored.Sites = append(restored.Sites, site)
	}
	return &restored
}
