package statespace

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
)

const (
	// minSharedCount is the number of operands that must mention a node before it is expanded on.
	minSharedCount = 6
	// maxExpandedSize is the size of the largest operand that is expanded.
	maxExpandedSize = 512
	// expansionStepRatio bounds the steps of an expansion, as a multiple of the size of its operands.
	expansionStepRatio = 48
)

// expandSharedNodes simplifies the operands of a conjunction by Shannon expansion on the persist nodes that
// many of them share. A formula per sector that depends on the file's truncates becomes one cube of sectors
// for each truncate, in which the sectors are interchangeable. An expansion is kept only if it at least
// halves the number of conjunctions.
func (t *formulaTable) expandSharedNodes(operands []formula) (result []formula, hasChanged bool) {
	users := t.listUsers(operands)
	if len(users) == 0 {
		return operands, false
	}
	isTried, isReplaced := make([]bool, len(operands)), make([]bool, len(operands))
	for _, atom := range sortByUserCount(users) {
		indexes := slices.DeleteFunc(users[atom], func(index int) bool { return isTried[index] })
		if len(indexes) < minSharedCount {
			continue
		}
		var group []formula
		for _, index := range indexes {
			group, isTried[index] = append(group, operands[index]), true
		}
		expanded := t.expandGroup(group)
		if expanded == noFormula {
			continue
		}
		for _, index := range indexes {
			isReplaced[index] = true
		}
		result, hasChanged = append(result, expanded), true
	}
	for index, operand := range operands {
		if !isReplaced[index] {
			result = append(result, operand)
		}
	}
	return result, hasChanged
}

// noFormula marks a formula that is absent.
const noFormula formula = -1

// expandGroup returns the conjunction of group as a disjunction of cases, or noFormula if that does not pay. The
// formula for each version of a file repeats the same group.
func (t *formulaTable) expandGroup(group []formula) formula {
	key := hashOperands(group)
	if _, exists := t.expansions[key]; !exists {
		e := &expansion{formulaTable: t, caseLimit: math.MaxInt}
		for _, operand := range group {
			e.remainingSteps += expansionStepRatio * int(t.getEntry(operand).size)
		}
		t.expansions[key] = noFormula
		shape := groupShape{bits.Len(uint(len(group))), bits.Len(uint(e.remainingSteps))}
		if t.failureCounts != nil {
			// The interval between attempts doubles, because ranks repeat one shape.
			if t.failureCounts[shape]++; bits.OnesCount(uint(t.failureCounts[shape])) > 1 {
				return noFormula
			}
			e.caseLimit = t.countConjunctions(group) / 2
		}
		if e.addCases(group, nil); e.remainingSteps >= 0 && 2*t.countConjunctions(e.cases) <= t.countConjunctions(group) {
			delete(t.failureCounts, shape)
			t.expansions[key] = t.internConjunction(t.flattenOperands(e.cases, maxFlattenedOperands)).negateFormula()
		}
	}
	return t.expansions[key]
}

// listUsers returns, for each persist node that at least minSharedCount small compound operands mention,
// the indexes of those.
func (t *formulaTable) listUsers(operands []formula) map[formula][]int {
	var indexes []int
	for index, operand := range operands {
		if entry := t.getEntry(operand); entry.kind == conjunction && entry.size <= maxExpandedSize && operand.isNegated() {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) < minSharedCount {
		return nil
	}
	users := map[formula][]int{}
	var addUser func(f formula, index int)
	addUser = func(f formula, index int) {
		entry := t.getEntry(f)
		t.budget.addWork(visitFormulaCost, 1, 0)
		if list := users[f&^1]; entry.kind == persistIn && (len(list) == 0 || list[len(list)-1] != index) {
			users[f&^1] = append(list, index)
		}
		for _, operand := range entry.operands {
			addUser(operand, index)
		}
	}
	for _, index := range indexes {
		addUser(operands[index], index)
	}
	maps.DeleteFunc(users, func(_ formula, list []int) bool { return len(list) < minSharedCount })
	return users
}

func sortByUserCount(users map[formula][]int) []formula {
	return slices.SortedFunc(maps.Keys(users), func(a, b formula) int { return cmp.Or(len(users[b])-len(users[a]), int(a-b)) })
}

// countConjunctions returns the number of distinct conjunctions in the formulas.
func (t *formulaTable) countConjunctions(formulas []formula) int {
	isVisited := map[formula]bool{}
	for pending := slices.Clone(formulas); len(pending) > 0; pending = pending[1:] {
		if f := pending[0] &^ 1; t.getEntry(f).kind == conjunction && !isVisited[f] {
			isVisited[f], pending = true, append(pending, t.getEntry(f).operands...)
		}
	}
	return len(isVisited)
}

// expansion splits a conjunction into disjoint cases. It is void once remainingSteps is negative.
type expansion struct {
	*formulaTable
	cases                     []formula // Negated.
	remainingSteps, caseLimit int
}

// addCases adds the cases of the conjunction of operands under the literals of path.
func (e *expansion) addCases(operands, path []formula) {
	if len(e.cases) > e.caseLimit {
		e.remainingSteps = -1
	}
	if e.remainingSteps < 0 || slices.Contains(operands, falseFormula) {
		return
	}
	operands = e.flattenOperands(operands, maxExpandedSize)
	users := e.listUsers(operands)
	if len(users) == 0 {
		e.cases = append(e.cases, e.internConjunction(e.flattenOperands(slices.Concat(operands, path), 0)).negateFormula())
		return
	}
	// The median of a chain of shared nodes decides half of the chain in both cases.
	atoms := sortByUserCount(users)
	largestCount := len(users[atoms[0]])
	atoms = slices.DeleteFunc(atoms, func(atom formula) bool { return 2*len(users[atom]) < largestCount })
	slices.SortFunc(atoms, func(a, b formula) int { return cmp.Compare(e.getEntry(a).node, e.getEntry(b).node) })
	atom := atoms[len(atoms)/2]
	for _, assumed := range [2]formula{atom, atom.negateFormula()} {
		cofactors, known := make([]formula, len(operands)), map[formula]formula{}
		for index, operand := range operands {
			cofactors[index] = e.getCofactor(operand, assumed, known)
		}
		e.addCases(cofactors, append(slices.Clip(path), assumed))
	}
}

// getCofactor returns f without the persist nodes that the literal assumed decides.
func (e *expansion) getCofactor(f, assumed formula, known map[formula]formula) formula {
	e.remainingSteps--
	entry, assumedNode := *e.getEntry(f), e.getEntry(assumed).node
	result, exists := f&^1, false
	switch {
	case entry.kind == conjunction:
		if result, exists = known[f&^1]; !exists {
			operands := make([]formula, len(entry.operands))
			for index, operand := range entry.operands {
				operands[index] = e.getCofactor(operand, assumed, known)
			}
			result = e.internConjunction(e.flattenOperands(operands, maxFlattenedOperands))
			known[f&^1] = result
		}
	case entry.kind != persistIn:
	case !assumed.isNegated() && e.graph.Precedes(entry.node, assumedNode):
		result = trueFormula
	case assumed.isNegated() && e.graph.Precedes(assumedNode, entry.node):
		result = falseFormula
	}
	return result ^ f&1
}

// groupShape holds the bit lengths of the operand count and of the size of a group.
type groupShape struct{ lengthBits, sizeBits int }
