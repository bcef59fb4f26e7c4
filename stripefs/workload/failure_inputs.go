package workload

import (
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
				s.failureInputs[trace.Site{File: position.Filename(), Line: int(position.Line)}] = listInputLines(function, condition)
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
