package lazy

import "go.starlark.net/starlark"

// Filter confines a call to some paths and marks. A flow that it does not admit ends without a result.
type Filter interface {
	// BeginRestart reports whether to call restart with the index-th list of arguments.
	BeginRestart(index int) bool
	// AdmitPath precedes each use of path. isExclusive means that the call changes it, or lists it.
	AdmitPath(path string, isExclusive bool) bool
	AdmitLabel(label string) bool
}

// admitPath ends the flow unless the filter of the call, if it has one, admits path.
func (e *evaluator) admitPath(path string, isExclusive bool) {
	e.endFlowIf(e.call.Filter != nil && !e.call.Filter.AdmitPath(path, isExclusive))
}

// finishCall follows a successful call that changes or syncs path, and returns None.
func (e *evaluator) finishCall(path string, isChange bool) value {
	e.admitPath(path, isChange)
	if isChange {
		e.logPathChange(path)
	}
	return starlark.None
}

func (e *evaluator) admitLabel(label string) {
	e.endFlowIf(e.call.Filter != nil && !e.call.Filter.AdmitLabel(label))
}

func (e *evaluator) endFlowIf(isEnded bool) {
	if isEnded {
		e.endedCount++
		panic(endOfFlow{})
	}
}

// beginRead precedes each read by path.
func (e *evaluator) beginRead(path string) {
	e.lastPath = path
	e.admitPath(path, false)
}
