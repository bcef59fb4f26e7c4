package lazy

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"
)

func (e *evaluator) callBuiltin(builtin *starlark.Builtin, positional []value, keywords []starlark.Tuple) value {
	name, operands := builtin.Name(), flattenArguments(positional, keywords)
	call := func(operands []value) (value, error) { return e.callStock(builtin, operands, len(positional)) }
	signature, isUniversal := fmt.Sprintf("%s/%d", name, len(positional)), starlark.Universe[name] == value(builtin)
	switch {
	case e.restart != nil && restartModule.Members[name] == value(builtin):
		return e.callRestartMethod(builtin, positional, keywords)
	case ioModule.Members[name] == value(builtin):
		return e.callIOMethod(builtin, positional, keywords)
	case isUniversal && (name == "sorted" || name == "min" || name == "max"):
		return e.callOrderingBuiltin(builtin, positional, keywords)
	case isUniversal && name == "print" && len(keywords) == 0:
		return starlark.None
	case areStock(operands) || len(positional) == 0:
	case builtin == encodeBuiltin && len(operands) == 1:
		if encoded := e.encodeJSON(positional[0]); encoded != nil {
			return encoded
		}
	case builtin == decodeBuiltin:
		if len(keywords) == 1 && keywords[0][0] == starlark.String("default") {
			return e.callBuiltin(builtin, append(slices.Clip(positional), keywords[0][1]), nil)
		} else if len(keywords) == 0 && len(positional) <= 2 {
			return e.callDecode(positional[0], append(slices.Clip(positional), nil)[1])
		}
	case !isUniversal || len(keywords) > 0:
	case name == "bool" && len(positional) == 1:
		return newBoolean(e.getTruth(positional[0]))
	case (name == "type" || name == "str" || name == "repr") && len(positional) == 1:
		return e.forkOnChoice(positional[0], func(argument value) value {
			typeName := e.getSample(argument).Type()
			switch t, isText := argument.(*text); {
			case name == "type":
				return starlark.String(typeName)
			case name == "str" && typeName == "string":
				return argument
			case name == "str" && isText:
				return e.transcodeText(t, false)
			}
			return e.applyFormat(name, []value{starlark.None, argument}, func(stock []value) (value, error) { return call(stock[1:]) })
		})
	default:
		if name == "int" && len(positional) == 1 {
			if result := e.parseIntegers(positional[0]); result != nil {
				return result
			}
		}
		return e.forkOnValues(positional, func(arguments []value) value {
			if !areStock(arguments) {
				if result := e.callUniversal(name, arguments); result != nil {
					return result
				}
			}
			return e.applyPure(signature, arguments, call)
		})
	}
	return e.applyPure(signature, operands, call)
}

func (e *evaluator) callDecode(encoded, fallback value) value {
	return e.forkOnChoice(encoded, func(encoded value) value {
		delayed, isThunk := encoded.(*thunk)
		if isThunk && delayed.encoded == nil {
			return e.callDecode(delayed.compute(), fallback)
		} else if isThunk {
			// The decoder replaces the bytes that are not UTF-8 as str does.
			converted := *delayed.encoded
			converted.isBytes, encoded = false, &converted
		}
		if t, isText := encoded.(*text); isText && !t.isBytes {
			if decoded := e.decodeEncoded(t, fallback); decoded != nil {
				return decoded
			}
			if t = e.narrowText(t); !e.hasFewContents(t) {
				return e.decodeJSON(t, fallback)
			}
		}
		return e.decodeStockJSON(encoded, fallback)
	})
}

// callUniversal returns nil if the builtin has no lazy form for the arguments, of which none needs a fork.
func (e *evaluator) callUniversal(name string, arguments []value) value {
	first := arguments[0]
	switch {
	case name == "range":
		return newLazyRange(arguments)
	case name == "zip":
		return e.zipSequences(arguments, nil)
	case name == "enumerate" && len(arguments) <= 2:
		start, isIndex := asIndex(append(slices.Clip(arguments), starlark.MakeInt(0))[1])
		if !isIndex {
			return nil
		}
		return e.forkOnEntries(first, func(entries []guarded) value {
			pairs := e.newList(entries)
			if state := getContainer(first); state != nil {
				pairs.entryOrder = state.entryOrder
			} else if _, isText := first.(*elementIterator); isText {
				pairs.isChain = true
			}
			for index, position := range e.listPositions(entries, start) {
				if pairs.isChain {
					position = starlark.MakeInt64(start + int64(index))
				}
				pairs.entries[index].value = starlark.Tuple{position, entries[index].value}
			}
			return pairs
		})
	case (name == "getattr" || name == "hasattr") && !isStock(first):
		return e.callAttributeBuiltin(name, arguments)
	case len(arguments) > 1:
		return nil
	}
	switch name {
	case "len":
		return e.getLength(first)
	case "bytes":
		if t, isText := first.(*text); isText {
			return e.transcodeText(t, true)
		}
		if codes := asSequence(first); codes != nil && codes.isDense() {
			return e.collectBytes(codes.entries)
		}
	case "int":
		if t, isText := first.(*text); isText {
			e.failWhere(e.testSubstring(t, "\x00"), "int: invalid literal")
		}
		if _, isNumber := first.(*number); isNumber {
			return first
		}
	case "list", "tuple":
		return e.forkOnEntries(first, func(entries []guarded) value { return e.newList(entries).convertSequence(name == "tuple") })
	case "reversed":
		return e.forkOnEntries(first, func(entries []guarded) value { return e.newList(reverseEntries(entries)) })
	case "set":
		result := e.newTable(true)
		e.forkOnEntries(first, func(entries []guarded) value { return e.storeEntries(result, entries, nil) })
		return result
	case "dict":
		if isDict(first) {
			result := e.newTable(false)
			e.callTableMethod(result, "update", arguments)
			return result
		}
	case "any", "all":
		return e.quantifyElements(first, name == "all")
	}
	return nil
}

