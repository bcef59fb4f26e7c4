package guard

import (
	"math/bits"
	"slices"
)

const (
	// One Simplify call may take baseSimplifySteps, plus simplifyStepsPerLiteral for each literal up to simplifySizeLimit.
	baseSimplifySteps       = 1000
	simplifyStepsPerLiteral = 16
	simplifySizeLimit       = 1 << 15
	// A formula with more than smallSize literals on more than fewChains chains has no small diagram.
	smallSize = 96
	fewChains = 20
	// bddCacheLimit is the number of decisions at which all diagrams are discarded.
	bddCacheLimit = 1<<18 - 1<<14
)

func (entry *term) getStepBudget() int {
	return baseSimplifySteps + simplifyStepsPerLiteral*min(int(entry.size), simplifySizeLimit)
}

// Intersect returns the simplified conjunction of context and path. It is fast where the literals
// of path decide most of a large context.
func (t *Table) Intersect(context, path Guard) Guard {
	if t.terms[context>>1].size > flattenLimit && t.terms[path>>1].size <= restrictSizeLimit {
		mark := t.getRestrictor().GetMark()
		defer t.restrictor.Undo(mark)
		if !t.restrictor.Assume(path) {
			return False
		}
		context = t.restrictor.Restrict(t.narrowContext(t.restrictor, context))
	}
	return t.Simplify(t.And(context, path))
}

// Simplify returns an equivalent formula that is no larger. It is usually minimal if the literals
// of f lie on a few chains, or if there are few.
func (t *Table) Simplify(f Guard) Guard {
	entry := t.terms[f>>1]
	if entry.size <= max(1, entry.count) {
		return f // And has already reduced a conjunction of literals.
	}
	if entry.isIntractable || entry.size > smallSize && bits.OnesCount32(entry.chains) > fewChains {
		return f
	}
	return t.simplifyWithin(f, entry.getStepBudget(), false)
}

// Union returns the simplified disjunction of f and g, with their common conjuncts factored out.
func (t *Table) Union(f, g Guard) Guard {
	f, g = min(f, g), max(f, g)
	switch f {
	case True:
		return True
	case False, g:
		return g
	}
	result, found := t.unions[[2]Guard{f, g}]
	if found {
		return result
	}
	var buffers [3][flattenLimit]Guard
	common, onlyF, onlyG := buffers[0][:0], buffers[1][:0], t.appendConjuncts(buffers[2][:0], g)
	for _, conjunct := range t.appendConjuncts(buffers[1][:0], f) {
		if index := slices.Index(onlyG, conjunct); index >= 0 {
			common, onlyG[index] = append(common, conjunct), True
		} else {
			onlyF = append(onlyF, conjunct)
		}
	}
	result = t.And(append(common, t.Simplify(t.Or(t.And(onlyF...), t.And(onlyG...))))...)
	t.unions[[2]Guard{f, g}] = result
	return result
}

func (t *Table) appendConjuncts(list []Guard, f Guard) []Guard {
	if operands, isNegated := t.GetOperands(f); !isNegated && len(operands) > 1 && len(operands) <= 4*flattenLimit {
		return append(list, operands...)
	}
	return append(list, f)
}

// Accumulator computes the union of guards that arrive with nondecreasing indexes. It joins them
// along the binary tree over the indexes, so that neighbors merge while they are small, and
// accumulators over overlapping ranges of one sequence share cached unions. Its zero value is empty.
type Accumulator struct{ stack []indexedGuard }

type indexedGuard struct {
	guard Guard
	index uint
}

// Add joins f to the union.
func (a *Accumulator) Add(t *Table, index int, f Guard) {
	for count := len(a.stack); count >= 2; count-- {
		previous, last := &a.stack[count-2], a.stack[count-1]
		if bits.Len(previous.index^last.index) > bits.Len(last.index^uint(index)) {
			break
		}
		previous.guard, a.stack = t.Union(previous.guard, last.guard), a.stack[:count-1]
	}
	a.stack = append(a.stack, indexedGuard{f, uint(index)})
}

// Append is Add with the index after the last.
func (a *Accumulator) Append(t *Table, f Guard) {
	index := 0
	if count := len(a.stack); count > 0 {
		index = int(a.stack[count-1].index) + 1
	}
	a.Add(t, index, f)
}

// GetUnion returns the union of all that was added.
func (a *Accumulator) GetUnion(t *Table) Guard {
	result := False
	for _, entry := range slices.Backward(a.stack) {
		result = t.Union(entry.guard, result)
	}
	return result
}

// UnionAll returns the union of guards, of which neighbors are the most likely to merge.
func (t *Table) UnionAll(guards []Guard) Guard {
	if len(guards) == 1 {
		return guards[0]
	}
	var union Accumulator
	for _, f := range guards {
		union.Append(t, f)
	}
	return union.GetUnion(t)
}

// UniteSeparated is UnionAll for guards that do not merge. Simplify does not try a large result, or a formula that contains it.
func (t *Table) UniteSeparated(guards []Guard) Guard {
	union := t.Or(guards...)
	entry := &t.terms[union>>1]
	entry.isIntractable = entry.isIntractable || entry.size > flattenLimit
	return union
}

func (t *Table) sumSizes(guards []Guard) (size int) {
	for _, f := range guards {
		size += int(t.terms[f>>1].size)
	}
	return size
}
