package lazy

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// observeLoop returns body with a call of Call.ObserveLoop, if loop is in the entry function and has a known number of iterations.
func (e *evaluator) observeLoop(loop *syntax.ForStmt, iterable value, body loopBody) loopBody {
	if e.call.ObserveLoop == nil || e.frame.depth != 1 {
		return body
	}
	doneCount, count := 0, 0
	if elements, isList := iterable.(*list); isList && elements.isDense() {
		count = len(elements.entries)
	} else if sequence, isSequence := iterable.(starlark.Sequence); isSequence {
		count = sequence.Len()
	} else {
		return body
	}
	return func(element value, exit *junction) value {
		e.call.ObserveLoop(loop, doneCount, count)
		doneCount++
		return body(element, exit)
	}
}
