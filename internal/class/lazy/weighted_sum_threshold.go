package lazy

import (
	"cmp"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

const (
	// exclusionDistance is the number of the latest groups that groupExclusiveAddends tries for one addend.
	exclusionDistance = 128
	// thresholdEdgesPerEagerCase times eagerLimit bounds the edges of the diagram of one threshold.
	thresholdEdgesPerEagerCase = 2048
)

// reduceSum returns addends with the minimum 0, the largest first, whose total plus offset equals sum in the flow.
func (e *evaluator) reduceSum(sum weightedSum) (addends []number, offset int64) {
	offset = sum.offset
	narrowAddends := func(addends []number) (narrowed []number) {
		for _, addend := range addends {
			addend = e.narrowNumber(addend)
			if offset += addend.minimum; !addend.isConstant() {
				narrowed = append(narrowed, addend.addConstant(-addend.minimum))
			}
		}
		slices.SortStableFunc(narrowed, func(a, b number) int { return cmp.Compare(b.maximum, a.maximum) })
		return narrowed
	}
	addends = narrowAddends(e.groupExclusiveAddends(narrowAddends(sum.listAddends(nil))))
	return addends, offset
}

// groupExclusiveAddends replaces addends of which no two are positive in one state by their total, which is their maximum.
// The files of a rotation then have a tight bound, for which the solver would need a pigeonhole proof.
func (e *evaluator) groupExclusiveAddends(addends []number) (totals []number) {
	var groups [][]number
	for _, addend := range addends {
		start := max(0, len(groups)-exclusionDistance)
		index := slices.IndexFunc(groups[start:], func(group []number) bool {
			return !slices.ContainsFunc(group, func(other number) bool { return !e.areExclusive(addend.testAtLeast(1), other.testAtLeast(1)) })
		})
		if index < 0 {
			groups = append(groups, []number{addend})
		} else {
			groups[start+index] = append(groups[start+index], addend)
		}
	}
	for _, group := range groups {
		total := group[0]
		for _, addend := range group[1:] {
			total = e.getMaximum(total, addend)
		}
		totals = append(totals, total)
	}
	return totals
}

// areExclusive reports whether the solver proves that no state, in the flow or outside it, has both conditions.
func (e *evaluator) areExclusive(a, b condition) bool {
	key := [2]condition{min(a, b), max(a, b)}
	isExclusive, isKnown := e.isExclusive[key]
	if e.chargeWork(2); !isKnown {
		e.chargeWork(forkWork)
		hasBoth := e.And(a, b)
		isExclusive = !slices.Contains(e.FilterPossible(nil, []condition{hasBoth, hasBoth.Not()}, 0), 0)
		e.isExclusive[key] = isExclusive
	}
	return isExclusive
}

// thresholdDiagram has the conditions that a suffix of addends, which are not negative, reaches a threshold.
type thresholdDiagram struct {
	*evaluator
	addends []number
	// values has the result of listValues for each addend, and maximums[i] is the total of the maximums of addends[i:].
	values     [][]int64
	maximums   []int64
	conditions map[[2]int64]condition
	// remainingEdgeCount is the number of further edges after which testSuffix abandons each flow that needs one.
	remainingEdgeCount int
}

func (e *evaluator) newThresholdDiagram(addends []number) *thresholdDiagram {
	d := &thresholdDiagram{
		evaluator: e, addends: addends, values: make([][]int64, len(addends)), maximums: make([]int64, len(addends)+1),
		conditions: map[[2]int64]condition{}, remainingEdgeCount: 4 * DefaultEagerLimit * thresholdEdgesPerEagerCase,
	}
	for index, addend := range slices.Backward(addends) {
		d.values[index], d.maximums[index] = addend.listValues(), d.maximums[index+1]+addend.maximum
	}
	return d
}

// testSuffix returns the condition that the total of addends[start:] is at least threshold.
func (d *thresholdDiagram) testSuffix(start int, threshold int64) condition {
	if threshold <= 0 || threshold > d.maximums[start] {
		return newCondition(threshold <= 0)
	}
	result, isCached := d.conditions[[2]int64{int64(start), threshold}]
	if !isCached {
		d.chargeWork(forkWork * len(d.values[start]))
		if d.remainingEdgeCount -= len(d.values[start]); d.remainingEdgeCount < 0 {
			d.abandonFlow()
		}
		var disjuncts []condition
		for _, constant := range d.values[start] {
			disjuncts = append(disjuncts, d.And(d.addends[start].testAtLeast(constant), d.testSuffix(start+1, threshold-constant)))
		}
		result = d.Or(disjuncts...) // Unite would try a decision diagram of each node.
		d.conditions[[2]int64{int64(start), threshold}] = result
	}
	return result
}

// exceedsEdgeLimit reports whether testSuffix(0, threshold) visits more than edgeLimit edges.
func (d *thresholdDiagram) exceedsEdgeLimit(threshold int64, edgeLimit int) bool {
	thresholds := []int64{threshold}
	for index, values := range d.values {
		thresholds = slices.DeleteFunc(thresholds, func(remainder int64) bool { return remainder <= 0 || remainder > d.maximums[index] })
		if edgeLimit -= len(thresholds) * len(values); edgeLimit < 0 {
			return true
		}
		for position := range thresholds {
			thresholds[position] = -thresholds[position]
		}
		thresholds = d.listPairSums(thresholds, values)
		for position := range thresholds {
			thresholds[position] = -thresholds[position]
		}
	}
	return false
}

// listPairSums returns the distinct sums of an element of first and one of second, in ascending order.
func (e *evaluator) listPairSums(first, second []int64) (sums []int64) {
	e.chargeWork(4 * len(first) * len(second))
	for _, a := range first {
		for _, b := range second {
			sums = append(sums, a+b)
		}
	}
	return uniteValues(sums)
}

// testTotalAtLeast returns the condition that the total of the addends of reduceSum is at least threshold. If its diagram is too
// large, it rounds the addends down and up to multiples of a unit, and abandons the states in which the two results differ.
func (e *evaluator) testTotalAtLeast(addends []number, threshold int64) condition {
	edgeLimit := max(e.eagerLimit, 1) * thresholdEdgesPerEagerCase
	if exact := e.newThresholdDiagram(addends); !exact.exceedsEdgeLimit(threshold, edgeLimit) {
		return exact.testSuffix(0, threshold)
	}
	for unitCount := int64(256); ; unitCount /= 2 {
		unit := (addends[0].maximum + unitCount - 1) / unitCount
		roundAddends := func(bias int64) *thresholdDiagram {
			rounded := make([]number, len(addends))
			for index, addend := range addends {
				rounded[index] = e.mapNumber(addend, func(constant int64) int64 { return (constant + bias) / unit })
			}
			return e.newThresholdDiagram(rounded)
		}
		lower, upper, unitThreshold := roundAddends(0), roundAddends(unit-1), (threshold+unit-1)/unit
		if unitCount == 1 || !lower.exceedsEdgeLimit(unitThreshold, edgeLimit) && !upper.exceedsEdgeLimit(unitThreshold, edgeLimit) {
			isReached := lower.testSuffix(0, unitThreshold)
			isUndecided := e.simplifyCondition(e.And(upper.testSuffix(0, unitThreshold), isReached.Not()))
			if isUndecided != never {
				e.postponeSums()
				e.abandonWhere(isUndecided)
			}
			return isReached
		}
	}
}

// compareSum returns the condition that the comparison operator holds between sum and 0.
func (e *evaluator) compareSum(operator syntax.Token, sum weightedSum) condition {
	minimum, maximum := sum.offset, sum.offset
	for term := sum.last; term != nil; term = term.earlier {
		minimum, maximum = minimum+term.addend.minimum, maximum+term.addend.maximum
	}
	e.chargeWork(sum.last.getDepth())
	var addends []number
	var offset int64
	if minimum <= 0 && 0 <= maximum {
		addends, offset = e.reduceSum(sum)
		// In a quota from which sizes are subtracted, the addends of the negated sum are those that exclude each other.
		if offset <= 0 && -offset <= e.newThresholdDiagram(addends).maximums[0] {
			if negated, negatedOffset := e.reduceSum(e.combineSums(syntax.MINUS, weightedSum{}, sum)); len(negated) < len(addends) {
				operator, addends, offset, minimum, maximum = mirrorComparison(operator), negated, negatedOffset, -maximum, -minimum
			}
		}
	}
	testAtLeast := func(threshold int64) condition {
		if threshold <= minimum || threshold > maximum {
			return newCondition(threshold <= minimum)
		}
		return e.testTotalAtLeast(addends, threshold-offset)
	}
	switch operator {
	case syntax.GE:
		return testAtLeast(0)
	case syntax.GT:
		return testAtLeast(1)
	case syntax.LT:
		return testAtLeast(0).Not()
	case syntax.LE:
		return testAtLeast(1).Not()
	case syntax.EQL:
		return e.And(testAtLeast(0), testAtLeast(1).Not())
	default:
		return e.Or(testAtLeast(0).Not(), testAtLeast(1))
	}
}

// enumerateSum returns sum as a number that is valid in the flow.
func (e *evaluator) enumerateSum(sum weightedSum) value {
	addends, offset := e.reduceSum(sum)
	if len(addends) == 0 {
		return starlark.MakeInt64(offset)
	}
	return e.enumerateCases(func() value {
		d, values := e.newThresholdDiagram(addends), []int64{0}
		for _, addendValues := range d.values {
			values = e.listPairSums(values, addendValues)
		}
		if len(values) > e.eagerLimit && len(values) <= postponedValueLimit {
			e.postponeSums()
		}
		return newNumber(values, func(index int) condition { return d.testSuffix(0, values[index]) }).addConstant(offset).toValue()
	})
}
