package explore

import (
	"github.com/zeebo/xxh3"
)

// An exploration is divided into shards by work that nothing else depends on: the indexes of a
// ForEach, and the spawned tasks of an independent phase. Every shard repeats the rest. Ownership
// depends on keys and indexes alone, never on what a shard has pruned or given up.

const (
	// blockCount is the number of ranges into which the indexes of one ForEach are divided.
	blockCount = 128
	// shardCost is the explorer.cost that takes about 0.4 s. inputCost is what each element of explorer.lazyInputs adds to it.
	shardCost, inputCost = 100_000, 2
)

// planSplit returns the number of shards that the current round calls for, or 0 to continue, after
// doneCount of its taskCount tasks. startCost is getTotalCost before the first.
func (x *explorer) planSplit(startCost int64, doneCount, taskCount int) int {
	cost := x.getTotalCost() - startCost
	if x.options.MaximumSplit <= 1 || cost < shardCost/4 || !x.getPhase().IsIndependent {
		return 0
	}
	remainingCost := cost * int64(taskCount-doneCount) / int64(doneCount)
	// Every part loads the trace again, which takes about as long as the earlier phases, and the finished tasks run again.
	partCount := min((cost+remainingCost)/max(shardCost, startCost), int64(min(taskCount, x.options.MaximumSplit)))
	if partCount < 2 || remainingCost < shardCost/2+startCost+(cost+remainingCost)/partCount {
		return 0
	}
	return int(partCount)
}

func (x *explorer) getTotalCost() int64 { return x.cost + inputCost*int64(len(x.lazyInputs)) }

// listOwnedKeys returns the keys of the current phase that the shard runs.
func (x *explorer) listOwnedKeys() (keys []string) {
	phase := x.getPhase()
	if !phase.HasExclusiveKeys || x.options.ShardCount <= 1 {
		return phase.Keys
	}
	for index := x.options.Shard; index < len(phase.Keys); index += x.options.ShardCount {
		keys = append(keys, phase.Keys[index])
	}
	return keys
}

// ownsTask reports whether the shard keeps a task that the current one spawns, and whether it is
// then the only shard to run it on the current task's behalf.
func (x *explorer) ownsTask(s spawn) (isOwned, isExclusive bool) {
	// Each shard may leave other crashes to a fallback, and so runs its own.
	isFallback := s.phaseIndex == x.rules.PhaseIndex && x.hashTask(s.key) == x.taskHash
	if x.isExclusive || x.options.ShardCount <= 1 || !x.phases[s.phaseIndex].IsIndependent || isFallback {
		return true, x.isExclusive
	}
	return x.ownsHash(xxh3.HashString(s.key)), true
}

// ownsIndex reports whether the shard explores one of count indexes of a ForEach in the current task.
func (x *explorer) ownsIndex(index, count int) bool {
	if x.isIndexFinished(index) {
		return false
	}
	if x.isExclusive || x.options.ShardCount <= 1 {
		return true
	}
	blockSize := max(1, count/blockCount)
	return x.ownsHash(x.taskHash>>1 + uint64(index/blockSize))
}

func (x *explorer) ownsHash(hash uint64) bool {
	return hash%uint64(x.options.ShardCount) == uint64(x.options.Shard)
}
