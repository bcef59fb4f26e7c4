package lazy

import (
	"cmp"
	"slices"

	"go.starlark.net/starlark"
)

// sequentialCounter counts the true conditions in each prefix of a list.
type sequentialCounter struct {
	*evaluator
	// variable holds the conditions that are not constant. The first i conditions include trueCounts[i]
	// that are always true, and variableCounts[i] of variable.
	variable                   []condition
	trueCounts, variableCounts []int
	// weightSums[i] is the total weight of variable[:i].
	weightSums []int
	// chainLength is the number of leading elements of variable of which each implies its predecessor.
	chainLength int
	cache       map[[2]int]condition
}

func (e *evaluator) newCounter() *sequentialCounter {
	return &sequentialCounter{evaluator: e, trueCounts: []int{0}, variableCounts: []int{0}, weightSums: []int{0}}
}

// appendCondition extends the list by a condition that counts weight times. The counter is valid in the current flow.
func (c *sequentialCounter) appendCondition(added condition, weight int) {
	trueCount, count := c.trueCounts[len(c.trueCounts)-1], len(c.variable)
	if added == always {
		trueCount += weight
	} else if added != never {
		if c.chainLength == count && (count == 0 || c.simplifyCondition(c.And(added, c.variable[count-1].Not())) == never) {
			c.chainLength++
		}
		c.variable, c.weightSums = append(c.variable, added), append(c.weightSums, c.weightSums[count]+weight)
	}
	c.trueCounts, c.variableCounts = append(c.trueCounts, trueCount), append(c.variableCounts, len(c.variable))
}

// testAtLeast returns the condition that at least threshold of the first length conditions hold.
func (c *sequentialCounter) testAtLeast(length, threshold int) condition {
	return c.testVariable(c.variableCounts[length], threshold-c.trueCounts[length])
}

func (c *sequentialCounter) testVariable(length, threshold int) condition {
	switch {
	case threshold <= 0 || threshold > c.weightSums[length]:
		return newCondition(threshold <= 0)
	case length <= c.chainLength:
		count, _ := slices.BinarySearch(c.weightSums, threshold)
		return c.variable[count-1]
	}
	result, isCached := c.cache[[2]int{length, threshold}]
	if !isCached {
		c.chargeWork(forkWork)
		remainder := threshold - (c.weightSums[length] - c.weightSums[length-1])
		result = c.Unite(c.testVariable(length-1, threshold), c.And(c.variable[length-1], c.testVariable(length-1, remainder)))
		if c.cache == nil {
			c.cache = map[[2]int]condition{}
		}
		c.cache[[2]int{length, threshold}] = result
	}
	return result
}

// countEntries returns the number of entries that are present.
func (e *evaluator) countEntries(entries []guarded) number {
	e.chargeWork(len(entries) / 8)
	if !slices.ContainsFunc(entries, func(entry guarded) bool { return e.applyFacts(entry.condition) != always }) {
		return newConstant(int64(len(entries)))
	}
	unmerged := entries
	entries = e.mergeMovedNames(entries)
	// The entries that were parsed from one variant of a sector have one condition, which counts once with a weight.
	var conditions []condition
	weights := map[condition]int{}
	for _, entry := range entries {
		isPresent := e.applyFacts(entry.condition)
		if weights[isPresent]++; weights[isPresent] == 1 {
			conditions = append(conditions, isPresent)
		}
	}
	counter := e.newCounter()
	for _, isPresent := range conditions {
		counter.appendCondition(isPresent, weights[isPresent])
	}
	values := make([]int64, counter.weightSums[len(counter.variable)]+1)
	for index := range values {
		values[index] = int64(weights[always] + index)
	}
	count := newNumber(values, func(index int) condition { return counter.testAtLeast(len(conditions), int(values[index])) })
	if count.source != nil {
		count.source.counted = new(e.newUnionTree(listConditions(entries)))
		if len(e.listedDirectories) > 0 && slices.ContainsFunc(unmerged, e.isListed) {
			count.source.entries = slices.Clone(unmerged)
		}
	}
	return count
}

// countChain is countEntries for entries of which each implies its predecessor.
func countChain(entries []guarded) number {
	values, conditions := []int64{0}, []condition{always}
	for index, entry := range entries {
		if last := len(values) - 1; entry.condition == conditions[last] {
			values[last]++
		} else {
			values, conditions = append(values, int64(index+1)), append(conditions, entry.condition)
		}
	}
	return newNumber(values, func(index int) condition { return conditions[index] })
}

// testAtLeastInFlow is number.testAtLeast for the current flow. A loop over the indexes of a list knows which
// entries are present up to its index, and needs no counter to tell whether there is one more.
func (e *evaluator) testAtLeastInFlow(n number, threshold int64) condition {
	if threshold <= n.minimum || threshold > n.maximum || n.source.counted == nil {
		return n.testAtLeast(threshold)
	}
	counted, missingCount := n.source.counted, threshold-n.offset
	for index, isPresent := range counted.conditions {
		if missingCount == 1 {
			return counted.uniteRange(index, len(counted.conditions))
		}
		if isPresent = e.simplifyCondition(isPresent); isPresent == always {
			missingCount--
		} else if isPresent != never {
			break
		}
	}
	return n.testAtLeast(threshold)
}

