package lazy

import "slices"

// A check that counts the old and the new blocks, and adds the counts, asks the solver a pigeonhole problem. Its sum is instead
// counted from the conditions of both counters, among which those that exclude each other share one.

const (
	// branchTermLimit bounds the increments that one branch of a merge may add to a counter.
	branchTermLimit = 16
	// pairingDistance is the number of conditions of one counter that are tested against each of the other.
	pairingDistance = 3
)

// countedTerm adds weight where condition holds. The counters that derive from one another share their earlier terms.
type countedTerm struct {
	condition condition
	weight    int64
	earlier   *countedTerm
	depth     int
}

func (t *countedTerm) getDepth() int {
	if t == nil {
		return 0
	}
	return t.depth
}

func (t *countedTerm) appendTerm(isCounted condition, weight int64) *countedTerm {
	if isCounted == never || weight == 0 {
		return t
	}
	return &countedTerm{isCounted, weight, t, t.getDepth() + 1}
}

// linearForm is offset plus the terms up to last.
type linearForm struct {
	last   *countedTerm
	offset int64
}

// derivation is how an integer has resulted from others: it is addend plus each of cases under its condition.
type derivation struct {
	cases  []guarded
	addend int64
	// form memoizes findLinearForm if isAnalyzed is set.
	form       *linearForm
	isAnalyzed bool
}

// findLinearForm returns nil unless v is an integer that results from conditional increments.
func (e *evaluator) findLinearForm(v value) *linearForm {
	var derived *derivation
	var offset int64
	switch v := v.(type) {
	case *choice:
		derived = v.derivation
	case *number:
		if !v.isUnclamped() {
			return nil
		}
		if derived, offset = v.source.derivation, v.offset; derived == nil && v.source.counted != nil {
			derived = &derivation{form: new(linearForm), isAnalyzed: true}
			for _, isCounted := range v.source.counted.conditions {
				derived.form.last = derived.form.last.appendTerm(isCounted, 1)
			}
			v.source.derivation = derived
		}
	default:
		if constant, isInteger := asInteger(v); isInteger {
			return &linearForm{offset: constant}
		}
	}
	if derived == nil {
		return nil
	}
	if !derived.isAnalyzed {
		derived.form, derived.isAnalyzed = e.mergeLinearForms(derived.cases), true
	}
	if derived.form == nil {
		return nil
	}
	return &linearForm{derived.form.last, derived.form.offset + derived.addend + offset}
}

func (e *evaluator) mergeLinearForms(cases []guarded) *linearForm {
	var forms []*linearForm
	var merged linearForm
	for index, current := range cases {
		form := e.findLinearForm(current.value)
		if form == nil {
			return nil
		}
		if forms = append(forms, form); index == 0 {
			merged = *form
		}
		merged.offset = min(merged.offset, form.offset)
		for other, stepCount := form.last, 0; other != merged.last; stepCount++ {
			if stepCount > branchTermLimit {
				return nil
			}
			if other.getDepth() > merged.last.getDepth() {
				other = other.earlier
			} else {
				merged.last = merged.last.earlier
			}
		}
	}
	shared := merged.last
	for index, form := range forms {
		e.chargeWork(conditionWork * (1 + form.last.getDepth() - shared.getDepth()))
		for term := form.last; term != shared; term = term.earlier {
			merged.last = merged.last.appendTerm(e.And(cases[index].condition, term.condition), term.weight)
		}
		merged.last = merged.last.appendTerm(cases[index].condition, form.offset-merged.offset)
	}
	return &merged
}

// isListingCount reports whether addCounts applies to v.
func isListingCount(v value) bool {
	n, isNumber := v.(*number)
	return isNumber && n.isEntryCount()
}

// addCounters returns left+right if both count in equal steps, and most conditions of one exclude one of the other's. Otherwise it returns nil.
func (e *evaluator) addCounters(left, right value) value {
	var conditions [2][]condition
	var offset, weight int64
	for index, operand := range []value{left, right} {
		form := e.findLinearForm(operand)
		if form == nil || form.last.getDepth() <= e.eagerLimit/2 {
			return nil
		}
		e.chargeWork(form.last.getDepth())
		for term := form.last; term != nil; term = term.earlier {
			if weight != 0 && term.weight != weight || term.weight > magnitudeLimit>>30 {
				return nil
			}
			conditions[index], weight = append(conditions[index], term.condition), term.weight
		}
		slices.Reverse(conditions[index])
		offset += form.offset
	}
	if !e.pairConditions(conditions[0], conditions[1]) {
		return nil
	}
	var entries []guarded
	for _, isCounted := range slices.Concat(conditions[:]...) {
		entries = append(entries, guarded{condition: isCounted})
	}
	sum := e.countEntries(entries)
	if weight > 1 {
		sum = e.mapNumber(sum, func(count int64) int64 { return count * weight })
	}
	return sum.addConstant(offset).toValue()
}

// pairConditions applies mergeConditions to complements, and to elements of first and second at similar indexes. It reports
// whether that has merged half of the shorter list.
func (e *evaluator) pairConditions(first, second []condition) bool {
	indexes := map[condition]int{}
	for index, isCounted := range first {
		indexes[isCounted] = index
	}
	next, pairCount, missCount := 0, 0, 0
	for index := 0; index < len(second) && missCount <= pairingDistance+pairCount; index++ {
		if other, exists := indexes[second[index].Not()]; exists && first[other] == second[index].Not() {
			first[other], second[index], pairCount = always, never, pairCount+1
			continue
		}
		missCount++
		for other := next; other < min(len(first), next+pairingDistance); other++ {
			if first[other] != always && second[index] != always && e.mergeConditions(&first[other], &second[index]) {
				next, pairCount, missCount = other+1, pairCount+1, missCount-1
				break
			}
		}
	}
	return 2*pairCount >= min(len(first), len(second))
}
