package lazy

import (
	"slices"

	"go.starlark.net/starlark"
)

// arrival is a flow at the point where it merges with others.
type arrival struct {
	path, selector *stack
	locals         []value
	result         value
	lastPath       string
	stepCount      int
	callIndex      int
}

func (e *evaluator) describeArrival(result value) arrival {
	e.frame.ownsLocals = false
	return arrival{e.path.stack, e.selector.stack, e.frame.locals, result, e.lastPath, e.stepCount, e.callIndex}
}

func listStacks(arrivals []arrival) (paths, selectors []*stack) {
	paths, selectors = make([]*stack, len(arrivals)), make([]*stack, len(arrivals))
	for index, current := range arrivals {
		paths[index], selectors[index] = current.path, current.selector
	}
	return paths, selectors
}

// mergeArrivals returns an arrival with the merged values of arrivals. Its conditions are those of the last.
func (e *evaluator) mergeArrivals(arrivals []arrival) arrival {
	if len(arrivals) == 1 {
		return arrivals[0]
	}
	mergeGroup := func(arrivals []arrival, prefix *stack) arrival {
		selectors := make([]condition, len(arrivals))
		for index, current := range arrivals {
			selectors[index] = current.selector.conjoinFrom(e, prefix.getDepth())
		}
		return e.selectArrival(arrivals, selectors)
	}
	_, stacks := listStacks(arrivals)
	groups := groupStacks(stacks)
	if len(groups) < minimumExitCount {
		return mergeGroup(arrivals, groups[0].prefix)
	}
	exits, tests := make([]arrival, len(groups)), make([]condition, len(groups)-1)
	for index, group := range groups {
		exits[index] = mergeGroup(arrivals[group.start:group.end], group.prefix)
		if index < len(tests) {
			tests[index] = groups[index+1].prefix.conjoinFrom(e, group.prefix.getDepth())
		}
	}
	return e.selectArrival(exits, e.partitionByTests(tests))
}

// selectArrival is mergeArrivals with the condition that selects each of arrivals.
func (e *evaluator) selectArrival(arrivals []arrival, selectors []condition) arrival {
	merged := arrivals[len(arrivals)-1]
	if len(arrivals) == 1 {
		return merged
	}
	listValues := func(getValue func(arrival) value) []guarded {
		cases := make([]guarded, len(arrivals))
		for index, current := range arrivals {
			cases[index] = guarded{selectors[index], getValue(current)}
		}
		return cases
	}
	variables := frame{locals: merged.locals}
	for index, local := range merged.locals {
		if slices.ContainsFunc(arrivals, func(other arrival) bool { return !isIdentical(other.locals[index], local) }) {
			variables.setLocal(index, &pendingMerge{cases: listValues(func(other arrival) value { return other.locals[index] })})
		}
	}
	for _, current := range arrivals {
		merged.callIndex = max(merged.callIndex, current.callIndex)
		if current.stepCount > merged.stepCount {
			merged.stepCount, merged.lastPath = current.stepCount, current.lastPath
		}
	}
	merged.locals, merged.result = variables.locals, e.mergeCases(listValues(func(other arrival) value { return other.result }))
	return merged
}

// resumeFlow continues with the values of resumed, and returns its result.
func (e *evaluator) resumeFlow(resumed arrival) value {
	e.frame.locals, e.frame.ownsLocals, e.lastPath, e.stepCount = resumed.locals, false, resumed.lastPath, resumed.stepCount
	e.callIndex = resumed.callIndex
	return resumed.result
}

// junction is the target of return, break or continue.
type junction struct {
	mark     flowMark
	arrivals []arrival
	// singleFlowResult is set if the only flow since mark has arrived. Its assumptions are then still in force.
	singleFlowResult value
}

// jumpTo ends the flow, which continues after target. It returns nil, for the caller to return.
func (e *evaluator) jumpTo(target *junction, result value) value {
	if e.forkDepth == target.mark.forkDepth && e.waitingCount == target.mark.waitingCount {
		target.singleFlowResult = result
		return nil
	}
	e.dropExcludedCases()
	target.arrivals = append(target.arrivals, e.describeArrival(result))
	e.waitingCount++
	return nil
}

