package secondcrash

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/result/report"
)

// FindOrdering returns a change whose loss makes the pair of candidate fail, and the last call that has begun there.
// lost is nil if the pair fails without any loss of restart.
func (e *Evaluation) FindOrdering(candidate Candidate) (lost, last *changelog.Change) {
	executed, pair := e.listExecutedChanges(candidate.Pair), slices.Clone(candidate.Pair)
	var failing []guard.Guard
	for _, leaf := range e.Leaves {
		failing = append(failing, leaf.Guard)
	}
	for _, current := range e.crash.losses {
		if pair.Contains(current.node) && slices.Contains(executed, current.change) {
			if pair.Remove(current.node); !e.Table.Evaluate(e.Table.Or(failing...), pair) {
				return current.change, executed[len(executed)-1]
			}
		}
	}
	return nil, nil
}

// DescribeCall returns the call that makes change.
func DescribeCall(change *changelog.Change) report.Operation {
	file, position, _ := strings.Cut(change.Site, ":")
	line, _, _ := strings.Cut(position, ":")
	return report.Operation{Call: change.Call.Name, Path: change.Call.Path, Source: file + ":" + line, Event: -1}
}
