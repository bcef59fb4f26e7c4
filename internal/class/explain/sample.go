package explain

import (
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

const (
	// spreadSampleCount crashes are spread evenly over the trace, and pathSampleCount lie on the
	// boundaries of classes that tasks ran in.
	spreadSampleCount = 8
	pathSampleCount   = 8
)

// SelectSamples returns one shard's part of the pairs that the audit replays. paths are the sampled
// paths of that shard. The pairs depend only on the trace and its classes, and start with the result for no paths.
func SelectSamples(table *guard.Table, paths []guard.Guard, shard, shardCount int) []persistence.Set {
	graph, solver := table.GetGraph(), table.NewSolver()
	random := rand.New(rand.NewPCG(uint64(graph.GetNodeCount()), uint64(shard)))
	var samples []persistence.Set
	addSample := func(cube guard.Cube) {
		crash := buildCrash(graph, cube)
		if !slices.ContainsFunc(samples, func(other persistence.Set) bool { return slices.Equal(other, crash) }) {
			samples = append(samples, crash)
		}
	}
	for stratum := shard; stratum < spreadSampleCount; stratum += shardCount {
		addSample(drawCrash(graph, random, stratum))
	}
	limit := len(samples) + (pathSampleCount+shardCount-1)/shardCount
	for _, index := range random.Perm(len(paths)) {
		var cube guard.Cube
		if len(samples) < limit && solver.Solve(paths[index], solverStepBudget/100, &cube) == guard.Satisfiable {
			addSample(cube)
		}
	}
	return samples
}

// ListBoundarySamples returns each witness without its last node, which is just outside its class
// if the witness is minimal.
func (e *Explanation) ListBoundarySamples() []persistence.Set {
	var samples []persistence.Set
	for _, category := range e.Categories {
		if nodes := slices.Collect(category.Witness.GetNodes()); len(nodes) > 0 {
			sample := slices.Clone(category.Witness)
			sample.Remove(nodes[len(nodes)-1])
			samples = append(samples, sample)
		}
	}
	return samples
}

// drawCrash returns a crash in one stratum of the trace, with from none to many random losses.
func drawCrash(graph *persistence.Graph, random *rand.Rand, stratum int) guard.Cube {
	eventCount := int32((float64(stratum) + random.Float64()) / spreadSampleCount * float64(len(graph.Trace.Events)+1))
	var cube guard.Cube
	var unforced []persistence.Node
	for event := range eventCount {
		cube.In = append(cube.In, graph.GetEventNode(event))
		for node, end := graph.GetPersistNodes(event); node < end; node++ {
			if forcing := graph.GetForcingEvent(node); forcing == trace.None || forcing >= eventCount {
				unforced = append(unforced, node)
			}
		}
	}
	lossCounts := [...]int{1, 3, len(unforced) / 4, 0}
	for range min(len(unforced), lossCounts[stratum%len(lossCounts)]) {
		cube.Out = append(cube.Out, unforced[random.IntN(len(unforced))])
	}
	return cube
}
