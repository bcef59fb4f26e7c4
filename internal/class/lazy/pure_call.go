package lazy

import "go.starlark.net/starlark"

// memoizedLengthLimit bounds the strings in a pureCall and its result, and memoizedCallLimit the number of calls.
const memoizedLengthLimit, memoizedCallLimit = 256, 1 << 16

// pureCall is a call of a function that a top level has made, with scalar arguments. It can reach neither io nor a mutable value.
type pureCall struct {
	function  *closure
	arguments [3]any
}

type pureResult struct {
	result    value
	stepCount int
}

func isSmallScalar(v value) bool {
	content, _, isString := asString(v)
	_, isInteger := asInteger(v)
	_, isBoolean := v.(starlark.Bool)
	return isInteger || isBoolean || isString && len(content) <= memoizedLengthLimit
}

// callClosure is runClosure, and memoizes each pureCall that returns a scalar.
func (e *evaluator) callClosure(function *closure, positional []value, keywords []starlark.Tuple) value {
	call := pureCall{function: function}
	if !function.isFrozen || len(keywords) > 0 || len(positional) > len(call.arguments) {
		return e.runClosure(function, positional, keywords)
	}
	for index, argument := range positional {
		if !isSmallScalar(argument) {
			return e.runClosure(function, positional, keywords)
		}
		call.arguments[index] = getIdentity(argument)
	}
	if known, isKnown := e.pureResults[call]; isKnown {
		e.stepCount += known.stepCount
		e.chargeSteps(1)
		return known.result
	}
	earlierStepCount := e.stepCount
	result := e.runClosure(function, positional, keywords)
	if isSmallScalar(result) && len(e.pureResults) < memoizedCallLimit {
		e.pureResults[call] = pureResult{result, e.stepCount - earlierStepCount}
	}
	return result
}
