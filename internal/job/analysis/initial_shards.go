package analysis

import (
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// A check that parses takes about 0.4 s for parsedNodesPerShard nodes. Each shard loads the whole trace, so more than
// parsingShardLimit gain little; see journal/check-cost.md.
const parsedNodesPerShard, parsingShardLimit = 14_000, 6

// countInitialShards spares an expensive check the run in which the target finds that it needs shards.
func countInitialShards(graph *persistence.Graph) int {
	rankCount := len(graph.Trace.Processes) - len(graph.Trace.Servers)
	shardCount := min(graph.GetNodeCount()/parsedNodesPerShard, rankCount, parsingShardLimit)
	if shardCount < 2 || !script.MayParseFiles(graph.Trace.Workload) {
		return 1
	}
	return shardCount
}
