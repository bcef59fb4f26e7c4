package lazy

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/task"
)

type condition = task.Condition

const always, never = task.Always, task.Never

// fact is a condition that the first depth conditions of the path imply.
type fact struct {
	depth     int
	condition condition
}

// reduction is a result of reduceInFlow on a path.
type reduction struct {
	path      *stack
	condition condition
}

// forkSite identifies the forks that are alike.
type forkSite struct {
	position syntax.Position
	depth    int
}

// flowState describes the current flow.
type flowState struct {
	// path holds exactly in the states of the flow.
	path conjunction
	// selector holds in the states of the flow and in none of another flow. Unlike path, it may hold in states
	// that have failed or were abandoned, which keeps it simple. It guards writes and selects merged values.
	selector conjunction
	// independentDepths lists, in ascending order, the conditions in path which only say that earlier iterations of
	// an enclosing loop have not failed.
	independentDepths []int
	// relaxed holds the relaxed form of each of those, and solverPath is the storage of getSolverPath.
	relaxed, solverPath []condition
	// isKnown holds conditions that path is known to imply. facts lists them with the depths of path that do.
	isKnown map[condition]bool
	facts   []fact
	// forkDepth is the number of enclosing forks, and waitingCount that of the flows that wait at a junction.
	forkDepth, waitingCount int
	// endedCount is the number of flows that have failed or were abandoned.
	endedCount int
	// stepCount is the number of syntax nodes that the flow has evaluated.
	stepCount int
	// callIndex exceeds that of each earlier call of io in restart, in all states of the flow.
	callIndex int
	// selectSample, if not nil, takes the place of the solver and returns one case of each partition.
	selectSample func(partition []condition) int32
	// searchesInFull makes the solver search the whole path at every fork.
	searchesInFull bool
	// possibleOn has, for a condition, the latest path on which it was found to be possible.
	possibleOn map[condition]*stack
	// reduced has the latest result of reduceInFlow for a condition.
	reduced map[condition]reduction
	// ineffectiveCounts has the number of calls of reduceWithBackoff since the last that had an effect.
	ineffectiveCounts map[forkSite]int
	// selectorStacks has a stack for each result of getSelector. Their conditions differ only in states that have failed.
	selectorStacks map[condition]*stack
	// decisionLists has the latest list of which a condition is a range of exits.
	decisionLists map[condition]*decisionList
	// increments describes the thresholds that encodeExits has returned.
	increments map[condition]increment
}

// flowMark is the state of the flow at the start of a fork or a junction.
type flowMark struct{ pathDepth, selectorDepth, forkDepth, waitingCount, endedCount int }

func (e *evaluator) getMark() flowMark {
	return flowMark{len(e.path.conditions), len(e.selector.conditions), e.forkDepth, e.waitingCount, e.endedCount}
}

// restoreMark retracts the assumptions that were made since mark.
func (e *evaluator) restoreMark(mark flowMark) {
	e.path.truncateStack(mark.pathDepth)
	e.selector.truncateStack(mark.selectorDepth)
	for len(e.facts) > 0 && e.facts[len(e.facts)-1].depth > mark.pathDepth {
		delete(e.isKnown, e.facts[len(e.facts)-1].condition)
		e.facts = e.facts[:len(e.facts)-1]
	}
	e.forkDepth = mark.forkDepth
	e.endIndependence(mark.pathDepth)
}

// endIndependence removes the elements of independentDepths from depth on.
func (e *evaluator) endIndependence(depth int) {
	count, _ := slices.BinarySearch(e.independentDepths, depth)
	e.independentDepths, e.relaxed = e.independentDepths[:count], e.relaxed[:count]
}

// getSolverPath returns a path that includes the flow, valid until the next call. It spares the solver from
// satisfying the conditions of all earlier iterations in each search.
func (e *evaluator) getSolverPath() []condition {
	e.solverPath = append(e.solverPath[:0], e.path.conditions...)
	for index, depth := range e.independentDepths {
		e.solverPath[depth] = e.relaxed[index]
	}
	return e.solverPath
}

