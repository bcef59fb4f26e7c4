package lazy

import (
	"slices"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

// appendText returns left+right, given that left has its largest length.
func appendText(left, right *text) *text {
	shift := left.length.maximum
	result := &text{isBytes: left.isBytes, spans: slices.Clone(left.spans), length: right.length.addConstant(shift)}
	for _, added := range right.spans {
		added.start, added.end = added.start+shift, added.end+shift
		if count := len(result.spans); count > 0 {
			if last := &result.spans[count-1]; last.source == added.source && last.offset-last.start == added.offset-added.start {
				last.end = added.end
				continue
			}
		}
		result.spans = append(result.spans, added)
	}
	return result
}

func hasLazyString(v value) bool {
	return slices.ContainsFunc(listCases(v), func(current guarded) bool {
		if delayed, isThunk := current.value.(*thunk); isThunk {
			_, _, isString := asString(delayed.sample)
			return isString
		}
		_, isText := current.value.(*text)
		return isText
	})
}

// forkOnChoice is like forkOnValue, but passes a thunk on.
func (e *evaluator) forkOnChoice(v value, body func(value) value) value {
	if _, isChoice := v.(*choice); !isChoice {
		return body(v)
	}
	cases := listForkCases(v)
	return e.forkFlow(listConditions(cases), func(index int) value { return e.forkOnChoice(cases[index].value, body) })
}

// concatenateLazily returns left+right, or nil if neither operand is lazy bytes or a lazy string.
func (e *evaluator) concatenateLazily(left, right value) value {
	if !hasLazyString(left) && !hasLazyString(right) {
		return nil
	}
	return e.forkOnChoice(left, func(left value) value {
		return e.forkOnChoice(right, func(right value) value { return e.concatenateStrings(left, right) })
	})
}

// getLengthLimit returns a number above the length of bytes or a string, or 0 if none is known.
func getLengthLimit(v value) int64 {
	if t, isText := asText(v); isText {
		return t.length.maximum + 1
	}
	if delayed, isThunk := v.(*thunk); isThunk {
		return delayed.lengthLimit
	}
	return 0
}

// listOperands returns the texts of which v is the concatenation, if getLengthLimit knows a limit.
func listOperands(v value) []*text {
	if delayed, isThunk := v.(*thunk); isThunk {
		return delayed.operands
	}
	t, _ := asText(v)
	return []*text{t}
}

// concatenateStrings returns a text where left is complete. Elsewhere it returns a thunk, because each
// length of left would shift right, and a loop over files would multiply their lengths.
func (e *evaluator) concatenateStrings(left, right value) value {
	sample := e.applyBinary(syntax.PLUS, e.getSample(left), e.getSample(right))
	operands := slices.Concat(listOperands(left), listOperands(right))
	spanCount := len(operands)
	for _, operand := range operands {
		if operand != nil {
			spanCount += len(operand.spans)
		}
	}
	e.chargeEntries(0, spanCount)
	if script.ExceedsConcatenationLimit(getLengthLimit(left)-1, getLengthLimit(right)-1) {
		return e.abandonFlow()
	}
	if encoded := e.concatenateEncoded(left, right); encoded != nil {
		return encoded
	}
	newThunk := func(left value) value {
		delayed := &thunk{sample: sample, compute: func() value { return e.forkOnValues([]value{left, right}, e.concatenateEagerly) }}
		delayed.testTruth = func() condition { return e.Or(e.getTruth(left), e.getTruth(right)) }
		if first, second := getLengthLimit(left), getLengthLimit(right); first > 0 && second > 0 {
			delayed.lengthLimit, delayed.operands = first+second-1, operands
		}
		if prefix, isText := asText(left); isText && delayed.lengthLimit > 0 {
			delayed.mayEqual = func(content string) (condition, bool) {
				return e.testPrefix(newLiteral(content, prefix.isBytes), prefix), false
			}
		}
		return delayed
	}
	first, isFirstText := asText(left)
	second, isSecondText := asText(right)
	if isSecondText && e.simplifyCondition(second.length.testAtLeast(1)) == never {
		return left
	}
	if !isFirstText || !isSecondText {
		return newThunk(left)
	}
	first = e.narrowText(first)
	complete := first.length.maximum
	return e.forkOnCondition(first.length.testAtLeast(complete),
		func() value { return e.simplifyText(appendText(first, second)) },
		func() value { return newThunk(first.getSubtext(0, first.length.clampRange(0, complete-1))) })
}

func (e *evaluator) concatenateEagerly(operands []value) value {
	if encoded := e.concatenateEncoded(operands[0], operands[1]); encoded != nil {
		return encoded
	}
	first, isFirstText := asText(operands[0])
	second, isSecondText := asText(operands[1])
	if !isFirstText || !isSecondText {
		return e.applyPure("+", operands, func(stock []value) (value, error) { return applyStockBinary(syntax.PLUS, stock[0], stock[1]) })
	}
	return e.forkOnNumber(first.length, func(length int64) value {
		return e.simplifyText(appendText(first.getSubtext(0, newConstant(length)), second))
	})
}