// encodeCounter returns c as a number if its cases are at least three integers that differ by multiples of step, as
// those of a variable that counts. Otherwise it returns nil.
func (e *evaluator) encodeCounter(c *choice, step int64) *number {
	if c.encoded != nil || len(c.cases) < 3 || c.nestedCases != nil {
		return c.encoded
	}
	type integerCase struct {
		integer   int64
		condition condition
	}
	var cases []integerCase
	for _, current := range c.cases {
		integer, isInteger := asInteger(current.value)
		if !isInteger {
			return nil
		}
		cases = append(cases, integerCase{integer, current.condition})
	}
	slices.SortFunc(cases, func(a, b integerCase) int { return cmp.Compare(a.integer, b.integer) })
	var values []int64
	var conditions []condition
	for index, current := range cases {
		if index > 0 && (current.integer-values[index-1])%step != 0 {
			return nil
		}
		values, conditions = append(values, current.integer), append(conditions, current.condition)
	}
	if c.encoded = e.encodeExits(c.cases); c.encoded == nil || len(c.encoded.source.values) != len(values) {
		c.encoded = new(newNumber(values, func(index int) condition {
			if e.decisionLists[conditions[index]] == nil {
				return e.Unite(conditions[index:]...)
			}
			truths := make([]guarded, len(conditions))
			for position, isSelected := range conditions {
				truths[position] = guarded{isSelected, starlark.Bool(position >= index)}
			}
			return e.getTruth(e.mergeCases(truths))
		}))
	}
	c.encoded.source.exact, c.encoded.source.isCounter = conditions, true
	if c.encoded.offset == 0 {
		c.encoded.source.derivation = c.derivation
	}
	return c.encoded
}

// choiceLimit is the number of merges after which a growing choice of integers becomes a counter. A loop that assigns one
// more under a condition would otherwise rebuild all their conditions in each iteration.
const choiceLimit = 32

// mergeCounters merges cases into one number if they are integers and one is a counter. A choice of numbers
// would double with each conditional increment. Otherwise it returns nil.
func (e *evaluator) mergeCounters(cases []guarded) value {
	if !slices.ContainsFunc(cases, func(current guarded) bool {
		if selected, isChoice := current.value.(*choice); isChoice {
			return min(selected.growthCount, len(selected.cases)) > choiceLimit && e.encodeCounter(selected, 1) != nil
		}
		n, isNumber := current.value.(*number)
		return isNumber && n.source.isCounter
	}) {
		return nil
	}
	return e.mergeNumbers(cases)
}

// encodeWideChoice returns v as a number if it is a choice of many integers, and otherwise v.
func (e *evaluator) encodeWideChoice(v value) value {
	if selected, isChoice := v.(*choice); isChoice && len(selected.cases) > e.eagerLimit/2 && e.encodeCounter(selected, 1) != nil {
		return selected.encoded
	}
	return v
}

// mergeNumbers merges cases into a counter. It returns nil unless they are integers.
func (e *evaluator) mergeNumbers(cases []guarded) value {
	var numbers []number
	var conditions []condition
	for _, outer := range cases {
		if selected, isChoice := outer.value.(*choice); isChoice && selected.encoded != nil {
			outer.value = selected.encoded
		}
		for _, inner := range listCases(outer.value) {
			n, isNumber := asNumber(inner.value)
			if !isNumber {
				return nil
			}
			numbers, conditions = append(numbers, n), append(conditions, e.And(outer.condition, inner.condition))
		}
	}
	// A number that no other is below needs no condition, which keeps the conditions of a count monotone.
	lowest := slices.IndexFunc(numbers, func(candidate number) bool {
		return !slices.ContainsFunc(numbers, func(other number) bool { return !other.isIncrementOf(candidate) })
	})
	var values []int64
	for _, n := range numbers {
		values = append(values, n.listValues()...)
	}
	e.chargeWork(4 * len(values))
	values = uniteValues(values)
	merged := newNumber(values, func(index int) condition {
		e.work += int64(forkWork * len(numbers))
		disjuncts := make([]condition, len(numbers))
		for position, n := range numbers {
			disjuncts[position] = e.And(conditions[position], n.testAtLeast(values[index]))
		}
		return e.Unite(disjuncts...)
	})
	merged.source.isCounter = true
	if lowest >= 0 {
		conditions[lowest], merged.source.lowerBound = always, &numbers[lowest]
	}
	return &merged
}

// isIncrementOf reports whether n is known to result from base by additions that are not negative.
func (n number) isIncrementOf(base number) bool {
	for n.source != base.source {
		if n.source == nil || n.source.lowerBound == nil || n.maximum-n.offset < n.source.lowerBound.maximum {
			return false
		}
		n = n.source.lowerBound.addConstant(n.offset)
	}
	return n.offset >= base.offset && n.minimum >= base.minimum && n.maximum >= base.maximum
}
