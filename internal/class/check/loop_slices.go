package check

import (
	"math"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/task"
)

// A check that ends in a loop with independent iterations fails exactly where one of its slices does. A slice repeats the
// statements before the loop, so unlike loopTasks it is used only after the loop has turned out to be costly.

// These names are not identifiers, and so hide nothing of the script.
const boundsName, listFunctionName = "bounds of the iterations", "list of the items"

// slicedLoop is the last loop of a check.
type slicedLoop struct {
	loop *syntax.ForStmt
	// module defines function, which is check with one more parameter: the first and the end index of the iterations to run.
	module   script.Module
	function *starlark.Function
}

// sliceLastLoop returns nil unless the check of loaded ends in a loop with independent iterations.
func sliceLastLoop(loaded *script.Script) *slicedLoop {
	var loop *syntax.ForStmt
	tree, definition := copyCheck(loaded, func(definition *syntax.DefStmt) bool {
		loop = findLastLoop(definition.Body)
		return loop != nil && hasIndependentIterations(loaded, definition, loop)
	})
	if tree == nil {
		return nil
	}
	iterable := &findLastLoop(definition.Body).X
	position := syntax.Start(*iterable)
	newName := func(name string) *syntax.Ident { return &syntax.Ident{NamePos: position, Name: name} }
	newBound := func(index int64) syntax.Expr {
		literal := &syntax.Literal{Token: syntax.INT, TokenPos: position, Value: index}
		return &syntax.IndexExpr{X: newName(boundsName), Lbrack: position, Y: literal, Rbrack: position}
	}
	items := &syntax.CallExpr{Fn: newName(listFunctionName), Lparen: position, Args: []syntax.Expr{*iterable}, Rparen: position}
	*iterable = &syntax.SliceExpr{X: items, Lbrack: position, Lo: newBound(0), Hi: newBound(1), Rbrack: position}
	tree.Stmts, definition.Params = []syntax.Stmt{definition}, append(definition.Params, newName(boundsName))
	globals := runCopy(loaded, tree)
	if globals == nil {
		return nil
	}
	return &slicedLoop{loop, script.Module{Syntax: tree, Globals: globals}, globals[loopFunctionName].(*starlark.Function)}
}

// findLastLoop returns a for statement after which statements end, or nil.
func findLastLoop(statements []syntax.Stmt) *syntax.ForStmt {
	if len(statements) == 0 {
		return nil
	}
	switch last := statements[len(statements)-1].(type) {
	case *syntax.ForStmt:
		return last
	case *syntax.IfStmt:
		if loop := findLastLoop(last.True); loop != nil {
			return loop
		}
		return findLastLoop(last.False)
	}
	return nil
}

// hasIndependentIterations reports whether no iteration of loop can affect another. loop is part of definition, which is resolved.
func hasIndependentIterations(loaded *script.Script, definition *syntax.DefStmt, loop *syntax.ForStmt) bool {
	function, inLoop := definition.Function.(*resolve.Function), findBindings(loop)
	if len(definition.Params) != 1 || function.HasVarargs || function.HasKwargs || len(function.Locals) == 0 ||
		slices.ContainsFunc(loaded.Modules, renamesBuiltin) {
		return false
	}
	a, isConstant := &assignmentAnalysis{parameter: function.Locals[0].First.Name, isIndependent: true}, map[string]bool{}
	for _, local := range function.Locals {
		if _, isAssigned := inLoop[local.First.Name]; !isAssigned {
			isConstant[local.First.Name] = true
		} else if local.Scope == resolve.Cell {
			return false // A closure from before the loop may read it.
		}
	}
	a.visitTarget(loop.Vars, isConstant)
	a.visitBlock(loop.Body, isConstant, false)
	return a.isIndependent && !mayMutateOuterValue(loop) && !slices.ContainsFunc(loaded.ListReachableStatements(loop), mayMutateOuterValue)
}

// newLoopObserver returns lazy.Call.ObserveLoop for call.
func (c *Check) newLoopObserver(symbolic task.Symbolic, call invocation) func(*syntax.ForStmt, int, int) {
	if c.sliced == nil || call.depth > 0 || call.isSequential {
		return nil
	}
	return func(loop *syntax.ForStmt, doneCount, count int) {
		if loop != c.sliced.loop {
			return
		}
		symbolic.BeginIteration(doneCount, count, func(first, end int) string {
			if end == count {
				end = math.MaxInt32 // The loop may be longer in crashes that the evaluator has abandoned.
			}
			bounds := starlark.Tuple{starlark.MakeInt(first), starlark.MakeInt(end)}
			key, _ := c.addInvocation(invocation{function: c.sliced.function, item: bounds}) // bounds is plain data.
			return key
		})
	}
}
