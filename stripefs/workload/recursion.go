package workload

import (
	"slices"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/record"
)

// This file tells the recorder about retries by recursion. See clock.go for the terms.

// recursionSite describes a function that calls itself.
type recursionSite struct {
	// parameters are those that are no clocks.
	parameters liveSet
	// isRepetition is whether only its clocks decide when those calls end.
	isRepetition bool
}

// addRecursion finds the clocks and the limit tests of function, if that calls itself.
func (s *instrumentedScript) addRecursion(function *syntax.DefStmt, text sourceText) {
	var calls []*syntax.CallExpr
	syntax.Walk(function, func(node syntax.Node) bool {
		if getCalleeName(node) == function.Name.Name {
			calls = append(calls, node.(*syntax.CallExpr))
		}
		return true
	})
	if len(calls) == 0 {
		return
	}
	parameters, definitions := liveSet{}, map[string]syntax.Node{}
	clocks := clockSet{map[string]bool{}, func(name string) bool {
		return mayAssign(function, name) || parameters[name] != noUse && !isVariableNode(definitions[name], name)
	}}
	for index, parameter := range function.Params {
		if optional, isOptional := parameter.(*syntax.BinaryExpr); isOptional {
			parameter = optional.X
		}
		if variable, isName := parameter.(*syntax.Ident); isName {
			parameters[variable.Name] = anyUse
			if argument := text.findCommonArgument(calls, index, variable.Name); argument != nil && !mayAssign(function, variable.Name) {
				if definitions[variable.Name] = argument; isArithmetic(argument) && !isVariable(argument, variable.Name) {
					clocks.names[variable.Name] = true
				}
			}
		}
	}
	clocks.removeDependents(definitions)
	for name := range clocks.names {
		delete(parameters, name)
	}
	s.recursions[convertPosition(function.Def)] = &recursionSite{parameters, !clocks.hasOtherExit(function)}
	tests, otherUseCount := clocks.listRecursionTests(function, calls), 0
	for name := range clocks.names {
		otherUseCount += countMentions(function, name) - 1 // That is the parameter.
		for _, test := range tests {
			otherUseCount -= countMentions(*test.condition, name)
		}
		for other := range clocks.names {
			otherUseCount -= len(calls) * countMentions(definitions[other], name)
		}
	}
	for _, test := range tests {
		position := syntax.Start(*test.condition)
		hook := &syntax.Ident{NamePos: position, Name: recursionLimitHook.Name()}
		*test.condition = newCall(position, hook, newIntegerLiteral(position, otherUseCount), test.newResultLiteral(), *test.condition)
	}
}

// hasOtherExit reports whether a condition of function that is no limit test can decide that it does not call itself.
func (c clockSet) hasOtherExit(function *syntax.DefStmt) bool {
	isCall := func(node syntax.Node) bool { return getCalleeName(node) == function.Name.Name }
	return containsNode(function, func(node syntax.Node) bool {
		var condition syntax.Expr
		switch node := node.(type) {
		case *syntax.IfStmt:
			if containsNode(node, isCall) || hasJump([]syntax.Stmt{node}, syntax.BREAK) {
				condition = node.Cond
			}
		case *syntax.CondExpr:
			if containsNode(node, isCall) {
				condition = node.Cond
			}
		case *syntax.BinaryExpr:
			if (node.Op == syntax.AND || node.Op == syntax.OR) && containsNode(node.Y, isCall) {
				condition = node.X
			}
		}
		return condition != nil && (!isArithmetic(condition) || c.usesOtherVariable(condition))
	})
}

func isVariableNode(node syntax.Node, name string) bool {
	expression, isExpression := node.(syntax.Expr)
	return isExpression && isVariable(expression, name)
}

// findCommonArgument returns the argument that all calls pass for the parameter with that index and name, or nil.
func (s sourceText) findCommonArgument(calls []*syntax.CallExpr, index int, name string) (common syntax.Expr) {
	for _, call := range calls {
		var argument syntax.Expr
		for position, current := range call.Args {
			keyword, isBinary := current.(*syntax.BinaryExpr)
			if isKeyword := isBinary && keyword.Op == syntax.EQ; isKeyword && isVariable(keyword.X, name) {
				argument = keyword.Y
			} else if !isKeyword && position == index {
				argument = current
			}
		}
		if argument == nil || common != nil && s.getText(common) != s.getText(argument) {
			return nil
		}
		common = argument
	}
	return common
}

// listRecursionTests returns the limit tests of function, whose calls of itself are calls.
func (c clockSet) listRecursionTests(function *syntax.DefStmt, calls []*syntax.CallExpr) []limitTest {
	countCalls := func(roots ...syntax.Stmt) (count int) {
		for _, call := range calls {
			if slices.ContainsFunc(roots, func(root syntax.Stmt) bool {
				return containsNode(root, func(node syntax.Node) bool { return node == call })
			}) {
				count++
			}
		}
		return count
	}
	hasAllCalls := func(expression syntax.Expr) bool { return countCalls(&syntax.ExprStmt{X: expression}) == len(calls) }
	tests := c.listBlockTests(function.Body, func(branch *syntax.IfStmt, result bool) bool {
		taken := selectBranch(branch, result)
		return countCalls(selectBranch(branch, !result)...) == len(calls) || countCalls(taken...) == 0 && !canComplete(taken, nil)
	})
	syntax.Walk(function, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.BinaryExpr:
			if (node.Op == syntax.AND || node.Op == syntax.OR) && hasAllCalls(node.Y) {
				tests = append(tests, c.listTests(&node.X, node.Op == syntax.OR)...)
			}
		case *syntax.CondExpr:
			if hasAllCalls(node.True) || hasAllCalls(node.False) {
				tests = append(tests, c.listTests(&node.Cond, hasAllCalls(node.False))...)
			}
		}
		return true
	})
	return tests
}

// recursionLimitHook takes the number of other uses of the clocks, the final result of a limit test as a number, and the
// test's value, which it returns.
var recursionLimitHook = starlark.NewBuiltin("<recursion limit>", func(
	thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple,
) (starlark.Value, error) {
	if tracker, isTracked := thread.Local(trackerKey).(*loopTracker); isTracked && arguments[1].Truth() == arguments[2].Truth() {
		record.DeclareRecursionLimit(tracker.rank, bool(arguments[0].Truth()))
	}
	return arguments[2], nil
})

// declareRecursion passes the number of frames whose function has another frame, where those beyond maximumFrameCount
// all count, and the parameters of the innermost recursive function apart from its clocks.
func (t *loopTracker) declareRecursion() {
	var storage [maximumFrameCount]syntax.Position
	functions, depth := storage[:0], t.thread.CallStackDepth()
	var stateHash uint64
	var innermost *recursionSite
	for index := range min(depth, maximumFrameCount) {
		frame := t.thread.DebugFrame(index)
		function, isFunction := frame.Callable().(*starlark.Function)
		if !isFunction {
			depth--
		} else if !slices.Contains(functions, function.Position()) {
			functions, depth = append(functions, function.Position()), depth-1
			if site := t.script.recursions[convertPosition(function.Position())]; site != nil && innermost == nil {
				innermost, stateHash = site, xxh3.Hash(t.encoder.encodeFrame(frame, site.parameters))
			}
		}
	}
	record.DeclareRecursion(t.rank, depth, stateHash, innermost != nil && innermost.isRepetition)
}
