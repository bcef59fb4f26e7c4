package analysis

import (
	"cmp"
	"fmt"
	"math"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
)

// A unit of a continuation explores for sliceRunBudget runs, and divides only what then remains. So the number of
// units follows the work, and not the budget.
const (
	sliceRunBudget = explore.DefaultRunBudget
	// partFanOut is the largest number of parts into which a unit divides one origin.
	partFanOut = 16
	// imbalanceFactor is how much larger than the mean of its origin a part may be.
	imbalanceFactor = 8
)

// partRange holds the parts of a plan from First to before End.
type partRange struct {
	First, End int
	Shard      shard
	// RunBudget is that of each part and its descendants.
	RunBudget int64
}

// startContinuation divides a class at once only if it has exhausted a whole slice already.
func (u *classUnit) startContinuation(stored *storedExploration) (job.Result, error) {
	runBudget, partCount, rangeCount := cmp.Or(u.spec.Options.RunBudget, explore.DefaultRunBudget), 1, partFanOut
	if runBudget > sliceRunBudget {
		runBudget = imbalanceFactor * min(runBudget, math.MaxInt64/imbalanceFactor)
	}
	if stored.InitialBudget >= sliceRunBudget {
		partCount = partFanOut / 2
	}
	if partCount > 1 || u.spec.EngineVersion == "" { // The target of an earlier release explores one origin at a time.
		rangeCount = math.MaxInt32
	}
	stored.Classes.Shard = shard{0, 1}
	result, err := u.divideRemainder(stored.Classes, runBudget, partCount, rangeCount)
	result.Children, result.Join = append(result.Children, totalKind.NewUnit(struct{}{})), new(joinKind.NewUnit(struct{}{}))
	return result, err
}

// divideRemainder outputs the final classes of explored. It divides each origin of the others, with its runBudget, into at
// most partCount parts, and returns those in about rangeCount units.
func (u *classUnit) divideRemainder(explored shardResult, runBudget int64, partCount, rangeCount int) (job.Result, error) {
	table := guard.NewTable(u.graph)
	classes, err := explore.ImportShards(table, explored.Exploration)
	if err != nil {
		return job.Result{}, &protocol.TargetError{Message: err.Error()}
	}
	plan, final := explore.PlanContinuation(table, classes, partCount)
	if len(plan.Origins) == 0 {
		return u.storeOutput(explored)
	}
	planHash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(plan))
	if err != nil {
		return job.Result{}, err
	}
	var ranges []partRange
	for index, origin := range plan.Origins {
		if index%((len(plan.Origins)-1)/rangeCount+1) == 0 || origin.PhaseIndex != plan.Origins[index-1].PhaseIndex {
			ranges = append(ranges, partRange{First: index, RunBudget: max(1, runBudget/int64(plan.CountSiblings(index)))})
		}
		ranges[len(ranges)-1].End = index + 1
	}
	whole := explored.Shard
	explored.Shard.Count, explored.Exploration = whole.Count*(len(ranges)+1), final.Export(table)
	result, err := u.storeOutput(explored)
	for index, parts := range ranges {
		parts.Shard = shard{whole.Index + (index+1)*whole.Count, explored.Shard.Count}
		result.Children = append(result.Children, partsKind.NewUnit(parts, planHash))
	}
	return result, err
}

func (u *classUnit) readPlan() (plan explore.Plan, err error) {
	data, err := job.ReadBlob(u.ctx, u.environment, u.blobs[0])
	if err != nil {
		return plan, err
	}
	if err := codec.Unmarshal(data, &plan); err != nil {
		return plan, fmt.Errorf("decode the plan in blob %s: %w", u.blobs[0], err)
	}
	return plan, nil
}

func (u *classUnit) executeParts(parts partRange) (job.Result, error) {
	plan, err := u.readPlan()
	if err != nil {
		return job.Result{}, err
	}
	runBudget, partCount := parts.RunBudget, int(min(partFanOut, parts.RunBudget/sliceRunBudget-1))
	if partCount > 1 {
		runBudget = sliceRunBudget
	}
	explored, err := u.exploreWithOptions(parts.Shard, plan.GetOptions(parts.First, parts.End, runBudget))
	switch {
	case err != nil:
		return job.Result{}, err
	case partCount > 1:
		return u.divideRemainder(explored, parts.RunBudget-runBudget, partCount, math.MaxInt32)
	}
	return u.storeOutput(explored)
}

func (u *classUnit) executeVersion3Part(index int) (job.Result, error) {
	plan, err := u.readPlan()
	if err != nil {
		return job.Result{}, err
	}
	runBudget := cmp.Or(u.spec.Options.RunBudget, explore.DefaultRunBudget) / int64(max(1, plan.CountSiblings(index)/imbalanceFactor))
	return u.executeParts(partRange{index, index + 1, shard{index + 1, len(plan.Origins) + 1}, max(1, runBudget)})
}
