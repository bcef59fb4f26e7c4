package judge

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
)

// repeatsTurns reports whether race repeats, on production servers, an execution in which the ranks take turns. Such a race
// usually differs from that only in its messages. The other races on those servers are always explored, and so are their first disks.
func repeatsTurns(race recorder.Race) bool {
	return race.HasProductionServers && race.RankOrder != 0 && race.Preemption == 0
}

// listSkeletons returns those of the further ones of executions, if a race may refine them.
func listSkeletons(executions []*trace.Trace, queue recorder.RaceQueue) (skeletons []tracefile.Skeleton) {
	if !slices.ContainsFunc(queue.Races, repeatsTurns) {
		return nil
	}
	for _, recorded := range executions[1:] {
		order, err := trace.BuildOrder(recorded)
		if err != nil { // The job reports it.
			continue
		}
		if skeleton := tracefile.NewSkeleton(trace.Indexed{Trace: recorded, Order: order}); skeleton != nil {
			skeletons = append(skeletons, *skeleton)
		}
	}
	return skeletons
}

// isRefinement reports whether the job explores all crashes of recorded, the result of race, in another execution.
func (f RaceFacts) isRefinement(race recorder.Race, recorded *trace.Trace) bool {
	if !repeatsTurns(race) {
		return false
	}
	order, err := trace.BuildOrder(recorded)
	return err == nil && tracefile.RefinesAny(trace.Indexed{Trace: recorded, Order: order}, f.Skeletons)
}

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
		if facts.isRefinement(race, recorded.Trace) {
			continue
		}
		recorded.Trace.Execution.Index = 1 // An oracle then accepts that it lacks some marks.
		outcome.Storage = judge.judgeStorage(recorded.Trace)
		if outcome.Storage.HasLimit { // RacePlan reads no later outcome, and each could take as long.
			break
		}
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
