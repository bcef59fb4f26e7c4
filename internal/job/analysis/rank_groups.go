package analysis

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// rankGroupKind explores the restart and the check of some ranks, or without ranks all other phases. A restart is one task,
// which every shard would repeat for all ranks.
const rankGroupKind job.Kind[rankGroup] = "ranks"

type rankGroup struct {
	Shard shard
	Ranks []int
}

// rankGroupSize is the minGroupSize of ownership.GroupRanks that takes about 0.3 s.
const rankGroupSize = 6000

// listRankGroups returns nil unless the execution is large enough for several groups.
func (u *classUnit) listRankGroups() [][]int {
	t := u.graph.Trace
	if _, mayRunByRank := script.DescribeRestart(t.Workload); !mayRunByRank || u.spec.Target.IsZero() || t.HasCheckerProgram() {
		return nil
	}
	return ownership.GroupRanks(t, rankGroupSize)
}

// A restart and a check that parse an image of costlyRestartSize take about half a second.
const costlyRestartSize = 10_000

func isRestartCostly(graph *persistence.Graph) bool {
	return audit.MeasureImage(graph) > costlyRestartSize && script.MayParseFiles(graph.Trace.Workload)
}

// listRankGroupUnits returns the units that replace the shards, or nil.
func (u *classUnit) listRankGroupUnits() (units []job.Unit) {
	groups := u.listRankGroups()
	if groups == nil {
		if hasRestart, _ := script.DescribeRestart(u.graph.Trace.Workload); hasRestart && isRestartCostly(u.graph) {
			return []job.Unit{shardKind.NewUnit(wholeShard)} // The search for second crashes starts beside it.
		}
		return nil
	}
	for index, ranks := range slices.Insert(groups, 0, nil) {
		units = append(units, rankGroupKind.NewUnit(rankGroup{wholeShard.getSubshard(index, len(groups)+1), ranks}))
	}
	return units
}

func (u *classUnit) executeRankGroup(group rankGroup) (job.Result, error) {
	_, runBudget, err := u.loadExploration()
	if err != nil {
		return job.Result{}, err
	}
	u.hasReplaysUnit = true
	options := explore.Options{RunBudget: runBudget, Ranks: group.Ranks, OmitsRankGroups: len(group.Ranks) == 0}
	explored, err := u.exploreWithOptions(group.Shard, options)
	if err != nil {
		return job.Result{}, err
	}
	return u.scheduleParts(explored, group.Shard)
}

func hasDependentRanks(explored shardResult) bool { return explored.Exploration.HasDependentRanks }

// repeatWithoutRankGroups returns the result that explores the whole program, and joins it with what does not come from the groups.
func (u *classUnit) repeatWithoutRankGroups(results []shardResult, precount tally.Precount) (job.Result, error) {
	kept := shardResult{Shard: shard{Index: -1}}
	for _, explored := range results {
		kept.Samples, kept.PassingLifecycle = append(kept.Samples, explored.Samples...), cmp.Or(kept.PassingLifecycle, explored.PassingLifecycle)
	}
	kept.PassingLifecycle = cmp.Or(kept.PassingLifecycle, &protocol.LifecycleResult{IsDeferred: true})
	kept.PassingLifecycle.Progress.HasDependentRanks = true
	var hashes []digest.Hash
	for _, output := range []shardResult{kept, {Precount: &precount}} {
		stored, err := u.storeOutput(output)
		if err != nil {
			return job.Result{}, err
		}
		hashes = append(hashes, stored.Outputs...)
	}
	return job.Result{Children: []job.Unit{shardKind.NewUnit(wholeShard)}, Join: new(joinKind.NewUnit(struct{}{}, hashes...))}, nil
}
