package workload

import (
	"slices"
	"strings"

	"go.starlark.net/syntax"
)

// A function that retries by calling itself last, with its own parameters, is a wait without a limit. This file turns it
// into a loop, whose idle iterations the search can omit. Its stack would overflow otherwise.

func convertTailCalls(file *syntax.File) {
	var functions []*syntax.DefStmt
	syntax.Walk(file, func(node syntax.Node) bool {
		if function, isFunction := node.(*syntax.DefStmt); isFunction {
			functions = append(functions, function)
		}
		return true
	})
	for _, function := range functions {
		hasSameName := func(other *syntax.DefStmt) bool { return other != function && other.Name.Name == function.Name.Name }
		if countMentions(function, function.Name.Name) == 1 || slices.ContainsFunc(functions, hasSameName) ||
			mayAssign(file, function.Name.Name) || !canReuseFrame(function) {
			continue
		}
		returnsValue := containsNode(function, func(node syntax.Node) bool {
			result, isReturn := node.(*syntax.ReturnStmt)
			return isReturn && result.Result != nil
		})
		body, count := replaceTailCalls(function, function.Body, !returnsValue)
		if count > 0 && count == countMentions(function, function.Name.Name)-1 {
			position := function.Def
			function.Body = []syntax.Stmt{&syntax.WhileStmt{
				While: position, Cond: &syntax.Ident{NamePos: position, Name: "True"}, Body: append(body, &syntax.ReturnStmt{Return: position}),
			}}
		}
	}
}

// canReuseFrame reports whether function keeps its parameters, and assigns each local variable before its use and outside closures.
func canReuseFrame(function *syntax.DefStmt) bool {
	for name := range analyzeLiveness(function).entry { // It has the variables of closures.
		if mayAssign(function, strings.TrimPrefix(name, typePrefix)) {
			return false
		}
	}
	return !slices.ContainsFunc(function.Params, func(parameter syntax.Expr) bool {
		variable, isName := parameter.(*syntax.Ident)
		return !isName || variable.Name == function.Name.Name || mayAssign(function, variable.Name)
	})
}

// isRepetition reports whether expression is a call of function with its own parameters.
func isRepetition(function *syntax.DefStmt, expression syntax.Expr) bool {
	return getCalleeName(expression) == function.Name.Name &&
		slices.EqualFunc(function.Params, expression.(*syntax.CallExpr).Args, func(parameter, argument syntax.Expr) bool {
			variable, isName := parameter.(*syntax.Ident)
			return isName && isVariable(argument, variable.Name)
		})
}

// replaceTailCalls returns a copy of block in which count repetitions of function are a continue. With endsFunction, the
// last statement of block is a tail call even without return.
func replaceTailCalls(function *syntax.DefStmt, block []syntax.Stmt, endsFunction bool) (replaced []syntax.Stmt, count int) {
	for index, statement := range block {
		isLast, position := endsFunction && index == len(block)-1, syntax.Start(statement)
		var value syntax.Expr
		switch statement := statement.(type) {
		case *syntax.IfStmt:
			branch := *statement
			var trueCount, falseCount int
			branch.True, trueCount = replaceTailCalls(function, statement.True, isLast)
			branch.False, falseCount = replaceTailCalls(function, statement.False, isLast)
			replaced, count = append(replaced, &branch), count+trueCount+falseCount
			continue
		case *syntax.ReturnStmt:
			value = statement.Result
		case *syntax.ExprStmt:
			if isLast {
				value = statement.X
			}
		}
		if either, isBinary := value.(*syntax.BinaryExpr); isBinary && either.Op == syntax.OR && isRepetition(function, either.Y) {
			result, exit := syntax.Ident{NamePos: position, Name: "<result>"}, &syntax.ReturnStmt{Return: position}
			if _, isReturn := statement.(*syntax.ReturnStmt); isReturn {
				exit.Result = new(result)
			}
			replaced = append(replaced, &syntax.AssignStmt{OpPos: position, Op: syntax.EQ, LHS: new(result), RHS: either.X},
				&syntax.IfStmt{If: position, Cond: new(result), True: []syntax.Stmt{exit}})
			value = either.Y
		}
		if isRepetition(function, value) {
			statement, count = &syntax.BranchStmt{Token: syntax.CONTINUE, TokenPos: position}, count+1
		}
		replaced = append(replaced, statement)
	}
	return replaced, count
}
