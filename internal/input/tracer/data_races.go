package tracer

import (
	"context"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// A write does not commute with another task's read or write: they may share bytes or an offset, and a journal keeps their order.
// Parallel programs have many such pairs, so these get the reruns that the other holds leave.

func isChange(step capture.Step) bool {
	return step.HasSucceeded && step.Op != capture.StartOp && step.Op != trace.Mark && !step.IsPureSync
}

// listWriteCandidates returns the indexes of the writes that a call of another task follows before the next one of their own.
func listWriteCandidates(steps []capture.Step) (candidates []int) {
	writeIndex := trace.None
	for index, step := range steps {
		if !step.HasSucceeded || step.Op == capture.StartOp && step.ReadName == "" {
			continue
		}
		if writeIndex != trace.None && steps[writeIndex].Task != step.Task {
			candidates, writeIndex = append(candidates, writeIndex), trace.None
		}
		if step.Op == trace.Write && !step.IsAwaited {
			writeIndex = index
		}
	}
	return candidates
}

// listReadCandidates returns the indexes of the reads whose results a later change of another task could alter. Of those that
// one task makes with one system call before such a change, it returns the first and the last.
func listReadCandidates(steps []capture.Step) (candidates []int) {
	type reader struct{ task, callName string }
	// pending holds the first and the last index of each reader of a path. descendants holds those paths by their ancestors.
	pending, descendants := map[string]map[reader][2]int{}, map[string][]string{}
	for index, step := range steps {
		if step.IsRead() && !step.IsAwaited {
			if pending[step.Path] == nil {
				pending[step.Path] = map[reader][2]int{}
				for ancestor := path.Dir(step.Path); len(ancestor) > 1; ancestor = path.Dir(ancestor) {
					descendants[ancestor] = append(descendants[ancestor], step.Path)
				}
			}
			key, firstIndex := reader{step.Task, step.ReadName}, index
			if indexes, isPending := pending[step.Path][key]; isPending {
				firstIndex = indexes[0]
			}
			pending[step.Path][key] = [2]int{firstIndex, index}
		}
		if !isChange(step) {
			continue
		}
		changedPaths := []string{step.Path}
		if step.Op != trace.Write && !step.Op.IsSync() {
			changedPaths = slices.Concat(descendants[step.Path], descendants[step.NewPath],
				[]string{step.Path, step.NewPath, path.Dir(step.Path), path.Dir(step.NewPath)})
		}
		for _, changedPath := range changedPaths {
			maps.DeleteFunc(pending[changedPath], func(key reader, indexes [2]int) bool {
				if key.task != step.Task {
					candidates = append(candidates, indexes[:]...)
				}
				return key.task != step.Task
			})
		}
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

// addDataRaces moves t.dataRaces to the candidates, and reports whether any is new.
func (t *orderingTest) addDataRaces() bool {
	previousCount := len(t.isCandidate)
	for _, index := range t.dataRaces {
		if !t.isCandidate[index] && !isOrderedByBarriers(t.baseline, index) {
			t.isCandidate[index], t.untested = true, append(t.untested, index)
		}
	}
	t.dataRaces = nil
	return len(t.isCandidate) > previousCount
}

// runDataRacePlans holds t.dataRaces, and the steps that those holds add.
func (t *orderingTest) runDataRacePlans(ctx context.Context) error {
	for t.addDataRaces() {
		for _, runStage := range []func(context.Context) error{
			t.runFurtherPlans, t.runDirectedPlans, t.repeatTimeoutPlans, t.runLongTimeoutPlans,
		} {
			if err := runStage(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
