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
