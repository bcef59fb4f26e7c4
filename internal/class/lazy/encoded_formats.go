package lazy

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
)

// This file converts between values and the encodedData of json.encode, of join and of formats.

// encodedDepthLimit bounds the nesting of a value whose JSON form is an encodedData.
const encodedDepthLimit = 64

// preferEncodedText makes delayed, which has an encoding, enumerate its contents only if encodeLazily does not apply.
func (e *evaluator) preferEncodedText(delayed *thunk) {
	var encoded value
	enumerate := delayed.compute
	delayed.compute = func() value {
		if encoded == nil {
			encoded = e.encodeLazily(delayed.encoding)
		}
		switch {
		case encoded == nil || e.selectSample != nil:
			return enumerate()
		case e.restart != nil:
			return encoded
		}
		return cmp.Or(e.tryEnumeration(enumerate), encoded)
	}
}

// writtenBudgetDivisor reduces the budget of tryEnumeration in a restart, where each result becomes a version of a file.
const writtenBudgetDivisor = 16

// tryEnumeration returns the result of enumerate, or nil if that overflows. Dependent conditions, such as those of the lines of
// a log, have few combinations.
func (e *evaluator) tryEnumeration(enumerate func() value) value {
	budget := e.getEnumerationBudget() * int64(min(1, e.eagerLimit))
	if e.restart != nil {
		budget /= writtenBudgetDivisor
	}
	result := e.limitEnumeration(budget, enumerate)
	if result == nil {
		e.overflowCounts[e.position]++
	}
	return result
}

// encodeLazily returns the result of a join or a json.encode. It returns nil if that is better enumerated.
// It uses no fact of the flow.
func (e *evaluator) encodeLazily(encoded *encoding) value {
	if e.selectSample != nil {
		return nil
	}
	w := &segmentWriter{evaluator: e, conditions: map[condition]bool{}}
	if encoded.isJSON {
		w.operand = encoded.operand
		w.writeJSON(always, encoded.operand, 0)
	} else {
		w.writeJoin(encoded.operand.(*list).entries, encoded.separator)
	}
	if w.isUnsupported || len(w.conditions) <= min(enumeratedConditionLimit, e.eagerLimit-1) {
		return nil
	}
	w.starts = append(w.starts, w.end)
	return e.newEncodedText(&w.encodedData)
}

// sortMembers returns the keys and the values of object in the order of json.encode. It returns false unless all keys are
// stock strings that json.decode returns again.
func sortMembers(object *table) (keys []guarded, values []value, isSupported bool) {
	indexes := listIndexes(len(object.keys))
	for _, key := range object.keys {
		if name, isString := key.value.(starlark.String); !isString || !utf8.ValidString(string(name)) {
			return nil, nil, false
		}
	}
	slices.SortStableFunc(indexes, func(a, b int32) int {
		return cmp.Compare(object.keys[a].value.(starlark.String), object.keys[b].value.(starlark.String))
	})
	for _, index := range indexes {
		keys, values = append(keys, object.keys[index]), append(values, object.values[index])
	}
	return keys, values, true
}

// writeJSON adds v, which a jsonInspector has accepted.
func (w *segmentWriter) writeJSON(isPresent condition, v value, depth int) {
	if w.isUnsupported = w.isUnsupported || depth > encodedDepthLimit; w.isUnsupported {
		return
	}
	switch v := v.(type) {
	case *choice:
		w.writeCases(isPresent, v.cases, func(isSelected condition, selected value) { w.writeJSON(isSelected, selected, depth) })
	case *number:
		var cases []guarded
		for _, constant := range v.listValues() {
			cases = append(cases, guarded{w.testEqualNumber(*v, constant), starlark.MakeInt64(constant)})
		}
		w.writeJSON(isPresent, &choice{cases: cases}, depth)
	case *list:
		w.addSegment(isPresent, "[")
		w.writeEntries(isPresent, v.entries, ",", func(hasEntry condition, index int) { w.writeJSON(hasEntry, v.entries[index].value, depth+1) })
		w.addSegment(isPresent, "]")
	case *table:
		keys, values, isSupported := sortMembers(v)
		w.isUnsupported = !isSupported
		w.addSegment(isPresent, "{")
		w.writeEntries(isPresent, keys, ",", func(hasEntry condition, index int) {
			w.writeJSON(hasEntry, keys[index].value, depth)
			w.addSegment(hasEntry, ":")
			w.writeJSON(hasEntry, values[index], depth+1)
		})
		w.addSegment(isPresent, "}")
	case *text:
		w.isUnsupported = true
	default:
		encoded, err := w.callStock(encodeBuiltin, []value{v}, 1)
		content, _, _ := asString(encoded)
		w.addSegment(isPresent, content)
		w.isUnsupported = err != nil
	}
}

