package lazy

import (
	"slices"

	"go.starlark.net/syntax"
)

// increment says that a condition equals test wherever premise holds.
type increment struct{ premise, test condition }

// encodeExits returns cases as a number if they are integers that grow with the exit of a decisionList, and otherwise nil.
// It computes all its conditions at once, and so can outlive the evaluator.
func (e *evaluator) encodeExits(cases []guarded) *number {
	d, located := e.findExitCases(cases)
	if len(located) < 2 {
		return nil
	}
	values, conditions := make([]int64, len(located)), make([]condition, len(located))
	for index, current := range located {
		integer, isInteger := asInteger(current.value)
		if !isInteger || index > 0 && integer <= values[index-1] {
			return nil
		}
		values[index], conditions[index] = integer, e.testExits(d, exitRange{current.start, len(d.prefixes)})
		if index > 1 {
			test := e.testPassed(d, exitRange{located[index-1].start, current.start})
			e.increments[conditions[index]] = increment{conditions[index-1], test}
			e.increments[conditions[index].Not()] = increment{conditions[index-1], test.Not()}
		}
	}
	return new(newNumber(values, func(index int) condition { return conditions[index] }))
}

// omitPassedTests returns test, or its increment if the flow implies the premise. A scan of a file that an earlier scan has
// truncated then has the same tests as that.
func (e *evaluator) omitPassedTests(test condition) condition {
	known, exists := e.increments[test]
	if !exists && e.call.Overlay != nil {
		known, exists = e.call.Overlay.increments[test]
	}
	if exists && e.simplifyCondition(known.premise) == always {
		return known.test
	}
	return test
}

// compareExits returns the result of a comparison without a fork, or nil unless left selects an integer by the exit of a decisionList
// and right is a number.
func (e *evaluator) compareExits(operator syntax.Token, left, right value) value {
	n, isNumber := right.(*number)
	if !isNumber || !isComparison(operator) || !e.selectsByExit(left) {
		return nil
	}
	d, located := e.findExitCases(listForkCases(left))
	if len(located) == 0 {
		return nil
	}
	for index, current := range located {
		testAtLeast := func(threshold int64) condition {
			switch result := n.testAtLeast(threshold); result {
			case e.testPassed(d, exitRange{0, current.start}):
				return always
			case e.testPassed(d, exitRange{0, current.end}):
				return never
			default:
				return result
			}
		}
		results := slices.Clone(listCases(current.value))
		for position, inner := range results {
			integer, isInteger := asInteger(inner.value)
			if !isInteger {
				return nil
			}
			results[position].value = newBoolean(e.testOrder(operator, testAtLeast(integer+1), testAtLeast(integer)))
		}
		located[index].value = e.mergeCases(results)
	}
	return e.mergeExitCases(d, located)
}

// testOrder returns the condition of a comparison from those of the operators < and <= on the same operands.
func (e *evaluator) testOrder(operator syntax.Token, isLess, isLessOrEqual condition) condition {
	switch operator {
	case syntax.LT:
		return isLess
	case syntax.LE:
		return isLessOrEqual
	case syntax.GT:
		return isLessOrEqual.Not()
	case syntax.GE:
		return isLess.Not()
	case syntax.EQL:
		return e.And(isLessOrEqual, isLess.Not())
	default:
		return e.Or(isLessOrEqual.Not(), isLess)
	}
}
