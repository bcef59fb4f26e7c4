package guard

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// A name with n versions exists in n intervals, and each of the n paths of its task selects one. Restricting the whole union to
// each path takes n^2 steps. The halves of such a context are therefore kept, and each path descends through them in log n steps.

const (
	// minimumHalvedSize is the size from which a context is halved.
	minimumHalvedSize = 128
	// halvingUseCount is the number of restrictions of a context after which it is halved. That costs as much as three.
	halvingUseCount = 8
)

// contextHalves is a context under each value of pivot.
type contextHalves struct {
	useCount int
	// pivot is noNode unless both halves are much smaller than the context.
	pivot   persistence.Node
	in, out Guard
}

type contextTree struct {
	halves map[Guard]contextHalves
	solver *Solver
}

// narrowContext returns a formula that is equivalent to context under the assumptions of assumed.
func (t *Table) narrowContext(assumed *Solver, context Guard) Guard {
	for minimumHalvedSize <= t.terms[context>>1].size && t.terms[context>>1].size <= restrictSizeLimit {
		halves := t.contexts.halves[context]
		if halves.useCount < halvingUseCount {
			halves = contextHalves{useCount: halves.useCount + 1, pivot: noNode}
			if halves.useCount == halvingUseCount {
				t.halveContext(context, &halves)
			}
			t.contexts.halves[context] = halves
		}
		if halves.pivot == noNode {
			break
		}
		switch assumed.getValue(halves.pivot) {
		case truthTrue:
			context = halves.in
		case truthFalse:
			context = halves.out
		default:
			return context
		}
	}
	return context
}

func (t *Table) halveContext(context Guard, halves *contextHalves) {
	var nodes []persistence.Node
	t.VisitLiterals(context, func(node persistence.Node, _ bool) { nodes = append(nodes, node) })
	slices.Sort(nodes)
	pivot := nodes[len(nodes)/2]
	if t.contexts.solver == nil {
		t.contexts.solver = t.NewPruningSolver()
	}
	restrictContext := func(literal Guard) (half Guard, isSmaller bool) {
		solver := t.contexts.solver
		defer solver.Undo(solver.GetMark())
		solver.Assume(literal)
		half = solver.Restrict(context)
		return half, 4*t.terms[half>>1].size <= 3*t.terms[context>>1].size
	}
	in, isSmaller := restrictContext(t.NewLiteral(pivot))
	if !isSmaller {
		return
	}
	if out, isSmaller := restrictContext(t.NewLiteral(pivot).Not()); isSmaller {
		halves.pivot, halves.in, halves.out = pivot, in, out
	}
}