// collectBytes implements bytes for entries that are always present. It returns nil unless all their cases are valid codes.
func (e *evaluator) collectBytes(entries []guarded) value {
	cells, length := make([]*cell, len(entries)), int64(len(entries))
	collected := &text{isBytes: true, length: newConstant(length)}
	collected.spans = []span{{source: &source{cellLength: 1, getCell: func(index int64) *cell { return cells[index] }}, end: length}}
	for position, entry := range entries {
		cases := listCases(entry.value)
		added := &cell{conditions: listConditions(cases)}
		for _, current := range cases {
			code, isInteger := asInteger(current.value)
			if !isInteger || code != int64(byte(code)) {
				return nil
			}
			added.variants = append(added.variants, string([]byte{byte(code)}))
		}
		cells[position] = added
	}
	if e.hasFewContents(collected) {
		return nil
	}
	return collected
}

// callAttributeBuiltin implements getattr and hasattr. The general form would bind a method to a copy of its receiver.
func (e *evaluator) callAttributeBuiltin(name string, arguments []value) value {
	if len(arguments) != 2 && (len(arguments) != 3 || name == "hasattr") {
		return e.failFlow(name + ": wrong number of arguments")
	}
	return e.forkOnStock(arguments[1], func(stock value) value {
		attribute, isString := stock.(starlark.String)
		_, err := getStockAttribute(e.getSample(arguments[0]), string(attribute))
		switch {
		case !isString:
			return e.failFlow(name + ": the name is not a string")
		case name == "hasattr":
			return starlark.Bool(err == nil)
		case err != nil && len(arguments) == 3:
			return arguments[2]
		}
		return e.getAttribute(arguments[0], string(attribute))
	})
}

// getLength returns nil if len has no lazy form for v.
func (e *evaluator) getLength(v value) value {
	if state := getContainer(v); state != nil && state.getLength != nil {
		return state.getLength().toValue()
	}
	switch v := v.(type) {
	case starlark.Tuple:
		return starlark.MakeInt(len(v))
	case *text:
		return v.length.toValue()
	case *list:
		if v.isDense() || v.isChain && e.isKnown[v.entries[len(v.entries)-1].condition] {
			return starlark.MakeInt(len(v.entries))
		}
		if v.isChain {
			e.chargeWork(len(v.entries) / 8)
			return countChain(v.entries).toValue()
		}
		return e.countEntries(v.entries).toValue()
	case *table:
		return e.countEntries(v.keys).toValue()
	case *digest:
		if length := v.getFixedLength(); length >= 0 {
			return starlark.MakeInt(length)
		}
	}
	return nil
}

// newLazyRange returns nil unless only the stop is a number, and the step is positive.
func newLazyRange(arguments []value) value {
	if len(arguments) == 1 {
		arguments = []value{starlark.MakeInt(0), arguments[0]}
	}
	start, hasStart := asIndex(arguments[0])
	step, hasStep := asIndex(append(slices.Clip(arguments), starlark.MakeInt(1))[2])
	if stop, isNumber := asNumber(arguments[1]); isNumber && hasStart && hasStep && step > 0 && len(arguments) <= 3 {
		return &lazyRange{start: start, step: step, stop: stop}
	}
	return nil
}

// quantifyElements implements any, or all if isUniversal is set.
func (e *evaluator) quantifyElements(iterable value, isUniversal bool) value {
	// "all" is the negation of "any" over the negated elements.
	negateForAll := func(operand condition) condition {
		if isUniversal {
			return operand.Not()
		}
		return operand
	}
	if _, isText := iterable.(*elementIterator); isText {
		found := requireFlow(e.iterateValue(iterable, func(element value, exit *junction) value {
			if bool(element.Truth()) != isUniversal {
				return e.jumpTo(exit, starlark.True)
			}
			return starlark.None
		}))
		return newBoolean(negateForAll(e.getTruth(found)))
	}
	return e.forkOnEntries(iterable, func(entries []guarded) value {
		var witnesses []condition
		for _, entry := range entries {
			witnesses = append(witnesses, e.testWhere(entry.condition, func() condition { return negateForAll(e.getTruth(entry.value)) }))
		}
		return newBoolean(negateForAll(e.Or(witnesses...)))
	})
}

// zipSequences implements zip. collected holds the entries of the arguments before remaining.
func (e *evaluator) zipSequences(remaining []value, collected [][]guarded) value {
	if len(remaining) > 0 {
		return e.forkOnEntries(remaining[0], func(entries []guarded) value {
			return e.zipSequences(remaining[1:], append(slices.Clip(collected), e.simplifyEntries(entries)))
		})
	}
	length, result := newConstant(magnitudeLimit), e.newList()
	var sequences []*list
	for _, entries := range collected {
		length, sequences = e.getMinimum(length, e.countEntries(entries)), append(sequences, e.newList(entries))
	}
	for position := range length.maximum {
		isPresent := length.testAtLeast(position + 1)
		e.forkOnCondition(isPresent, func() value {
			var elements starlark.Tuple
			for _, sequence := range sequences {
				elements = append(elements, e.getListElement(sequence, position))
			}
			result.entries = append(result.entries, guarded{isPresent, elements})
			return starlark.None
		}, returnNone)
	}
	return result
}
