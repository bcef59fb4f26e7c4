package analysis

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
)

// An execution whose audit.MeasureImage exceeds parallelImageSize takes about half a second in one unit.
const parallelImageSize = 45_000

// separateJoinWork is the work of an exploration from which another unit explains it, because each has a budget of its own.
const separateJoinWork explore.Work = 10_000_000_000

// shard is a fraction of an exploration: the numbers that are Index modulo Count.
type shard struct{ Index, Count int }

// wholeShard is all of an exploration.
var wholeShard = shard{Index: 0, Count: 1}

// getSubshard returns one of count shards that partition s.
func (s shard) getSubshard(index, count int) shard {
	return shard{Index: s.Index + index*s.Count, Count: s.Count * count}
}

func (u *classUnit) executeRoot() (job.Result, error) {
	if u.spec.Target.IsZero() && u.graph.Trace.HasCheckerProgram() {
		return u.joinShards(nil, tally.Precount{})
	}
	if stored, _, err := u.loadExploration(); err != nil {
		return job.Result{}, err
	} else if stored != nil {
		return u.startContinuation(stored)
	}
	var result job.Result
	if groups := u.listRankGroupUnits(); groups != nil {
		result.Children = groups
	} else if shardCount := countInitialShards(u.graph); shardCount > 1 || audit.MeasureImage(u.graph) > parallelImageSize {
		for index := range shardCount {
			result.Children = append(result.Children, shardKind.NewUnit(wholeShard.getSubshard(index, shardCount)))
		}
	} else if isPlanning(u.ctx) {
		return job.Result{}, errNeedsOwnUnit
	} else if explored, err := u.exploreShard(wholeShard); err != nil {
		return job.Result{}, err
	} else if len(explored.Exploration.Parts) == 0 && explored.Exploration.Work < separateJoinWork {
		return u.joinShards([]shardResult{explored}, tally.Precount{})
	} else if result, err = u.scheduleParts(explored, wholeShard); err != nil {
		return job.Result{}, err
	}
	result.Children = slices.Insert(result.Children, 0, u.listConcurrentUnits()...)
	result.Join = new(joinKind.NewUnit(struct{}{}))
	return result, nil
}

func (u *classUnit) executeShard(s shard) (job.Result, error) {
	u.hasReplaysUnit = true
	explored, err := u.exploreShard(s)
	if err != nil {
		return job.Result{}, err
	}
	return u.scheduleParts(explored, s)
}

func (u *classUnit) exploreShard(s shard) (shardResult, error) {
	_, runBudget, err := u.loadExploration()
	if err != nil {
		return shardResult{}, err
	}
	return u.exploreWithOptions(s, explore.Options{RunBudget: runBudget, Shard: s.Index, ShardCount: s.Count})
}

// exploreWithOptions runs one exploration in the target, with the share s of the audit.
func (u *classUnit) exploreWithOptions(s shard, request explore.Options) (shardResult, error) {
	client, err := u.startTarget(protocol.Explorer)
	if err != nil {
		return shardResult{}, err
	}
	budget := u.getAuditBudget()
	request.CrossCheckBudget = budget.CrossCheck / audit.Cost(min(s.Count, explore.CrossCheckShareCount))
	request.WorkBudget, request.IsOracleValid = explore.DefaultWorkBudget, u.spec.Options.SkipCounting
	exploration, err := client.Explore(request)
	if u.closeTarget(client); err != nil {
		return shardResult{}, err
	}
	u.summary.Statistics.RunCount += exploration.RunCount
	if len(exploration.Parts) > 0 && len(exploration.SuspectPairs) == 0 {
		return shardResult{Shard: s, Exploration: exploration}, nil // The parts replay the samples.
	}
	table, finished := guard.NewTable(u.graph), exploration
	finished.Parts = nil
	classes, err := explore.ImportShards(table, finished)
	if err != nil {
		return shardResult{}, &protocol.TargetError{Message: err.Error()}
	}
	plan := explain.SamplePlan{Budget: budget, Shard: s.Index, ShardCount: s.Count, OmitsInitial: u.hasReplaysUnit}
	samples, err := u.replaySamples(explain.SelectSamples(table, classes, plan))
	return shardResult{Shard: s, Exploration: exploration, Samples: samples}, err
}
