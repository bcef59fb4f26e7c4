package lazy

import (
	"slices"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/input/script"
)

// lazyRange is range(start, stop, step) with a positive step.
type lazyRange struct {
	opaque
	start, step int64
	stop        number
}

func (e *evaluator) newStockRange(r *lazyRange, stop int64) value {
	arguments := []value{starlark.MakeInt64(r.start), starlark.MakeInt64(stop), starlark.MakeInt64(r.step)}
	stock, _ := e.callStock(starlark.Universe["range"], arguments, len(arguments)) // The arguments are valid.
	return stock
}

// elementIterator is the result of the method elems or elem_ords of a text.
type elementIterator struct {
	opaque
	text       *text
	methodName string
}

func (e *evaluator) newStockIterator(iterator *elementIterator, content string) value {
	bound, _ := getStockAttribute(newString(content, iterator.text.isBytes), iterator.methodName) // The text has the method.
	stock, _ := e.callStock(bound, nil, 0)
	return stock
}

// loopBody runs one iteration, and may jump to exit. It returns nil if no state goes on to the next.
type loopBody func(element value, exit *junction) value

// iterateValue runs a loop. It returns None merged with the results of the jumps to the exit, or nil if no state leaves the loop.
func (e *evaluator) iterateValue(iterable value, body loopBody) value {
	if merged := e.mergeSuffixes(iterable); merged != nil {
		iterable = merged
	}
	return e.forkOnValue(iterable, func(iterable value) value {
		if state := getContainer(iterable); state != nil {
			state.iterationCount++
			defer func() { state.iterationCount-- }()
		}
		exit := new(junction)
		return e.joinFlows(exit, func() value { return e.runIterations(iterable, body, exit) })
	})
}

func (e *evaluator) runIterations(iterable value, body loopBody, exit *junction) value {
	switch iterable := iterable.(type) {
	case *list:
		return e.iterateEntries(iterable.entries, iterable.entryOrder, body, exit)
	case *table:
		return e.iterateEntries(iterable.keys, entryOrder{}, body, exit)
	case *lazyRange:
		for element := iterable.start; ; element += iterable.step {
			if e.runOnEntry(guarded{e.testAtLeastInFlow(iterable.stop, element+1), starlark.MakeInt64(element)}, true, body, exit) == nil {
				return nil
			}
		}
	case *elementIterator:
		return e.iterateText(iterable, body, exit)
	case starlark.Iterable:
		for element := range starlark.Elements(iterable) {
			e.chargeSteps(1)
			if e.runOnEntry(guarded{always, element}, false, body, exit) == nil {
				return nil
			}
		}
		return starlark.None
	}
	return e.failFlow(e.getSample(iterable).Type() + " value is not iterable")
}

// runOnEntry runs the iteration for one entry. If endsSequence is set, the states without the entry leave the loop.
func (e *evaluator) runOnEntry(entry guarded, endsSequence bool, body loopBody, exit *junction) value {
	return e.runIteration(exit, func() value {
		if endsSequence && e.exitUnless(entry.condition, exit) == nil {
			return nil
		}
		return e.forkOnCondition(entry.condition, func() value { return body(entry.value, exit) }, returnNone)
	})
}

// endTestLimit is the number of entries after which a loop no longer expects their absence to end the sequence.
const endTestLimit = 4

func (e *evaluator) iterateEntries(entries []guarded, order entryOrder, body loopBody, exit *junction) value {
	if order.isChain {
		return e.iterateChain(entries, body, exit)
	}
	var unions unionTree
	missCount := 0
	for index, entry := range entries {
		if order.uncut != nil && e.simplifyCondition(order.uncut[index]) == always {
			if e.runOnUncutEntry(entry, body, exit) == nil {
				return nil
			}
			continue
		}
		isPresent, endsSequence := e.simplifyCondition(entry.condition), false
		if isPresent != always && isPresent != never && missCount < endTestLimit {
			if unions.nodes == nil {
				unions = e.newUnionTree(listConditions(entries))
			}
			// If the states without this entry leave the loop, the others know all that it has done so far.
			endsSequence = e.simplifyCondition(e.And(isPresent.Not(), unions.uniteRange(index+1, len(entries)))) == never
			if !endsSequence {
				missCount++
			}
		}
		if e.runOnEntry(guarded{isPresent, entry.value}, endsSequence, body, exit) == nil {
			return nil
		}
	}
	return starlark.None
}

// runOnUncutEntry is runOnEntry for a field that is absent only beyond the end of its list. Its condition has those of many
// other fields, so the flow forks without a search.
func (e *evaluator) runOnUncutEntry(entry guarded, body loopBody, exit *junction) value {
	return e.runIteration(exit, func() value {
		switch isPresent := e.applyFacts(entry.condition); isPresent {
		case always:
		case never:
			return e.jumpTo(exit, starlark.None)
		default:
			e.runBranches([]condition{isPresent.Not(), isPresent}, listIndexes(2), func(index int) value {
				if index == 0 {
					return e.jumpTo(exit, starlark.None)
				}
				return starlark.None
			})
		}
		return body(entry.value, exit)
	})
}