// decodeEncoded implements json.decode for the bytes of an encodedData, and returns nil for any other text.
func (e *evaluator) decodeEncoded(t *text, fallback value) value {
	d, start := t.findEncodedRange()
	isScalar := func(current guarded) bool { return getContainer(current.value) == nil }
	if d == nil || d.operand == nil || start > int64(len(d.prefix)) || strings.Trim(d.prefix[start:], jsonWhitespace) != "" ||
		slices.ContainsFunc(listCases(d.operand), isScalar) {
		// The parser would combine the variants of all bytes, whereas an enumeration finds only the possible contents.
		if slices.ContainsFunc(t.spans, func(current span) bool { return current.source.hasDependentCells }) {
			return e.decodeStockJSON(t, fallback)
		}
		return nil
	}
	return e.forkOnCondition(d.getLength().testAtLeast(start+t.length.maximum+1+int64(len(d.whitespace))), func() value {
		if fallback == nil {
			return e.failFlow("json.decode: the input is not valid JSON")
		}
		return fallback
	}, func() value { return e.copyDecoded(d.operand) })
}

// copyDecoded returns json.decode(json.encode(v)), for a value that writeJSON supports.
func (e *evaluator) copyDecoded(v value) value {
	e.chargeWork(conditionWork)
	copyAll := func(entries []guarded) (copies []guarded) {
		for _, entry := range entries {
			if entry.condition != never {
				copies = append(copies, guarded{entry.condition, e.copyDecoded(entry.value)})
			}
		}
		return copies
	}
	switch v := v.(type) {
	case *choice:
		return e.mergeCases(copyAll(v.cases))
	case *list:
		return e.newList(copyAll(v.entries))
	case *table:
		copied := e.newTable(false)
		keys, values, _ := sortMembers(v)
		for index, key := range keys {
			copied.addEntry(key.condition, key.value, e.copyDecoded(values[index]))
		}
		return copied
	case *number, *text, starlark.Int: // A text is part of no present entry.
		return v
	case starlark.String:
		if utf8.ValidString(string(v)) {
			return v
		}
	}
	encoded, _ := e.callStock(encodeBuiltin, []value{v}, 1) // A jsonInspector has accepted v.
	decoded, _ := e.callStock(decodeBuiltin, []value{encoded}, 1)
	return decoded
}

// writeJoin adds separator.join(entries).
func (w *segmentWriter) writeJoin(entries []guarded, separator string) {
	w.writeEntries(always, entries, separator, func(isPresent condition, index int) {
		segments, isEncodable := w.listSegments(entries[index].value, false)
		w.isUnsupported = w.isUnsupported || !isEncodable
		for _, current := range segments {
			w.writeOptional(isPresent, current.condition, func(hasSegment condition) { w.addSegment(hasSegment, current.content) })
		}
	})
}

// placeholder stands for an encoded operand in the stock implementation of a format.
// Its name also occurs in its quoted form.
const placeholder, placeholderName = "\xff" + placeholderName + "\xff", "<encoded operand>"

// listPlaceholder is placeholder in all formats, whereas repr quotes a string.
type listPlaceholder struct{ starlark.NoneType }

func (listPlaceholder) String() string { return placeholder }

// encodeOperand returns the segments of an operand of a format and its placeholder, or nil if it is better enumerated.
func (e *evaluator) encodeOperand(operand value) ([]segment, value) {
	switch operand := operand.(type) {
	case *thunk:
		if operand.encoding != nil {
			return e.encodeOperand(e.encodeLazily(operand.encoding))
		}
	case *text:
		if d := e.findEncodedData(operand); d != nil && !operand.isBytes {
			return d.segments, starlark.String(placeholder)
		}
	case *list:
		if operand.isTuple || slices.ContainsFunc(operand.entries, func(entry guarded) bool { return !isStock(entry.value) }) {
			break
		}
		elements := e.newList(operand.entries)
		for index, entry := range operand.entries {
			elements.entries[index].value = starlark.String(entry.value.String())
		}
		if segments, _ := e.encodeOperand(e.encodeLazily(&encoding{operand: elements, separator: ", "})); segments != nil {
			return slices.Concat([]segment{{always, "["}}, segments, []segment{{always, "]"}}), listPlaceholder{}
		}
	}
	return nil, nil
}

// replaceEncodedOperand applies encodeOperand to the first value in operands and their tuples that it accepts.
func (e *evaluator) replaceEncodedOperand(operands []value) (segments []segment, replaced starlark.Tuple) {
	for index, operand := range operands {
		segments, replacement := e.encodeOperand(operand)
		if elements, isTuple := operand.(starlark.Tuple); isTuple {
			segments, replacement = e.replaceEncodedOperand(elements)
		}
		if segments != nil {
			return segments, replaceOperand(operands, index, replacement)
		}
	}
	return nil, nil
}

// formatEncoded returns format(operands), without an enumeration of the first operand that has an encoded form.
func (e *evaluator) formatEncoded(operands []value, format func([]value) value) value {
	inserted, replaced := e.replaceEncodedOperand(operands[1:])
	if inserted == nil {
		return format(operands)
	}
	if enumerated := e.tryEnumeration(func() value { return format(operands) }); enumerated != nil {
		return enumerated
	}
	var before, after []segment
	for _, current := range listCases(format(slices.Concat(operands[:1], []value(replaced)))) {
		content, _, _ := asString(current.value)
		parts := strings.Split(content, placeholder)
		if len(parts) != 2 || strings.Count(content, placeholderName) > 1 {
			return format(operands)
		}
		before, after = append(before, segment{current.condition, parts[0]}), append(after, segment{current.condition, parts[1]})
	}
	if encoded := e.newEncodedText(&encodedData{segments: slices.Concat(before, inserted, after)}); encoded != nil {
		return encoded
	}
	return format(operands)
}
