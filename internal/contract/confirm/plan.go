package confirm

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
)

// Plan selects one execution of a class. The zero value is its recorded one.
type Plan struct {
	// StepOrder has the indexes in recorder.Class.Steps that run before the crash. The others follow in their recorded
	// order.
	StepOrder []int
	Servers   recorder.Assignment
	// MovesDirectories and MovesFiles say how Servers differs from the placement of the recorded execution.
	MovesDirectories, MovesFiles bool
}

// RecordPlan returns the execution of class that plan selects.
func RecordPlan(ctx context.Context, classRecorder *recorder.ClassRecorder, class *recorder.Class, plan Plan) (*trace.Trace, error) {
	positions := make([]int, len(class.Steps))
	for index := range positions {
		positions[index] = len(plan.StepOrder) + index
	}
	for position, index := range plan.StepOrder {
		positions[index] = position
	}
	recorded, err := classRecorder.RecordLinearization(ctx, class, func(enabled []int) int {
		return slices.MinFunc(enabled, func(a, b int) int { return positions[a] - positions[b] })
	}, plan.Servers)
	if err != nil {
		return nil, err
	}
	hasSeveralRanks := len(recorded.Processes) > len(recorded.Servers)+1
	recorded.Execution.Description = recorder.DescribeSchedule(hasSeveralRanks, plan.MovesDirectories, plan.MovesFiles)
	return recorded, nil
}
