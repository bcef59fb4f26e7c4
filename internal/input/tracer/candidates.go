package tracer

import (
	"slices"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// listCandidates returns the indexes of the steps to hold first: those that a step of another task follows, unless all other
// tasks were seen to wait. A task that waits for a step also waits for those before it, so of consecutive writes only
// the last before another task's next sync, name change or mark is held. A task that only prints is left to
// listFurtherCandidates. isConcurrent is whether a step that matters had peers.
func listCandidates(steps []capture.Step) (candidates []int, isConcurrent bool) {
	// writers holds the last write of each task, and unordered its other steps, until another task follows them.
	writers, unordered := map[string]int{}, map[string][]int{}
	lastTask, hasConcurrentStart := "", false
	changesFiles := map[string]bool{}
	for _, step := range steps {
		changesFiles[step.Task] = changesFiles[step.Task] || step.Op != trace.Mark && step.Op != capture.StartOp
	}
	for index, step := range steps {
		if step.Op == capture.StartOp {
			hasConcurrentStart = hasConcurrentStart || step.HasPeers && step.ReadName == ""
			continue
		}
		if lastTask = step.Task; !step.HasSucceeded {
			continue
		}
		isConcurrent = isConcurrent || step.HasPeers || hasConcurrentStart
		for task := range unordered {
			if task != step.Task {
				candidates = append(candidates, unordered[task]...)
				delete(unordered, task)
			}
		}
		for task, writeIndex := range writers {
			if task != step.Task && step.Op != trace.Write {
				candidates = append(candidates, writeIndex)
				delete(writers, task)
			}
		}
		switch {
		case step.IsAwaited:
		case step.Op == trace.Write:
			writers[step.Task] = index
		case changesFiles[step.Task]:
			unordered[step.Task] = append(unordered[step.Task], index)
		}
	}
	for task, writeIndex := range writers {
		if task != lastTask {
			candidates = append(candidates, writeIndex)
		}
	}
	slices.Sort(candidates)
	return candidates, isConcurrent
}

// listFurtherCandidates returns the indexes of all steps that a later call could overtake, in any task, because a pool
// can give that call to another one. Of the consecutive writes or marks of a task it returns the last. It omits the marks
// of an MPI launcher, which belong to the ranks.
func listFurtherCandidates(steps []capture.Step) (candidates []int) {
	// nextCalls holds the next call of each task, and nextCall that of all tasks.
	nextCalls := map[string]*capture.Step{}
	var nextCall *capture.Step
	for index, step := range slices.Backward(steps) {
		if !step.HasSucceeded || step.ReadName != "" || step.IsLauncher && step.Op == trace.Mark {
			continue
		}
		isCandidate := !step.IsAwaited && nextCall != nil
		switch ownNext := nextCalls[step.Task]; {
		case !isCandidate:
		case step.Op == capture.StartOp:
			isCandidate = false
			for _, next := range nextCalls {
				if isCandidate = !next.DescendsFrom(step.Task); isCandidate {
					break
				}
			}
		case step.Op == trace.Write:
			isCandidate = ownNext == nil || ownNext.Op != trace.Write
		case step.Op == trace.Mark:
			isCandidate = ownNext != nextCall || ownNext.Op != trace.Mark
		}
		if isCandidate {
			candidates = append(candidates, index)
		}
		if step.Op != capture.StartOp {
			nextCall, nextCalls[step.Task] = &steps[index], &steps[index]
		}
	}
	slices.Reverse(candidates)
	return candidates
}

// isOrderedByBarriers reports whether MPI's barriers keep each step that could matter from running before log.Steps[index].
// Two syncs commute, and a read matters only beside a change.
func isOrderedByBarriers(log *capture.Log, index int) bool {
	step := log.Steps[index]
	return isSeparatedByBarriers(log, index, func(other capture.Step) bool {
		if other.Op == capture.StartOp {
			return other.ReadName != "" && isChange(step)
		}
		return (!other.IsPureSync || !step.IsPureSync) && (step.ReadName == "" || isChange(other))
	})
}

// hasOnlyDataRaces reports whether the barriers leave only reads, and for a write also writes, unordered with log.Steps[index].
func hasOnlyDataRaces(log *capture.Log, index int) bool {
	step := log.Steps[index]
	return isSeparatedByBarriers(log, index, func(other capture.Step) bool {
		return other.Op != capture.StartOp && (!other.IsPureSync || !step.IsPureSync) && (step.Op != trace.Write || other.Op != trace.Write)
	})
}

// isSeparatedByBarriers reports whether a barrier is between log.Steps[index] and each later step of another task that is relevant.
// A barrier orders only the threads that call it.
func isSeparatedByBarriers(log *capture.Log, index int, isRelevant func(other capture.Step) bool) bool {
	step := log.Steps[index]
	canBeReordered := func(other capture.Step) bool {
		return other.Task != step.Task && isRelevant(other) && (!other.IsLauncher || other.Op != trace.Mark) &&
			(other.Launcher != step.Launcher || !log.IsBarrierCaller[other.Task] || other.PassedBarrierCount <= step.EnteredBarrierCount)
	}
	return step.Launcher != "" && log.IsBarrierCaller[step.Task] && !slices.ContainsFunc(log.Steps[index:], canBeReordered)
}
