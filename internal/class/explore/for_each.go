package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/sdk/task"
)

// ForEach explores the indexes in the first run that reaches it. They cannot affect the caller, so
// the runs that share its prefix skip them.
func (x *explorer) ForEach(count int, check func(task.Context, int) error) {
	x.rules.CheckForEach()
	x.engine.RecordCall(uint64(count))
	isNew := x.beginEffect() && !x.isRepeatingPhase()
	if x.outermostIndex != noIndex {
		if isNew {
			x.exploreIndexes(0, count, count, check)
		}
		return
	}
	x.loopEffect = len(x.scope.effectDepths) - 1
	first, end, assigned := 0, count, x.task.assigned
	isSelected := assigned.isLoop() && assigned.FinishedEffectCount == x.loopEffect
	if isSelected {
		first, end = assigned.FirstIndex, min(count, assigned.EndIndex)
	}
	if startWork := x.getWork(); isNew {
		x.exploreIndexes(first, end, count, check)
		if !x.rules.IsIndependent {
			x.repeatedWork -= x.getWork() - startWork
		}
	}
	if isSelected {
		panic(errRunComplete)
	}
}

// deferIndexes follows the index before first, of the outermost loop. It reports whether it has left those up to end to parts.
func (x *explorer) deferIndexes(f *forecast, first, end int) bool {
	f.remainingCount = end - first
	indexWork := x.finishElement(f)
	// A task may call many short loops, and their number is unknown.
	all := &x.taskForecast
	if all.doneCount++; indexWork == 0 && x.mayDefer() && x.getWork()-all.startWork > 2*x.getPartWork()+x.getSetupWork() {
		indexWork = (x.getWork()-all.startWork)/Work(all.doneCount) + 1
	}
	if indexWork == 0 || f.remainingCount == 1 && len(x.deferred) == 0 {
		return false
	}
	sharedWork, isDivisible := x.estimateSharedWork(f)
	if !isDivisible {
		return false
	}
	exported := x.exportIndexes(first, end)
	if exported != nil {
		x.repeatedWork += sharedWork
		x.deferred = append(x.deferred, deferredWork{exported, x.condition, deferral{work: indexWork * Work(end-first)}})
	}
	return exported != nil
}

// exploreIndexes is ForEach for those of count indexes from first to before end.
func (x *explorer) exploreIndexes(first, end, count int, check func(task.Context, int) error) {
	outerCondition, outerLeaves, outerIndex := x.condition, x.taskLeaves, x.outermostIndex
	x.condition, x.taskLeaves, x.idleLeaves = x.table.And(x.condition, x.engine.GetPathGuard()), x.idleLeaves, leafCollector{}
	var (
		index, exploredCount             int
		hasFailed, mustRepeat, mayInline bool
		hasPassed                        bool
		// These keep the leaves of one index apart, so that a part can name it.
		overBudget, deferred leafCollector
	)
	loop := &templateLoop{explorer: x}
	function := func() error {
		loop.recorded.beginRun()
		return check(x, index)
	}
	// An element merges the reasons for a value, of which a failure needs each: they are its causes.
	// An index that fails after reading one is explored again with inline elements, as are those after
	// it while they fail. If that exceeds the budget, merged elements have to suffice.
	onError := func(runIndex int, path branch.Path, err error) {
		hasPassed = false
		leaf := x.describeError(err)
		switch _, isDeferred := x.findDeferral(leaf); {
		case isDeferred:
			deferred.addPath(x.table, runIndex, path, leaf, false)
		case x.isOverBudget(leaf):
			overBudget.addPath(x.table, runIndex, path, leaf, false)
		case x.scope.hasMergedElement && mayInline:
			hasFailed, mustRepeat, x.scope.isCancelled = true, true, true
		default:
			hasFailed = mayInline
			x.taskLeaves.addPath(x.table, runIndex, path, leaf, false)
		}
	}
	initial := scope{source: x.scope.source, kind: taskrules.Query, siblingCount: multiplySiblings(max(1, x.scope.siblingCount), count)}
	initial.template, initial.onSuccess = &loop.recorded, func(int) { loop.recorded.endRun() }
	initial.isOutermost = outerIndex == noIndex
	progress := x.newForecast()
	for index = first; index < end; index++ {
		if initial.isOutermost && index > first && x.deferIndexes(&progress, index, end) {
			break
		}
		if !hasFailed && loop.passesIndex(check, index) {
			continue
		}
		if initial.isOutermost {
			x.outermostIndex = index
		}
		mayInline, hasPassed = true, true
		for isDone := false; !isDone; isDone = !mustRepeat {
			initial.checksRepeat, initial.inlinesElements = exploredCount%repeatInterval == 0, hasFailed
			hasFailed, mustRepeat = false, false
			x.exploreFunction(initial, function, onError)
			x.taskLeaves.endFunction(x.table)
			if initial.inlinesElements && len(overBudget.takeLeaves(x.table)) > 0 {
				hasFailed, mustRepeat, mayInline = false, true, false
			}
		}
		loop.finishIndex(hasPassed)
		for _, leaf := range slices.Concat(overBudget.takeLeaves(x.table), deferred.takeLeaves(x.table)) {
			x.addLeaf(leaf)
		}
		x.outermostIndex, exploredCount = outerIndex, exploredCount+1
	}
	for _, leaf := range x.taskLeaves.takeLeaves(x.table) {
		x.addLeaf(leaf)
	}
	x.condition, x.taskLeaves, x.idleLeaves = outerCondition, outerLeaves, x.taskLeaves
}
