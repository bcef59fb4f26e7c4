package lazy

import (
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

// listSlicedInvariants returns the indexes of the local variables that loop slices and does not assign.
func listSlicedInvariants(loop syntax.Stmt) (indexes []int) {
	var assigned []int
	addLocal := func(indexes *[]int, node syntax.Node) bool {
		if identifier, isIdentifier := node.(*syntax.Ident); isIdentifier {
			if binding, _ := identifier.Binding.(*resolve.Binding); binding != nil && binding.Scope == resolve.Local {
				*indexes = append(*indexes, binding.Index)
			}
		}
		return true
	}
	addAssigned := func(node syntax.Node) bool { return addLocal(&assigned, node) }
	syntax.Walk(loop, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.SliceExpr:
			addLocal(&indexes, node.X)
		case *syntax.AssignStmt:
			syntax.Walk(node.LHS, addAssigned)
		case *syntax.ForStmt:
			syntax.Walk(node.Vars, addAssigned)
		case *syntax.ForClause:
			syntax.Walk(node.Vars, addAssigned)
		case *syntax.DefStmt:
			addAssigned(node.Name)
			return false
		case *syntax.LambdaExpr:
			return false
		}
		return true
	})
	return slices.DeleteFunc(indexes, func(index int) bool { return slices.Contains(assigned, index) })
}

// unswitchLoop calls run, which executes loop, once for each file that the loop may scan. Each operation of each iteration would
// otherwise fork on the file, and the condition of each record would have that of the file.
func (e *evaluator) unswitchLoop(loop syntax.Stmt, run func() value) value {
	indexes, isKnown := e.slicedInvariants[loop]
	if !isKnown {
		indexes = listSlicedInvariants(loop)
		e.slicedInvariants[loop] = indexes
	}
	for _, index := range indexes {
		if scanned, isChoice := e.resolveMerge(e.frame.locals[index]).(*choice); isChoice && hasLazyString(scanned) {
			return e.forkOnChoice(scanned, func(selected value) value {
				e.frame.setLocal(index, selected)
				result := run()
				e.frame.setLocal(index, scanned)
				return result
			})
		}
	}
	return run()
}
