package lazy

// enumerationOverflow is the panic that unwinds an enumeration beyond its budget.
type enumerationOverflow struct{}

// secondCrashSolverDivisor reduces the solver's work in an enumeration after a second crash. No interpreter can take over those
// flows, and their conditions hold those of two restarts, so a few cases may take long searches.
const secondCrashSolverDivisor = 8

// getEnumerationWork returns the work that enumerationLimit bounds.
func (e *evaluator) getEnumerationWork() int64 {
	if e.restart != nil && e.restart.hasCrashed {
		return e.work + e.GetSolverWork()/secondCrashSolverDivisor
	}
	return e.getWork()
}

// limitEnumeration returns the result of body, which jumps to no outer junction, or nil if that takes more than budget.
func (e *evaluator) limitEnumeration(budget int64, body func() value) (result value) {
	outerLimit := e.enumerationLimit
	if outerLimit > 0 && outerLimit <= e.getEnumerationWork()+budget {
		return body()
	}
	e.enumerationLimit = e.getEnumerationWork() + budget
	mark, frame, position, earlier := e.getMark(), e.frame, e.position, e.result
	defer func() {
		e.enumerationLimit = outerLimit
		if result != nil {
			return
		}
		if recovered := recover(); recovered != (enumerationOverflow{}) {
			panic(recovered)
		}
		e.restoreMark(mark)
		e.frame, e.position, e.waitingCount, e.result = frame, position, mark.waitingCount, earlier
	}()
	return body()
}

func (e *evaluator) getEnumerationBudget() int64 {
	return e.enumerationBudget >> (2 * min(e.overflowCounts[e.position], 4))
}

// enumerateCases returns the result of body, whose forks may be exponential, or abandons the whole flow.
func (e *evaluator) enumerateCases(body func() value) value {
	if e.selectSample != nil { // Nothing forks.
		return body()
	}
	result := e.limitEnumeration(e.getEnumerationBudget(), body)
	if result == nil {
		e.overflowCounts[e.position]++
		return e.abandonFlow()
	}
	return result
}

// runOnSample runs body in one state of the flow, for at most budget. It leaves the flow and the result as they were.
func (e *evaluator) runOnSample(selectSample func([]condition) int32, budget int64, body func() value) {
	mark, position, lastPath, earlier := e.getMark(), e.position, e.lastPath, e.result
	e.runFlow(func() value {
		e.selectSample = selectSample
		defer func() { e.selectSample = nil }()
		return e.limitEnumeration(budget, body)
	})
	e.restoreMark(mark)
	e.position, e.lastPath, e.result = position, lastPath, earlier
}
