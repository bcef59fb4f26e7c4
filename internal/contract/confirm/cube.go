package confirm

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

func listLiterals(table *guard.Table, cube guard.Cube) (literals []guard.Guard) {
	for _, node := range cube.In {
		literals = append(literals, table.NewLiteral(node))
	}
	for _, node := range cube.Out {
		literals = append(literals, table.NewLiteral(node).Not())
	}
	return literals
}

// buildCube is the inverse of listLiterals.
func buildCube(table *guard.Table, literals []guard.Guard) (cube guard.Cube) {
	for _, current := range literals {
		if node, isIn, _ := table.GetLiteral(current); isIn {
			cube.In = append(cube.In, node)
		} else {
			cube.Out = append(cube.Out, node)
		}
	}
	return cube
}

// findImplicant returns literals that hold in the smallest crash of model, and imply failing.
func findImplicant(table *guard.Table, failing guard.Guard, model guard.Cube) (literals []guard.Guard) {
	evaluator := table.NewEvaluator()
	evaluator.SetPair(model.BuildSmallestPair(table.GetGraph()).Contains)
	evaluator.VisitImplicant(failing, func(node persistence.Node, isIn bool) {
		if literals = append(literals, table.NewLiteral(node)); !isIn {
			literals[len(literals)-1] = table.NewLiteral(node).Not()
		}
	})
	return literals
}

// minimizeLiterals returns a minimal subset of literals for which the monotonic condition isSufficient holds.
func minimizeLiterals(literals []guard.Guard, isSufficient func([]guard.Guard) bool) []guard.Guard {
	for length := len(literals); length > 0; length /= 2 {
		for start := 0; start < len(literals); {
			if others := slices.Concat(literals[:start], literals[min(start+length, len(literals)):]); isSufficient(others) {
				literals = others
			} else {
				start += length
			}
		}
	}
	return literals
}
