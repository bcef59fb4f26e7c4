package explore

import "github.com/zeebo/xxh3"

// Shards divide an exploration before it starts. They share the tasks with which each independent phase begins, and shard 0
// has the other phases. Ownership depends on keys alone, never on what a shard has pruned or abandoned.

// listOwnedKeys returns the keys of the current phase that this exploration runs.
func (x *explorer) listOwnedKeys() (keys []string) {
	phase := x.getPhase()
	switch {
	case phase.IsIndependent && x.options.Part.omitsPhase(x.rules.PhaseIndex):
		return nil
	case !phase.IsIndependent || x.options.ShardCount <= 1:
		return phase.Keys
	}
	for index := x.options.Shard; index < len(phase.Keys); index += x.options.ShardCount {
		keys = append(keys, phase.Keys[index])
	}
	return keys
}

// ownsTask reports whether this exploration runs a task that the current one spawns.
func (x *explorer) ownsTask(s spawn) bool {
	if x.rules.IsIndependent || !x.phases[s.phaseIndex].IsIndependent {
		return true
	}
	return !x.options.Part.omitsPhase(s.phaseIndex) &&
		xxh3.HashString(s.key)%uint64(max(1, x.options.ShardCount)) == uint64(x.options.Shard)
}

// isRepeatingPhase reports whether another exploration evaluates the current task, which runs here only for its writes and spawns.
func (x *explorer) isRepeatingPhase() bool {
	return !x.rules.IsIndependent && x.task.assigned == nil && (x.options.Shard > 0 || x.options.Part.omitsPhase(x.rules.PhaseIndex))
}
