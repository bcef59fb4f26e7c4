package graphtest

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	holeCount = 12
	// PigeonholeSectorCount is the argument of BuildOverwriteGraph that BuildPigeonholeFormula needs.
	PigeonholeSectorCount = holeCount * (holeCount + 1)
)

// BuildPigeonholeFormula returns an unsatisfiable formula on which the solver exhausts each of its budgets.
func BuildPigeonholeFormula(table *guard.Table) guard.Guard {
	getLiteral := func(pigeon, hole int) guard.Guard {
		return table.NewLiteral(persistence.Node(1 + pigeon*holeCount + hole))
	}
	var clauses []guard.Guard
	for pigeon := range holeCount + 1 {
		var literals []guard.Guard
		for hole := range holeCount {
			literals = append(literals, getLiteral(pigeon, hole))
			for other := range pigeon {
				clauses = append(clauses, table.And(getLiteral(pigeon, hole), getLiteral(other, hole)).Not())
			}
		}
		clauses = append(clauses, table.Or(literals...))
	}
	return table.And(clauses...)
}
