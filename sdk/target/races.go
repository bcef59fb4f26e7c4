package target

import (
	"context"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/recorder"
)

// A unit judges races whose sizes add up to raceSizeBudget, which takes about half a second. Each counts raceBaseSize more than
// recorder.Races.ExecutionSize.
const raceSizeBudget, raceBaseSize = 40_000, 200

func (s *service) recordStage(request protocol.SelectionRequest, stage recorder.Stage) ([]*Trace, error) {
	return s.definition.RecordWorkload(s.definition.addStage(context.Background(), stage), request.Workload, request.Servers)
}

// decodeRaces returns the races of request with its outcomes, or only those of its part.
func decodeRaces(request protocol.SelectionRequest) (races recorder.Races, err error) {
	if err := codec.Unmarshal(request.Progress, &races); err != nil {
		return races, err
	}
	if request.Part.End > 0 || len(request.Outcomes) > 0 { // The outcomes replace the whole queue.
		races.Queue = races.Queue[request.Part.Start:request.Part.End]
	}
	for _, encoded := range request.Outcomes {
		var part recorder.Races
		if err := codec.Unmarshal(encoded, &part); err != nil {
			return races, err
		}
		races.AddPart(part)
	}
	return races, nil
}

// continueRaces is continueSelection for protocol.SelectionRequest.JudgesRaces.
func (s *service) continueRaces(request protocol.SelectionRequest, sizeBudget int) (result protocol.SelectionResult, err error) {
	races, err := decodeRaces(request)
	partLength, isPart := max(1, sizeBudget/(races.ExecutionSize+raceBaseSize)), request.Part != protocol.SelectionPart{}
	for remainingCount := partLength; err == nil && !races.HasFailure && len(races.Queue) > 0 && len(races.Queue) <= remainingCount; {
		remainingCount -= len(races.Queue)
		_, err = s.recordStage(request, recorder.Stage{NewSelector: s.definition.NewSelector, Races: &races})
	}
	switch {
	case err != nil:
	case isPart:
		result.Outcomes = codec.MustMarshal(races)
	case races.HasFailure:
		result.HasFailingRace, result.HasStorageExecutions = true, races.HasDeferredSelection
	case len(races.Queue) == 0:
		result.FirstExecution.Coverage = races.DescribeCoverage()
	default:
		for start := 0; start < len(races.Queue); start += partLength {
			result.Parts = append(result.Parts, protocol.SelectionPart{Start: start, End: min(start+partLength, len(races.Queue))})
		}
		result.Progress = codec.MustMarshal(races)
	}
	return result, err
}
