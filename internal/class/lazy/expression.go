package lazy

import (
	"math/big"
	"strconv"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// stepLimit is the number of syntax nodes after which a flow may be near the step limit of the stock
// interpreter, which then has to decide.
const stepLimit = 10_000_000

func (e *evaluator) chargeSteps(count int) {
	e.stepCount += count
	// After one endless loop, the other flows are likely to reach it too.
	if e.stepCount > stepLimit || e.hasExceededSteps && e.stepCount > stepLimit/1000 {
		e.hasExceededSteps = e.hasExceededSteps || e.whileDepth > 0
		e.result.HasExceededStepShare = e.restart != nil && e.call.Filter != nil
		e.abandonWithReason("restart ran more than " + strconv.Itoa(stepLimit) + " interpreter steps")
	}
	e.chargeWork(2 * count)
}

// evaluateOptional returns None for a nil expression.
func (e *evaluator) evaluateOptional(expression syntax.Expr) value {
	if expression == nil {
		return starlark.None
	}
	return e.evaluateExpression(expression)
}

func (e *evaluator) evaluateExpressions(expressions []syntax.Expr) []value {
	values := make([]value, len(expressions))
	for index, expression := range expressions {
		values[index] = e.evaluateOptional(expression)
	}
	return values
}

func (e *evaluator) evaluateExpression(expression syntax.Expr) value {
	e.chargeSteps(1)
	switch expression := expression.(type) {
	case *syntax.Ident:
		return e.getVariable(expression)
	case *syntax.Literal:
		return convertLiteral(expression)
	case *syntax.ParenExpr:
		return e.evaluateExpression(expression.X)
	case *syntax.CallExpr:
		return e.evaluateCall(expression)
	case *syntax.BinaryExpr:
		return e.evaluateBinary(expression)
	case *syntax.UnaryExpr:
		if expression.Op == syntax.NOT {
			return newBoolean(e.evaluateCondition(expression))
		}
		operand := e.evaluateExpression(expression.X)
		e.position = expression.OpPos
		return e.applyPure("unary"+expression.Op.String(), []value{operand}, func(operands []value) (value, error) {
			return starlark.Unary(expression.Op, operands[0])
		})
	case *syntax.CondExpr:
		return e.forkOnCondition(e.evaluateCondition(expression.Cond),
			func() value { return e.evaluateExpression(expression.True) },
			func() value { return e.evaluateExpression(expression.False) })
	case *syntax.DotExpr:
		receiver := e.evaluateExpression(expression.X)
		e.position = expression.Dot
		return e.getAttribute(receiver, expression.Name.Name)
	case *syntax.IndexExpr:
		container, index := e.evaluateExpression(expression.X), e.evaluateExpression(expression.Y)
		e.position = expression.Lbrack
		return e.getElement(container, index)
	case *syntax.SliceExpr:
		operands := e.evaluateExpressions([]syntax.Expr{expression.X, expression.Lo, expression.Hi, expression.Step})
		e.position = expression.Lbrack
		return e.forkOnValues(operands, e.sliceValue)
	case *syntax.TupleExpr:
		return starlark.Tuple(e.evaluateExpressions(expression.List))
	case *syntax.ListExpr:
		return e.newList(listEntries(e.evaluateExpressions(expression.List)))
	case *syntax.DictExpr:
		return e.evaluateDict(expression)
	case *syntax.Comprehension:
		return e.evaluateComprehension(expression)
	case *syntax.LambdaExpr:
		return e.newClosure(expression.Function.(*resolve.Function))
	}
	return e.abandonFlow()
}

func convertLiteral(literal *syntax.Literal) value {
	switch constant := literal.Value.(type) {
	case int64:
		return starlark.MakeInt64(constant)
	case *big.Int:
		return starlark.MakeBigInt(constant)
	case float64:
		return starlark.Float(constant)
	}
	return newString(literal.Value.(string), literal.Token == syntax.BYTES)
}

// evaluateCondition returns the truth of an expression, without the values of its boolean operators.
func (e *evaluator) evaluateCondition(expression syntax.Expr) condition {
	switch expression := expression.(type) {
	case *syntax.ParenExpr:
		return e.evaluateCondition(expression.X)
	case *syntax.UnaryExpr:
		if expression.Op == syntax.NOT {
			return e.evaluateCondition(expression.X).Not()
		}
	case *syntax.BinaryExpr:
		if expression.Op != syntax.AND && expression.Op != syntax.OR {
			break
		}
		// By De Morgan's law, "or" is "and" with negated operands and a negated result.
		negateForOr := func(operand condition) condition {
			if expression.Op == syntax.OR {
				return operand.Not()
			}
			return operand
		}
		left := e.simplifyCondition(negateForOr(e.evaluateCondition(expression.X)))
		return negateForOr(e.testWhere(left, func() condition { return negateForOr(e.evaluateCondition(expression.Y)) }))
	}
	return e.getTruth(e.evaluateExpression(expression))
}

func (e *evaluator) evaluateBinary(expression *syntax.BinaryExpr) value {
	left := e.evaluateExpression(expression.X)
	if expression.Op != syntax.AND && expression.Op != syntax.OR {
		right := e.evaluateExpression(expression.Y)
		e.position = expression.OpPos
		return e.applyBinary(expression.Op, left, right)
	}
	needsRight := e.getTruth(left)
	if expression.Op == syntax.OR {
		needsRight = needsRight.Not()
	}
	return e.forkOnCondition(needsRight, func() value { return e.evaluateExpression(expression.Y) }, func() value {
		var remaining []guarded
		for _, current := range listCases(left) {
			if !isStock(current.value) || bool(current.value.Truth()) == (expression.Op == syntax.OR) {
				remaining = append(remaining, current)
			}
		}
		if len(remaining) == 0 || len(remaining) == len(listCases(left)) {
			return left
		}
		return e.mergeCases(remaining)
	})
}

func (e *evaluator) evaluateDict(expression *syntax.DictExpr) value {
	result := e.newTable(false)
	for _, element := range expression.List {
		entry := element.(*syntax.DictEntry)
		key, stored := e.evaluateExpression(entry.Key), e.evaluateExpression(entry.Value)
		e.position = entry.Colon
		e.failWhere(e.getTruth(e.applyBinary(syntax.IN, key, result)), "duplicate key")
		e.setElement(result, key, stored)
	}
	return result
}

// evaluateClauses adds the elements of a comprehension to result.
func (e *evaluator) evaluateClauses(comprehension *syntax.Comprehension, clauses []syntax.Node, result value) value {
	if len(clauses) == 0 {
		if entry, isEntry := comprehension.Body.(*syntax.DictEntry); isEntry {
			key, stored := e.evaluateExpression(entry.Key), e.evaluateExpression(entry.Value)
			e.position = entry.Colon
			e.setElement(result, key, stored)
		} else {
			e.appendEntries(result.(*list), []guarded{{always, e.evaluateExpression(comprehension.Body)}})
		}
		return starlark.None
	}
	if filter, isFilter := clauses[0].(*syntax.IfClause); isFilter {
		evaluateRest := func() value { return e.evaluateClauses(comprehension, clauses[1:], result) }
		return e.forkOnCondition(e.evaluateCondition(filter.Cond), evaluateRest, returnNone)
	}
	return e.iterateClause(comprehension, clauses, e.evaluateExpression(clauses[0].(*syntax.ForClause).X), result)
}

// evaluateComprehension makes one list for each of several lazy lists. An index into their concatenation would count the entries of all.
func (e *evaluator) evaluateComprehension(comprehension *syntax.Comprehension) value {
	collectElements := func(iterable value) value {
		var result value = e.newList(nil)
		if comprehension.Curly {
			result = e.newTable(false)
		}
		e.iterateClause(comprehension, comprehension.Clauses, iterable, result)
		return result
	}
	iterable, lazyCount := e.evaluateExpression(comprehension.Clauses[0].(*syntax.ForClause).X), 0
	for _, current := range listCases(iterable) {
		if l, isList := current.value.(*list); isList && !l.isDense() {
			lazyCount++
		}
	}
	if lazyCount > 1 && !comprehension.Curly {
		return e.forkOnValue(iterable, collectElements)
	}
	return collectElements(iterable)
}

// iterateClause is evaluateClauses for a first clause that loops over iterable.
func (e *evaluator) iterateClause(comprehension *syntax.Comprehension, clauses []syntax.Node, iterable, result value) value {
	loop := clauses[0].(*syntax.ForClause)
	e.position = loop.For
	return requireFlow(e.iterateValue(iterable, func(element value, _ *junction) value {
		e.assignValue(loop.For, loop.Vars, element)
		return e.evaluateClauses(comprehension, clauses[1:], result)
	}))
}

// requireFlow returns result, or unwinds the expression if result is nil because the flow has ended.
func requireFlow(result value) value {
	if result == nil {
		panic(endOfFlow{})
	}
	return result
}
