package repair

import (
	"slices"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// diagnoseRankError gives d the barriers against a race that makes a rank of recorded end with an error, if found is
// that error or has no other repair.
func (d *Defect) diagnoseRankError(found report.Finding, recorded *trace.Trace, source *sourcetext.Script) {
	if found.Damage == finding.DamageRankError {
		d.Requirements, d.Pattern = nil, ""
	}
	failed, racing := finding.FindErrorRace(recorded)
	if racing == nil || len(d.Requirements) > 0 {
		return
	}
	extended := *recorded
	extended.Calls = append(slices.Clip(recorded.Calls), *failed)
	t := newTimeline(&extended, source)
	pending, early := t.byIndex[len(recorded.Calls)], t.findCall(report.Operation{Event: racing.End})
	if pending == nil || early == nil {
		return
	}
	if racing.End > failed.End {
		pending, early = early, pending
	}
	if barriers := t.proposeBarriers(pending, early); len(barriers) > 0 {
		d.Requirements, d.Pattern = []Requirement{barriers}, ""
	}
}
