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

// listReadCandidates returns the indexes of the first and the last read in each group of listReadGroups that another task's change ends.
func listReadCandidates(steps []capture.Step) (candidates []int) {
	for _, group := range listReadGroups(steps, isOtherTask) {
		candidates = append(candidates, group[0], group[len(group)-1])
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

func isOtherTask(read, change capture.Step) bool { return read.Task != change.Task }

// listReadGroups returns the indexes of the reads whose results a later change could alter, if canOvertake accepts it. A group has
// those that one task makes of one path with one system call before that change.
func listReadGroups(steps []capture.Step, canOvertake func(read, change capture.Step) bool) (groups [][]int) {
	type reader struct{ task, callName string }
	// pending holds the indexes of each reader of a path. descendants holds those paths by their ancestors.
	pending, descendants := map[string]map[reader][]int{}, map[string][]string{}
	// linkPaths holds the paths by which each file has been read.
	linkPaths := map[capture.FileKey][]string{}
	for index, step := range steps {
		if step.IsRead() && !step.IsAwaited {
			if step.File != (capture.FileKey{}) && !slices.Contains(linkPaths[step.File], step.Path) {
				linkPaths[step.File] = append(linkPaths[step.File], step.Path)
			}
			if pending[step.Path] == nil {
				pending[step.Path] = map[reader][]int{}
				for ancestor := path.Dir(step.Path); len(ancestor) > 1; ancestor = path.Dir(ancestor) {
					descendants[ancestor] = append(descendants[ancestor], step.Path)
				}
			}
			key := reader{step.Task, step.ReadName}
			pending[step.Path][key] = append(pending[step.Path][key], index)
		}
		if !isChange(step) {
			continue
		}
		changedPaths := []string{step.Path}
		if step.Op != trace.Write && !step.Op.IsSync() {
			changedPaths = slices.Concat(descendants[step.Path], descendants[step.NewPath],
				[]string{step.Path, step.NewPath, path.Dir(step.Path), path.Dir(step.NewPath)})
		}
		for _, changedPath := range append(changedPaths, linkPaths[step.File]...) {
			maps.DeleteFunc(pending[changedPath], func(_ reader, indexes []int) bool {
				isComplete := canOvertake(steps[indexes[len(indexes)-1]], step)
				if isComplete {
					groups = append(groups, indexes)
				}
				return isComplete
			})
		}
	}
	return groups
}

func (t *orderingTest) addFurtherReads() { t.dataRaces = append(t.dataRaces, t.listFurtherReads()...) }

// listFurtherReads returns the last read before a change of the same task, which a pool can give to another one. It also
// returns up to maxInnerReadCount of the reads before an overtaken one, because the other task may not wait for these either.
func (t *orderingTest) listFurtherReads() (reads []int) {
	const maxInnerReadCount = 6
	poolGroups := listReadGroups(t.baseline.Steps, func(read, change capture.Step) bool { return read.Task == change.Task && read.MayBelongToPool() })
	for _, group := range slices.Concat(poolGroups, listReadGroups(t.baseline.Steps, isOtherTask)) {
		last := len(group) - 1
		if reads = append(reads, group[last]); !t.isOvertaken[group[last]] {
			continue
		}
		// The inner positions range from 1 to last-1.
		innerCount := min(last-1, maxInnerReadCount)
		for position := range innerCount {
			reads = append(reads, group[1+position*(last-2)/max(innerCount-1, 1)])
		}
		reads = append(reads, group[0])
	}
	return reads
}

// runFurtherReadPlans holds the reads of addFurtherReads. The second round has those before the ones that the first has added.
func (t *orderingTest) runFurtherReadPlans(ctx context.Context) error {
	for range 2 {
		t.addFurtherReads()
		if err := t.runDataRacePlans(ctx); err != nil {
			return err
		}
	}
	return nil
}

// addDataRaces moves t.dataRaces to the candidates, and reports whether any is new.
func (t *orderingTest) addDataRaces() bool {
	previousCount := len(t.isCandidate)
	for _, index := range t.dataRaces {
		if !t.isCandidate[index] && !t.isDropped[index] && !isOrderedByBarriers(t.baseline, index) {
			t.isCandidate[index], t.untested = true, append(t.untested, index)
		}
	}
	t.dataRaces = nil
	t.applyBriefHolds()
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
