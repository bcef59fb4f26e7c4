package job

import (
	"context"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/step"
)

// A step.Plan runs as a chain of joins, and the batches of each round are the children of the preceding link. Package step
// alone decodes its states, inputs and outputs.

// BatchNumber is the position of a step.Batch in its round, from 1. It is 0 in a unit that runs the plan itself.
type BatchNumber int

// planOutput is a blob that a join receives: the step.Reply.Outputs of a batch, or the state of the plan for the number 0.
type planOutput struct {
	Number BatchNumber
	Data   []byte
}

// StorePlanState returns the blob with which a unit of the number 0 resumes a plan from state.
func StorePlanState(ctx context.Context, environment Environment, state []byte) (digest.Hash, error) {
	return environment.PutBlob(ctx, codec.MustMarshal(planOutput{Data: state}))
}

// ReadPlanRequest returns the input of a unit. blobs are those of the unit that SchedulePlanReply and the tree have added.
func ReadPlanRequest(ctx context.Context, environment Environment, number BatchNumber, blobs []digest.Hash) (step.Request, error) {
	if number > 0 {
		return readBatch(ctx, environment, number, blobs)
	}
	outputs := make([]planOutput, len(blobs))
	for index, hash := range blobs {
		if err := DecodeBlob(ctx, environment, hash, &outputs[index]); err != nil {
			return step.Request{}, err
		}
	}
	slices.SortFunc(outputs, func(a, b planOutput) int { return int(a.Number - b.Number) })
	var request step.Request
	for index, output := range outputs {
		switch {
		case int(output.Number) != index:
			return request, fmt.Errorf("the join of a plan has the output %d, expected %d", output.Number, index)
		case index == 0:
			request.State = output.Data
		default:
			request.Outputs = append(request.Outputs, output.Data)
		}
	}
	return request, nil
}

func readBatch(ctx context.Context, environment Environment, number BatchNumber, blobs []digest.Hash) (step.Request, error) {
	if len(blobs) != 1 {
		return step.Request{}, fmt.Errorf("batch %d has %d blobs, expected that of its round", number, len(blobs))
	}
	var round step.Round
	if err := DecodeBlob(ctx, environment, blobs[0], &round); err != nil {
		return step.Request{}, err
	}
	if int(number) > len(round.Batches) {
		return step.Request{}, fmt.Errorf("the round has %d batches, expected at least %d", len(round.Batches), number)
	}
	return step.Request{Shared: round.Shared, Inputs: round.Batches[number-1].Inputs}, nil
}

// SchedulePlanReply returns the result of the unit with the given number. newUnit returns a unit of the same plan.
func SchedulePlanReply(
	ctx context.Context, environment Environment, number BatchNumber, reply step.Reply, newUnit func(BatchNumber) Unit,
) (result Result, err error) {
	output, round := planOutput{number, reply.Outputs}, reply.Round
	if number == 0 {
		if len(round.State) == 0 {
			return result, nil
		}
		output.Data = round.State
		result.Join = new(newUnit(0))
	}
	outputHash, err := environment.PutBlob(ctx, codec.MustMarshal(output))
	result.Outputs = []digest.Hash{outputHash}
	if err != nil || number > 0 || len(round.Batches) == 0 {
		return result, err
	}
	round.State = nil // It can be far larger than all that the batches read.
	roundHash, err := environment.PutBlob(ctx, codec.MustMarshal(round))
	for index, batch := range round.Batches {
		child := newUnit(BatchNumber(index + 1))
		child.Blobs = append(slices.Clip(child.Blobs), roundHash)
		child.PredictedWork = batch.PredictedWork
		result.Children = append(result.Children, child)
	}
	return result, err
}
