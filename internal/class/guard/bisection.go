package guard

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// bisector decides formulas over a long history by divide and conquer. Where syncs order the history, the median node
// decides half of the literals whether it is in or out, so k versions of a sector take O(k log k) steps. Clause
// learning needs k conflicts that each propagate along whole chains. See journal/cliffs.md.
type bisector struct {
	table *Table
	// solver holds the assumed literals, and decides the parts that are small or do not halve.
	solver *Solver
	// gates and operands are stacks of circuits, each of which is the restriction of the one before it.
	gates    []gate
	operands []Guard
	// results maps the gates of the circuit that is being restricted or converted to their replacements.
	results []Guard
	// copies maps terms to the gates of the first circuit.
	copies []Guard
	nodes  []persistence.Node
	// trialStepCount is the number of steps that clause learning gets first. It follows the cost of the latest bisection,
	// and falls with successCount, the number of consecutive proofs that only bisection has found.
	trialStepCount, successCount int
}

// gate is a term outside the Table. Its operands index the gates of its circuit, of which the first is True.
type gate struct {
	node       persistence.Node
	start, end int32
}

// circuit is the gates from first to the top of the stack.
type circuit struct {
	first int
	root  Guard
}

const (
	// minBisectedSize is the number of literals from which a formula is bisected, and minBisectedGateCount
	// is the size of the smallest part that is bisected further.
	minBisectedSize      = 512
	minBisectedGateCount = 48
	// minSeparatedGateCount is the size from which the search for a separator costs less than a restriction.
	minSeparatedGateCount = 256
	// partStepBudget bounds the search of one part. A harder part ends the bisection.
	partStepBudget = 2000
	// minTrialStepCount is the least number of steps that clause learning gets before a bisection.
	minTrialStepCount = 10_000
)

// solveBisected decides the conjunction of literals and clauses. It returns Unknown at once unless the first median halves them.
func (b *bisector) solveBisected(literals, clauses []Guard, stepBudget int) Answer {
	defer b.solver.Undo(b.solver.GetMark())
	for _, literal := range literals {
		b.solver.Assume(literal)
	}
	b.gates, b.operands = append(b.gates[:0], gate{node: noNode}), b.operands[:0]
	isCopied := &b.table.values // Nothing else evaluates a guard during the copy.
	isCopied.startEpoch(len(b.table.terms))
	if len(b.copies) < len(b.table.terms) {
		b.copies = make([]Guard, 2*len(b.table.terms))
	}
	whole := b.restrictCircuit(circuit{root: b.copyConjunction(clauses, isCopied)})
	return b.solveCircuit(whole, stepBudget, true)
}

// copyConjunction appends the gates of a conjunction, or returns a constant if the assumed literals decide it.
// isCopied marks the terms that have an element in b.copies.
func (b *bisector) copyConjunction(operands []Guard, isCopied *valueCache) Guard {
	b.table.values.stepCount += len(operands) / 2
	// Small operands come first, because a false one saves the traversal of the large ones.
	for _, isLarge := range [...]bool{false, true} {
		for _, operand := range operands {
			if b.table.IsLarge(operand) == isLarge && b.copyGuard(operand, isCopied) == False {
				return False
			}
		}
	}
	start := int32(len(b.operands))
	for _, operand := range operands {
		if copied := b.copies[operand>>1].copySign(operand); copied != True {
			b.operands = append(b.operands, copied)
		}
	}
	if int(start) == len(b.operands) {
		return True
	}
	b.gates = append(b.gates, gate{noNode, start, int32(len(b.operands))})
	return Guard(2 * (len(b.gates) - 1))
}

// copyGuard is copyConjunction for any guard. It copies each term once.
func (b *bisector) copyGuard(f Guard, isCopied *valueCache) Guard {
	index := int32(f >> 1)
	if isCopied.entries[index]>>2 != isCopied.epoch {
		isCopied.entries[index] = isCopied.epoch << 2
		if node := b.table.terms[index].node; node == noNode {
			b.copies[index] = b.copyConjunction(b.table.getTermOperands(index), isCopied)
		} else if value := b.solver.getValue(node); value != truthUnknown {
			b.copies[index] = False.copySign(Guard(value))
		} else {
			b.copies[index], b.gates = Guard(2*len(b.gates)), append(b.gates, gate{node: node})
		}
	}
	return b.copies[index].copySign(f)
}

