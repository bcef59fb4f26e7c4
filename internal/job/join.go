package job

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

// Advance applies a committed result to a job that has pendingCount other units pending and the
// waiting join unit, which may be nil. It returns the units that become pending, and the join unit
// that waits from now on. It does not modify waiting.
func Advance(waiting *Unit, result Result, pendingCount int) (pending []Unit, stillWaiting *Unit) {
	if result.Join != nil {
		waiting = result.Join
	}
	if waiting == nil {
		return result.Children, nil
	}
	join := Unit{Payload: waiting.Payload, Blobs: slices.Concat(waiting.Blobs, result.Outputs)}
	if pendingCount+len(result.Children) > 0 {
		return result.Children, &join
	}
	slices.SortFunc(join.Blobs, func(a, b digest.Hash) int { return bytes.Compare(a[:], b[:]) })
	return []Unit{join}, nil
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
	if unit, isNeeded := newFixUnit(summary.Findings); isNeeded {
		return Transition{Added: []Unit{unit}, Status: report.Running}
	}
	return Transition{Status: report.Complete}
}
