package guard

import (
	"math/bits"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// bdd is a binary decision diagram that is canonical on down-closed sets: two formulas that agree on
// all of them have the same diagram. The latest node is tested first. Where it is in, so is every
// node that precedes it, so the "in" branch tests none of those.
//
// Like a Guard, it is twice the index of a decision, plus 1 for the complement. No "out" branch is complemented.
type bdd int32

const (
	bddFalse bdd = iota
	bddTrue
)

type decision struct {
	node    persistence.Node
	out, in bdd
}

// operation is a cached result of conjoinBDDs, or of includeNode for the bitwise complement of second.
type operation struct{ first, second, result bdd }

func hashTriple(a, b, c int32) int {
	hash := (uint64(a)<<32 | uint64(uint32(b))) * 0x9e3779b97f4a7c15
	return int((hash ^ hash>>32 + uint64(c)) * 0xbf58476d1ce4e5b9 >> 33)
}

// bddTable builds diagrams within a step budget. Once remainingSteps is negative, results are
// meaningless and nothing is cached.
type bddTable struct {
	table     *Table
	decisions []decision
	// unique is an open-addressing index of decisions. results is a direct-mapped cache; no operation has the
	// operand 0, so its zero value is an empty entry.
	unique  []bdd
	results []operation
	// byTerm has the diagram of each term, and formulas the guard of each diagram. Both hold the bitwise complement, or 0 for none.
	byTerm         pagedArray[bdd]
	formulas       pagedArray[[2]Guard]
	remainingSteps int
	// retriesIntractable is set during Minimize.
	retriesIntractable bool
}

func newBDDTable(table *Table) *bddTable {
	d := &bddTable{table: table, decisions: []decision{{node: noNode}}, unique: make([]bdd, 512), results: make([]operation, 512)}
	*d.byTerm.getElement(True), *d.formulas.getElement(Guard(bddFalse)) = ^bddTrue, [2]Guard{^False, ^True}
	return d
}

// maxResultCount keeps bddTable.results in the processor's cache.
const maxResultCount = 1 << 15

// getDecision returns the top decision of f, with the sign of f on its branches.
func (d *bddTable) getDecision(f bdd) decision {
	top := d.decisions[f>>1]
	return decision{top.node, top.out ^ f&1, top.in ^ f&1}
}

func (d *bddTable) makeDecision(node persistence.Node, out, in bdd) bdd {
	if d.includeNode(out, node) == in || d.remainingSteps < 0 {
		return out
	}
	if 2*len(d.decisions) > len(d.unique) {
		d.unique = make([]bdd, 4*len(d.unique))
		for index := 1; index < len(d.decisions); index++ {
			*d.findSlot(d.decisions[index]) = bdd(2 * index)
		}
	}
	sign := out & 1
	key := decision{node, out ^ sign, in ^ sign}
	slot := d.findSlot(key)
	if *slot == 0 {
		*slot, d.decisions = bdd(2*len(d.decisions)), append(reserveCapacity(d.decisions, 1), key)
	}
	return *slot ^ sign
}

func (d *bddTable) findSlot(key decision) *bdd {
	for hash := hashTriple(int32(key.node), int32(key.out), int32(key.in)); ; hash++ {
		if slot := &d.unique[hash&(len(d.unique)-1)]; *slot == 0 || d.decisions[*slot>>1] == key {
			return slot
		}
	}
}

// findResult returns the entry of d.results for an operation. If that has to be computed, it charges a step.
func (d *bddTable) findResult(first, second bdd) (entry *operation, needsComputation bool) {
	entry = &d.results[hashTriple(int32(first), int32(second), 0)&(len(d.results)-1)]
	if entry.first == first && entry.second == second {
		return entry, false
	}
	d.remainingSteps--
	return entry, d.remainingSteps >= 0
}

// includeNode restricts f to the sets that contain node, which is later than every node of f.
func (d *bddTable) includeNode(f bdd, node persistence.Node) bdd {
	for f > bddTrue && d.table.graph.Precedes(d.decisions[f>>1].node, node) {
		f = d.getDecision(f).in
	}
	if f <= bddTrue || d.remainingSteps < 0 {
		return f
	}
	sign, result := f&1, f&^1
	entry, needsComputation := d.findResult(result, ^bdd(node))
	if !needsComputation {
		return entry.result ^ sign
	}
	top := d.decisions[f>>1]
	if out, in := d.includeNode(top.out, node), d.includeNode(top.in, node); out != top.out || in != top.in {
		result = d.makeDecision(top.node, out, in)
	}
	if d.remainingSteps >= 0 {
		*entry = operation{f &^ 1, ^bdd(node), result}
	}
	return result ^ sign
}

func (d *bddTable) conjoinBDDs(f, g bdd) bdd {
	f, g = min(f, g), max(f, g)
	switch f {
	case bddFalse, g ^ 1:
		return bddFalse
	case bddTrue, g:
		return g
	}
	entry, needsComputation := d.findResult(f, g)
	if !needsComputation {
		return entry.result
	}
	first, second := d.getDecision(f), d.getDecision(g)
	if first.node < second.node {
		first = decision{second.node, f, d.includeNode(f, second.node)}
	} else if second.node < first.node {
		second = decision{first.node, g, d.includeNode(g, first.node)}
	}
	result := d.makeDecision(first.node, d.conjoinBDDs(first.out, second.out), d.conjoinBDDs(first.in, second.in))
	if d.remainingSteps >= 0 {
		*entry = operation{f, g, result}
	}
	return result
}

func (d *bddTable) convertGuard(f Guard) bdd {
	known := d.byTerm.getElement(f)
	if *known != 0 {
		return ^*known ^ bdd(f&1)
	}
	var result bdd
	if entry := &d.table.terms[f>>1]; entry.node != noNode {
		result = d.makeDecision(entry.node, bddFalse, bddTrue)
	} else {
		if entry.isIntractable && !d.retriesIntractable {
			d.remainingSteps = -1
		}
		available := d.remainingSteps
		result = d.convertConjunction(d.table.getTermOperands(int32(f >> 1)))
		// A term is marked only if at least half of its own step budget was available.
		entry.isIntractable = entry.isIntractable || d.remainingSteps < 0 && available >= entry.getStepBudget()/2
	}
	if d.remainingSteps >= 0 {
		*known = ^result
	}
	return result ^ bdd(f&1)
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
	known := &d.formulas.getElement(Guard(f))[f&1]
	if d.remainingSteps < 0 {
		return True
	} else if *known != 0 {
		return ^*known
	}
	var result Guard
	t, top := d.table, d.getDecision(f)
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
		*known, *d.byTerm.getElement(result) = ^result, ^(f ^ bdd(result&1))
	}
	return result
}

// simplifyWithin returns the formula of the diagram of f, or f if that is no smaller or takes more than stepBudget.
func (t *Table) simplifyWithin(f Guard, stepBudget int, retriesIntractable bool) Guard {
	if t.bdds == nil || len(t.bdds.decisions) > bddCacheLimit {
		t.bdds = newBDDTable(t)
	}
	d := t.bdds
	if count := min(maxResultCount, max(len(d.unique), 1<<bits.Len(uint(stepBudget/4)))); count > len(d.results) {
		d.results = make([]operation, count)
	}
	d.remainingSteps, d.retriesIntractable = stepBudget, retriesIntractable
	result := d.convertBDD(d.convertGuard(f))
	if d.remainingSteps < 0 || t.terms[result>>1].size >= t.terms[f>>1].size {
		return f
	}
	return result
}