// restrictCircuit pushes a copy of c, the top circuit, without the gates that the assumed literals decide or make irrelevant.
func (b *bisector) restrictCircuit(c circuit) circuit {
	const undecided, relevant Guard = 2, 4
	source := b.gates[c.first:]
	b.table.values.stepCount += len(source)
	b.results = b.results[:0]
	for _, g := range source {
		result := True
		if g.node != noNode {
			result = [...]Guard{truthFalse: False, truthTrue: True, truthUnknown: undecided}[b.solver.getValue(g.node)]
		}
		for _, operand := range b.operands[g.start:g.end] {
			if value := b.results[operand>>1]; value == undecided {
				result = undecided
			} else if value.copySign(operand) == False {
				result = False
				break
			}
		}
		b.results = append(b.results, result)
	}
	markRelevant := func(f Guard) {
		if b.results[f>>1] == undecided {
			b.results[f>>1] = relevant
		}
	}
	markRelevant(c.root)
	for index, g := range slices.Backward(source) {
		if b.results[index] == relevant {
			for _, operand := range b.operands[g.start:g.end] {
				markRelevant(operand)
			}
		}
	}
	first := len(b.gates)
	b.gates = append(b.gates, gate{node: noNode})
	for index, g := range source {
		if b.results[index] != relevant {
			continue
		}
		start := int32(len(b.operands))
		for _, operand := range b.operands[g.start:g.end] {
			if result := b.results[operand>>1].copySign(operand); result != True {
				b.operands = append(b.operands, result)
			}
		}
		if int(start)+1 == len(b.operands) {
			b.results[index], b.operands = b.operands[start], b.operands[:start]
		} else {
			b.results[index], b.gates = Guard(2*(len(b.gates)-first)), append(b.gates, gate{g.node, start, int32(len(b.operands))})
		}
	}
	return circuit{first, b.results[c.root>>1].copySign(c.root)}
}

// sampleNodes returns an even, ascending sample of the nodes of the top circuit, which has some.
func (b *bisector) sampleNodes(c circuit) []persistence.Node {
	const sampleCount = 32
	b.nodes = b.nodes[:0]
	for _, g := range b.gates[c.first:] {
		if g.node != noNode {
			b.nodes = append(b.nodes, g.node)
		}
	}
	sample := b.nodes[:min(len(b.nodes), sampleCount)]
	for index := range sample {
		sample[index] = b.nodes[index*len(b.nodes)/len(sample)]
	}
	slices.Sort(sample)
	return sample
}

// visitHalf calls visit with the restriction of c, the top circuit, to literal, which is assumed meanwhile.
func (b *bisector) visitHalf(c circuit, literal Guard, visit func(half circuit)) {
	mark, gateCount, operandCount := b.solver.GetMark(), len(b.gates), len(b.operands)
	b.solver.Assume(literal)
	visit(b.restrictCircuit(c))
	b.solver.Undo(mark)
	b.gates, b.operands = b.gates[:gateCount], b.operands[:operandCount]
}

func (b *bisector) solveCircuit(c circuit, stepBudget int, isWhole bool) Answer {
	gateCount := len(b.gates) - c.first
	if gateCount < minBisectedGateCount {
		return b.solveDirectly(c, stepBudget)
	}
	for _, pivot := range listPivots(b.table.graph, b.sampleNodes(c), gateCount >= minSeparatedGateCount) {
		if answer, isHalved := b.solveHalves(c, pivot, stepBudget); isHalved {
			return answer
		}
	}
	if isWhole {
		return Unknown
	}
	return b.solveDirectly(c, stepBudget)
}

