package lazy

import (
	"cmp"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// A sum of n unequal sizes has up to 2^n values. Once it has many, it becomes a thunk that keeps its terms. Additions and merges
// then append a term, and a comparison needs no list of the values: see weighted_sum_threshold.go.

const (
	// An integer becomes a sum if it has more than eagerLimit*sumValuesPerEagerCase values, and more than eagerLimit for each term.
	sumValuesPerEagerCase = 16
	// With sumState.postponesSums, it must have more than postponedValueLimit values, or more than postponedCaseLimit cases.
	postponedValueLimit, postponedCaseLimit = 1 << 15, 1 << 15
	// sumMagnitudeLimit bounds the offset of a sum and each of its terms.
	sumMagnitudeLimit = 1 << 40
)

// sumTerm is the last element of a list of addends. The sums that derive from one another share their earlier terms.
type sumTerm struct {
	addend  number
	earlier *sumTerm
	depth   int
}

func (t *sumTerm) getDepth() int {
	if t == nil {
		return 0
	}
	return t.depth
}

// weightedSum is offset plus the terms up to last.
type weightedSum struct {
	last   *sumTerm
	offset int64
}

func (s weightedSum) appendAddend(addend number) weightedSum {
	if addend.isConstant() {
		return weightedSum{s.last, s.offset + addend.minimum}
	}
	return weightedSum{&sumTerm{addend: addend, earlier: s.last, depth: s.last.getDepth() + 1}, s.offset}
}

// listAddends returns the addends that follow the term start, in their order.
func (s weightedSum) listAddends(start *sumTerm) (addends []number) {
	for term := s.last; term != start; term = term.earlier {
		addends = append(addends, term.addend)
	}
	slices.Reverse(addends)
	return addends
}

// sumState is the part of an evaluator that serves sums.
type sumState struct {
	// postponesSums keeps an integer in its other forms up to postponedValueLimit values. mustPostponeSums means that the pass
	// must be repeated with it: an operation needs the exact values of a sum, for which those forms have simpler conditions.
	postponesSums, mustPostponeSums bool
	// sumForms memoizes findSum for a *choice, an *orderEncoding or a number.
	sumForms map[any]*weightedSum
	// isExclusive memoizes areExclusive.
	isExclusive map[[2]condition]bool
}

// postponeSums ends the pass at its next work, unless it has postponesSums.
func (e *evaluator) postponeSums() {
	if !e.postponesSums {
		e.mustPostponeSums, e.workLimit = true, 0
	}
}

func getDelayedSum(v value) *weightedSum {
	if delayed, isThunk := v.(*thunk); isThunk {
		return delayed.sum
	}
	return nil
}

func (e *evaluator) newSumThunk(sum weightedSum) value {
	if sum.last == nil {
		return starlark.MakeInt64(sum.offset)
	}
	return &thunk{
		sample: starlark.MakeInt(0), sum: &sum,
		compute:   func() value { return e.enumerateSum(sum) },
		testTruth: func() condition { return e.compareSum(syntax.NEQ, sum) },
	}
}

func isSmallAddend(n number) bool {
	return -sumMagnitudeLimit < n.minimum && n.maximum < sumMagnitudeLimit
}

// convertToAddend returns v as one number, and false unless it is an integer within sumMagnitudeLimit in all states.
func (e *evaluator) convertToAddend(v value) (number, bool) {
	var cases []guarded
	for _, current := range listCases(v) {
		n, isNumber := asNumber(current.value)
		if !isNumber || !isSmallAddend(n) {
			return number{}, false
		}
		cases = append(cases, guarded{current.condition, n.toValue()})
	}
	return e.selectAddend(cases), true
}

// selectAddend returns the number that is each of cases, which are constants and numbers, under its condition.
func (e *evaluator) selectAddend(cases []guarded) number {
	selected := cases[0].value
	if slices.ContainsFunc(cases, func(other guarded) bool { return !isIdentical(other.value, selected) }) {
		selected = e.mergeNumbers(cases)
	}
	n, _ := asNumber(selected)
	return n
}

// findSum returns v with a term for each conditional addition from which it results, or nil unless v is a small integer.
func (e *evaluator) findSum(v value) *weightedSum {
	if sum := getDelayedSum(v); sum != nil {
		return sum
	}
	var key any
	var derived *derivation
	var offset int64
	switch lazy := v.(type) {
	case *choice:
		key, derived = lazy, lazy.derivation
	case *number:
		if key = *lazy; !isSmallAddend(*lazy) {
			return nil
		} else if lazy.isUnclamped() {
			key, derived, offset, v = lazy.source, lazy.source.derivation, lazy.offset, lazy.addConstant(-lazy.offset).toValue()
		}
	default:
		if constant, isSmall := e.convertToAddend(v); isSmall {
			return &weightedSum{offset: constant.minimum}
		}
		return nil
	}
	sum, isKnown := e.sumForms[key]
	if !isKnown {
		if selected, isChoice := v.(*choice); isChoice && selected.addition != nil {
			if first, second := e.findSum(selected.addition.left), e.findSum(selected.addition.right); first != nil && second != nil {
				sum = new(e.combineSums(selected.addition.operator, *first, *second))
			}
		} else if derived != nil && derived.cases != nil {
			if sum = e.mergeSums(derived.cases); sum != nil {
				sum.offset += derived.addend
			}
		} else if addend, isSmall := e.convertToAddend(v); isSmall {
			sum = new(weightedSum{}.appendAddend(addend))
		}
		e.sumForms[key] = sum
	}
	if sum == nil || !isSmallAddend(newConstant(sum.offset+offset)) {
		return nil
	}
	return &weightedSum{sum.last, sum.offset + offset}
}

// mergeSums returns the sum that is each of cases under its condition, or nil unless findSum accepts all.
func (e *evaluator) mergeSums(cases []guarded) *weightedSum {
	var sums []*weightedSum
	var merged weightedSum
	for index, current := range cases {
		sum := e.findSum(current.value)
		if sum == nil {
			return nil
		}
		if sums = append(sums, sum); index == 0 {
			merged = *sum
		}
		merged.offset = min(merged.offset, sum.offset)
		for other := sum.last; other != merged.last; {
			if other.getDepth() > merged.last.getDepth() {
				other = other.earlier
			} else {
				merged.last = merged.last.earlier
			}
		}
	}
	// The offsets and the last addends of all cases become one term. Each earlier addend that is not shared has its own.
	shared, lastAddends := merged.last, make([]guarded, len(cases))
	for index, sum := range sums {
		isSelected, addends, last := cases[index].condition, sum.listAddends(shared), newConstant(0)
		e.chargeWork(conditionWork * (1 + len(addends)))
		if count := len(addends); count > 0 {
			addends, last = addends[:count-1], addends[count-1]
		}
		for _, addend := range addends {
			merged = merged.appendAddend(e.selectAddend([]guarded{{isSelected, addend.toValue()}, {isSelected.Not(), starlark.MakeInt(0)}}))
		}
		if last = last.addConstant(sum.offset - merged.offset); !isSmallAddend(last) {
			return nil
		}
		lastAddends[index] = guarded{isSelected, last.toValue()}
	}
	return new(merged.appendAddend(e.selectAddend(lastAddends)))
}

// mergeDelayedSums is mergeCases for integers of which one is the thunk of a sum. It returns nil for other cases.
func (e *evaluator) mergeDelayedSums(cases []guarded) value {
	if slices.ContainsFunc(cases, func(current guarded) bool { return getDelayedSum(current.value) != nil }) {
		if sum := e.mergeSums(cases); sum != nil {
			return e.newSumThunk(*sum)
		}
	}
	return nil
}

// findWideSum returns v if it is the thunk of a sum, or has far more values than terms. Otherwise it returns nil.
func (e *evaluator) findWideSum(v value) *weightedSum {
	var valueCount int
	switch v := v.(type) {
	case *thunk:
		return v.sum
	case *choice:
		for _, current := range v.cases {
			n, isNumber := asNumber(current.value)
			if !isNumber {
				return nil
			}
			valueCount += n.countValues()
		}
	case *number:
		valueCount = v.countValues()
	}
	if valueCount <= e.eagerLimit*sumValuesPerEagerCase ||
		e.postponesSums && valueCount <= postponedValueLimit && len(listCases(v)) <= postponedCaseLimit {
		return nil
	}
	// One or two terms with many values are sizes of files, and no accumulation.
	if sum := e.findSum(v); sum != nil && sum.last.getDepth() > 2 && valueCount > e.eagerLimit*sum.last.getDepth() {
		return sum
	}
	return nil
}

// applySumOperator returns nil unless operator adds to a wide sum, subtracts with one, or compares the thunk of one.
func (e *evaluator) applySumOperator(operator syntax.Token, left, right value) value {
	isAdditive := operator == syntax.PLUS || operator == syntax.MINUS
	if isAdditive && e.findWideSum(left) == nil && e.findWideSum(right) == nil ||
		!isAdditive && (!isComparison(operator) || getDelayedSum(left) == nil && getDelayedSum(right) == nil) {
		return nil
	}
	if operator == syntax.PLUS && e.findWideSum(left) == nil {
		left, right = right, left
	}
	if !isAdditive && getDelayedSum(left) == nil {
		operator, left, right = mirrorComparison(operator), right, left
	}
	first, second := e.findSum(left), getDelayedSum(right)
	if isAdditive {
		second = e.findWideSum(right)
	}
	if second == nil {
		// A stored total has many values, and the solver cannot cancel it against the terms of the sum.
		if addend, isSmall := e.convertToAddend(right); isSmall && (isAdditive || addend.countValues() <= DefaultEagerLimit) {
			second = new(weightedSum{}.appendAddend(addend))
		}
	}
	if first == nil || second == nil {
		return nil
	}
	switch result := e.combineSums(operator, *first, *second); {
	case !isSmallAddend(newConstant(result.offset)):
		return nil
	case isAdditive:
		return e.newSumThunk(result)
	default:
		return newBoolean(e.compareSum(operator, result))
	}
}

// mirrorComparison returns the comparison that has the result of operator for swapped operands.
func mirrorComparison(operator syntax.Token) syntax.Token {
	mirrored := map[syntax.Token]syntax.Token{syntax.LT: syntax.GT, syntax.LE: syntax.GE, syntax.GT: syntax.LT, syntax.GE: syntax.LE}
	return cmp.Or(mirrored[operator], operator)
}

// combineSums returns first+second if operator is PLUS, and otherwise first-second.
func (e *evaluator) combineSums(operator syntax.Token, first, second weightedSum) weightedSum {
	if operator == syntax.PLUS && first.last.getDepth() < second.last.getDepth() {
		first, second = second, first // A merge finds the terms of the accumulator shared.
	}
	e.chargeWork(conditionWork * (1 + second.last.getDepth()))
	for _, addend := range append(second.listAddends(nil), newConstant(second.offset)) {
		if operator != syntax.PLUS {
			addend = e.negateNumber(addend)
		}
		first = first.appendAddend(addend)
	}
	return first
}

// addition is an application of PLUS or MINUS.
type addition struct {
	operator    syntax.Token
	left, right value
}

// recordAddition sets choice.addition in result, which is that of operator for left and right, and returns it.
func recordAddition(operator syntax.Token, left, right, result value) value {
	isAdditive := operator == syntax.PLUS || operator == syntax.MINUS
	if selected, isChoice := result.(*choice); isChoice && isAdditive && result != left && result != right {
		if _, isNumber := asNumber(selected.cases[0].value); isNumber {
			selected.addition = &addition{operator, left, right}
		}
	}
	return result
}

func (e *evaluator) negateNumber(n number) number {
	values := n.listValues()
	e.chargeWork(len(values))
	slices.Reverse(values)
	for index := range values {
		values[index] = -values[index]
	}
	return newNumber(values, func(index int) condition { return n.testAtLeast(1 - values[index]).Not() })
}
