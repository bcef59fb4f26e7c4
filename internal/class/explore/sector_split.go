package explore

const (
	// splitSampleCount is the number of elements from which planSectorSplit extrapolates.
	splitSampleCount = 4096
	// exploredElementsPerShard take about half a second without a template. A sector that follows one costs no more than loading
	// its data, which every shard repeats.
	exploredElementsPerShard = 50_000
	// sectorShardLimit bounds the shards that load the same trace.
	sectorShardLimit = 8
)

// planSectorSplit follows the computation of an element. It sets Result.Split if the first elements predict that too many
// sectors follow no template.
func (x *explorer) planSectorSplit(isDerived bool) {
	counts := &x.queries.templates
	if counts.elementCount++; !isDerived {
		counts.exploredCount++
	}
	if counts.elementCount != splitSampleCount || x.options.ShardCount > 1 {
		return
	}
	// Nearly every chain of a large graph is the writes of one sector.
	expectedCount := x.table.GetGraph().GetChainCount() * counts.exploredCount / splitSampleCount
	if shardCount := min(expectedCount/exploredElementsPerShard+1, sectorShardLimit, x.options.MaximumSplit); shardCount > 1 {
		x.result.Split = shardCount
	}
}

func (x *explorer) getCostWithSolver() int64 {
	return x.cost + x.table.GetSolverStepCount()/solverStepsPerCost
}

// planLoopSplit follows doneCount of the count indexes of a ForEach. It sets Result.Split if they predict the cost of several
// shards, as the sectors of a file with a long history do. startCost is getCostWithSolver before the first.
func (x *explorer) planLoopSplit(startCost int64, doneCount, count int) {
	cost := x.getCostWithSolver() - startCost
	if cost < shardCost/4 || x.options.ShardCount > 1 || x.result.Split != 0 {
		return
	}
	// Every shard loads the trace, and repeats the earlier tasks.
	repeatedCost := startCost + int64(x.table.GetGraph().GetNodeCount())/4
	remainingCost := cost * int64(count-doneCount) / int64(doneCount)
	if shardCount := min(int(remainingCost/(2*max(shardCost, repeatedCost))), sectorShardLimit, x.options.MaximumSplit); shardCount > 2 {
		x.result.Split = shardCount
	}
}