// getWidePath returns the path of a failure or a spawn. It adds states that have failed anyway, which
// makes the iterations of a loop as independent as the items of io.for_each.
func (e *evaluator) getWidePath() (path []condition) {
	start := 0
	for _, depth := range e.independentDepths {
		path, start = append(path, e.path.conditions[start:depth]...), depth+1
	}
	return append(path, e.path.conditions[start:]...)
}

func (e *evaluator) addFact(implied condition) {
	if !e.isKnown[implied] {
		e.isKnown[implied], e.facts = true, append(e.facts, fact{len(e.path.conditions), implied})
	}
}

// narrowFlow adds a condition to the path and one to the selector.
func (e *evaluator) narrowFlow(path, selector condition) {
	if path != always {
		e.path.pushCondition(path)
		e.addFact(path)
	}
	if selector != always {
		e.selector.pushCondition(selector)
	}
}

// getSelector returns the condition that guards the writes of the flow.
func (e *evaluator) getSelector() condition {
	selector := e.selector.conjoinFrom(e, 0)
	e.addFact(selector)
	e.selectorStacks[selector] = e.selector.stack
	return selector
}

// endOfFlow is the panic that unwinds a flow without states.
type endOfFlow struct{}

// runFlow returns the result of body, or nil if its flow has ended.
func (e *evaluator) runFlow(body func() value) (result value) {
	frame := e.frame
	defer func() {
		if result != nil {
			return
		}
		if recovered := recover(); recovered != nil && recovered != (endOfFlow{}) {
			panic(recovered)
		}
		e.frame = frame
	}()
	return body()
}

// failFlow ends the flow with an error at the current position. It does not return.
func (e *evaluator) failFlow(message string) value {
	if e.selectSample == nil {
		e.result.Failures = append(e.result.Failures, Failure{Path: e.getWidePath(), Position: e.position, File: e.lastPath, Message: message})
	}
	e.endedCount++
	panic(endOfFlow{})
}

// abandonFlow leaves the states of the flow to the stock interpreter. It does not return.
func (e *evaluator) abandonFlow() value { return e.abandonWithReason("") }

// abandonCall is abandonWhere for states that no budget would help. reason is the task.LimitError.Reason for a restart.
func (e *evaluator) abandonCall(isUnsupported condition, reason string) {
	e.forkOnCondition(isUnsupported, func() value { return e.abandonWithReason(reason) }, returnNone)
}

func (e *evaluator) abandonWithReason(reason string) value {
	if e.selectSample == nil {
		e.result.Abandoned = append(e.result.Abandoned, slices.Clone(e.path.conditions))
		e.result.AbandonedPositions = append(e.result.AbandonedPositions, e.position)
		e.result.AbandonedReasons = append(e.result.AbandonedReasons, reason)
	}
	e.endedCount++
	panic(endOfFlow{})
}

func returnNone() value { return starlark.None }

func (e *evaluator) failWhere(isWrong condition, message string) {
	e.forkOnCondition(isWrong, func() value { return e.failFlow(message) }, returnNone)
}

func (e *evaluator) abandonWhere(isUnsupported condition) {
	e.forkOnCondition(isUnsupported, e.abandonFlow, returnNone)
}

// listPossible returns the indexes of the conditions that may hold in the flow, which they partition.
func (e *evaluator) listPossible(partition []condition) []int32 {
	if index := slices.IndexFunc(partition, func(part condition) bool { return e.isKnown[part] }); index >= 0 {
		return []int32{int32(index)}
	}
	e.chargeWork(forkWork + len(partition))
	if e.selectSample != nil {
		return []int32{e.selectSample(partition)}
	}
	var possible []int32
	for index, part := range partition {
		if path, isPossible := e.possibleOn[part]; isPossible && path == e.path.stack {
			possible = append(possible, int32(index))
		} else if e.applyFacts(part) != never {
			possible = nil
			break
		}
	}
	if len(possible) < 2 {
		possible = e.solvePartition(partition)
	}
	for _, index := range possible {
		e.possibleOn[partition[index]] = e.path.stack
	}
	return possible
}

