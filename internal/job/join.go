package job

import (
	"bytes"
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

// Advance applies a committed result to a job that has pendingCount other units pending and the
// waiting join unit, which may be nil. It returns the units that become pending, and the join unit
// that waits from now on. It does not modify waiting.
func Advance(waiting *Unit, result Result, pendingCount int) (pending []Unit, stillWaiting *Unit) {
	joins := waiting.ListJoins()
	isInGroup := func(join Unit) bool { return join.Group == result.Group }
	if result.Join != nil && !slices.ContainsFunc(joins, isInGroup) {
		joins = append(joins, Unit{Payload: result.Join.Payload, Blobs: result.Join.Blobs, Group: result.Group})
		slices.SortFunc(joins, func(a, b Unit) int { return cmp.Compare(a.Group, b.Group) })
	}
	if len(joins) == 0 {
		return result.Children, nil
	}
	if index := slices.IndexFunc(joins, isInGroup); index >= 0 {
		joins[index].Blobs = slices.Concat(joins[index].Blobs, result.Outputs)
	}
	if pendingCount+len(result.Children) > 0 {
		joins[0].OtherGroups = append([]Unit(nil), joins[1:]...)
		return result.Children, &joins[0]
	}
	for index, join := range joins {
		joins[index].Blobs = slices.SortedFunc(slices.Values(join.Blobs), func(a, b digest.Hash) int { return bytes.Compare(a[:], b[:]) })
	}
	return joins, nil
}

// ListJoins returns a new list of the joins that a waiting unit stands for, or none if it is nil.
func (u *Unit) ListJoins() []Unit {
	if u == nil {
		return nil
	}
	return append([]Unit{{Payload: u.Payload, Blobs: u.Blobs, Group: u.Group}}, u.OtherGroups...)
}

// Transition is the state of a job's unit tree after one result.
type Transition struct {
	// Added has the units that become pending, and Join the unit that waits from now on.
	Added  []Unit
	Join   *Unit
	Status report.Status
	// Error is the cause of the status report.Error.
	Error string
}

// ApplyResult adds result to summary. Its other parameters are those of Advance. A final status has no units.
func ApplyResult(summary *report.Summary, waiting *Unit, result Result, pendingCount int) Transition {
	summary.Merge(result.Summary)
	summary.ReplaceAdvice(result.Advice)
	if result.Error != "" {
		return Transition{Status: report.Error, Error: result.Error}
	}
	if added, join := Advance(waiting, result, pendingCount); pendingCount+len(added) > 0 {
		return Transition{Added: added, Join: join, Status: report.Running}
	}
	if err := summary.States.Validate(); err != nil {
		return Transition{Status: report.Error, Error: err.Error()}
	}
	if summary.DeferredError != "" && len(summary.Findings) == 0 {
		return Transition{Status: report.Error, Error: summary.DeferredError}
	}
	if unit, isNeeded := newFixUnit(summary.Findings); isNeeded {
		return Transition{Added: []Unit{unit}, Status: report.Running}
	}
	return Transition{Status: report.Complete}
}
