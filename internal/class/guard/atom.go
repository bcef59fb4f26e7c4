package guard

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// An atom is a large conjunction that pruning treats as one variable, as in predicate abstraction. "The first
// k records of the log are valid" has a literal per sector, and is part of the guard of every replayed byte.
//
// Its term has one operand, the definition, so every exact procedure sees through it. A pruning solver knows only
// its bounds and what it contains. That solver may miss a contradiction, but never finds a false one.
type atom struct {
	// lowerBound implies the atom, which implies upperBound. Both are small.
	lowerBound, upperBound Guard
	// position places the atom in a sequence, of which each element contains the one before.
	position atomPosition
}

type atomPosition struct{ sequence, index int32 }

// atomTable describes the terms with isAtom or isInAtom. Its zero value is empty.
type atomTable struct {
	atoms        map[Guard]atom
	byDefinition map[Guard]Guard
	// containers maps an atom or a literal to the first atom that has it as an operand.
	containers map[Guard]atomPosition
	sequences  [][]Guard
}

// minimumAtomSize is the number of literals from which a conjunction is worth hiding.
const minimumAtomSize = 8

// NewAtom returns a formula that is equivalent to f, and is an atom if f is a large conjunction.
func (t *Table) NewAtom(f Guard) Guard {
	if f = t.propagateUnits(f); f.isNegated() || t.terms[f>>1].size < minimumAtomSize {
		return f
	}
	return t.internAtom(f)
}

// ExtendAtom returns the conjunction of prefix and f. It is an atom if either has one.
func (t *Table) ExtendAtom(prefix, f Guard) Guard {
	if !t.HasAtom(prefix) && !t.HasAtom(f) {
		return t.And(prefix, f)
	}
	if f = t.Intersect(prefix, f); !t.HasAtom(f) || t.terms[f>>1].isAtom {
		return f
	}
	return t.internAtom(f)
}

// FoldAtoms returns the conjunction of prefix and f, with an existing atom in place of the operands that define it.
func (t *Table) FoldAtoms(prefix, f Guard) Guard {
	if !t.HasAtom(prefix) && !t.HasAtom(f) {
		return t.And(prefix, f)
	}
	operands := t.appendConjuncts(nil, t.Intersect(prefix, f))
	isMissing := func(operand Guard) bool { return !slices.Contains(operands, operand) }
	for _, operand := range operands {
		if position, isContained := t.containers[operand]; isContained && t.terms[operand>>1].isAtom {
			container := t.sequences[position.sequence][position.index]
			members := t.appendConjuncts(nil, t.getTermOperands(int32(container >> 1))[0])
			if !slices.ContainsFunc(members, isMissing) {
				rest := slices.DeleteFunc(operands, func(operand Guard) bool { return slices.Contains(members, operand) })
				return t.And(append(rest, container)...)
			}
		}
	}
	return t.And(operands...)
}

// HasAtom reports whether f is an atom, or a conjunction with one as an operand.
func (t *Table) HasAtom(f Guard) bool {
	isAtom := func(operand Guard) bool { return !operand.isNegated() && t.terms[operand>>1].isAtom }
	return t.atoms != nil && !f.isNegated() && (isAtom(f) || slices.ContainsFunc(t.getTermOperands(int32(f>>1)), isAtom))
}

func (t *Table) internAtom(definition Guard) Guard {
	if t.atoms == nil {
		t.atoms, t.byDefinition, t.containers = map[Guard]atom{}, map[Guard]Guard{}, map[Guard]atomPosition{}
	}
	if known, exists := t.byDefinition[definition]; exists {
		return known
	}
	operands := t.getTermOperands(int32(definition >> 1))
	position := atomPosition{sequence: int32(len(t.sequences))}
	for _, operand := range operands {
		if inner, isAtom := t.atoms[operand]; isAtom {
			if length := int32(len(t.sequences[inner.position.sequence])); inner.position.index+1 == length && length > position.index {
				position = atomPosition{inner.position.sequence, length}
			}
		}
	}
	if position.index == 0 {
		t.sequences = append(t.sequences, nil)
	}
	for _, operand := range operands {
		if _, isContained := t.containers[operand]; !isContained && !operand.isNegated() {
			t.containers[operand], t.terms[operand>>1].isInAtom = position, true
		}
	}
	described := atom{t.computeBound(definition, false), t.computeBound(definition, true), position}
	f := Guard(2 * t.addConjunction([]Guard{definition}))
	entry := &t.terms[f>>1]
	entry.size, entry.isAtom, entry.isIntractable = 1, true, true
	t.atoms[f], t.byDefinition[definition] = described, f
	t.sequences[position.sequence] = append(t.sequences[position.sequence], f)
	return f
}

