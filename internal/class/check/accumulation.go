package check

import (
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

// copiedBytesPerCost are allocated and copied in about 1 µs.
const copiedBytesPerCost = 4096

// accumulationFrameLimit is the number of innermost frames that chargeAccumulation visits. All would make a recursion quadratic.
const accumulationFrameLimit = 32

// findAccumulatingFunctions returns the names of the functions that add something other than a literal to a variable.
func findAccumulatingFunctions(loaded *script.Script) map[string]bool {
	names := map[string]bool{}
	for _, module := range loaded.Modules {
		for _, statement := range module.Syntax.Stmts {
			function, isFunction := statement.(*syntax.DefStmt)
			if isFunction && hasAccumulation(function.Body) {
				names[function.Name.Name] = true
			}
		}
	}
	return names
}

func hasAccumulation(statements []syntax.Stmt) (isFound bool) {
	for _, statement := range statements {
		switch statement := statement.(type) {
		case *syntax.AssignStmt:
			isFound = isFound || isAccumulation(statement)
		case *syntax.ForStmt:
			isFound = isFound || hasAccumulation(statement.Body)
		case *syntax.WhileStmt:
			isFound = isFound || hasAccumulation(statement.Body)
		case *syntax.IfStmt:
			isFound = isFound || hasAccumulation(statement.True) || hasAccumulation(statement.False)
		}
	}
	return isFound
}

// isAccumulation reports whether assignment is "x += y" or "x = x + y", where y is no literal.
func isAccumulation(assignment *syntax.AssignStmt) bool {
	addend := assignment.RHS
	if assignment.Op != syntax.PLUS_EQ {
		sum, isBinary := assignment.RHS.(*syntax.BinaryExpr)
		if !isBinary || sum.Op != syntax.PLUS {
			return false
		}
		target, _ := assignment.LHS.(*syntax.Ident)
		source, _ := sum.X.(*syntax.Ident)
		if addend = sum.Y; target == nil || source == nil || target.Name != source.Name {
			return false
		}
	}
	_, isLiteral := addend.(*syntax.Literal)
	return !isLiteral
}

// chargeAccumulation follows a read of length bytes. The interpreter counts a concatenation as one step, but a function that
// appends each read to a variable copies all earlier ones again.
func (r *run) chargeAccumulation(length int) {
	for depth := range min(r.thread.CallStackDepth(), accumulationFrameLimit) {
		if r.accumulatingFunctions[r.thread.DebugFrame(depth).Callable().Name()] {
			r.accumulatedLength += int64(length)
			r.cost += r.accumulatedLength / copiedBytesPerCost
			return
		}
	}
}
