package workload

import (
	"maps"
	"slices"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/trace"
)

// A fail after a timeout may report a result from before the loop. This file finds the lines that give it such results.

// addFailureInputs sets s.failureInputs for each call of fail in function that a condition guards.
func (s *instrumentedScript) addFailureInputs(function *syntax.DefStmt) {
	addCalls := func(root syntax.Node, condition syntax.Expr) {
		syntax.Walk(root, func(node syntax.Node) bool {
			if getCalleeName(node) == "fail" {
				position := node.(*syntax.CallExpr).Lparen
				site := trace.Site{File: position.Filename(), Line: int(position.Line)}
				hasOneReason, isKnown := s.hasOneReason[site]
				s.failureInputs[site] = listInputLines(function, condition)
				s.hasOneReason[site] = (hasOneReason || !isKnown) && onlyFormatsResults(function, condition, node.(*syntax.CallExpr))
			}
			return true
		})
	}
	syntax.Walk(function, func(node syntax.Node) bool { // An inner condition replaces an outer one.
		switch node := node.(type) {
		case *syntax.IfStmt:
			addCalls(node, node.Cond)
		case *syntax.BinaryExpr:
			if node.Op == syntax.AND || node.Op == syntax.OR {
				addCalls(node.Y, node.X)
			}
		}
		return true
	})
}

// onlyFormatsResults reports whether message and condition have only constants, and results that an iteration of a loop of function
// assigns in any case. condition may compare two of them. Any other value may select one of several reasons.
func onlyFormatsResults(function *syntax.DefStmt, condition syntax.Expr, message *syntax.CallExpr) bool {
	isResult, hasLoop := map[syntax.Node]bool{}, false
	syntax.Walk(function, func(node syntax.Node) bool {
		if statement, isStatement := node.(syntax.Stmt); isStatement {
			if _, isBranch := statement.(*syntax.IfStmt); !isBranch {
				_, blocks := listBlocks(statement)
				for _, block := range blocks {
					for _, inner := range *block {
						isResult[inner], hasLoop = true, true
					}
				}
			}
		}
		return true
	})
	maySelect := func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.CondExpr, *syntax.IndexExpr:
			return true
		case *syntax.BinaryExpr:
			return !slices.Contains([]syntax.Token{syntax.PLUS, syntax.MINUS, syntax.PERCENT}, node.Op)
		case *syntax.CallExpr:
			return node != message && !isRead(node) && !slices.Contains([]string{"str", "len", "sorted", "range", ".format", ".join"}, getCalleeName(node))
		}
		return false
	}
	values := &syntax.TupleExpr{List: slices.Concat(message.Args, listComparedValues(condition))}
	variables, isPlain := findUses(values), hasLoop && !containsNode(values, maySelect)
	for count := -1; isPlain && count != len(variables); {
		count = len(variables)
		syntax.Walk(function, func(node syntax.Node) bool {
			isUsed := func(name string) bool { return variables[name] != noUse }
			switch node := node.(type) {
			case *syntax.AssignStmt:
				if slices.ContainsFunc(slices.Collect(maps.Keys(findUses(node.LHS))), isUsed) {
					isInitial := slices.Contains(function.Body, syntax.Stmt(node)) && isConstant(node.RHS)
					isPlain = isPlain && (isResult[node] || isInitial) && !containsNode(node.RHS, maySelect)
					variables = mergeSets(variables, findUses(node.RHS))
				}
			case *syntax.CallExpr: // It may change a list or a dict.
				for name := range findUses(node) {
					if isUsed(name) && maySelect(node) && getCalleeName(node) != "print" && mayAssign(function, name) {
						isPlain = false
					}
				}
			}
			return true
		})
	}
	return isPlain
}

// listComparedValues returns the operands of condition if it is a comparison, or else condition.
func listComparedValues(condition syntax.Expr) []syntax.Expr {
	operators := []syntax.Token{syntax.LT, syntax.LE, syntax.GT, syntax.GE, syntax.EQL, syntax.NEQ}
	if comparison, isBinary := condition.(*syntax.BinaryExpr); isBinary && slices.Contains(operators, comparison.Op) {
		return []syntax.Expr{comparison.X, comparison.Y}
	}
	return []syntax.Expr{condition}
}

// listInputLines returns the lines of condition, and of the assignments of function whose values can reach it.
func listInputLines(function *syntax.DefStmt, condition syntax.Expr) (lines []trace.Site) {
	variables := findUses(condition)
	for count := -1; count != len(variables); {
		count, lines = len(variables), appendLines(nil, condition)
		syntax.Walk(function, func(node syntax.Node) bool {
			assignment, isAssignment := node.(*syntax.AssignStmt)
			if !isAssignment {
				return true
			}
			for name := range findUses(assignment.LHS) {
				if variables[name] == noUse {
					continue
				}
				variables, lines = mergeSets(variables, findUses(assignment.RHS)), appendLines(lines, assignment)
			}
			return true
		})
	}
	return lines
}

func appendLines(lines []trace.Site, node syntax.Node) []trace.Site {
	for start, end := node.Span(); start.Line <= end.Line; start.Line++ {
		lines = append(lines, trace.Site{File: start.Filename(), Line: int(start.Line)})
	}
	return lines
}
