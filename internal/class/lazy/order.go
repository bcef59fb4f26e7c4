package lazy

import (
	"cmp"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// keyedEntry is an entry with its sort key, which is a stock value.
type keyedEntry struct {
	guarded
	key value
}

// sortKey holds a stock key, so that it is neither imported nor merged with an equal one of another type.
type sortKey struct {
	opaque
	stock value
}

// callOrderingBuiltin implements sorted, min and max. The stock interpreter must never call a function of
// the script, so there is no general form with a key.
func (e *evaluator) callOrderingBuiltin(builtin *starlark.Builtin, positional []value, keywords []starlark.Tuple) value {
	name := builtin.Name()
	if len(keywords) == 0 && (len(positional) == 1 || name != "sorted") && areStock(positional) {
		return e.runStock(positional, func(operands []value) (value, error) { return e.callStock(builtin, operands, len(operands)) }, nil)
	}
	var iterable, getKey value = starlark.Tuple(positional), nil
	if len(positional) == 1 {
		iterable = positional[0]
	} else if len(positional) == 0 || name == "sorted" {
		return e.abandonFlow()
	}
	isDescending := name == "max"
	for index, keyword := range keywords {
		isReversed, isBoolean := keyword[1].(starlark.Bool)
		_, isCallable := e.getSample(listCases(keyword[1])[0].value).(starlark.Callable)
		switch {
		case index > 0 && keyword[0] == keywords[0][0] || index > 1 || needsFork(keyword[1]):
			return e.abandonFlow()
		case keyword[0] == starlark.String("key") && isCallable:
			getKey = keyword[1]
		case keyword[0] == starlark.String("reverse") && isBoolean && name == "sorted":
			isDescending = bool(isReversed)
		default:
			return e.abandonFlow()
		}
	}
	if len(positional) == 2 && getKey == nil {
		positional = []value{e.encodeWideChoice(positional[0]), e.encodeWideChoice(positional[1])}
		isNumber := func(argument value) bool {
			_, result := argument.(*number)
			return result
		}
		for index, argument := range positional {
			if selected, isChoice := argument.(*choice); isChoice && isNumber(positional[1-index]) {
				positional[index] = cmp.Or(e.mergeNumbers(selected.cases), argument)
			}
		}
		if slices.ContainsFunc(positional, isNumber) && slices.ContainsFunc(positional, needsFork) {
			return e.forkOnValues(positional, func(selected []value) value { return e.callOrderingBuiltin(builtin, selected, keywords) })
		}
		first, isFirstNumber := asNumber(positional[0])
		second, isSecondNumber := asNumber(positional[1])
		switch {
		case !isFirstNumber || !isSecondNumber:
		case !isDescending:
			return e.getMinimum(first, second).toValue()
		case first.isConstant():
			return second.clampRange(first.minimum, magnitudeLimit).toValue()
		case second.isConstant():
			return first.clampRange(second.minimum, magnitudeLimit).toValue()
		default:
			return e.getMaximum(first, second).toValue()
		}
	}
	return e.forkOnValue(iterable, func(iterable value) value {
		if state := getContainer(iterable); state != nil {
			state.iterationCount++
			defer func() { state.iterationCount-- }()
		}
		return e.forkOnEntries(iterable, func(entries []guarded) value {
			keyed := e.attachKeys(entries, getKey)
			if slices.ContainsFunc(keyed, func(entry keyedEntry) bool { return !isTotallyOrdered(entry.key, 0) }) {
				return e.enumerateCases(func() value { return e.orderEachSubset(builtin, keyed, isDescending) })
			}
			sorted := e.sortEntries(keyed, isDescending)
			if name == "sorted" {
				return e.newList(sorted)
			}
			e.failWhere(e.Or(listConditions(entries)...).Not(), name+": argument is an empty sequence")
			return e.getEntry(sorted, 0)
		})
	})
}

// isTotallyOrdered reports whether the comparisons of key that succeed are those of a total order. Those of sets are not.
func isTotallyOrdered(key value, depth int) bool {
	switch key := key.(type) {
	case *starlark.Set:
		return false
	case starlark.Tuple, *starlark.List:
		for element := range starlark.Elements(key.(starlark.Iterable)) {
			if depth == nestingLimit || !isTotallyOrdered(element, depth+1) {
				return false
			}
		}
	}
	return true
}

// orderEachSubset calls the stock builtin for each subset of keyed that can be present. Under a partial order, the
// result depends on the algorithm, and that of a subset is not a part of that of the whole.
func (e *evaluator) orderEachSubset(builtin *starlark.Builtin, keyed []keyedEntry, isDescending bool) value {
	indexes := e.newList()
	for index, entry := range keyed {
		indexes.entries = append(indexes.entries, guarded{entry.condition, starlark.MakeInt(index)})
	}
	getEntry := func(index value) keyedEntry {
		position, _ := asInteger(index)
		return keyed[position]
	}
	getKey := func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (value, error) {
		return getEntry(arguments[0]).key, nil
	}
	keywords := []starlark.Tuple{{starlark.String("key"), starlark.NewBuiltin("key", getKey)}}
	if builtin.Name() == "sorted" {
		keywords = append(keywords, starlark.Tuple{starlark.String("reverse"), starlark.Bool(isDescending)})
	}
	return e.forkOnElements(indexes, func(present []value) value {
		e.chargeWork(forkWork * len(present))
		result, err := starlark.Call(&e.thread, builtin, starlark.Tuple{starlark.Tuple(present)}, keywords)
		if err != nil {
			return e.failFlow(err.Error())
		}
		order, isList := result.(*starlark.List)
		if !isList {
			return getEntry(result).value
		}
		sorted := e.newList()
		for index := range order.Elements() {
			sorted.entries = append(sorted.entries, guarded{always, getEntry(index).value})
		}
		return sorted
	})
}

// attachKeys returns one entry for each key that each of entries can have. getKey is nil for the identity.
func (e *evaluator) attachKeys(entries []guarded, getKey value) (keyed []keyedEntry) {
	for _, entry := range entries {
		isPresent := e.simplifyCondition(entry.condition)
		e.forkOnCondition(isPresent, func() value {
			key := entry.value
			if getKey != nil {
				key = e.callValue(getKey, []value{entry.value}, nil)
			}
			keys := e.applyStock([]value{key}, func(operands []value) (value, error) { return &sortKey{stock: operands[0]}, nil })
			for _, current := range listCases(keys) {
				added := keyedEntry{guarded{e.And(isPresent, current.condition), entry.value}, current.value.(*sortKey).stock}
				if getKey == nil && isHashable(added.key) {
					added.value = added.key
				}
				keyed = append(keyed, added)
			}
			return starlark.None
		}, returnNone)
	}
	return keyed
}

// sortEntries sorts stably. It abandons the flow if two keys have no order, because they may never be present together.
func (e *evaluator) sortEntries(keyed []keyedEntry, isDescending bool) (sorted []guarded) {
	e.chargeWork(forkWork * len(keyed))
	operator := syntax.LT
	if isDescending {
		operator = syntax.GT
	}
	slices.SortStableFunc(keyed, func(a, b keyedEntry) int {
		isBefore, err := starlark.Compare(operator, a.key, b.key)
		if err != nil {
			e.abandonFlow()
		}
		if isBefore {
			return -1
		}
		if isAfter, _ := starlark.Compare(operator, b.key, a.key); isAfter {
			return 1
		}
		return 0
	})
	for _, entry := range keyed {
		sorted = append(sorted, entry.guarded)
	}
	return sorted
}