func (e *evaluator) solvePartition(partition []condition) []int32 {
	// One operation forks for several reasons, which the depth tells apart.
	site := int(e.position.Line)<<24 + int(e.position.Col)<<12 + e.forkDepth<<1 + min(1, len(partition)/3)
	remaining := make([]condition, len(partition))
	if e.searchesInFull {
		site = 0
	}
	for index, part := range partition {
		remaining[index] = e.applyFacts(part)
	}
	possible := e.FilterPossible(e.getSolverPath(), remaining, site)
	switch {
	case len(possible) == 0:
		panic(endOfFlow{}) // An earlier search ran out of steps before it found that the path is empty.
	case len(possible) == 1:
		e.addFact(partition[possible[0]])
	case len(possible) < len(partition):
		for index, part := range remaining {
			if _, isPossible := slices.BinarySearch(possible, int32(index)); !isPossible {
				e.addFact(part.Not())
			}
		}
	}
	return possible
}

// forkOnCondition is forkFlow for a condition and its complement.
func (e *evaluator) forkOnCondition(test condition, then, otherwise func() value) value {
	switch e.simplifyCondition(test) {
	case always:
		return then()
	case never:
		return otherwise()
	default:
		return e.runBranches([]condition{test, test.Not()}, []int32{0, 1}, func(index int) value {
			return []func() value{then, otherwise}[index]()
		})
	}
}

// forkFlow calls body for each part of the flow, and merges the results and the local variables. body
// returns nil after a jump, and so may forkFlow.
func (e *evaluator) forkFlow(partition []condition, body func(index int) value) value {
	possible := e.listPossible(partition)
	if len(possible) == 1 {
		return body(int(possible[0]))
	}
	return e.runBranches(partition, possible, body)
}

func (e *evaluator) runBranches(partition []condition, possible []int32, body func(index int) value) value {
	e.dropExcludedCases()
	e.chargeWork(forkWork * len(possible))
	frame, locals, position, lastPath, stepCount := e.frame, e.frame.locals, e.position, e.lastPath, e.stepCount
	callIndex := e.callIndex
	var survivors []arrival
	var selectors, pathClauses, selectorClauses []condition
	var part, survivorPart, survivorPath condition
	for ordinal, index := range possible {
		if ordinal == 1 && len(possible) == 2 {
			part = part.Not()
		} else {
			part = e.reduceInFlow(partition[index])
		}
		e.possibleOn[part] = e.path.stack
		outer := e.getMark()
		frame.locals, frame.ownsLocals, e.position, e.lastPath, e.stepCount = locals, false, position, lastPath, stepCount
		e.forkDepth, e.callIndex = e.forkDepth+1, callIndex
		e.path.pushCondition(part)
		e.selector.pushCondition(part)
		e.addFact(part)
		e.addFact(partition[index])
		inner := e.getMark()
		remainingPath, remainingSelector := never, never
		if result := e.runFlow(func() value { return e.simplifyBoolean(body(int(index))) }); result != nil {
			remainingPath, remainingSelector = e.path.conjoinFrom(e, inner.pathDepth), e.selector.conjoinFrom(e, inner.selectorDepth)
			survivors, selectors = append(survivors, e.describeArrival(result)), append(selectors, part)
			survivorPart, survivorPath = partition[index], remainingPath
		}
		pathClauses = append(pathClauses, e.Or(part.Not(), remainingPath))
		if e.waitingCount != outer.waitingCount {
			selectorClauses = append(selectorClauses, e.Or(part.Not(), remainingSelector))
		}
		e.restoreMark(outer)
	}
	switch len(survivors) {
	case 0:
		panic(endOfFlow{})
	case 1:
		pathClauses = []condition{selectors[0], survivorPath}
	}
	for _, clause := range pathClauses {
		e.narrowFlow(clause, always)
	}
	if len(survivors) == 1 {
		e.addFact(survivorPart)
	}
	e.narrowFlow(always, e.And(selectorClauses...))
	e.position = position
	return e.resumeFlow(e.selectArrival(survivors, selectors))
}

// testWhere returns the condition that isRelevant and the result of test hold. test runs only where isRelevant does.
func (e *evaluator) testWhere(isRelevant condition, test func() condition) condition {
	result := never
	e.forkOnCondition(isRelevant, func() value {
		result = test()
		return starlark.None
	}, returnNone)
	return e.And(isRelevant, result)
}
