package workload

import (
	"slices"

	"go.starlark.net/syntax"
)

// This file removes the tests for a name whose results change nothing, because each would race.

func (s sourceText) removeRedundantGuards(file *syntax.File) {
	syntax.Walk(file, func(node syntax.Node) bool {
		if branch, isBranch := node.(*syntax.IfStmt); isBranch && s.isRedundantGuard(branch) {
			branch.Cond = newIntegerLiteral(branch.If, 1)
		} else if isBranch && onlyPrints(branch) { // Its condition would count as a use of a poll's counter.
			branch.Cond = newIntegerLiteral(branch.If, 0)
		}
		return true
	})
}

// onlyPrints reports whether branch has no other effect than calls of print, which the instrumented script omits.
func onlyPrints(branch *syntax.IfStmt) bool {
	isOtherStatement := func(statement syntax.Stmt) bool {
		_, isExpression := statement.(*syntax.ExprStmt)
		return !isExpression
	}
	return branch.False == nil && !slices.ContainsFunc(branch.True, isOtherStatement) && isTotal(branch)
}

func addShortCircuits(file *syntax.File) {
	syntax.Walk(file, func(node syntax.Node) bool {
		if name := getCalleeName(node); name == "all" || name == "any" {
			addShortCircuit(node.(*syntax.CallExpr), name == "all")
		}
		return true
	})
}

// isRedundantGuard reports whether branch only skips an attempt that would be refused, and whose result is unused.
func (s sourceText) isRedundantGuard(branch *syntax.IfStmt) bool {
	test, isAbsent := branch.Cond, false
	if negation, isUnary := test.(*syntax.UnaryExpr); isUnary && negation.Op == syntax.NOT {
		test, isAbsent = negation.X, true
	}
	statement, isExpression := branch.True[0].(*syntax.ExprStmt)
	if len(branch.True)+len(branch.False) > 1 || !isExpression || getCalleeName(statement.X) != ".attempt" ||
		getCalleeName(test) != ".exists" {
		return false
	}
	tested, attempted := test.(*syntax.CallExpr).Args, statement.X.(*syntax.CallExpr).Args
	if len(tested) != 1 || len(attempted) != 2 || !isPure(tested[0]) || s.getText(tested[0]) != s.getText(attempted[1]) {
		return false
	}
	method := getMethodName(attempted[0])
	return isAbsent && method == "mkdir" || !isAbsent && (method == "unlink" || method == "rmdir")
}

// addShortCircuit makes `all([BODY for …])` skip BODY after its first false result, and `any` after its first true one:
// `all([0 for <results> in [[]] for … if not <results> and not BODY and not <results>.append(0)])`.
func addShortCircuit(call *syntax.CallExpr, isAll bool) {
	if len(call.Args) != 1 {
		return
	}
	list, isList := call.Args[0].(*syntax.Comprehension)
	if !isList || list.Curly || !isPure(list.Body, ".exists") {
		return
	}
	position, isDecisive, element := call.Lparen, list.Body, 1
	if isAll {
		isDecisive, element = newNegation(list.Body), 0
	}
	results := syntax.Ident{NamePos: position, Name: "<results>"}
	method := &syntax.DotExpr{X: new(results), Dot: position, Name: &syntax.Ident{NamePos: position, Name: "append"}}
	initial := &syntax.ListExpr{Lbrack: position, List: []syntax.Expr{&syntax.ListExpr{Lbrack: position}}}
	list.Clauses = append([]syntax.Node{&syntax.ForClause{For: position, Vars: new(results), X: initial}}, list.Clauses...)
	list.Body = newIntegerLiteral(position, element)
	for _, condition := range []syntax.Expr{
		newNegation(new(results)), isDecisive, newNegation(newCall(position, method, newIntegerLiteral(position, 0))),
	} {
		list.Clauses = append(list.Clauses, &syntax.IfClause{If: position, Cond: condition})
	}
}
