package lazy

import (
	"fmt"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// executeStatements returns None, or nil if no state of the flow leaves the last statement.
func (e *evaluator) executeStatements(statements []syntax.Stmt) value {
	for _, statement := range statements {
		if e.executeStatement(statement) == nil {
			return nil
		}
	}
	return starlark.None
}

func (e *evaluator) executeStatement(statement syntax.Stmt) value {
	e.chargeSteps(1)
	switch statement := statement.(type) {
	case *syntax.ExprStmt:
		e.evaluateExpression(statement.X)
	case *syntax.AssignStmt:
		if statement.Op == syntax.EQ {
			e.assignValue(statement.OpPos, statement.LHS, e.evaluateExpression(statement.RHS))
		} else {
			e.executeAugmentedAssignment(statement)
		}
	case *syntax.DefStmt:
		e.setVariable(statement.Name, e.newClosure(statement.Function.(*resolve.Function)))
	case *syntax.IfStmt:
		return e.forkOnCondition(e.evaluateCondition(statement.Cond),
			func() value { return e.executeStatements(statement.True) },
			func() value { return e.executeStatements(statement.False) })
	case *syntax.ForStmt:
		return e.unswitchLoop(statement, func() value { return e.executeFor(statement) })
	case *syntax.WhileStmt:
		return e.unswitchLoop(statement, func() value { return e.executeWhile(statement) })
	case *syntax.BranchStmt:
		if statement.Token == syntax.BREAK {
			return e.jumpTo(e.frame.breakTarget, starlark.None)
		}
		if statement.Token == syntax.CONTINUE {
			return e.jumpTo(e.frame.continueTarget, starlark.None)
		}
	case *syntax.ReturnStmt:
		result := e.evaluateOptional(statement.Result)
		return e.jumpTo(&e.frame.returnTarget, result)
	default:
		return e.abandonFlow()
	}
	return starlark.None
}

func (e *evaluator) executeLoopBody(body []syntax.Stmt, exit *junction) value {
	frame := e.frame
	defer func(breakTarget, continueTarget *junction) {
		frame.breakTarget, frame.continueTarget = breakTarget, continueTarget
	}(frame.breakTarget, frame.continueTarget)
	frame.breakTarget, frame.continueTarget = exit, new(junction)
	return e.joinFlows(frame.continueTarget, func() value { return e.executeStatements(body) })
}

// exitUnless sends the states in which test is false to exit. It returns nil if no state remains.
func (e *evaluator) exitUnless(test condition, exit *junction) value {
	return e.forkOnCondition(test.Not(), func() value { return e.jumpTo(exit, starlark.None) }, returnNone)
}

func (e *evaluator) executeFor(loop *syntax.ForStmt) value {
	iterable := e.evaluateExpression(loop.X)
	e.position = loop.For
	return e.iterateValue(iterable, e.observeLoop(loop, iterable, func(element value, exit *junction) value {
		if e.restart != nil && loop == e.restart.ListingLoop && !e.restart.BeginEntry(string(element.(starlark.String))) {
			return starlark.None
		}
		e.assignValue(loop.For, loop.Vars, element)
		return e.executeLoopBody(loop.Body, exit)
	}))
}

func (e *evaluator) executeWhile(loop *syntax.WhileStmt) value {
	e.whileDepth++
	defer func() { e.whileDepth-- }()
	exit := new(junction)
	return e.joinFlows(exit, func() value {
		runBody := func() value {
			if e.exitUnless(e.evaluateCondition(loop.Cond), exit) == nil {
				return nil
			}
			return e.executeLoopBody(loop.Body, exit)
		}
		if e.alignPointer(loop, exit, runBody) == nil {
			return nil
		}
		for monitor := (progressMonitor{loop: loop}); e.runIteration(exit, runBody) != nil; {
			if monitor.isWithoutProgress(e) {
				return e.abandonFlow()
			}
		}
		return nil
	})
}

func (e *evaluator) assignValue(position syntax.Position, target syntax.Expr, assigned value) {
	switch target := target.(type) {
	case *syntax.Ident:
		e.setVariable(target, assigned)
	case *syntax.ParenExpr:
		e.assignValue(position, target.X, assigned)
	case *syntax.TupleExpr:
		e.assignSequence(position, target.List, assigned)
	case *syntax.ListExpr:
		e.assignSequence(position, target.List, assigned)
	case *syntax.IndexExpr:
		container, index := e.evaluateExpression(target.X), e.evaluateExpression(target.Y)
		e.position = target.Lbrack
		e.setElement(container, index, assigned)
	default:
		e.abandonFlow() // No value has a field that can be assigned.
	}
}

func (e *evaluator) assignSequence(position syntax.Position, targets []syntax.Expr, sequence value) {
	e.position = position
	if tuple, isTuple := sequence.(starlark.Tuple); isTuple && len(tuple) == len(targets) {
		for index, target := range targets {
			e.assignValue(position, target, tuple[index])
		}
		return
	}
	e.forkOnEntries(sequence, func(entries []guarded) value {
		message := fmt.Sprintf("the sequence does not have %d values to unpack", len(targets))
		e.failWhere(e.testEqualNumber(e.countEntries(entries), int64(len(targets))).Not(), message)
		elements := make([]value, len(targets))
		for index := range elements {
			elements[index] = e.getEntry(entries, int64(index))
		}
		for index, target := range targets {
			e.assignValue(position, target, elements[index])
		}
		return starlark.None
	})
}

func (e *evaluator) executeAugmentedAssignment(statement *syntax.AssignStmt) {
	target := statement.LHS
	for parenthesized, isParenthesized := target.(*syntax.ParenExpr); isParenthesized; {
		target = parenthesized.X
		parenthesized, isParenthesized = target.(*syntax.ParenExpr)
	}
	combineOperands := func(left value) value {
		right := e.evaluateExpression(statement.RHS)
		e.position = statement.OpPos
		return e.applyInPlace(statement.Op-syntax.PLUS_EQ+syntax.PLUS, left, right)
	}
	switch target := target.(type) {
	case *syntax.Ident:
		e.setVariable(target, e.mergeRunningOffset(combineOperands(e.getVariable(target))))
	case *syntax.IndexExpr:
		container, index := e.evaluateExpression(target.X), e.evaluateExpression(target.Y)
		e.position = target.Lbrack
		result := combineOperands(e.getElement(container, index))
		e.position = target.Lbrack
		e.setElement(container, index, result)
	default:
		e.abandonFlow()
	}
}

// applyInPlace is applyBinary, except that += extends a list and |= updates a dict.
func (e *evaluator) applyInPlace(operator syntax.Token, left, right value) value {
	hasContainer := false
	for _, current := range listCases(left) {
		switch container := current.value.(type) {
		case *list:
			hasContainer = hasContainer || operator == syntax.PLUS
		case *thunk:
			hasContainer = hasContainer || operator == syntax.PLUS && isListThunk(container)
		case *table:
			hasContainer = hasContainer || operator == syntax.PIPE && !container.isSet
		}
	}
	if !hasContainer {
		return e.applyBinary(operator, left, right)
	}
	return e.forkOnValues([]value{left, right}, func(operands []value) value {
		l, isList := operands[0].(*list)
		switch {
		case isList && !l.isTuple && operator == syntax.PLUS:
			e.callMethod(operands[0], "extend", operands[1:], nil)
		case isDict(operands[0]) && isDict(operands[1]) && operator == syntax.PIPE:
			e.beginWrite(getContainer(operands[0])) // Unlike update, |= requires a mutable dict even if it adds nothing.
			e.callMethod(operands[0], "update", operands[1:], nil)
		default:
			return e.applyBinary(operator, operands[0], operands[1])
		}
		return operands[0]
	})
}
