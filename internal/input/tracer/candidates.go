package tracer

import (
	"slices"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// listCandidates returns the indexes of the steps to hold: those that a step of another task follows, unless all other
// tasks were seen to wait. A task that waits for a step also waits for those before it, so of consecutive writes only
// the last before another task's next sync, name change or mark is held. A task that only prints is never held,
// because it may be forwarding the lines of another. isConcurrent is whether a step that another task follows had peers.
func listCandidates(steps []capture.Step) (candidates []int, isConcurrent bool) {
	// writers holds the last write of each task, and unordered its other steps, until another task follows them.
	writers, unordered, hasPeers := map[string]int{}, map[string][]int{}, map[string]bool{}
	changesFiles := map[string]bool{}
	for _, step := range steps {
		changesFiles[step.Task] = changesFiles[step.Task] || step.Op != trace.Mark
	}
	for index, step := range steps {
		if !step.HasSucceeded {
			continue
		}
		for task := range hasPeers {
			if task != step.Task {
				candidates, isConcurrent = append(candidates, unordered[task]...), isConcurrent || hasPeers[task]
				delete(unordered, task)
				delete(hasPeers, task)
			}
		}
		for task, writeIndex := range writers {
			if task != step.Task && step.Op != trace.Write {
				candidates = append(candidates, writeIndex)
				delete(writers, task)
			}
		}
		switch hasPeers[step.Task] = hasPeers[step.Task] || step.HasPeers; {
		case step.IsAwaited:
		case step.Op == trace.Write:
			writers[step.Task] = index
		case changesFiles[step.Task]:
			unordered[step.Task] = append(unordered[step.Task], index)
		}
	}
	for task, writeIndex := range writers {
		if task != steps[len(steps)-1].Task {
			candidates = append(candidates, writeIndex)
		}
	}
	slices.Sort(candidates)
	return candidates, isConcurrent
}

// isOrderedByBarriers reports whether MPI's barriers keep each step that could matter from running before log.Steps[index].
// Two syncs commute, and writes are not held for other writes.
func isOrderedByBarriers(log *capture.Log, index int) bool {
	step := log.Steps[index]
	canBeReordered := func(other capture.Step) bool {
		commutes := other.IsPureSync && step.IsPureSync || step.Op == trace.Write && other.Op == trace.Write
		return other.Task != step.Task && !commutes && (!other.IsLauncher || other.Op != trace.Mark) &&
			(other.Launcher != step.Launcher || other.PassedBarrierCount <= step.EnteredBarrierCount)
	}
	return step.Launcher != "" && !slices.ContainsFunc(log.Steps[index:], canBeReordered) && !slices.ContainsFunc(log.RankOutputs, canBeReordered)
}
