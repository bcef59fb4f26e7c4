package analysis

import (
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// replaysKind does, beside the shards, the work on whole images that does not depend on the classes.
	replaysKind job.Kind[struct{}] = "replays"
	// If those are costly, sampleKind replays the initial sample with the given index, and scenariosKind searches the life cycle.
	sampleKind    job.Kind[int]      = "sample"
	scenariosKind job.Kind[struct{}] = "scenarios"
)

// One whole image of costlyImageSize takes about 0.15 s. It is a variable so that a test can lower it.
var costlyImageSize = 150_000

// A check that parses its files takes parsingCostFactor times as long.
const parsingCostFactor = 5

// hasCostlyReplays reports whether a whole image of graph takes longer than the start of another unit.
func hasCostlyReplays(graph *persistence.Graph) bool {
	size := audit.MeasureImage(graph)
	return size > costlyImageSize || size*parsingCostFactor > costlyImageSize && script.MayParseFiles(graph.Trace.Workload)
}

// Below costlyTotalRankCount, the total takes less time than the start of a unit.
const costlyTotalRankCount = 24

// listConcurrentUnits returns the units that run beside the shards of a large execution.
func (u *classUnit) listConcurrentUnits() (units []job.Unit) {
	if t := u.graph.Trace; !u.spec.Options.SkipCounting && len(t.Processes)-len(t.Servers) >= costlyTotalRankCount {
		units = append(units, totalKind.NewUnit(struct{}{}))
	}
	for index := range u.countScenarioShards() {
		units = append(units, scenarioShardKind.NewUnit(index))
	}
	if !hasCostlyReplays(u.graph) {
		return append(units, replaysKind.NewUnit(struct{}{}))
	}
	for index := range explain.CountInitialSamples(u.getAuditBudget()) {
		units = append(units, sampleKind.NewUnit(index))
	}
	return append(units, scenariosKind.NewUnit(struct{}{}))
}

func (u *classUnit) executeSample(index int) (job.Result, error) {
	pairs := explain.SelectInitialSamples(u.graph, u.getAuditBudget())
	samples, err := u.replaySamples(pairs[min(index, len(pairs)):min(index+1, len(pairs))])
	if err != nil {
		return job.Result{}, err
	}
	return u.storeOutput(shardResult{Shard: shard{Index: index - len(pairs) - 1}, Samples: samples})
}

func (u *classUnit) executeScenarios(struct{}) (job.Result, error) {
	return u.searchPassingLifecycle(nil)
}

// executeReplays replays the initial samples, and searches the life cycle as if all first crashes passed. If they do, the join
// needs no target.
func (u *classUnit) executeReplays(struct{}) (job.Result, error) {
	samples, err := u.replaySamples(explain.SelectInitialSamples(u.graph, u.getAuditBudget()))
	if err != nil {
		return job.Result{}, err
	}
	return u.searchPassingLifecycle(samples)
}

// searchPassingLifecycle outputs samples, with the result of the search unless one of them does not pass.
func (u *classUnit) searchPassingLifecycle(samples []sample) (job.Result, error) {
	output := shardResult{Shard: shard{Index: -1}, Samples: samples}
	if slices.ContainsFunc(samples, func(s sample) bool { return len(s.Verdict.Failures)+len(s.Verdict.Limits) > 0 }) {
		return u.storeOutput(output)
	}
	if err := u.startAuditor(); err != nil {
		return job.Result{}, err
	}
	request := protocol.LifecycleRequest{RunBudget: u.spec.Options.RunBudget, MaySplit: true, DefersClassSearch: u.listRankGroups() != nil}
	request.Progress.HasPassedScenarios = u.countScenarioShards() > 0 // Otherwise addScenarioShards discards the result.
	searched, err := u.sendLifecycleRequest(request)
	// After an error of the target, the join repeats as much of the search as its findings leave.
	if _, isTargetError := errors.AsType[*protocol.TargetError](err); err != nil && !isTargetError {
		return job.Result{}, err
	}
	if err == nil {
		output.PassingLifecycle = &searched
	}
	return u.storeOutput(output)
}
