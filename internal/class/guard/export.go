package guard

import (
	"errors"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// Exported is a list of formulas that is independent of any Table.
type Exported struct {
	// Terms encodes the terms after True in order: a literal as its node, and a conjunction as its
	// negated operand count followed by the operands.
	Terms []int32
	Roots []Guard
}

// Export returns the terms that roots need.
func (t *Table) Export(roots []Guard) Exported {
	var exported Exported
	renumbered := map[Guard]Guard{True: True}
	var exportTerm func(f Guard) Guard
	exportTerm = func(f Guard) Guard {
		result, found := renumbered[f&^1]
		if found {
			return result.copySign(f)
		}
		if node, _, isLiteral := t.GetLiteral(f); isLiteral {
			exported.Terms = append(exported.Terms, int32(node))
		} else {
			operands, _ := t.GetOperands(f)
			encoded := []int32{-int32(len(operands))}
			for _, operand := range operands {
				encoded = append(encoded, int32(exportTerm(operand)))
			}
			exported.Terms = append(exported.Terms, encoded...)
		}
		result = Guard(2 * len(renumbered))
		renumbered[f&^1] = result
		return result.copySign(f)
	}
	for _, root := range roots {
		exported.Roots = append(exported.Roots, exportTerm(root))
	}
	return exported
}

var errMalformed = errors.New("the exported guards are malformed, or belong to another trace")

// Import adds exported formulas to the table and returns their roots.
func (t *Table) Import(exported Exported) ([]Guard, error) {
	terms := []Guard{True}
	var err error
	resolve := func(f Guard) Guard {
		if f < 0 || int(f>>1) >= len(terms) {
			err = errMalformed
			return False
		}
		return terms[f>>1].copySign(f)
	}
	for rest := exported.Terms; len(rest) > 0; {
		head := int(rest[0])
		if rest = rest[1:]; head >= t.graph.GetNodeCount() || -head > len(rest) {
			return nil, errMalformed
		}
		if head >= 0 {
			terms = append(terms, t.NewLiteral(persistence.Node(head)))
			continue
		}
		operands := make([]Guard, -head)
		for index := range operands {
			operands[index] = resolve(Guard(rest[index]))
		}
		terms, rest = append(terms, t.And(operands...)), rest[-head:]
	}
	roots := make([]Guard, len(exported.Roots))
	for index, root := range exported.Roots {
		roots[index] = resolve(root)
	}
	return roots, err
}
