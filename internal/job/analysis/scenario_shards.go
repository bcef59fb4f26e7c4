package analysis

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
)

// scenarioShardKind runs the built-in scenarios on one shard of their representatives.
const scenarioShardKind job.Kind[int] = "scenario-shard"

// The scenarios of an image whose audit.MeasureImage is scenarioShardSize take about 0.4 s.
const scenarioShardSize, maximumScenarioShardCount = 35_000, 8

// countScenarioShards returns 0 if the unit that searches the life cycle runs the scenarios itself.
func (u *classUnit) countScenarioShards() int {
	count := min(audit.MeasureImage(u.graph)/scenarioShardSize, maximumScenarioShardCount)
	if t := u.graph.Trace; t.Execution.Index > 0 || t.Target == "" || count < 2 {
		return 0
	}
	return count
}

func (u *classUnit) executeScenarioShard(index int) (job.Result, error) {
	if err := u.startAuditor(); err != nil {
		return job.Result{}, err
	}
	searched, err := u.sendLifecycleRequest(protocol.LifecycleRequest{
		RunBudget: u.spec.Options.RunBudget, DefersClassSearch: true, Shard: index, ShardCount: u.countScenarioShards(),
	})
	if isTargetError(err) { // The join repeats the search.
		searched = protocol.LifecycleResult{}
	} else if err != nil {
		return job.Result{}, err
	}
	return u.storeOutput(shardResult{Shard: shard{Index: -1}, ScenarioProgress: &searched.Progress})
}

// addScenarioShards adds each ScenarioProgress in results to their PassingLifecycle, or removes that unless all have passed.
func addScenarioShards(results []shardResult) {
	index := slices.IndexFunc(results, func(result shardResult) bool { return result.PassingLifecycle != nil })
	addCoverage := func(entries *[]report.CoverageEntry, added []report.CoverageEntry) {
		var summary report.Summary
		summary.AddCoverage(slices.Concat(*entries, added)...)
		*entries = summary.Coverage
	}
	for _, result := range results {
		progress := result.ScenarioProgress
		if index < 0 || progress == nil {
			continue
		}
		merged := results[index].PassingLifecycle
		if !progress.HasPassedScenarios {
			results[index].PassingLifecycle = nil
			return
		}
		merged.RunCount, merged.Progress.RunCount = merged.RunCount+progress.RunCount, merged.Progress.RunCount+progress.RunCount
		addCoverage(&merged.Coverage, progress.Coverage)
		addCoverage(&merged.Progress.Coverage, progress.Coverage)
	}
}
