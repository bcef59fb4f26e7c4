package job

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// FixKind tests fixes for the findings of a job. It starts when the job's other units only count.
// It or its last descendant returns Result.Advice.
const FixKind Kind[report.Findings] = "fix"

func (t *Tree) needsFixUnit(findings report.Findings) bool {
	if t.HasFixUnit || !slices.ContainsFunc(findings, func(finding report.Finding) bool { return finding.IsFixPending }) {
		return false
	}
	for _, unit := range t.Pending { // Unlike ListUnits, this takes constant time in most cases.
		if !unit.OnlyCounts {
			return false
		}
	}
	return !slices.ContainsFunc(t.ListUnits(), func(unit Unit) bool { return !unit.OnlyCounts && !unit.IsFixInput })
}

func (t *Tree) addFixInput(join Unit) {
	t.FixInputs = slices.Concat(t.FixInputs, sortInputs(join))
	slices.SortFunc(t.FixInputs, func(a, b Unit) int { return bytes.Compare(a.Payload, b.Payload) })
}

// takeFixUnit returns the unit of FixKind, and moves t.FixInputs into it.
func (t *Tree) takeFixUnit(findings report.Findings) Unit {
	findings = slices.Clone(findings)
	for index := range findings {
		findings[index].FailedStates, findings[index].Files = report.Count{}, nil // A payload must be small.
	}
	unit := FixKind.NewUnit(findings)
	unit.FixInputs, t.FixInputs = t.FixInputs, nil
	return unit
}
