package lazy

import (
	"maps"
	"math"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

// A restart often encodes what it has parsed again, to compare its checksum. The result of join or
// json.encode has no fixed positions, so it is a thunk with a test that rules out most states.

var encodeBuiltin starlark.Value = script.JSONEncode

// preimageTimeLimit is the number of process kills in which the preimage of a stored checksum is looked for.
const preimageTimeLimit = 16

// joinStrings returns separator.join(iterable).
func (e *evaluator) joinStrings(separator, iterable value) value {
	if needsFork(iterable) {
		return e.forkOnValue(iterable, func(selected value) value { return e.joinStrings(separator, selected) })
	}
	if fields, isList := iterable.(*list); isList && fields.origin != nil && separator == value(starlark.String(fields.origin.separator)) {
		return e.joinFields(fields.origin)
	}
	return e.forkOnEntries(iterable, func(entries []guarded) value {
		elements := e.newList(e.simplifyEntries(entries))
		for _, entry := range elements.entries {
			for _, current := range listCases(entry.value) {
				if typeName := e.getSample(current.value).Type(); typeName != "string" {
					e.failWhere(e.And(entry.condition, current.condition), "join: in list, want string, got "+typeName)
				}
			}
		}
		concatenateAll := func(parts []value) value {
			if isStock(separator) && areStock(parts) {
				return e.callMethod(separator, "join", []value{starlark.Tuple(parts)}, nil)
			}
			if joined := e.joinFixedTexts(separator, parts); joined != nil {
				return joined
			}
			var result value = starlark.String("")
			for index, part := range parts {
				if index > 0 {
					result = e.applyBinary(syntax.PLUS, result, separator)
				}
				result = e.applyBinary(syntax.PLUS, result, part)
			}
			return result
		}
		compute := func() value { return e.forkOnElements(elements, concatenateAll) }
		if elements.isDense() && !slices.ContainsFunc(elements.entries, func(entry guarded) bool { return needsFork(entry.value) }) {
			return compute()
		}
		delayed := &thunk{sample: starlark.String(""), compute: func() value { return e.enumerateCases(compute) }}
		if constant, isConstant := separator.(starlark.String); isConstant {
			delayed.encoding = &encoding{operand: elements, separator: string(constant)}
			e.preferEncodedText(delayed)
			delayed.mayEqual = func(content string) (condition, bool) { return e.testJoin(string(constant), elements.entries, content) }
		}
		return delayed
	})
}

// joinFixedTexts joins parts in linear time if each is a text with one length in the flow, and otherwise returns nil.
func (e *evaluator) joinFixedTexts(separator value, parts []value) value {
	joined := new(text)
	for index, part := range parts {
		for _, operand := range []value{separator, part}[max(0, 1-index):] {
			t, isText := asText(operand)
			if isText && !t.length.isConstant() {
				t = e.narrowText(t)
			}
			if !isText || !t.length.isConstant() {
				return nil
			}
			shift := joined.length.maximum
			for _, added := range t.spans {
				if added.start < added.end {
					joined.spans = append(joined.spans, span{added.source, added.offset, added.start + shift, added.end + shift})
				}
			}
			joined.length = newConstant(shift + t.length.maximum)
		}
	}
	return e.simplifyText(joined)
}

// testJoin is thunk.mayEqual for separator.join(entries).
func (e *evaluator) testJoin(separator string, entries []guarded, content string) (condition, bool) {
	if content == "" {
		return always, false
	}
	content = separator + content
	expected := newLiteral(content, false)
	// matches[n] is the condition that the entries so far, each after a separator, are content[:n].
	matches := map[int64]condition{0: always}
	for _, entry := range entries {
		next := map[int64][]condition{}
		for _, start := range slices.Sorted(maps.Keys(matches)) {
			next[start] = append(next[start], e.And(matches[start], entry.condition.Not()))
			if !strings.HasPrefix(content[start:], separator) {
				continue
			}
			position := start + int64(len(separator))
			for _, current := range listCases(entry.value) {
				part, isText := asText(current.value)
				if !isText {
					return always, false
				}
				for _, length := range part.length.listValues() {
					if position+length > expected.length.maximum {
						break
					}
					isEqual := e.testEqualRanges(part, 0, expected, position, length)
					if isEqual == never {
						break
					}
					isMatch := e.And(matches[start], entry.condition, current.condition, isEqual, e.testEqualNumber(part.length, length))
					next[position+length] = append(next[position+length], isMatch)
				}
			}
		}
		clear(matches)
		for _, end := range slices.Sorted(maps.Keys(next)) {
			e.chargeWork(forkWork)
			if isMatch := e.Unite(next[end]...); isMatch != never {
				matches[end] = isMatch
			}
		}
	}
	if isMatch, exists := matches[expected.length.maximum]; exists {
		return isMatch, true
	}
	return never, true
}

// jsonInspector visits the parts of values.
type jsonInspector struct {
	// hasOtherValue means that json.encode may reject a part, or that json.decode does not return it again.
	hasOtherValue bool
	// hasAmbiguousValue means that an equal value may have another encoding, as 1 and 1.0 do.
	hasAmbiguousValue bool
	isVisited         map[*container]bool
}

func (n *jsonInspector) visitValue(v value) {
	if state := getContainer(v); state != nil {
		if n.isVisited[state] {
			return
		}
		n.isVisited[state] = true
	}
	var parts []guarded
	isOther := false
	switch v := v.(type) {
	case starlark.NoneType, starlark.Bool, starlark.Int, starlark.String, *number:
	case starlark.Float:
		isOther = math.IsNaN(float64(v)) || math.IsInf(float64(v), 0)
		n.hasAmbiguousValue = n.hasAmbiguousValue || math.Floor(float64(v)) == float64(v)
	case *text:
		isOther = v.isBytes
	case *choice:
		parts = v.cases
	case *list:
		parts = v.entries
	case *table:
		parts = listEntries(v.values)
		isOther = v.isSet || slices.ContainsFunc(v.keys, func(key guarded) bool {
			t, isText := asText(key.value)
			return !isText || t.isBytes
		})
	default:
		isOther = true
	}
	n.hasOtherValue = n.hasOtherValue || isOther
	for _, part := range parts {
		n.visitValue(part.value)
	}
}

// encodeJSON returns json.encode(v), or nil if that has no lazy form.
func (e *evaluator) encodeJSON(v value) value {
	s, inspector := &snapshot{evaluator: e, copies: map[value]value{}, isForJSON: true}, &jsonInspector{isVisited: map[*container]bool{}}
	copied, _ := s.copyValue(v, 2)
	if inspector.visitValue(copied); s.isUnsupported || !s.isExpensive || inspector.hasOtherValue {
		return nil
	}
	encode := func(operands []value) (value, error) { return e.callStock(encodeBuiltin, operands, 1) }
	delayed := &thunk{sample: starlark.String(""), compute: func() value { return e.applyStock([]value{copied}, encode) }}
	delayed.encoding = &encoding{operand: copied, isJSON: true}
	e.preferEncodedText(delayed)
	delayed.mayEqual = func(content string) (condition, bool) {
		decoded, err := e.callStock(decodeBuiltin, []value{starlark.String(content)}, 1)
		if err != nil {
			return never, true
		}
		if strings.Contains(content, `\ufffd`) { // It stands for any byte that is not UTF-8.
			return always, false
		}
		expected := e.importValue(decoded, nil)
		inspector.visitValue(expected)
		canonical, _ := encode([]value{decoded}) // It is nil after an error.
		return e.testEqualValues(copied, expected, 0), !inspector.hasAmbiguousValue && canonical == starlark.String(content)
	}
	return delayed
}

// addKillPreimages registers the values that the thunk of c has in some process kills of the flow, until one is a preimage.
func (e *evaluator) addKillPreimages(c claim, delayed *thunk) {
	changes := append(slices.Clone(e.ListKillTimes(e.path.conjoinFrom(e, 0))), math.MaxInt32)
	var times []int32
	for ; len(changes) >= 2 && len(times) < preimageTimeLimit; changes = changes[2:] {
		first, length := changes[0], changes[1]-changes[0]
		times = append(times, first, first+length/2, first+length-1, first+length/4, first+length/4*3)
	}
	for _, time := range times {
		if e.hasPreimage(c) {
			return
		}
		holdsAtKill := func(test condition) bool {
			changeCount, _ := slices.BinarySearch(e.ListKillTimes(test), time+1)
			return changeCount%2 == 1
		}
		selectCase := func(partition []condition) int32 { return int32(max(0, slices.IndexFunc(partition, holdsAtKill))) }
		e.runOnSample(selectCase, e.workLimit/preimageTimeLimit, func() value {
			return e.forkOnValue(delayed, func(data value) value { return e.addSampledPreimage(c, data) })
		})
	}
}

// addSampledPreimage registers the content that data has in the sampled state. Beyond registeredByteLimit, it does so only for a
// preimage of the stored value of c.
func (e *evaluator) addSampledPreimage(c claim, data value) value {
	t, isText := asText(data)
	if !isText {
		return e.forkOnStock(data, func(stock value) value { return e.addSampledPreimage(c, stock) })
	}
	content := (&exporter{evaluator: e}).exportPieces(t)
	e.chargeWork(content.GetLength() / bytesPerWork)
	sum := c.subject.algorithm.ComputeSum(content...)
	if e.registeredBytes < registeredByteLimit || c.format.EncodeSum(sum).String() == c.stored.String() {
		e.registeredBytes += content.GetLength()
		e.registries[c.subject.algorithm].AddPreimages(sum, content)
	}
	return starlark.None
}

// testReencodedValue is testTextSum for a thunk with mayEqual and without lengthLimit.
func (e *evaluator) testReencodedValue(c claim, delayed *thunk) condition {
	mayMatch := always
	if e.selectSample == nil {
		e.addKillPreimages(c, delayed)
		preimages := e.listFittingPreimages(c)
		c.preimageCount, mayMatch = len(preimages), never
		e.addClaim(c)
		areExact := true
		addMatch := func(content string) (isPossible bool) {
			mayEqual, isExact := delayed.mayEqual(content)
			mayMatch, areExact = e.Or(mayMatch, mayEqual), areExact && isExact
			return mayEqual != never
		}
		for _, preimage := range preimages {
			content := strings.Join(preimage, "")
			collisions, isComplete := e.listEncodedCollisions(c.subject.algorithm, delayed.encoding, content, addMatch(content))
			if !isComplete {
				mayMatch, areExact = always, false
			}
			for _, collision := range collisions {
				addMatch(strings.Join(collision, ""))
			}
		}
		if areExact {
			return mayMatch
		}
	}
	return e.testWhere(mayMatch, func() condition { return e.testEqualValues(e.expandSubject(c.digest), c.stored, 0) })
}
