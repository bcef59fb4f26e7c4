package statespace

import (
	"cmp"
	"math"
	"slices"

	"lakemoor.example/crashcut/internal/base/bitset"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Formulas decomposes guards. *guard.Table implements it.
type Formulas interface {
	GetLiteral(f guard.Guard) (node persistence.Node, isIn, isLiteral bool)
	GetOperands(f guard.Guard) (operands []guard.Guard, isNegated bool)
}

// formula is twice an index in formulaTable.entries, plus 1 if it is negated. Unlike a guard over
// states, it obeys Boolean algebra, because the two literals of an event are separate atoms.
type formula int32

const (
	trueFormula formula = iota
	falseFormula
)

func (f formula) negateFormula() formula { return f ^ 1 }
func (f formula) isNegated() bool        { return f&1 != 0 }

type formulaKind uint8

const (
	conjunction formulaKind = iota
	persistIn               // The persist node is in.
	allInBelow              // All persist nodes below the event are in.
	allOutAbove             // All persist nodes above the event are out.
)

type formulaEntry struct {
	kind     formulaKind
	node     persistence.Node
	operands []formula // Sorted.
	size     int32     // The number of atoms in the expanded tree, up to a large maximum.
}

// maxFlattenedOperands is the size of the largest conjunction that is copied into another one instead
// of being shared. A shared conjunction gives its nodes a successor of their own, which prevents merging.
const maxFlattenedOperands = 16

// formulaTable translates guards to hash-consed formulas, and factors them.
type formulaTable struct {
	graph      Graph
	source     Formulas
	entries    []formulaEntry
	byKey      map[hashKey]formula
	translated map[guard.Guard]formula
	expansions map[hashKey]formula
	// failureCounts, unless nil, holds the number of expansions that have not paid since the last one that has.
	failureCounts map[groupShape]int
	budget        *WorkBudget
}

func newFormulaTable(graph Graph, source Formulas, budget *WorkBudget) *formulaTable {
	return &formulaTable{
		graph: graph, source: source, budget: budget, entries: make([]formulaEntry, 1),
		byKey: map[hashKey]formula{}, translated: map[guard.Guard]formula{}, expansions: map[hashKey]formula{},
	}
}

func (t *formulaTable) getEntry(f formula) *formulaEntry { return &t.entries[f>>1] }

func (t *formulaTable) internFormula(key hashKey, entry formulaEntry) formula {
	f, exists := t.byKey[key]
	if !exists {
		f = formula(2 * len(t.entries))
		t.byKey[key], t.entries = f, append(t.entries, entry)
	}
	return f
}

func (t *formulaTable) newAtom(kind formulaKind, node persistence.Node) formula {
	return t.internFormula(hashKey{uint64(kind), uint64(node)}, formulaEntry{kind: kind, node: node, size: 1})
}

func (f formula) getKey() hashKey { return hashKey{low: uint64(f)}.deriveKey(3) }

func hashOperands(operands []formula) (key hashKey) {
	for _, operand := range operands {
		key = key.addKey(operand.getKey())
	}
	return key
}

// translateGuard converts the negation normal form of g.
func (t *formulaTable) translateGuard(g guard.Guard) formula {
	if node, isIn, isLiteral := t.source.GetLiteral(g); isLiteral {
		switch isPersist := t.graph.IsPersist(node); {
		case isPersist && isIn:
			return t.newAtom(persistIn, node)
		case isPersist:
			return t.newAtom(persistIn, node).negateFormula()
		case isIn:
			return t.newAtom(allInBelow, node)
		default:
			return t.newAtom(allOutAbove, node)
		}
	}
	f, exists := t.translated[g]
	if exists {
		return f
	}
	sourceOperands, isNegated := t.source.GetOperands(g)
	operands := make([]formula, len(sourceOperands))
	for index, operand := range sourceOperands {
		if isNegated {
			operands[index] = t.translateGuard(operand.Not()).negateFormula()
		} else {
			operands[index] = t.translateGuard(operand)
		}
	}
	if f = t.conjoinOperands(operands); isNegated {
		f = f.negateFormula()
	}
	t.translated[g] = f
	return f
}

// flattenOperands replaces each conjunction in operands that has at most limit operands by those, recursively.
// The result is sorted, and free of duplicates.
func (t *formulaTable) flattenOperands(operands []formula, limit int) []formula {
	result := make([]formula, 0, len(operands))
	var isVisited map[formula]bool
	for pending := slices.Clone(operands); len(pending) > 0; {
		f := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		entry := t.getEntry(f)
		switch {
		case entry.kind != conjunction || f.isNegated() || len(entry.operands) > limit:
			result = append(result, f)
		case len(entry.operands) <= maxFlattenedOperands:
			pending = append(pending, entry.operands...)
		case !isVisited[f]:
			if isVisited == nil {
				isVisited = map[formula]bool{}
			}
			isVisited[f], pending = true, append(pending, entry.operands...)
		}
	}
	slices.Sort(result)
	return slices.Compact(result)
}

// conjoinOperands returns the conjunction of operands.
func (t *formulaTable) conjoinOperands(operands []formula) formula {
	if t.budget.isExhausted() {
		return t.internConjunction(t.flattenOperands(operands, maxFlattenedOperands))
	}
	operands = t.factorTerms(operands, maxFlattenedOperands)
	operands = t.absorbSiblings(operands)
	operands, hasChanged := t.expandSharedNodes(operands)
	if hasChanged {
		operands = t.flattenOperands(operands, maxFlattenedOperands)
	}
	return t.internConjunction(operands)
}

// internConjunction returns the conjunction of operands that flatten returned.
func (t *formulaTable) internConjunction(operands []formula) formula {
	var size int32
	t.budget.addWork(internFormulaCost, 1, len(operands))
	for index, operand := range operands {
		if operand == falseFormula || index > 0 && operand == operands[index-1].negateFormula() {
			return falseFormula
		}
		size = min(size+t.getEntry(operand).size, 1<<29)
	}
	switch len(operands) {
	case 0:
		return trueFormula
	case 1:
		return operands[0]
	}
	return t.internFormula(hashOperands(operands), formulaEntry{operands: operands, size: size})
}

// listTerms returns formulas whose disjunction is f.
func (t *formulaTable) listTerms(f formula) []formula {
	terms := t.factorTerms([]formula{f.negateFormula()}, len(t.entries)*2)
	for index := range terms {
		terms[index] = terms[index].negateFormula()
	}
	return terms
}

// occurrence is an operand of a negated conjunction. Its key identifies the other operands.
type occurrence struct {
	key     hashKey
	term    int32 // The index of the negated conjunction.
	operand formula
}

// factorTerms flattens the operands of a conjunction, and rewrites not (c and x) and not (c and y) as
// not (c and (x or y)) for as long as that pays. This turns a term per sector into one term, in which
// the sectors are interchangeable.
func (t *formulaTable) factorTerms(operands []formula, flattenLimit int) []formula {
	for previousCount := math.MaxInt32; ; {
		// Each round reads all terms, so it must remove a fixed share of them to earn another.
		operands = t.flattenOperands(operands, flattenLimit)
		if len(operands) > previousCount-previousCount/16 || t.budget.isExhausted() {
			return operands
		}
		previousCount = len(operands)
		groups := t.findFactorGroups(operands)
		if len(groups) == 0 {
			return operands
		}
		for _, group := range groups {
			group = slices.DeleteFunc(group, func(o occurrence) bool { return operands[o.term] == trueFormula })
			if len(group) < 2 {
				continue
			}
			common := slices.DeleteFunc(slices.Clone(t.getEntry(operands[group[0].term]).operands),
				func(f formula) bool { return f == group[0].operand })
			negations := make([]formula, len(group))
			for index, o := range group {
				negations[index], operands[o.term] = o.operand.negateFormula(), trueFormula
			}
			operands = append(operands, t.conjoinOperands(append(common, t.conjoinOperands(negations).negateFormula())).negateFormula())
		}
	}
}

// findFactorGroups returns the sets of negated conjunctions that differ in one operand, largest first.
func (t *formulaTable) findFactorGroups(operands []formula) (groups [][]occurrence) {
	var terms []int32
	for index, f := range operands {
		if f.isNegated() && len(t.getEntry(f).operands) > 0 {
			terms = append(terms, int32(index))
		}
	}
	if len(terms) < 2 {
		return nil
	}
	var occurrences []occurrence
	for _, index := range terms {
		termOperands := t.getEntry(operands[index]).operands
		key := hashOperands(termOperands)
		for _, operand := range termOperands {
			occurrences = append(occurrences, occurrence{key.subtractKey(operand.getKey()), index, operand})
		}
	}
	t.budget.addWork(factorOperandCost, len(occurrences), 0)
	occurrences = removeUniqueKeys(occurrences)
	slices.SortFunc(occurrences, func(a, b occurrence) int {
		if a.key.low != b.key.low {
			return cmp.Compare(a.key.low, b.key.low)
		}
		return cmp.Or(cmp.Compare(a.key.high, b.key.high), cmp.Compare(a.term, b.term))
	})
	for start, end := 0, 0; start < len(occurrences); start = end {
		for end < len(occurrences) && occurrences[end].key == occurrences[start].key {
			end++
		}
		if end-start > 1 {
			groups = append(groups, occurrences[start:end])
		}
	}
	slices.SortStableFunc(groups, func(a, b []occurrence) int { return len(b) - len(a) })
	return groups
}

// removeUniqueKeys removes most occurrences whose key no other has, which is far cheaper than sorting them.
func removeUniqueKeys(occurrences []occurrence) []occurrence {
	bitCount := 16 * len(occurrences)
	isSeen, isRepeated := bitset.NewSet[int](bitCount), bitset.NewSet[int](bitCount)
	getBit := func(o occurrence) int { return int(o.key.low % uint64(bitCount)) }
	for _, o := range occurrences {
		if isSeen.Contains(getBit(o)) {
			isRepeated.Add(getBit(o))
		}
		isSeen.Add(getBit(o))
	}
	return slices.DeleteFunc(occurrences, func(o occurrence) bool { return !isRepeated.Contains(getBit(o)) })
}
