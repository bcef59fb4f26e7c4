package explain

import (
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// maximumSampleCount bounds the sampled whole images of one execution.
	maximumSampleCount = 16
	// checkerImageSize replaces Budget.ImageSize for the first execution of a checker program. It has maximumSampleCount up to about 32 MiB of data.
	checkerImageSize = maximumSampleCount << 14
	// projectionSampleCount is the number of states on which FindWrongProjection tests.
	projectionSampleCount = 10
)

// SamplePlan selects a part of the whole images of one execution.
type SamplePlan struct {
	Budget audit.Budget
	// Shard selects one of ShardCount parts, or all if that is 0.
	Shard, ShardCount int
	// OmitsInitial leaves out the result of SelectInitialSamples.
	OmitsInitial bool
}

// countPathSamples returns how many of sampleCount samples lie on the boundaries of classes that tasks ran in.
func countPathSamples(sampleCount int) int { return sampleCount / 4 }

// CountInitialSamples returns the largest length of the result of SelectInitialSamples.
func CountInitialSamples(budget audit.Budget) int {
	return budget.MinimumImageCount - countPathSamples(budget.MinimumImageCount)
}

// SelectInitialSamples returns the samples that every result of an exploration of graph gets.
func SelectInitialSamples(graph *persistence.Graph, budget audit.Budget) []persistence.Set {
	return slices.Collect(audit.NewSelector(graph).SelectWholeImages(CountInitialSamples(budget)))
}

// SelectSamples returns pairs that the audit replays as whole images. classes is the result of plan.Shard.
func SelectSamples(table *guard.Table, classes explore.Result, plan SamplePlan) []persistence.Set {
	graph, solver, shard, shardCount := table.GetGraph(), table.NewSolver(), plan.Shard, max(1, plan.ShardCount)
	minimumCount := plan.Budget.MinimumImageCount
	sampleCount := min(max(plan.Budget.ImageSize/(audit.MeasureImage(graph)+1), minimumCount), maximumSampleCount)
	// Only whole images test a checker program, and only they evaluate unexplored pairs.
	if graph.Trace.HasCheckerProgram() && graph.Trace.Execution.Index == 0 {
		sampleCount = min(max(checkerImageSize/(audit.MeasureImage(graph)+1), minimumCount), maximumSampleCount)
	}
	if slices.ContainsFunc(classes.Leaves, func(leaf explore.Leaf) bool { return leaf.Limit != nil }) {
		sampleCount = maximumSampleCount
	}
	pathSampleCount, first := countPathSamples(sampleCount), shard
	if plan.OmitsInitial {
		first += CountInitialSamples(plan.Budget)
	}
	var samples []persistence.Set
	if first < sampleCount-pathSampleCount {
		pairs := slices.Collect(audit.NewSelector(graph).SelectWholeImages(sampleCount - pathSampleCount))
		for index := first; index < len(pairs); index += shardCount {
			samples = append(samples, pairs[index])
		}
	}
	limit := len(samples) + (pathSampleCount+shard)/shardCount
	for _, index := range rand.New(rand.NewPCG(uint64(graph.GetNodeCount()), uint64(shard))).Perm(len(classes.SampledPaths)) {
		var cube guard.Cube
		if len(samples) >= limit || solver.Solve(classes.SampledPaths[index], solverStepBudget/100, &cube) != guard.Satisfiable {
			continue
		}
		crash := buildCrash(graph, cube)
		if !slices.ContainsFunc(samples, func(other persistence.Set) bool { return slices.Equal(other, crash) }) {
			samples = append(samples, crash)
		}
	}
	return append(samples, classes.SuspectPairs...)
}

// ListBoundarySamples returns each witness without its last node, which is just outside its class
// if the witness is minimal.
func (e *Explanation) ListBoundarySamples() []persistence.Set {
	var samples []persistence.Set
	for _, category := range e.Categories {
		if last := category.Witness.FindLast(); last >= 0 {
			sample := slices.Clone(category.Witness)
			sample.Remove(last)
			samples = append(samples, sample)
		}
	}
	return samples
}

// GetPrediction returns PredictVerdict with the witnesses of all findings.
func (e *Explanation) GetPrediction() audit.Prediction {
	prediction := audit.Prediction{PredictFailure: func(pair persistence.Set) bool { return e.table.Evaluate(e.failed, pair) }}
	for _, category := range e.Categories {
		if category.Finding != nil {
			prediction.FailingPairs = append(prediction.FailingPairs, category.Witness)
		}
	}
	return prediction
}

// FindWrongProjection returns a pair whose state Guards gives to a finding although none of its cuts fails, or the reverse.
// It returns nil if it finds none, and must precede AddWitnessFinding.
func (e *Explanation) FindWrongProjection(selector *audit.Selector) persistence.Set {
	prediction := e.GetPrediction()
	if len(prediction.FailingPairs) == 0 {
		return nil
	}
	solver := e.table.NewSolver()
	hasUncounted := slices.ContainsFunc(e.Categories, Category.isUncounted)
	for _, pair := range slices.AppendSeq(e.ListBoundarySamples(), selector.SelectPairs(projectionSampleCount, prediction)) {
		index := selector.FindCategory(e.Guards, pair)
		isCountedAsFailed := index < len(e.Categories) && e.Categories[index].Finding != nil
		isUncounted := hasUncounted && !isCountedAsFailed && index < len(e.Categories)
		if isCountedAsFailed == prediction.PredictFailure(pair) || isUncounted {
			continue
		}
		if !isCountedAsFailed || solver.Solve(e.restrictToState(selector, pair), solverStepBudget/100, nil) == guard.Unsatisfiable {
			return pair
		}
	}
	return nil
}

// restrictToState returns the failing cuts of the state of pair, as a formula over the events that the state leaves open.
func (e *Explanation) restrictToState(selector *audit.Selector, pair persistence.Set) guard.Guard {
	earliest, latest := selector.BuildExtremePairs(pair)
	return e.table.NewSubstitution(func(node persistence.Node) guard.Guard {
		switch {
		case earliest.Contains(node):
			return guard.True
		case latest.Contains(node):
			return e.table.NewLiteral(node)
		}
		return guard.False
	})(e.failed)
}