// solveHalves decides c, the top circuit, for both values of pivot, unless that does not halve it.
func (b *bisector) solveHalves(c circuit, pivot persistence.Node, stepBudget int) (answer Answer, isHalved bool) {
	gateCount, literal, answer := len(b.gates)-c.first, b.table.NewLiteral(pivot), Unknown
	var inCount int
	b.visitHalf(c, literal, func(half circuit) { inCount = len(b.gates) - half.first })
	b.visitHalf(c, literal.Not(), func(half circuit) {
		// The two bounds keep the work polynomial.
		outCount := len(b.gates) - half.first
		if isHalved = inCount+outCount <= gateCount*4/3 && max(inCount, outCount) <= gateCount*15/16; isHalved {
			answer = b.solveCircuit(half, stepBudget, false)
		}
	})
	if answer == Unsatisfiable {
		b.visitHalf(c, literal, func(half circuit) { answer = b.solveCircuit(half, stepBudget, false) })
	}
	return answer, isHalved
}

// solveDirectly converts the top circuit to a guard, and decides that without bisection.
func (b *bisector) solveDirectly(c circuit, stepBudget int) Answer {
	b.results = b.results[:0]
	var operands []Guard
	for _, g := range b.gates[c.first:] {
		if g.node != noNode {
			b.results = append(b.results, b.table.NewLiteral(g.node))
			continue
		}
		operands = operands[:0]
		for _, operand := range b.operands[g.start:g.end] {
			operands = append(operands, b.results[operand>>1].copySign(operand))
		}
		b.results = append(b.results, b.table.And(operands...))
	}
	return b.solver.Solve(b.results[c.root>>1].copySign(c.root), stepBudget, nil)
}

// tryBisection decides f and the assumptions of s, or returns Unknown if they do not suit bisection.
// Of the first ignoredCount assumptions, it uses only the literals.
func (s *Solver) tryBisection(f Guard, stepBudget, ignoredCount int) Answer {
	t, b := s.table, &s.table.bisector
	if rest, disjuncts := t.splitDisjunction(f); disjuncts != nil {
		for _, disjunct := range disjuncts {
			if answer := s.solveLarge(t.And(rest, disjunct.Not()), stepBudget, query{ignoredCount: ignoredCount}); answer != Unsatisfiable {
				return answer
			}
		}
		return Unsatisfiable
	}
	defer s.Undo(s.GetMark())
	if !s.Assume(f) {
		return Unsatisfiable
	}
	clauses := s.assumptions[ignoredCount:]
	if t.sumSizes(clauses) < minBisectedSize {
		return Unknown
	}
	if b.solver == nil {
		b.table, b.solver = t, t.NewSolver()
	}
	earlierStepCount := t.values.stepCount
	answer := b.solveBisected(s.literals, clauses, min(stepBudget, partStepBudget))
	stepCount := t.values.stepCount - earlierStepCount
	if answer == Unknown {
		b.successCount, b.trialStepCount = 0, max(b.trialStepCount, 8*stepCount)
	} else {
		b.successCount, b.trialStepCount = b.successCount+1, 2*stepCount>>min(b.successCount, 5)
	}
	return answer
}

// minSplitSize is the number of literals from which a disjunction is decided one operand at a time.
const minSplitSize = 1 << 14

// splitDisjunction returns the negated operands of a disjunction that is most of f, such as that of the failures of all
// sectors, and the conjunction of the rest of f. Deciding them together would propagate each conflict through all of them.
func (t *Table) splitDisjunction(f Guard) (rest Guard, negatedOperands []Guard) {
	conjuncts := t.appendConjuncts(nil, f)
	for index, conjunct := range conjuncts {
		entry := t.terms[conjunct>>1]
		if !conjunct.isNegated() || entry.size < minSplitSize || entry.size == maxTermSize || entry.count <= flattenLimit {
			continue
		}
		if restSize := t.sumSizes(conjuncts) - int(entry.size); restSize*int(entry.count) <= 4*int(entry.size) {
			return t.And(slices.Delete(conjuncts, index, index+1)...), t.getTermOperands(int32(conjunct >> 1))
		}
	}
	return f, nil
}
