package guard

import "lakemoor.example/crashcut/internal/model/persistence"

// bdd is a binary decision diagram that is canonical on down-closed sets: two formulas that agree on
// all of them have the same diagram. The latest node is tested first. Where it is in, so is every
// node that precedes it, so the "in" branch tests none of those.
type bdd int32

const (
	bddFalse bdd = iota
	bddTrue
)

type decision struct {
	node    persistence.Node
	out, in bdd
}

type operationKind int32

const (
	operationAnd operationKind = iota
	operationNot
	operationInclude
)

type operation struct {
	kind          operationKind
	first, second int32
}

type cachedOperation struct {
	operation
	result bdd
}

func hashTriple(a, b, c int32) int {
	hash := (uint64(a)<<32 | uint64(uint32(b))) * 0x9e3779b97f4a7c15
	return int((hash ^ hash>>32 + uint64(c)) * 0xbf58476d1ce4e5b9 >> 33)
}

// bddTable builds diagrams within a step budget. Once remainingSteps is negative, results are
// meaningless and nothing is cached.
type bddTable struct {
	table     *Table
	decisions []decision
	// unique is an open-addressing index of decisions. results is a direct-mapped cache of the same
	// length; no operation has the operand 0, so its zero value is an empty entry.
	unique         []bdd
	results        []cachedOperation
	byGuard        map[Guard]bdd
	formulas       map[bdd]Guard
	remainingSteps int
	// retriesIntractable is set during Minimize.
	retriesIntractable bool
}

func newBDDTable(table *Table) *bddTable {
	return &bddTable{
		table:     table,
		decisions: []decision{{node: noNode}, {node: noNode}},
		unique:    make([]bdd, 1024),
		results:   make([]cachedOperation, 1024),
		byGuard:   map[Guard]bdd{True: bddTrue, False: bddFalse},
		formulas:  map[bdd]Guard{bddTrue: True, bddFalse: False},
	}
}

func (d *bddTable) makeDecision(node persistence.Node, out, in bdd) bdd {
	if d.includeNode(out, node) == in || d.remainingSteps < 0 {
		return out
	}
	if 2*len(d.decisions) > len(d.unique) {
		d.unique, d.results = make([]bdd, 4*len(d.unique)), make([]cachedOperation, 4*len(d.unique))
		for index := bddTrue + 1; int(index) < len(d.decisions); index++ {
			*d.findSlot(d.decisions[index]) = index
		}
	}
	slot := d.findSlot(decision{node, out, in})
	if *slot == 0 {
		*slot, d.decisions = bdd(len(d.decisions)), append(d.decisions, decision{node, out, in})
	}
	return *slot
}

func (d *bddTable) findSlot(key decision) *bdd {
	for hash := hashTriple(int32(key.node), int32(key.out), int32(key.in)); ; hash++ {
		if slot := &d.unique[hash&(len(d.unique)-1)]; *slot == 0 || d.decisions[*slot] == key {
			return slot
		}
	}
}

func (d *bddTable) memoizeOperation(key operation, compute func() bdd) (result bdd) {
	hash := hashTriple(int32(key.kind), key.first, key.second)
	if cached := d.results[hash&(len(d.results)-1)]; cached.operation == key {
		return cached.result
	}
	if d.remainingSteps--; d.remainingSteps >= 0 {
		result = compute()
	}
	if d.remainingSteps >= 0 {
		d.results[hash&(len(d.results)-1)] = cachedOperation{key, result}
	}
	return result
}

// includeNode restricts f to the sets that contain node, which is later than every node of f.
func (d *bddTable) includeNode(f bdd, node persistence.Node) bdd {
	for f > bddTrue && d.table.graph.Precedes(d.decisions[f].node, node) {
		f = d.decisions[f].in
	}
	if f <= bddTrue {
		return f
	}
	return d.memoizeOperation(operation{operationInclude, int32(f), int32(node)}, func() bdd {
		top := d.decisions[f]
		out, in := d.includeNode(top.out, node), d.includeNode(top.in, node)
		if out == top.out && in == top.in {
			return f
		}
		return d.makeDecision(top.node, out, in)
	})
}

func (d *bddTable) negateBDD(f bdd) bdd {
	if f <= bddTrue {
		return f ^ 1
	}
	return d.memoizeOperation(operation{operationNot, int32(f), 0}, func() bdd {
		top := d.decisions[f]
		return d.makeDecision(top.node, d.negateBDD(top.out), d.negateBDD(top.in))
	})
}

func (d *bddTable) conjoinBDDs(f, g bdd) bdd {
	f, g = min(f, g), max(f, g)
	switch f {
	case bddFalse:
		return f
	case bddTrue, g:
		return g
	}
	return d.memoizeOperation(operation{operationAnd, int32(f), int32(g)}, func() bdd {
		node := max(d.decisions[f].node, d.decisions[g].node)
		splitBDD := func(h bdd) (out, in bdd) {
			if top := d.decisions[h]; top.node == node {
				return top.out, top.in
			}
			return h, d.includeNode(h, node)
		}
		fOut, fIn := splitBDD(f)
		gOut, gIn := splitBDD(g)
		return d.makeDecision(node, d.conjoinBDDs(fOut, gOut), d.conjoinBDDs(fIn, gIn))
	})
}

func (d *bddTable) convertGuard(f Guard) bdd {
	result, found := d.byGuard[f]
	if found {
		return result
	}
	if node, _, isLiteral := d.table.GetLiteral(f); f.isNegated() {
		result = d.negateBDD(d.convertGuard(f.Not()))
	} else if isLiteral {
		result = d.makeDecision(node, bddFalse, bddTrue)
	} else {
		entry := &d.table.terms[f>>1]
		if entry.isIntractable && !d.retriesIntractable {
			d.remainingSteps = -1
		}
		operands, _ := d.table.GetOperands(f)
		available := d.remainingSteps
		result = d.convertConjunction(operands)
		// A term is marked only if at least half of its own step budget was available.
		entry.isIntractable = entry.isIntractable || d.remainingSteps < 0 && available >= entry.getStepBudget()/2
	}
	if d.remainingSteps >= 0 {
		d.byGuard[f] = result
	}
	return result
}

// convertConjunction joins operands as a balanced tree, which is near-linear for intervals of a chain.
func (d *bddTable) convertConjunction(operands []Guard) bdd {
	if len(operands) == 1 {
		return d.convertGuard(operands[0])
	}
	if d.remainingSteps < 0 {
		return bddFalse
	}
	first := d.convertConjunction(operands[:len(operands)/2])
	if first == bddFalse || d.remainingSteps < 0 {
		return bddFalse
	}
	return d.conjoinBDDs(first, d.convertConjunction(operands[len(operands)/2:]))
}

func (d *bddTable) convertBDD(f bdd) Guard {
	result, found := d.formulas[f]
	if found || d.remainingSteps < 0 {
		return result
	}
	t, top := d.table, d.decisions[f]
	literal, out, in := t.NewLiteral(top.node), d.convertBDD(top.out), d.convertBDD(top.in)
	// Where one branch contains the other, the literal is needed only once.
	restricted := d.includeNode(top.out, top.node)
	switch d.conjoinBDDs(restricted, top.in) {
	case top.in:
		result = t.And(out, t.Or(literal.Not(), in))
	case restricted:
		result = t.Or(out, t.And(literal, in))
	default:
		result = t.Or(t.And(literal, in), t.And(literal.Not(), out))
	}
	if d.remainingSteps >= 0 {
		d.formulas[f], d.byGuard[result] = result, f
	}
	return result
}
