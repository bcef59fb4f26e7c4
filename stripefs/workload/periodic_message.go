package workload

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// A periodic message is `if COUNTER % 100 == 0: print(…)` in a loop. Its test is no use of COUNTER, unless the message
// raises an error.

// hidePeriodicTests replaces the test of each periodic message in a function by 1, and returns the tests.
func hidePeriodicTests(file *syntax.File) map[*syntax.IfStmt]syntax.Expr {
	tests := map[*syntax.IfStmt]syntax.Expr{}
	visitCountedLoops(file, func(_ syntax.Stmt, body []syntax.Stmt, counter string) {
		for _, statement := range listStatements(body) {
			if branch, isBranch := statement.(*syntax.IfStmt); isBranch && isPeriodicMessage(branch, counter) {
				tests[branch], branch.Cond = branch.Cond, newIntegerLiteral(branch.If, 1)
			}
		}
	})
	return tests
}

// visitCountedLoops calls visit for each loop with a counter in a function.
func visitCountedLoops(file *syntax.File, visit func(loop syntax.Stmt, body []syntax.Stmt, counter string)) {
	visitLoop := func(node syntax.Node) bool {
		var counter string
		var body []syntax.Stmt
		switch loop := node.(type) {
		case *syntax.ForStmt:
			if variable, isName := loop.Vars.(*syntax.Ident); isName && getCalleeName(loop.X) == "range" && countAssignments(loop, variable.Name) == 1 {
				counter, body = variable.Name, loop.Body
			}
		case *syntax.WhileStmt:
			counter, body = findIncrementedName(loop), loop.Body
		}
		if counter != "" {
			visit(node.(syntax.Stmt), body, counter)
		}
		return true
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		_, isFunction := node.(*syntax.DefStmt)
		if isFunction {
			syntax.Walk(node, visitLoop)
		}
		return !isFunction
	})
}

func isPeriodicMessage(branch *syntax.IfStmt, counter string) bool {
	isOtherStatement := func(statement syntax.Stmt) bool {
		call, isExpression := statement.(*syntax.ExprStmt)
		return !isExpression || getCalleeName(call.X) != "print" || !isMessage(call.X)
	}
	usesOtherVariable := containsNode(branch.Cond, func(node syntax.Node) bool {
		variable, isName := node.(*syntax.Ident)
		return isName && variable.Name != counter
	})
	return branch.False == nil && !slices.ContainsFunc(branch.True, isOtherStatement) && isArithmetic(branch.Cond) && !usesOtherVariable
}

// addMessageHooks turns each periodic message in body into `if <message>(lambda: TEST, lambda: [PRINT, …]): pass`.
func (l *loopSite) addMessageHooks(body []syntax.Stmt, tests map[*syntax.IfStmt]syntax.Expr) {
	for _, statement := range listStatements(body) {
		branch, _ := statement.(*syntax.IfStmt)
		if tests[branch] == nil {
			continue
		}
		calls := &syntax.ListExpr{Lbrack: branch.If, Rbrack: branch.If}
		for _, message := range branch.True {
			calls.List = append(calls.List, message.(*syntax.ExprStmt).X)
		}
		test, messages := &syntax.LambdaExpr{Lambda: branch.If, Body: tests[branch]}, &syntax.LambdaExpr{Lambda: branch.If, Body: calls}
		branch.Cond = l.newHookCall(messageHook, branch.If, test, messages)
		branch.True = []syntax.Stmt{&syntax.BranchStmt{Token: syntax.PASS, TokenPos: branch.If}}
	}
}

// messageHook evaluates the messages in each iteration, which prints nothing under the search. If they raise an error,
// the number of the iteration decides whether the script does.
var messageHook = starlark.NewBuiltin("<message>", func(
	thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple,
) (starlark.Value, error) {
	isDue, err := starlark.Call(thread, arguments[1], nil, nil)
	if err != nil {
		return nil, err
	}
	if _, err = starlark.Call(thread, arguments[2], nil, nil); err == nil {
		return starlark.False, nil
	}
	if _, hookErr := useHook.CallInternal(thread, arguments[:1], nil); hookErr != nil || isDue.Truth() == starlark.False {
		return starlark.False, hookErr
	}
	return nil, err
})
