package explore

import (
	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/sdk/task"
)

// ForEach explores the indexes in the first run that reaches it. They cannot affect the caller, so
// the runs that share its prefix skip them.
func (x *explorer) ForEach(count int, check func(task.Context, int) error) {
	x.rules.CheckForEach()
	x.engine.RecordCall(uint64(count))
	if x.engine.IsReplaying() {
		return
	}
	outerCondition, outerLeaves, outerIndex, wasExclusive := x.condition, x.taskLeaves, x.outermostIndex, x.isExclusive
	x.condition, x.taskLeaves, x.idleLeaves = x.table.And(x.condition, x.engine.GetPathGuard()), x.idleLeaves, leafCollector{}
	var (
		index, exploredCount             int
		hasFailed, mustRepeat, mayInline bool
		hasPassed                        bool
		// overBudget keeps the leaves of one index apart, so that a continuation can name it.
		overBudget leafCollector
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
		switch leaf := x.describeError(err); {
		case leaf.IsOverBudget():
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
	startCost := x.getCostWithSolver()
	for index = 0; index < count && x.result.Split == 0; index++ {
		if !x.ownsIndex(index, count) || !hasFailed && loop.passesIndex(check, index) {
			continue
		}
		if x.isExclusive = true; outerIndex == noIndex {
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
		if !wasExclusive {
			x.planLoopSplit(startCost, index+1, count)
		}
		for _, leaf := range overBudget.takeLeaves(x.table) {
			x.addLeaf(leaf)
		}
		x.isExclusive, x.outermostIndex, exploredCount = wasExclusive, outerIndex, exploredCount+1
	}
	for _, leaf := range x.taskLeaves.takeLeaves(x.table) {
		x.addLeaf(leaf)
	}
	x.condition, x.taskLeaves, x.idleLeaves = outerCondition, outerLeaves, x.taskLeaves
}
