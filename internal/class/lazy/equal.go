package lazy

import (
	"maps"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// nestingLimit is below the depth at which the stock interpreter refuses a comparison.
const nestingLimit = 7

// testEqualValues returns the condition that a == b. depth is the number of enclosing containers.
func (e *evaluator) testEqualValues(a, b value, depth int) condition {
	e.chargeWork(2)
	if depth > nestingLimit {
		e.abandonFlow()
	}
	if isStock(a) && isStock(b) {
		isEqual, err := starlark.EqualDepth(a, b, nestingLimit+1-depth)
		if err != nil {
			e.abandonFlow()
		}
		return newCondition(isEqual)
	}
	for range 2 {
		if result, isHandled := e.testEqualByFork(a, b, depth); isHandled {
			return result
		}
		a, b = b, a
	}
	if typeA, typeB := e.getSample(a).Type(), e.getSample(b).Type(); typeA != typeB && typeA != "float" && typeB != "float" {
		return never
	}
	for range 2 {
		if result, isHandled := e.testEqualLazily(a, b, depth); isHandled {
			return result
		}
		a, b = b, a
	}
	return e.testEqualStock(a, b)
}

func (e *evaluator) testEqualStock(a, b value) condition {
	return e.getTruth(e.applyStock([]value{a, b}, func(operands []value) (value, error) {
		return applyStockBinary(syntax.EQL, operands[0], operands[1])
	}))
}

// testEqualByFork handles a choice or a thunk as the first operand.
func (e *evaluator) testEqualByFork(a, b value, depth int) (result condition, isHandled bool) {
	switch a := a.(type) {
	case *choice:
		if isEqual := e.compareExits(syntax.EQL, a, b); isEqual != nil {
			return e.getTruth(isEqual), true
		}
		cases := listForkCases(a)
		if other, isChoice := b.(*choice); isChoice && len(listForkCases(other)) < len(cases) {
			return e.testEqualByFork(b, a, depth)
		}
		return e.testEqualCases(cases, b, depth), true
	case *thunk:
		if other, _ := b.(*thunk); needsFork(b) && (other == nil || a.suffix != nil && other.suffix == nil) {
			return e.testEqualByFork(b, a, depth)
		}
		if d, isDigest := b.(*digest); isDigest && a.suffix != nil && d.format.IsInjective && a.sample.Type() == d.format.Sample.Type() {
			return e.testEqualSuffix(d, a.suffix), true
		}
		if other, isText := asText(b); isText && a.lengthLimit > 0 && other.length.minimum >= a.lengthLimit {
			return never, true
		}
		mayMatch := always
		if content, _, isString := asString(b); isString && a.mayEqual != nil {
			var isExact bool
			if mayMatch, isExact = a.mayEqual(content); isExact && a.sample.Type() == b.Type() {
				return mayMatch, true
			}
		}
		return e.testWhere(mayMatch, func() condition { return e.testEqualValues(a.compute(), b, depth) }), true
	}
	return never, false
}

// testEqualCases returns the condition that the choice of cases equals other. It forks only on the cases that may, but need not.
func (e *evaluator) testEqualCases(cases []guarded, other value, depth int) condition {
	var undecided []guarded
	results, isOtherPlain := slices.Clone(cases), isPlain(other, depth)
	for index, current := range cases {
		results[index].value = &thunk{compute: func() value { return newBoolean(e.testEqualValues(current.value, other, depth)) }}
		if e.isKnown[current.condition] {
			return e.getTruth(results[index].value)
		}
	}
	for index, current := range cases {
		if isOtherPlain && isPlain(current.value, depth) {
			results[index].value = newBoolean(e.testEqualValues(current.value, other, depth))
		}
		if results[index].value != starlark.False {
			undecided = append(undecided, results[index])
		}
	}
	if !slices.ContainsFunc(undecided, func(current guarded) bool { return current.value != starlark.True }) {
		return e.getTruth(e.mergeCases(results))
	}
	if len(undecided) < len(cases)/2 {
		results = append(slices.Clip(undecided), guarded{e.Or(listConditions(undecided)...).Not(), starlark.False})
	}
	return e.getTruth(e.forkFlow(listConditions(results), func(index int) value { return newBoolean(e.getTruth(results[index].value)) }))
}

// testEqualLazily handles the operands that have a lazy form of equality in this order.
func (e *evaluator) testEqualLazily(a, b value, depth int) (result condition, isHandled bool) {
	switch a := a.(type) {
	case *digest:
		return e.testEqualDigest(a, b), true
	case *number:
		other, isNumber := asNumber(b)
		if result := e.combineCounts(syntax.EQL, *a, other); isNumber && result != nil {
			return e.getTruth(result), true
		}
		if isNumber && other.countValues() <= a.countValues() {
			return e.getTruth(e.forkOnNumber(other, func(constant int64) value {
				return newBoolean(e.testEqualNumber(*a, constant))
			})), true
		}
	case *text:
		if other, isText := asText(b); isText {
			return e.testEqualTexts(a, other), true
		}
	case starlark.Tuple, *list: // b has the same type, or is a float.
		if other := asSequence(b); other != nil {
			return e.testEqualEntries(asSequence(a).entries, other.entries, depth), true
		}
	case *table:
		if other, isTable := b.(*table); isTable {
			return e.And(e.testSubset(a, other, !a.isSet, depth), e.testSubset(other, a, false, depth)), true
		}
	}
	return never, false
}

// isPlain reports whether v consists of stock values and texts, in containers whose entries are always present.
func isPlain(v value, depth int) bool {
	isOther := func(element value) bool { return depth >= nestingLimit || !isPlain(element, depth+1) }
	isOtherEntry := func(entry guarded) bool { return entry.condition != always || isOther(entry.value) }
	switch v := v.(type) {
	case *text:
		return true
	case *list:
		return !slices.ContainsFunc(v.entries, isOtherEntry)
	case *table:
		return !slices.ContainsFunc(v.keys, isOtherEntry) && !slices.ContainsFunc(v.values, isOther)
	}
	return isStock(v)
}

// testEqualWhere returns the condition that isRelevant holds and a == b. The operands need to be valid only there.
func (e *evaluator) testEqualWhere(isRelevant condition, a, b value, depth int) condition {
	if isRelevant == never {
		return never
	}
	if isPlain(a, depth) && isPlain(b, depth) {
		return e.And(isRelevant, e.testEqualValues(a, b, depth)) // The comparison does not fork.
	}
	return e.testWhere(isRelevant, func() condition { return e.testEqualValues(a, b, depth) })
}

// filterEqual returns the entries, each present only where it equals element.
func (e *evaluator) filterEqual(entries []guarded, element value) []guarded {
	filtered := make([]guarded, len(entries))
	for index, entry := range entries {
		filtered[index] = guarded{e.testEqualWhere(e.applyFacts(entry.condition), entry.value, element, 0), entry.value}
	}
	return filtered
}

// testEqualEntries compares two sequences by dynamic programming over their prefixes.
func (e *evaluator) testEqualEntries(first, second []guarded, depth int) condition {
	first, second = e.simplifyEntries(first), e.simplifyEntries(second)
	// matches[j] is the condition that the entries so far of first equal second[:j].
	matches := map[int]condition{0: always}
	for index := 0; ; index++ {
		if len(matches) == 0 {
			return never
		}
		next := map[int]condition{}
		addMatch := func(row map[int]condition, column int, isMatch condition) {
			if earlier, exists := row[column]; exists {
				row[column] = e.Unite(earlier, isMatch)
			} else if isMatch != never {
				row[column] = isMatch
			}
		}
		columns := slices.Sorted(maps.Keys(matches))
		for column := columns[0]; column <= len(second); column++ {
			isMatch, exists := matches[column]
			if !exists && column > columns[len(columns)-1] {
				break
			} else if !exists {
				continue
			}
			e.chargeWork(forkWork)
			if column < len(second) {
				addMatch(matches, column+1, e.And(isMatch, second[column].condition.Not()))
			}
			if index == len(first) {
				continue
			}
			addMatch(next, column, e.And(isMatch, first[index].condition.Not()))
			if column < len(second) {
				arePresent := e.And(first[index].condition, second[column].condition)
				addMatch(next, column+1, e.And(isMatch, e.testEqualWhere(arePresent, first[index].value, second[column].value, depth+1)))
			}
		}
		if index == len(first) {
			if isMatch, exists := matches[len(second)]; exists {
				return isMatch
			}
			return never
		}
		matches = next
	}
}
