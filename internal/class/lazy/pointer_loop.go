package lazy

import (
	"maps"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// pointerCases has the condition of each value of an integer variable.
type pointerCases map[int64]condition

// listPointerCases returns nil unless the local variable at index is a stock integer or a choice of them.
func (e *evaluator) listPointerCases(index int) pointerCases {
	cases := pointerCases{}
	for _, current := range listCases(e.resolveMerge(e.frame.locals[index])) {
		integer, isInteger := asInteger(current.value)
		if _, isDuplicate := cases[integer]; !isInteger || isDuplicate {
			return nil
		}
		cases[integer] = current.condition
	}
	return cases
}

// findPointer returns the first local variable that loop assigns and that has many integer cases. cases is nil if there is none.
func (e *evaluator) findPointer(loop *syntax.WhileStmt) (index int, cases pointerCases) {
	syntax.Walk(loop, func(node syntax.Node) bool {
		if assignment, isAssignment := node.(*syntax.AssignStmt); isAssignment && cases == nil {
			targets := []syntax.Expr{assignment.LHS}
			if tuple, isTuple := assignment.LHS.(*syntax.TupleExpr); isTuple {
				targets = tuple.List
			}
			for _, target := range targets {
				if identifier, isIdentifier := target.(*syntax.Ident); isIdentifier {
					if binding := identifier.Binding.(*resolve.Binding); binding.Scope == resolve.Local {
						if found := e.listPointerCases(binding.Index); len(found) > max(2, e.eagerLimit/2) {
							index, cases = binding.Index, found
						}
					}
				}
			}
		}
		_, isStatement := node.(syntax.Stmt)
		_, isDefinition := node.(*syntax.DefStmt)
		return isStatement && !isDefinition
	})
	return index, cases
}

// alignPointer runs the first iterations of a loop that follows a linked list from a head that depends on the state. With n heads,
// iterating all states together visits n*n/2 nodes. Here only the states that are furthest behind run an iteration, so each node is
// visited once. Every state still runs its own iterations in order. It returns nil if no state remains in the loop.
func (e *evaluator) alignPointer(loop *syntax.WhileStmt, exit *junction, runBody func() value) value {
	index, heads := e.findPointer(loop)
	if heads == nil || e.selectSample != nil {
		return starlark.None
	}
	if e.runIteration(exit, runBody) == nil {
		return nil
	}
	pending := e.listPointerCases(index)
	for direction := findDirection(heads, pending); direction != 0 && len(pending) > 1; {
		e.chargeWork(len(pending))
		current := int64(magnitudeLimit) * direction
		for pointer := range pending {
			current = direction * min(direction*current, direction*pointer)
		}
		isCurrent, successors := pending[current], pointerCases{}
		delete(pending, current)
		visitNode := func() value {
			e.frame.setLocal(index, starlark.MakeInt64(current))
			result := runBody()
			if result != nil {
				successors = e.listPointerCases(index)
			}
			return result
		}
		if e.runIteration(exit, func() value { return e.forkOnCondition(isCurrent, visitNode, returnNone) }) == nil {
			return nil
		}
		if successors == nil {
			break
		}
		for _, successor := range slices.Sorted(maps.Keys(successors)) {
			isPending, exists := pending[successor]
			if !exists {
				return starlark.None
			}
			pending[successor] = e.Unite(isPending, e.And(isCurrent, successors[successor]))
		}
		if len(pending) == 1 {
			e.frame.setLocal(index, starlark.MakeInt64(slices.Collect(maps.Keys(pending))[0]))
		}
	}
	return starlark.None
}

// findDirection returns 1 or -1 if an iteration has moved most of heads to a higher or lower one of them, and otherwise 0.
func findDirection(heads, successors pointerCases) int64 {
	sorted := slices.Sorted(maps.Keys(heads))
	isSuccessor := func(head int64) bool {
		_, exists := successors[head]
		return exists
	}
	switch {
	case 4*len(slices.DeleteFunc(slices.Clone(sorted), isSuccessor)) > len(heads):
		return 0
	case !isSuccessor(sorted[len(sorted)-1]):
		return -1
	default:
		return 1
	}
}
