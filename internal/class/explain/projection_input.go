package explain

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// minimumStartCount is the number of calls from which omitStartedCalls saves more than its proof costs.
const minimumStartCount = 8

// omitStartedCalls returns f without the literals that require a call to have begun, if the solver proves that equivalent.
// A call that has begun only permits more results, so such literals usually just keep an oracle's paths disjoint. The
// projection onto states would copy f for each of them.
func (e *explainer) omitStartedCalls(f guard.Guard) guard.Guard {
	results := map[guard.Guard]guard.Guard{}
	var starts []persistence.Node
	e.table.VisitLiterals(f, func(node persistence.Node, isIn bool) {
		if isIn && e.graph.Trace.Events[e.graph.GetEvent(node)].Op == trace.CallBegin {
			starts = append(starts, node)
		}
	})
	if len(starts) < minimumStartCount {
		return f
	}
	for _, node := range starts {
		results[e.table.NewLiteral(node)] = guard.True
	}
	var relaxGuard func(guard.Guard) guard.Guard
	relaxGuard = func(f guard.Guard) guard.Guard {
		if result, exists := results[f]; exists {
			return result
		}
		if _, _, isLiteral := e.table.GetLiteral(f); isLiteral {
			return f
		}
		operands, isDisjunction := e.table.GetOperands(f)
		relaxed := make([]guard.Guard, len(operands))
		for index, operand := range operands {
			if isDisjunction {
				operand = operand.Not()
			}
			relaxed[index] = relaxGuard(operand)
		}
		if isDisjunction {
			results[f] = e.table.Or(relaxed...)
		} else {
			results[f] = e.table.And(relaxed...)
		}
		return results[f]
	}
	relaxed := relaxGuard(f)
	if e.solver.Solve(e.table.And(relaxed, f.Not()), e.limitStepBudget(solverStepBudget), nil) == guard.Unsatisfiable {
		return relaxed
	}
	return f
}
