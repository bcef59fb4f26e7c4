package recorder

import (
	"context"

	"lakemoor.example/crashcut/sdk/instrument"
)

type assignmentKey struct{}

// getAssignment returns the placement that RecordPlacements has selected for ctx, or nil.
func getAssignment(ctx context.Context) Assignment {
	selected, _ := ctx.Value(assignmentKey{}).(Assignment)
	return selected
}

// RecordPlacements returns further executions with the calls of first, such that any two changed directories are on different
// servers in one of them or in first. record must pass its context to Record.
func RecordPlacements(
	ctx context.Context, placement instrument.Placement, first *Trace, record func(context.Context) (*Trace, error),
) (executions []*Trace, err error) {
	for _, selected := range listAssignments(placement, first) {
		recorded, err := record(context.WithValue(ctx, assignmentKey{}, selected))
		if err != nil {
			return nil, err
		}
		recorded.Execution.Description = plan{directoryServers: selected}.describeDifferences()
		executions = append(executions, recorded)
	}
	return executions, nil
}
