package lazy

import (
	"slices"
)

// arrival is a flow at the point where it merges with others. Its conditions are relative to a flowMark.
type arrival struct {
	path, selector condition
	locals         []value
	result         value
	lastPath       string
	stepCount      int
}

func (e *evaluator) describeArrival(mark flowMark, result value) arrival {
	e.frame.ownsLocals = false
	path, selector := e.path.conjoinFrom(e, mark.pathDepth), e.selector.conjoinFrom(e, mark.selectorDepth)
	return arrival{path, selector, e.frame.locals, result, e.lastPath, e.stepCount}
}

// mergeArrivals merges the local variables of arrivals into the frame, and returns their merged result.
func (e *evaluator) mergeArrivals(arrivals []arrival) value {
	last := arrivals[len(arrivals)-1]
	e.frame.locals, e.frame.ownsLocals, e.lastPath, e.stepCount = last.locals, false, last.lastPath, last.stepCount
	if len(arrivals) == 1 {
		return last.result
	}
	listValues := func(getValue func(arrival) value) []guarded {
		cases := make([]guarded, len(arrivals))
		for index, current := range arrivals {
			cases[index] = guarded{current.selector, getValue(current)}
		}
		return cases
	}
	for index, local := range last.locals {
		if slices.ContainsFunc(arrivals, func(other arrival) bool { return !isIdentical(other.locals[index], local) }) {
			e.frame.setLocal(index, &pendingMerge{cases: listValues(func(other arrival) value { return other.locals[index] })})
		}
	}
	for _, current := range arrivals {
		if current.stepCount > e.stepCount {
			e.stepCount, e.lastPath = current.stepCount, current.lastPath
		}
	}
	return e.mergeCases(listValues(func(other arrival) value { return other.result }))
}

// junction is the target of return, break or continue.
type junction struct {
	mark     flowMark
	arrivals []arrival
	// soleResult is set if the only flow since mark has arrived. Its assumptions are then still in force.
	soleResult value
}

// jumpTo ends the flow, which continues after target. It returns nil, for the caller to return.
func (e *evaluator) jumpTo(target *junction, result value) value {
	if e.forkDepth == target.mark.forkDepth && e.waitingCount == target.mark.waitingCount {
		target.soleResult = result
		return nil
	}
	target.arrivals = append(target.arrivals, e.describeArrival(target.mark, result))
	e.waitingCount++
	return nil
}

// joinFlows calls body, and merges the flow that leaves it with those that jump to target. It returns
// nil if there are none.
func (e *evaluator) joinFlows(target *junction, body func() value) value {
	*target = junction{mark: e.getMark()}
	if result := e.runFlow(body); result != nil {
		if len(target.arrivals) == 0 {
			return result
		}
		e.jumpTo(target, result)
	}
	if len(target.arrivals) == 0 {
		return target.soleResult
	}
	e.restoreMark(target.mark)
	e.waitingCount -= len(target.arrivals)
	var paths, selectors []condition
	for _, current := range target.arrivals {
		paths, selectors = append(paths, current.path), append(selectors, current.selector)
	}
	if e.waitingCount != target.mark.waitingCount {
		e.narrowFlow(e.Unite(paths...), e.Unite(selectors...))
	} else if e.endedCount != target.mark.endedCount {
		e.narrowFlow(e.Unite(paths...), always)
	}
	return e.mergeArrivals(target.arrivals)
}
