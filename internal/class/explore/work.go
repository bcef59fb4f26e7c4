package explore

import "lakemoor.example/crashcut/internal/step"

// Work is the measure of all budgets of an exploration.
type Work = step.Work

// DefaultWorkBudget is the Options.WorkBudget that makes each part one unit.
const DefaultWorkBudget = step.UnitWork

// The weights of explorer.cost, a disk call, a solver step, a new operand of a formula, and a run that follows a template.
const costWork, diskCallWork, solverStepWork, operandWork, templateWork = 1000, 1000, 30, 1200, 700

// A unit starts a target, and both load the trace and build its graph.
const processWork, nodeLoadWork = 30_000_000, 2500

// maximumDepth is the Part.Depth at which work is no longer divided.
const maximumDepth = 5

func (x *explorer) ChargeWork(nanoseconds int64) { x.chargedWork += nanoseconds }

// getWork returns the work of the exploration so far.
func (x *explorer) getWork() Work {
	return x.chargedWork + costWork*x.cost + solverStepWork*x.table.GetSolverStepCount() + operandWork*x.table.GetOperandCount()
}

func (x *explorer) mayDefer() bool {
	return x.options.WorkBudget > 0 && (x.options.Part == nil || x.options.Part.Depth < maximumDepth)
}

// getSampleWork returns the work from which the rest of a round, a loop or a function is extrapolated.
func (x *explorer) getSampleWork() Work { return x.options.WorkBudget/8 + 1 }

// getSetupWork returns the work that each part repeats. It scales with the budget, so that a small budget divides small inputs.
func (x *explorer) getSetupWork() Work {
	work := processWork + nodeLoadWork*Work(x.table.GetGraph().GetNodeCount()) + max(0, x.repeatedWork)
	return Work(float64(work)*float64(x.options.WorkBudget)/float64(DefaultWorkBudget)) + 1
}

// getPartWork returns the work that a part should have, besides its setup.
func (x *explorer) getPartWork() Work { return max(x.options.WorkBudget*7/10, x.getSetupWork()*3/2) }

// getMaximumPartCount bounds the work that a wrong estimate wastes on setups.
func (x *explorer) getMaximumPartCount() int {
	return int(min(max(8*x.options.WorkBudget/x.getSetupWork(), 8), 64))
}

// shouldDeferWork reports whether parts would finish the given work sooner than this exploration.
func (x *explorer) shouldDeferWork(remaining Work) bool {
	if len(x.deferred) > 0 { // Those parts start only when this exploration has ended.
		return remaining > x.getSampleWork()
	}
	return x.mayDefer() && remaining > x.getPartWork()+x.getSetupWork()+x.options.WorkBudget/4
}

// forecast extrapolates the work of the tasks of a round, or of the indexes of a loop.
type forecast struct {
	// startWork is getWork before the doneCount finished elements, and startQueryWork is explorer.queryWork at that time.
	startWork, startQueryWork Work
	doneCount, remainingCount int
	// doneWork is that of the finished elements, and largestWork that of the costliest.
	doneWork, largestWork Work
	// largestCount is doneCount after the costliest element.
	largestCount int
}

func (x *explorer) newForecast() forecast {
	return forecast{startWork: x.getWork(), startQueryWork: x.queryWork}
}

// minDivisibleWorkRatio is the ratio of divisible to shared work from which two parts each have 1.5 times their setup; see getPartWork.
const minDivisibleWorkRatio = 3

// estimateSharedWork returns the work of the queries that each part of the loop of f would repeat, and whether the other
// remaining work justifies that.
func (x *explorer) estimateSharedWork(f *forecast) (sharedWork Work, isDivisible bool) {
	if !x.getPhase().SharesQueries {
		return x.estimateCacheFilling(f)
	}
	extrapolateWork := func(spent Work) Work { return spent / Work(f.doneCount) * Work(f.remainingCount) }
	loopQueryWork := x.queryWork - f.startQueryWork
	sharedWork = x.queryWork - x.taskForecast.startQueryWork + extrapolateWork(loopQueryWork)
	return sharedWork, extrapolateWork(x.getWork()-f.startWork-loopQueryWork) >= minDivisibleWorkRatio*sharedWork
}

const (
	// An element has filled the caches of queries if they have taken over minCacheFillingWork, and it has taken cacheFillingRatio
	// times the mean of the others. cacheFillingSampleCount later elements must show that.
	minCacheFillingWork                        = DefaultWorkBudget / 2
	cacheFillingRatio, cacheFillingSampleCount = 16, 2
)

// estimateCacheFilling is estimateSharedWork for a phase that declares nothing. If one element of f has filled the caches,
// the first element of each part would do so again, and that part would divide again.
func (x *explorer) estimateCacheFilling(f *forecast) (sharedWork Work, isDivisible bool) {
	otherMean := (f.doneWork - f.largestWork) / Work(max(1, f.doneCount-1))
	if min(f.largestWork, x.queryWork-f.startQueryWork) < minCacheFillingWork || cacheFillingRatio*otherMean > f.largestWork {
		return 0, true
	}
	remaining := otherMean * Work(f.remainingCount)
	return f.largestWork, f.doneCount >= f.largestCount+cacheFillingSampleCount &&
		(remaining >= minDivisibleWorkRatio*f.largestWork || x.exceedsQuota(-remaining))
}

// finishElement follows an element of f. It returns the expected work of each remaining one if they should be deferred, or else 0.
func (x *explorer) finishElement(f *forecast) Work {
	f.doneCount++
	if !x.mayDefer() {
		return 0
	}
	spent := x.getWork() - f.startWork
	if spent-f.doneWork > f.largestWork {
		f.largestCount = f.doneCount
	}
	f.doneWork, f.largestWork = spent, max(f.largestWork, spent-f.doneWork)
	// One element often fills the caches of queries for all others, so the mean omits the costliest, up to the budget.
	mean := spent/Work(f.doneCount) + 1
	if omitted := min(f.largestWork, x.options.WorkBudget); f.doneCount > 1 || spent < x.options.WorkBudget/2 {
		mean = min(mean, (spent-omitted)/Work(max(1, f.doneCount-1))+1)
	}
	if spent >= x.getSampleWork() && x.shouldDeferWork(mean*Work(f.remainingCount)) {
		return mean
	}
	return 0
}