// joinFlows calls body, and merges the flow that leaves it with those that jump to target. It returns
// nil if there are none.
func (e *evaluator) joinFlows(target *junction, body func() value) value {
	*target = junction{mark: e.getMark()}
	result := e.runFlow(body)
	e.endIndependence(target.mark.pathDepth)
	if result != nil {
		if len(target.arrivals) == 0 {
			return result
		}
		e.jumpTo(target, result)
	}
	if len(target.arrivals) == 0 {
		return target.singleFlowResult
	}
	e.restoreMark(target.mark)
	e.waitingCount -= len(target.arrivals)
	if paths, selectors := listStacks(target.arrivals); e.waitingCount != target.mark.waitingCount {
		e.narrowFlow(e.uniteStacks(paths, target.mark.pathDepth), e.uniteStacks(selectors, target.mark.selectorDepth))
	} else if e.endedCount != target.mark.endedCount {
		e.narrowFlow(e.uniteStacks(paths, target.mark.pathDepth), always)
	}
	return e.resumeFlow(e.mergeArrivals(target.arrivals))
}

// runIteration runs one iteration of the loop that ends at exit, and then replaces all that it has assumed by
// one reduced condition. A record that is valid has a simple condition, however complex those of the steps of
// its parser were. The flows that have left the loop are, together, the complement of that condition.
func (e *evaluator) runIteration(exit *junction, body func() value) value {
	mark, targets := e.getMark(), [...]*junction{exit, &e.frame.returnTarget}
	arrivalCounts := [...]int{len(exit.arrivals), len(targets[1].arrivals)}
	failureCount, abandonedCount := len(e.result.Failures), len(e.result.Abandoned)
	if result := body(); result == nil || len(e.path.conditions) == mark.pathDepth || e.selectSample != nil {
		return result
	}
	path := e.ReduceCondition(e.getSolverPath()[:mark.pathDepth], e.path.conjoinFrom(e, mark.pathDepth))
	jumpCount := e.waitingCount - mark.waitingCount
	var merged [len(targets)]*arrival
	for index, target := range targets {
		if jumpCount > 0 && len(target.arrivals) == arrivalCounts[index]+jumpCount {
			merged[index] = new(e.mergeArrivals(target.arrivals[arrivalCounts[index]:]))
		}
	}
	replaced := e.selector.stack
	e.path.truncateStack(mark.pathDepth)
	e.selector.truncateStack(mark.selectorDepth)
	for index, target := range targets {
		if left := merged[index]; left != nil {
			hasLeft := path.Not()
			if e.endedCount != mark.endedCount {
				paths, _ := listStacks(target.arrivals[arrivalCounts[index]:])
				hasLeft = e.uniteStacks(paths, mark.pathDepth)
			}
			left.path, left.selector = e.path.addCondition(hasLeft), e.selector.addCondition(path.Not())
			target.arrivals, e.waitingCount = append(target.arrivals[:arrivalCounts[index]], *left), mark.waitingCount+1
		}
	}
	if jumpCount == 0 && len(e.result.Abandoned) == abandonedCount {
		e.mergeFailures(failureCount, path.Not())
		e.independentDepths, e.relaxed = append(e.independentDepths, mark.pathDepth), append(e.relaxed, e.RelaxCondition(path))
	}
	e.path.pushCondition(path)
	for index := len(e.facts) - 1; index >= 0 && e.facts[index].depth > mark.pathDepth; index-- {
		e.facts[index].depth = mark.pathDepth + 1
	}
	if jumpCount > 0 {
		e.selector.pushCondition(path)
	}
	if jumpCount > 0 && replaced != nil { // An exit whose condition reduces to never leaves the selector empty.
		for _, known := range replaced.suffixes {
			if known.start == 0 {
				e.selectorStacks[known.condition] = e.selector.stack
			}
		}
	}
	return starlark.None
}

// mergeFailures replaces the failures from first on, which hold where hasFailed does, by one if they come
// from one call. Those of different calls may have different causes, and so stay apart.
func (e *evaluator) mergeFailures(first int, hasFailed condition) {
	failures := e.result.Failures[first:]
	isOther := func(other Failure) bool {
		return other.continuesFlow || other.Position != failures[0].Position || other.File != failures[0].File
	}
	if len(failures) > 0 && !slices.ContainsFunc(failures, isOther) {
		failures[0].Path, e.result.Failures = append(e.getWidePath(), hasFailed), e.result.Failures[:first+1]
	}
}
