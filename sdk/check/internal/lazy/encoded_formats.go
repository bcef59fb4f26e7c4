package lazy

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
)

// This file converts between values and the encodedData of json.encode and of join.

// encodedDepthLimit bounds the nesting of a value whose JSON form is an encodedData.
const encodedDepthLimit = 64

// segmentWriter collects the segments of an encoding.
type segmentWriter struct {
	*evaluator
	encodedData
	// conditions holds those of the entries and cases.
	conditions    map[condition]bool
	isUnsupported bool
}

func (w *segmentWriter) addSegment(isPresent condition, content string) {
	w.chargeWork(conditionWork)
	w.segments = append(w.segments, segment{isPresent, content})
}

// narrowCondition returns the conjunction of outer with the condition of an entry or a case.
func (w *segmentWriter) narrowCondition(outer, inner condition) condition {
	if inner != always && inner != never {
		w.conditions[min(inner, inner.Not())] = true
	}
	return w.And(outer, inner)
}

// writeEntries calls writeEntry with the condition of each entry, and puts separator between the present ones.
// It returns the condition that one is present.
func (w *segmentWriter) writeEntries(outer condition, entries []guarded, separator string, writeEntry func(condition, int)) condition {
	hasEntry := never
	for index, entry := range entries {
		if isPresent := w.narrowCondition(outer, entry.condition); isPresent != never {
			w.addSegment(w.And(isPresent, hasEntry), separator)
			writeEntry(isPresent, index)
			hasEntry = w.Or(hasEntry, entry.condition)
		}
	}
	return hasEntry
}

// preferEncodedText makes delayed, which has an encoding, enumerate its contents only if encodeLazily does not apply.
func (e *evaluator) preferEncodedText(delayed *thunk) {
	var encoded value
	enumerate := delayed.compute
	delayed.compute = func() value {
		if encoded == nil {
			encoded = e.encodeLazily(delayed.encoding)
		}
		if encoded == nil || e.selectSample != nil {
			return enumerate()
		}
		return encoded
	}
}

// encodeLazily returns the result of a join or a json.encode in a restart. It returns nil if that is better enumerated.
// It uses no fact of the flow.
func (e *evaluator) encodeLazily(encoded *encoding) value {
	if e.restart == nil || e.selectSample != nil {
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
		for _, current := range v.cases {
			w.writeJSON(w.narrowCondition(isPresent, current.condition), current.value, depth)
		}
	case *number:
		for _, constant := range v.listValues() {
			w.writeJSON(w.narrowCondition(isPresent, w.testEqualNumber(*v, constant)), starlark.MakeInt64(constant), depth)
		}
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
	if d == nil || start != 0 || slices.ContainsFunc(listCases(d.operand), isScalar) {
		// The parser would combine the variants of all bytes, whereas an enumeration finds only the possible contents.
		if slices.ContainsFunc(t.spans, func(current span) bool { return current.source.hasDependentCells }) {
			return e.decodeStockJSON(t, fallback)
		}
		return nil
	}
	return e.forkOnCondition(d.getLength().testAtLeast(t.length.maximum+1+d.whitespaceLength), func() value {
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
	case *number, *text: // A text is part of no present entry.
		return v
	}
	encoded, _ := e.callStock(encodeBuiltin, []value{v}, 1) // A jsonInspector has accepted v.
	decoded, _ := e.callStock(decodeBuiltin, []value{encoded}, 1)
	return decoded
}

// writeJoin adds separator.join(entries). It sets the fields if separator is one byte, or if it is empty and all entries are lines.
func (w *segmentWriter) writeJoin(entries []guarded, separator string) {
	hasFields := len(separator) <= 1
	w.separator = cmp.Or(separator, "\n")
	hasEntry := w.writeEntries(always, entries, separator, func(isPresent condition, index int) {
		for _, current := range listCases(entries[index].value) {
			content, isString := current.value.(starlark.String)
			isSelected := w.narrowCondition(isPresent, current.condition)
			w.addSegment(isSelected, string(content))
			field, isTerminated := string(content), true
			if separator == "" {
				field, isTerminated = strings.CutSuffix(field, w.separator)
			}
			w.fields = append(w.fields, splitStock(isSelected, field, w.separator)...)
			w.isUnsupported, hasFields = w.isUnsupported || !isString, hasFields && isTerminated
		}
	})
	if w.fields = append(w.fields, guarded{w.Or(newCondition(separator == ""), hasEntry.Not()), starlark.String("")}); !hasFields {
		w.fields = nil
	}
}

// splitEncoded implements the methods that undo a join. It returns nil for any other call.
func (e *evaluator) splitEncoded(t *text, name string, arguments []value) value {
	d := e.findEncodedData(t)
	if d == nil || d.fields == nil || t.isBytes {
		return nil
	}
	var fields []guarded
	switch {
	case name == "split" && len(arguments) == 1 && arguments[0] == value(starlark.String(d.separator)):
		fields = d.fields
	case name == "split" && len(arguments) == 0 && isSpace(d.separator[0]):
		for _, field := range d.fields {
			for word := range strings.FieldsSeq(string(field.value.(starlark.String))) {
				fields = append(fields, guarded{field.condition, starlark.String(word)})
			}
		}
	case name == "splitlines" && len(arguments) == 0 && d.separator == "\n":
		fields = slices.Clone(d.fields)
		hasLater := never
		for index, field := range slices.Backward(d.fields) {
			if field.value == value(starlark.String("")) { // The last field is no line if it is empty.
				fields[index].condition = e.And(field.condition, hasLater)
			}
			hasLater = e.Or(hasLater, field.condition)
		}
	default:
		return nil
	}
	return e.newList(slices.DeleteFunc(slices.Clone(fields), func(field guarded) bool { return field.condition == never }))
}