// iterateChain is iterateEntries for entries of which each implies its predecessor.
func (e *evaluator) iterateChain(entries []guarded, body loopBody, exit *junction) value {
	previous := always
	for _, entry := range entries {
		if e.selectorStacks[entry.condition] == nil { // It is a field of a split.
			if e.runOnUncutEntry(entry, body, exit) == nil {
				return nil
			}
			continue
		}
		runBody := func(element value, exit *junction) value {
			e.addFact(entry.condition)
			return body(element, exit)
		}
		if e.runOnEntry(guarded{e.getIncrement(previous, e.applyFacts(entry.condition)), entry.value}, true, runBody, exit) == nil {
			return nil
		}
		previous = entry.condition
	}
	return starlark.None
}

// iterateText forks once per piece, and runs the loop on the concrete bytes of each variant.
func (e *evaluator) iterateText(iterator *elementIterator, body loopBody, exit *junction) value {
	t := e.narrowText(iterator.text)
	for _, current := range e.listPieces(t) {
		iterateVariant := func(index int) value {
			return e.runIterations(e.newStockIterator(iterator, current.variants[index]), body, exit)
		}
		if e.exitUnless(t.length.testAtLeast(current.position+1), exit) == nil || e.forkFlow(current.conditions, iterateVariant) == nil {
			return nil
		}
	}
	return starlark.None
}

// listElements returns an entry for each byte of t, the text of iterator in the flow. Each implies its predecessor.
func (e *evaluator) listElements(iterator *elementIterator, t *text) (entries []guarded) {
	for _, current := range e.listPieces(t) {
		elements := make([][]value, len(current.variants))
		for index, variant := range current.variants {
			elements[index] = slices.Collect(starlark.Elements(e.newStockIterator(iterator, variant).(starlark.Iterable)))
		}
		isPresent := t.length.testAtLeast(current.position + 1)
		for offset := range elements[0] {
			cases := make([]guarded, len(elements))
			for index := range cases {
				cases[index] = guarded{current.conditions[index], elements[index][offset]}
			}
			entries = append(entries, guarded{isPresent, e.mergeCases(cases)})
		}
	}
	return entries
}

// fieldPieceLimit is the number of sectors that a binary field can overlap.
const fieldPieceLimit = 2

// enumerateIterator returns a stock iterator for each content of t, the text of iterator in the flow, or nil if listElements is preferable.
//
// All bytes of a piece select the same variant, but arithmetic on their entries builds the product of their values, because mapCases
// keeps the cases that the flow excludes. The enumeration avoids that for a text that may be a field, or has a piece with many variants.
func (e *evaluator) enumerateIterator(iterator *elementIterator, t *text) value {
	varyingCount, hasManyVariants := 0, false
	for current := range e.iteratePieces(t, 0, t.length.maximum) {
		varyingCount += min(1, len(current.variants)-1)
		hasManyVariants = hasManyVariants || len(current.variants) > choiceLimit
	}
	if varyingCount > fieldPieceLimit && !hasManyVariants {
		return nil
	}
	contents := e.limitEnumeration(e.getEnumerationBudget(), func() value {
		return e.applyStock([]value{iterator}, func(operands []value) (value, error) {
			if varyingCount > 1 { // Otherwise listElements visits as many elements.
				e.chargeWork(conditionWork * int(t.length.maximum))
			}
			return operands[0], nil
		})
	})
	if contents == nil {
		e.overflowCounts[e.position]++
	}
	return contents
}

// forkOnEntries calls body with the entries of each case of iterable, which it must not modify or keep.
func (e *evaluator) forkOnEntries(iterable value, body func([]guarded) value) value {
	return e.forkOnValue(iterable, func(iterable value) value {
		var entries []guarded
		switch iterable := iterable.(type) {
		case *list:
			entries = iterable.entries
		case *table:
			entries = iterable.keys
		case *lazyRange:
			if script.IsLongRange(e.newStockRange(iterable, iterable.stop.maximum)) {
				return e.abandonFlow()
			}
			for element := iterable.start; element < iterable.stop.maximum; element += iterable.step {
				e.chargeWork(conditionWork)
				entries = append(entries, guarded{iterable.stop.testAtLeast(element + 1), starlark.MakeInt64(element)})
			}
		case *elementIterator:
			t := e.narrowText(iterable.text)
			if e.hasFewContents(t) {
				return e.forkOnStock(iterable, func(stock value) value { return e.forkOnEntries(stock, body) })
			} else if contents := e.enumerateIterator(iterable, t); contents != nil {
				return e.forkOnEntries(contents, body)
			}
			entries = e.listElements(iterable, t)
		case starlark.Iterable:
			if script.IsLongRange(iterable) {
				return e.abandonFlow()
			}
			for element := range starlark.Elements(iterable) {
				e.chargeWork(conditionWork)
				entries = append(entries, guarded{always, element})
			}
		default:
			return e.failFlow(e.getSample(iterable).Type() + " value is not iterable")
		}
		return body(entries)
	})
}

// forkOnElements calls body for each subset of the entries of iterable that can be present, with their values.
func (e *evaluator) forkOnElements(iterable value, body func([]value) value) value {
	var collectElements func(elements []value, entries []guarded) value
	collectElements = func(elements []value, entries []guarded) value {
		for ; len(entries) > 0 && entries[0].condition == always; entries = entries[1:] {
			elements = append(elements, entries[0].value)
		}
		if len(entries) == 0 {
			return body(elements)
		}
		return e.forkOnCondition(entries[0].condition,
			func() value { return collectElements(append(slices.Clip(elements), entries[0].value), entries[1:]) },
			func() value { return collectElements(slices.Clip(elements), entries[1:]) })
	}
	return e.forkOnEntries(iterable, func(entries []guarded) value { return collectElements(nil, slices.Clone(entries)) })
}
