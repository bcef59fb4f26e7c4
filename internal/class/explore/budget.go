package explore

import (
	"cmp"
	"math/rand/v2"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// DefaultRunBudget is the number of runs within which a function is explored completely.
	DefaultRunBudget = 1 << 15
	// workPerRun is the number of disk calls and pages that the run budget grants per run.
	workPerRun = 16
	pageSize   = 4096
	// Functions that cannot finish share sharedBudgetCount budgets with their siblings, and each gets at least
	// 1/maximumBudgetDivisor of one. A checksum in each of a thousand tasks then costs 16 budgets.
	sharedBudgetCount, maximumBudgetDivisor = 4, 64
	// maximumSiblingCount gives the smallest share.
	maximumSiblingCount = sharedBudgetCount * maximumBudgetDivisor
	// querySiblingCount stands for the siblings of a query with a key, whose result may not depend on its first caller.
	querySiblingCount = 16
	// overrunFactor times the budget is granted to a function that is estimated to finish within that.
	overrunFactor = 1.5
	// The number of random paths of an estimate.
	minimumProbeCount, maximumProbeCount = 8, 256
	// An estimate ends after conclusiveProbeCount paths if each predicts at most a quarter of the limit.
	conclusiveProbeCount = 24
	// maximumBudgetShift limits how far the share of a source line shrinks.
	maximumBudgetShift = 8
	// maximumExhaustions is how often a function may exhaust its budget before all its remaining paths are abandoned.
	maximumExhaustions = 8
)

// runBudgetReason is the task.LimitError.Reason of the paths that a budget gives up.
const runBudgetReason = "one task has too many distinct results (run budget)"

// isOverBudget reports whether leaf holds paths that the run budget has abandoned.
func (x *explorer) isOverBudget(leaf Leaf) bool {
	return leaf.Limit != nil && x.isBudgetLimit[*leaf.Limit]
}

func (x *explorer) addBudgetLimit(limitError abort) {
	if x.isBudgetLimit == nil {
		x.isBudgetLimit = map[task.LimitError]bool{}
	}
	x.isBudgetLimit[*x.describeError(limitError).Limit] = true
}

func normalizeRunBudget(runBudget int64) int64 {
	return cmp.Or(min(runBudget, 1<<48), DefaultRunBudget)
}

// multiplySiblings returns the sibling count of each of count functions that one with parentCount siblings starts.
func multiplySiblings(parentCount, count int) int { return min(parentCount*count, maximumSiblingCount) }

// getRunShare returns the runs that the current function gets even if it cannot finish. It depends on no other
// function's cost, so every division into shards gives the same classes.
func (x *explorer) getRunShare() int64 {
	return max(1, x.runBudget*sharedBudgetCount/int64(max(sharedBudgetCount, x.scope.siblingCount)))
}

// getDepthFirstShare is getRunShare for the depth-first search. Where later phases read the writes of each run, one that
// cannot finish would only slow those down.
func (x *explorer) getDepthFirstShare() int64 {
	if x.scope.kind == taskrules.Task && x.mode == classMode && x.isBlockingPhase(x.rules.PhaseIndex) {
		return max(1, x.runBudget/maximumBudgetDivisor)
	}
	return x.getRunShare()
}

// budgetUsage is the state of the budget of one function.
type budgetUsage struct {
	// runCount and work have been used since the last exhaustion.
	runCount, work int64
	// runLimit is the share, until isEstimated, and then possibly more.
	runLimit    int64
	isEstimated bool
	// abandoned has one element per exhaustion.
	abandoned []abandonedPaths
	// sourceDepth is the current run's depth when its source last changed, and widest is the span
	// of that run with the most branches so far.
	sourceDepth int
	widest      sourceSpan
	// dominant is the widest span of all the runs that have been charged.
	dominant sourceSpan
}

// abandonedPaths are the remaining results of one source line.
type abandonedPaths struct {
	source     string
	limitError abort
	paths      guard.Guard
}

// sourceSpan is a sequence of decisions that one source line made, starting at depth.
type sourceSpan struct {
	source             string
	depth, branchCount int
}

