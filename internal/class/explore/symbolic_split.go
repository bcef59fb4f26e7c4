package explore

import (
	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// A symbolic run merges its branches, so it has no open ones to defer. It is abandoned instead, and parts start it again.

// ChargeWork ends the run with a panic if parts would finish it, or its siblings, sooner.
func (r *symbolicRun) ChargeWork(nanoseconds int64) {
	r.x.enforceWorkLimit()
	r.x.chargedWork, r.chargedWork = r.x.chargedWork+nanoseconds, r.chargedWork+nanoseconds
	// Queries do not count, because they also serve later tasks.
	if work := r.x.getWork() - r.x.queryWork - r.startWork; work >= r.nextDecisionWork {
		r.nextDecisionWork = work + r.x.getSampleWork()
		isPortable := r.x.exportFunction() != nil
		// The ranges of any other task take all later phases along, also those of other shards.
		if isPortable && (r.deferSlices() || r.deferWithSiblings(work)) ||
			(isPortable || r.x.isBlockingPhase(r.x.rules.PhaseIndex) && r.x.options.ShardCount <= 1) && r.deferCutRanges(work) {
			panic(errRunComplete)
		}
	}
}

// repeatedInputLimit is the number of inputs before a loop from which its slices would repeat too much.
const repeatedInputLimit = 256

func (r *symbolicRun) BeginIteration(index, count int, getSliceKey func(first, end int) string) {
	x := r.x
	if work := x.getWork() - x.queryWork; index == 0 {
		r.getSliceKey, r.loop.startWork = nil, work
		if work-r.startWork <= x.getSampleWork() && len(x.lazyInputs)-r.firstInput < repeatedInputLimit {
			r.getSliceKey = getSliceKey
		}
	}
	r.loop.doneCount, r.loop.remainingCount = index, count-index
}

// deferSlices replaces the task by slices of its loop, if that is costly. It reports whether it has.
func (r *symbolicRun) deferSlices() bool {
	x, count := r.x, r.loop.doneCount+r.loop.remainingCount
	spent := x.getWork() - x.queryWork - r.loop.startWork
	total := 2 * spent * Work(count) / Work(2*r.loop.doneCount+1)
	if r.getSliceKey == nil || r.loop.remainingCount < 2 || spent < x.getSampleWork()/2 || total < 3*spent ||
		!x.shouldDeferWork(total-spent) {
		return false
	}
	sliceCount := min(count, x.getMaximumPartCount())
	if r.loop.doneCount == 0 { // total is only a lower bound.
		total = max(total, Work(sliceCount)*x.getPartWork())
	}
	sliceCount = min(sliceCount, int(2*total/x.getPartWork()+1))
	for index := range sliceCount {
		key := r.getSliceKey(count*index/sliceCount, count*(index+1)/sliceCount)
		slice := x.exportTask(pendingTask{key: key, siblingCount: multiplySiblings(x.task.siblingCount, sliceCount)})
		d := deferral{work: total / Work(sliceCount), replacedKey: x.task.key}
		x.deferred = append(x.deferred, deferredWork{slice, r.assumed[0], d})
	}
	return true
}

// deferWithSiblings defers a run that has taken work so far, if other tasks should not wait for its end. It reports whether it has.
func (r *symbolicRun) deferWithSiblings(work Work) bool {
	x := r.x
	f := &x.roundForecast
	// A run is as likely as not to be half complete.
	siblingWork := (x.getWork() - f.startWork + work) / Work(f.doneCount+1) * Work(f.remainingCount)
	if r.hasTriedRanges || len(x.deferred) == 0 && (siblingWork < 2*work || !x.shouldDeferWork(work+siblingWork)) {
		return false
	}
	f.startWork -= 2 * work
	r.ReturnError(nil, x.newDeferredLimit(deferral{work: x.getPartWork()}))
	return true
}

// deferCutRanges is deferWithSiblings for a run that is much cheaper on each range of cuts.
func (r *symbolicRun) deferCutRanges(work Work) bool {
	x := r.x
	// Each range repeats the work on concrete values. Only that on conditions is divided.
	if r.hasTriedRanges || !x.shouldDeferWork(work) || 3*r.chargedWork > 2*work {
		return false
	}
	r.hasTriedRanges = true
	ranges := divideCuts(x.table, r.assumed[0], r.predictInputNodes())
	for _, class := range ranges {
		r.ReturnError([]task.Condition{task.Condition(class)}, x.newGroupLimit(deferral{runBudget: x.runBudget, restrictsProgram: true}))
	}
	return ranges != nil
}

// predictInputNodes returns the micro-operations on the content of the local files that the run has read or probably will.
// Without a reference, those are all files.
func (r *symbolicRun) predictInputNodes() (nodes []persistence.Node) {
	x := r.x
	graph, isRead := x.table.GetGraph(), map[persistence.Inode]bool{}
	probed := x.probeInputs(r.assumed[0])
	for node := range x.listContentNodes(append(probed, x.lazyInputs[r.firstInput:]...)).GetNodes() {
		isRead[graph.GetEffects(node)[0].Inode] = true
	}
	for node := range persistence.Node(graph.GetNodeCount()) {
		effects := graph.GetEffects(node)
		if len(effects) > 0 && (isRead[effects[0].Inode] || probed == nil && effects[0].Kind == persistence.SetSector) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// probeInputs returns the conditions on which task.Phase.RunReference decides, for the current task and a late pair of class.
func (x *explorer) probeInputs(class guard.Guard) (conditions []guard.Guard) {
	var cube guard.Cube
	if x.getPhase().RunReference == nil || x.table.NewSolver().Solve(class, pruningStepBudget, &cube) != guard.Satisfiable {
		return nil
	}
	defer x.interruptFunction()()
	p := newProber(x)
	p.evaluator.SetPair(audit.NewSelector(x.table.GetGraph()).BuildLatestPair(cube.Out...).Contains)
	isVisited := map[*memoizedRun]bool{}
	for runs := []*memoizedRun{p.probeTask(x.task.key)}; len(runs) > 0; runs = runs[1:] {
		if run := runs[0]; !isVisited[run] {
			isVisited[run], conditions, runs = true, append(conditions, run.conditions...), append(runs, run.queries...)
		}
	}
	return conditions
}
