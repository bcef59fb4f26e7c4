package judge

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/step"
)

// RunRaces is the step.Kind of a RacePlan.
func (v *Evaluator) RunRaces(ctx context.Context, facts RaceFacts, races []recorder.Race) ([]RaceOutcome, step.Work, error) {
	judge := storageJudge{oracle: v.oracle, searchScenarios: v.oracle.NewScenarioSearch(), verdicts: map[xxh3.Uint128]StorageVerdict{}}
	outcomes := make([]RaceOutcome, len(races))
	for index, race := range races {
		recorded, err := v.session.RecordRace(ctx, race, facts.Limits, false)
		if err != nil {
			return nil, 0, err
		}
		outcome := &outcomes[index]
		outcome.Error = recorded.Error
		if recorded.Trace == nil {
			continue
		}
		facts.Limits.IsPrefix = facts.Limits.IsPrefix || recorded.Error != ""
		outcome.IsRecorded = true
		outcome.Limits = facts.Limits
		outcome.Signature = recorded.Signature
		outcome.Successors = recorded.Successors
		if slices.Contains(facts.Signatures, recorded.Signature) {
			continue
		}
		facts.Signatures = append(slices.Clip(facts.Signatures), recorded.Signature)
		recorded.Trace.Execution.Index = 1 // An oracle then accepts that it lacks some marks.
		outcome.Storage = judge.judgeStorage(recorded.Trace)
		if facts.SkipsProgram || !v.oracle.hasProgramFailure(recorded.Trace) {
			continue
		}
		facts.SkipsProgram = true
		first, err := v.recordFirst(ctx)
		if err != nil {
			return nil, 0, err
		}
		first.Execution.Index = 1
		outcome.HasProgramFailure = true
		outcome.IsFirstPassing = !v.oracle.hasProgramFailure(first)
	}
	return outcomes, facts.measureRaces(races), ctx.Err()
}