// computeBound replaces each sector of f by the event that wrote it, which it implies, or by the sync that implies it.
func (t *Table) computeBound(f Guard, isUpper bool) Guard {
	if f.isNegated() {
		return t.computeBound(f.Not(), !isUpper).Not()
	}
	switch entry := t.terms[f>>1]; {
	case entry.isAtom && isUpper:
		return t.atoms[f].upperBound
	case entry.isAtom:
		return t.atoms[f].lowerBound
	case entry.node == noNode:
		var bounds []Guard
		for _, operand := range t.getTermOperands(int32(f >> 1)) {
			bounds = append(bounds, t.computeBound(operand, isUpper))
		}
		return t.And(bounds...)
	case !t.graph.IsPersist(entry.node) || t.graph.GetEffects(entry.node)[0].Kind != persistence.SetSector:
		return f
	case isUpper:
		return t.conjoinPredecessors(entry.node)
	case t.graph.GetForcingEvent(entry.node) == trace.None:
		return False
	default:
		return t.NewLiteral(t.graph.GetEventNode(t.graph.GetForcingEvent(entry.node)))
	}
}

// conjoinPredecessors returns the conjunction of the predecessors of node that are not sectors.
func (t *Table) conjoinPredecessors(node persistence.Node) Guard {
	result := True
	for _, earlier := range t.graph.GetPredecessors(node) {
		if !t.graph.IsPersist(earlier) || t.graph.GetEffects(earlier)[0].Kind != persistence.SetSector {
			result = t.And(result, t.NewLiteral(earlier))
		}
	}
	return result
}

// NewPruningSolver returns a solver that does not look into atoms. Its answer Satisfiable proves nothing, and has no model.
func (t *Table) NewPruningSolver() *Solver {
	s := t.NewSolver()
	s.abstractsAtoms = true
	return s
}

// containsTerm reports whether outer is inner, or an atom that is known to imply it.
func (t *Table) containsTerm(outer, inner Guard) bool {
	if outer == inner || !t.terms[outer>>1].isAtom || !t.terms[inner>>1].isInAtom {
		return outer == inner
	}
	position, container := t.atoms[outer].position, t.containers[inner]
	return position.sequence == container.sequence && position.index >= container.index
}

// getAbstractValue returns what the assumed atoms imply about f, which is not negated.
func (s *Solver) getAbstractValue(f Guard) truth {
	for _, assumed := range s.abstractTerms {
		if !assumed.isNegated() && s.table.containsTerm(assumed, f) {
			return truthTrue
		}
		if assumed.isNegated() && s.table.containsTerm(f, assumed.Not()) {
			return truthFalse
		}
	}
	if !s.table.terms[f>>1].isAtom {
		return truthUnknown
	}
	switch described := s.table.atoms[f]; {
	case s.evaluateTerm(described.lowerBound) == truthTrue:
		return truthTrue
	case s.evaluateTerm(described.upperBound) == truthFalse:
		return truthFalse
	}
	return truthUnknown
}

// assumeAbstractly assumes f, whose term has isAtom or isInAtom, without its operands.
func (s *Solver) assumeAbstractly(f Guard, depth int32) bool {
	s.startEvaluation()
	if value := s.getAbstractValue(f &^ 1); value != truthUnknown {
		return value^truth(f&1) == truthTrue
	}
	s.abstractTerms = append(s.abstractTerms, f)
	switch described, isAtom := s.table.atoms[f&^1]; {
	case !isAtom:
		return true
	case f.isNegated():
		return s.assumeFormula(described.lowerBound.Not(), depth)
	default:
		return s.assumeFormula(described.upperBound, depth)
	}
}

// startEvaluation precedes calls of evaluateTerm under the current assumptions.
func (s *Solver) startEvaluation() {
	s.table.values.startEpoch(len(s.table.terms))
	s.table.values.abstractsAtoms = s.abstractsAtoms
}
