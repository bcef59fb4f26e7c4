package step

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/base/codec"
)

const (
	// batchesPerUnit divides Runner.WorkBudget for a batch, whose predicted work omits the start of its unit.
	batchesPerUnit = 2
	// minimumBatchCount makes a round of few steps shorter than their evaluation in one unit.
	minimumBatchCount = 3
)

// Batch is consecutive steps of a Round.
type Batch struct {
	// Inputs encodes a slice.
	Inputs        []byte
	PredictedWork Work
}

// Round is a suspended plan. Without batches, the plan only continues in a new unit.
type Round struct {
	// State encodes the plan, and Shared the first result of its ListSteps.
	State, Shared []byte
	Batches       []Batch
}

// Request is the input of one unit of a plan. It is zero for the first.
type Request struct {
	// State and Outputs resume the plan. Outputs has the Reply.Outputs of all batches of its Round, in their order.
	State   []byte
	Outputs [][]byte
	// Shared and Inputs ask only for the outputs of one Batch.
	Shared, Inputs []byte
}

// IsBatch reports whether r is for Runner.RunBatch.
func (r Request) IsBatch() bool { return len(r.Inputs) > 0 }

// Reply is the output of one unit of a plan. It is zero if the plan has ended.
type Reply struct {
	Round Round
	// Outputs encodes a slice with an element for each input of a Batch.
	Outputs []byte
}

// Runner evaluates the steps of one kind.
type Runner[Shared, Input, Output any] struct {
	RunStep Kind[Shared, Input, Output]
	// WorkBudget is the work of one unit. With 0, the whole plan runs in one.
	WorkBudget Work
}

// RunBatch evaluates the steps of a request for which IsBatch holds.
func (r Runner[Shared, Input, Output]) RunBatch(ctx context.Context, request Request) (Reply, error) {
	var shared Shared
	if err := codec.Unmarshal(request.Shared, &shared); err != nil {
		return Reply{}, fmt.Errorf("decode the shared input of a batch: %w", err)
	}
	var inputs []Input
	if err := codec.Unmarshal(request.Inputs, &inputs); err != nil {
		return Reply{}, fmt.Errorf("decode the inputs of a batch: %w", err)
	}
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		var err error
		if outputs[index], _, err = r.RunStep(ctx, shared, input); err != nil {
			return Reply{}, err
		}
	}
	return Reply{Outputs: codec.MustMarshal(outputs)}, nil
}

// RestorePlan decodes request.State into plan, which is a pointer to a zero value, and applies request.Outputs.
func (r Runner[Shared, Input, Output]) RestorePlan(plan Plan[Shared, Input, Output], request Request) error {
	if err := codec.Unmarshal(request.State, plan); err != nil {
		return fmt.Errorf("decode the state of a plan: %w", err)
	}
	var outputs []Output
	for _, encoded := range request.Outputs {
		var added []Output
		if err := codec.Unmarshal(encoded, &added); err != nil {
			return fmt.Errorf("decode the outputs of a batch: %w", err)
		}
		outputs = append(outputs, added...)
	}
	if len(outputs) > 0 {
		plan.ApplyOutputs(outputs)
	}
	return nil
}

// AdvancePlan evaluates steps of plan until it ends, or until the pending ones exceed the budget.
func (r Runner[Shared, Input, Output]) AdvancePlan(ctx context.Context, plan Plan[Shared, Input, Output]) error {
	for spentWork := Work(0); ; {
		shared, steps := plan.ListSteps()
		if len(steps) == 0 || r.exceedsBudget(spentWork, steps) {
			return nil
		}
		output, work, err := r.RunStep(ctx, shared, steps[0].Input)
		if err != nil {
			return err
		}
		plan.ApplyOutputs([]Output{output})
		spentWork += max(work, 1)
	}
}

// exceedsBudget reports whether a unit that has spent spentWork leaves steps to other units.
func (r Runner[Shared, Input, Output]) exceedsBudget(spentWork Work, steps []Step[Input]) bool {
	if r.WorkBudget == 0 || spentWork == 0 && len(steps) == 1 {
		return false
	}
	for _, current := range steps {
		if current.IsDeferrable == steps[0].IsDeferrable {
			spentWork += current.PredictedWork
		}
	}
	return spentWork > r.WorkBudget
}

// SuspendPlan returns the reply of a unit that leaves the rest of plan to others, or the zero Reply if plan has ended.
func (r Runner[Shared, Input, Output]) SuspendPlan(plan Plan[Shared, Input, Output]) Reply {
	shared, steps := plan.ListSteps()
	if len(steps) == 0 {
		return Reply{}
	}
	round := Round{State: codec.MustMarshal(plan)}
	if len(steps) > 1 {
		round.Shared = codec.MustMarshal(shared)
		round.Batches = groupSteps(steps, r.WorkBudget/batchesPerUnit)
	}
	return Reply{Round: round}
}

// groupSteps returns batches of at most workLimit, or of one step.
func groupSteps[Input any](steps []Step[Input], workLimit Work) (batches []Batch) {
	workLimit = min(workLimit, sumWork(steps)/minimumBatchCount)
	for len(steps) > 0 {
		inputs, work := []Input{steps[0].Input}, steps[0].PredictedWork
		for _, next := range steps[1:] {
			if work+next.PredictedWork > workLimit {
				break
			}
			inputs = append(inputs, next.Input)
			work += next.PredictedWork
		}
		batches = append(batches, Batch{Inputs: codec.MustMarshal(inputs), PredictedWork: work})
		steps = steps[len(inputs):]
	}
	return batches
}

func sumWork[Input any](steps []Step[Input]) (work Work) {
	for _, current := range steps {
		work += current.PredictedWork
	}
	return work
}
