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

const (
	// An execution whose audit.MeasureImage exceeds parallelImageSize takes about half a second in one unit.
	parallelImageSize = 45_000
	// initialShardLimit is the largest number of shards of which each may ask for more.
	initialShardLimit = 8
	// maximumShardCount limits the shards that a target may ask for because its check is expensive.
	maximumShardCount = 64
)

// shard is the part of an exploration whose hashes are Index modulo Count.
type shard struct{ Index, Count int }

// splitShard returns the units that partition s.
func (s shard) splitShard(partCount int) (units []job.Unit) {
	for part := range partCount {
		units = append(units, shardKind.NewUnit(shard{Index: s.Index + part*s.Count, Count: s.Count * partCount}))
	}
	return units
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
	whole, partCount := shard{Index: 0, Count: 1}, countInitialShards(u.graph)
	if partCount == 1 && audit.MeasureImage(u.graph) <= parallelImageSize {
		explored, err := u.exploreShard(whole)
		if err != nil {
			return job.Result{}, err
		}
		if partCount = explored.Exploration.Split; partCount == 0 {
			return u.joinShards([]shardResult{explored}, tally.Precount{})
		}
	}
	children := slices.Insert(whole.splitShard(partCount), 0, totalKind.NewUnit(struct{}{}), replaysKind.NewUnit(struct{}{}))
	return job.Result{Children: children, Join: new(joinKind.NewUnit(struct{}{}))}, nil
}

func (u *classUnit) executeShard(s shard) (job.Result, error) {
	u.hasReplaysUnit = true
	explored, err := u.exploreShard(s)
	if partCount := explored.Exploration.Split; err != nil || partCount > 0 {
		return job.Result{Children: s.splitShard(partCount)}, err
	}
	return u.storeOutput(explored)
}

func (u *classUnit) exploreShard(s shard) (shardResult, error) {
	_, runBudget, err := u.loadExploration()
	if err != nil {
		return shardResult{}, err
	}
	request := explore.Options{RunBudget: runBudget, Shard: s.Index, ShardCount: s.Count}
	request.IsOracleValid = u.spec.Options.SkipCounting
	if s.Count <= initialShardLimit {
		request.MaximumSplit = maximumShardCount / s.Count
	}
	return u.exploreWithOptions(s, request)
}

func (u *classUnit) exploreWithOptions(s shard, request explore.Options) (shardResult, error) {
	client, err := u.startTarget(protocol.Explorer)
	if err != nil {
		return shardResult{}, err
	}
	budget := audit.GetBudget(u.spec.Execution)
	request.CrossCheckBudget = budget.CrossCheck / audit.Cost(min(s.Count, initialShardLimit))
	exploration, err := client.Explore(request)
	if s.Count == 1 && exploration.Split == 0 {
		client.PreventReuse()
	}
	if u.closeTarget(client); err != nil {
		return shardResult{}, err
	}
	u.summary.Statistics.RunCount += exploration.RunCount
	if exploration.Split > 1 && exploration.Split <= request.MaximumSplit {
		return shardResult{Exploration: exploration}, nil
	}
	table := guard.NewTable(u.graph)
	classes, err := explore.ImportShards(table, exploration)
	if err != nil {
		return shardResult{}, &protocol.TargetError{Message: err.Error()}
	}
	plan := explain.SamplePlan{Budget: budget, Shard: s.Index, ShardCount: s.Count, OmitsInitial: u.hasReplaysUnit}
	samples, err := u.replaySamples(explain.SelectSamples(table, classes, plan))
	return shardResult{Shard: s, Exploration: exploration, Samples: samples}, err
}