// endSourceSpan precedes a change of the source line, and follows a run.
func (x *explorer) endSourceSpan() {
	s := &x.scope
	if count := x.engine.CountBranches(s.sourceDepth); count > s.widest.branchCount {
		s.widest = sourceSpan{s.source, s.sourceDepth, count}
	}
	s.sourceDepth = x.engine.GetDepth()
}

func (x *explorer) SetSource(source string) {
	if source != x.scope.source {
		x.endSourceSpan()
		x.scope.source = source
	}
}

// chargeRun charges the finished run. If that exhausts the budget, it abandons the remaining results of the
// line that branched most. The paths that leave this one before that line, such as the one where the
// file does not exist, are still explored, and get a quarter as much if they reach that line again.
func (x *explorer) chargeRun(run func()) {
	s := &x.scope
	s.runCount++
	usedCount := max(s.runCount, s.work/workPerRun)
	if usedCount < s.runLimit && len(s.abandoned) == 0 {
		return
	}
	x.endSourceSpan()
	if s.widest.branchCount > s.dominant.branchCount {
		s.dominant = s.widest
	}
	shift := 0
	for _, earlier := range s.abandoned {
		if earlier.source == s.widest.source {
			shift = min(shift+2, maximumBudgetShift)
		}
	}
	limit := s.runLimit >> shift
	if s.widest.source != s.dominant.source {
		limit *= 2 // Another line has used the budget, and may just have finished within it.
	}
	if usedCount < limit || !x.engine.HasRemainingPaths() {
		return
	}
	if !s.isEstimated && x.mode == classMode {
		s.isEstimated = true
		if extendedLimit := overrunFactor * float64(x.runBudget); x.isEstimatedWithin(extendedLimit, run) {
			s.runLimit = int64(extendedLimit)
			return
		}
	}
	s.runCount, s.work, s.runLimit, s.dominant = 0, 0, x.getDepthFirstShare(), sourceSpan{}
	depth := s.widest.depth
	if len(s.abandoned)+1 >= maximumExhaustions {
		depth = 0
	}
	limitError := x.describeExhaustion(run)
	x.addBudgetLimit(limitError)
	s.abandoned = append(s.abandoned, abandonedPaths{s.widest.source, limitError, x.engine.AbandonPaths(depth)})
}

// isEstimatedWithin reports whether random paths predict that the current function needs at most runLimit runs.
func (x *explorer) isEstimatedWithin(runLimit float64, run func()) bool {
	defer x.interruptFunction()()
	random := rand.New(rand.NewPCG(0, 0))
	// The largest estimate is left out: in a loop that ends at its first mismatch, one long path would outweigh all others.
	var sum, largest, probeCount, usedCount float64
	for probeCount < minimumProbeCount || probeCount < maximumProbeCount && usedCount < float64(x.scope.runLimit)/4 {
		x.scope.work = 0
		pathCount := x.engine.RunRandomPath(random, x.getScopeCondition(), run).PathCount
		x.discardRun()
		runCost := max(1, float64(x.scope.work)/workPerRun)
		sum, largest = sum+min(largest, pathCount*runCost), max(largest, pathCount*runCost)
		if probeCount, usedCount = probeCount+1, usedCount+runCost; sum > runLimit*maximumProbeCount {
			break
		}
		if probeCount == conclusiveProbeCount && largest <= runLimit/4 {
			break
		}
	}
	return sum <= runLimit*(probeCount-1)
}

// interruptFunction precedes runs that are no part of the current function's search. The result must follow them.
func (x *explorer) interruptFunction() (resumeFunction func()) {
	interrupted, privateResults := x.scope, x.queries.private
	x.queries.private, x.scope.effectDepths = make([]resultCache, len(privateResults)), nil
	return func() { x.scope, x.queries.private = interrupted, privateResults }
}

// getScopeCondition returns the pairs for which the current function is explored.
func (x *explorer) getScopeCondition() guard.Guard {
	if x.rules.Function == taskrules.CachedQuery {
		return x.queryCondition
	}
	return x.condition
}
