package guard

import (
	"errors"
	"slices"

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
	// The renumbered terms are cached as the results of a restriction are.
	t.startRestriction(0, 0)
	c, next := &t.restrictions, Guard(2)
	c.entries[0] = restriction{c.epoch, True}
	var exportTerm func(f Guard) Guard
	exportTerm = func(f Guard) Guard {
		if c.entries[f>>1].epoch == c.epoch {
			return c.entries[f>>1].result.copySign(f)
		}
		operands, head := t.getTermOperands(int32(f>>1)), int32(t.terms[f>>1].node)
		for _, operand := range operands {
			exportTerm(operand)
			head = -int32(len(operands))
		}
		exported.Terms = append(reserveCapacity(exported.Terms, 1+len(operands)), head)
		for _, operand := range operands {
			exported.Terms = append(exported.Terms, int32(c.entries[operand>>1].result.copySign(operand)))
		}
		c.entries[f>>1], next = restriction{c.epoch, next}, next+2
		return c.entries[f>>1].result.copySign(f)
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
	var operands []Guard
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
		operands = slices.Grow(operands[:0], -head)[:-head]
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
