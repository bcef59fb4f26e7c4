package lazy

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/task"
)

// A restart often writes json.encode or join of a listing, which has one content per subset of the names. Such a string
// is a text whose source remembers what it encodes. Writing it, reading it and decoding it then take linear time. Only
// other operations build its bytes, each of which depends on all earlier entries.

// enumeratedConditionLimit is the number of distinct conditions up to which an encoding is enumerated.
const enumeratedConditionLimit = 4

// segment is a part of an encoded string that is present where its condition holds.
type segment struct {
	condition condition
	content   string
}

func (s segment) isEmpty() bool { return s.condition == never || s.content == "" }

// encodedData is the concatenation of the present segments, each of which is valid UTF-8.
type encodedData struct {
	segments []segment
	// starts has the position of each segment where that is present, and lastly the length.
	starts []number
	// hasWideCharacter means that some segment is not ASCII.
	hasWideCharacter bool
	// operand is nil, or the argument of json.encode, whose result lies between prefix and whitespace.
	operand            value
	prefix, whitespace string
}

func (d *encodedData) getLength() number { return d.starts[len(d.segments)] }

// buildCell returns the byte at position, which is zero beyond the length.
func (d *encodedData) buildCell(symbolic task.Symbolic, position int64) *cell {
	var alternatives [256][]condition
	for index, current := range d.segments {
		start := d.starts[index]
		for offset := max(0, position-start.maximum); offset < min(int64(len(current.content)), position-start.minimum+1); offset++ {
			isThere := symbolic.And(current.condition, start.testAtLeast(position-offset), start.testAtLeast(position-offset+1).Not())
			if character := current.content[offset]; isThere != never {
				alternatives[character] = append(alternatives[character], isThere)
			}
		}
	}
	alternatives[0] = append(alternatives[0], d.getLength().testAtLeast(position+1).Not())
	built := new(cell)
	for character, conditions := range alternatives {
		if isSelected := symbolic.Or(conditions...); isSelected != never {
			built.variants, built.conditions = append(built.variants, string([]byte{byte(character)})), append(built.conditions, isSelected)
		}
	}
	if len(built.variants) == 1 {
		built.conditions = alwaysList
	}
	return built
}

// newEncodedText returns the string of d, whose starts it sets if they are nil. It returns nil if a segment is not valid UTF-8.
func (e *evaluator) newEncodedText(d *encodedData) value {
	if d.starts == nil {
		d.segments = slices.DeleteFunc(d.segments, segment.isEmpty)
	}
	if !slices.ContainsFunc(d.segments, func(current segment) bool { return current.condition != always }) {
		return starlark.String(strings.Join((&exporter{evaluator: e}).exportSegments(d), ""))
	}
	if slices.ContainsFunc(d.segments, func(current segment) bool { return !utf8.ValidString(current.content) }) {
		return nil
	}
	if d.starts == nil {
		d.starts = []number{newConstant(0)}
		for index, current := range d.segments {
			start := d.starts[index]
			d.starts = append(d.starts, e.extendPosition(start, current.condition, start.addConstant(int64(len(current.content)))))
		}
	}
	d.hasWideCharacter = slices.ContainsFunc(d.segments, func(current segment) bool { return !isASCII(current.content) })
	symbolic, cells := e.Symbolic, map[int64]*cell{}
	getCell := func(position int64) *cell {
		if cells[position] == nil {
			cells[position] = d.buildCell(symbolic, position)
		}
		return cells[position]
	}
	length := d.getLength()
	return &text{spans: []span{{source: &source{cellLength: 1, getCell: getCell, encoded: d, hasDependentCells: true}, end: length.maximum}}, length: length}
}

// encodedRange is the identity of a text that findEncodedRange accepts.
type encodedRange struct {
	data                  *encodedData
	start, overlongLength int64
	length                number
	isBytes               bool
}

// findEncodedRange returns nil unless t is the slice of an encoded string from start to start+t.length.maximum.
func (t *text) findEncodedRange() (d *encodedData, start int64) {
	if len(t.spans) != 1 || t.spans[0].source.encoded == nil || t.terminator != "" {
		return nil, 0
	}
	d, start = t.spans[0].source.encoded, t.spans[0].offset
	if t.length != d.getLength().addConstant(-start).clampRange(0, t.length.maximum) {
		return nil, 0
	}
	return d, start
}

// findEncodedData returns nil unless t is a whole encoded string in the flow.
func (e *evaluator) findEncodedData(t *text) *encodedData {
	if d, start := t.findEncodedRange(); d != nil && start == 0 && e.isExcludedInFull(d.getLength().testAtLeast(t.length.maximum+1)) {
		return d
	}
	return nil
}

// isValidEncodedRange reports whether t is a slice of an encoded string that is known to cut no character.
func (e *evaluator) isValidEncodedRange(t *text) bool {
	d, _ := t.findEncodedRange()
	return d != nil && (!d.hasWideCharacter || e.findEncodedData(t) != nil)
}

// appendEncodedRange returns the file content after a write of data at offset, if data is the part of an encoded string
// that follows content. Otherwise it returns nil.
func appendEncodedRange(content *text, offset int64, data *text) *text {
	d, start := data.findEncodedRange()
	earlier, earlierStart := content.findEncodedRange()
	if d == nil || start != offset || content.length.maximum != offset || offset > 0 && (earlier != d || earlierStart != 0) {
		return nil
	}
	end := offset + data.length.maximum
	return &text{isBytes: true, spans: []span{{source: data.spans[0].source, end: end}}, length: d.getLength().clampRange(0, end)}
}

// concatenateEncoded returns left+right if one is an encoded string, and the other a stock or an encoded one. Otherwise it returns nil.
func (e *evaluator) concatenateEncoded(left, right value) value {
	var operands [2]*encodedData
	var key [2]any
	isBytes := false
	for index, operand := range []value{left, right} {
		if t, isText := operand.(*text); isText {
			operands[index], isBytes = e.findEncodedData(t), t.isBytes
			key[index] = operands[index]
		} else if content, _, isString := asString(operand); isString {
			operands[index], key[index] = &encodedData{segments: []segment{{always, content}}}, operand
		}
	}
	if operands[0] == nil || operands[1] == nil || operands[0].starts == nil && operands[1].starts == nil {
		return nil
	}
	joined := &encodedData{segments: slices.Concat(operands[0].segments, operands[1].segments)}
	if suffix, _, isString := asString(right); isString && strings.Trim(suffix, jsonWhitespace) == "" {
		joined.operand, joined.prefix, joined.whitespace = operands[0].operand, operands[0].prefix, operands[0].whitespace+suffix
	} else if prefix, _, isString := asString(left); isString {
		joined.operand, joined.prefix, joined.whitespace = operands[1].operand, prefix+operands[1].prefix, operands[1].whitespace
	}
	if e.concatenations[key] == nil {
		joined.starts = concatenateStarts(operands[0], operands[1])
		e.concatenations[key] = e.newEncodedText(joined)
	}
	if t, isText := e.concatenations[key].(*text); isText {
		return &text{isBytes: isBytes, spans: t.spans, length: t.length}
	}
	return nil
}

// listSegments returns false unless each case of v is a stock or a whole encoded string, or such bytes if isBytes is set.
// It uses no fact of the flow.
func (e *evaluator) listSegments(v value, isBytes bool) (segments []segment, isEncodable bool) {
	for _, current := range listCases(v) {
		t, isText := asText(current.value)
		if !isText || t.isBytes != isBytes {
			return nil, false
		}
		d, start := t.findEncodedRange()
		if content, _, isString := asString(current.value); isString {
			d = &encodedData{segments: []segment{{always, content}}}
		} else if d == nil || start != 0 || t.length != d.getLength() {
			return nil, false
		}
		segments = e.appendSegments(segments, current.condition, d.segments)
	}
	return segments, true
}

func (e *evaluator) appendSegments(segments []segment, isPresent condition, added []segment) []segment {
	e.chargeWork(conditionWork * len(added))
	for _, current := range added {
		segments = append(segments, segment{e.And(isPresent, current.condition), current.content})
	}
	return segments
}

// isAccumulation reports whether longer seems to extend shorter, which has many cases. A loop that appends to a string under
// a condition doubles them in each iteration.
func (e *evaluator) isAccumulation(shorter, longer value) bool {
	prefixes, cases := listCases(shorter), listCases(longer)
	isExtended := func(current guarded) bool {
		prefix, _, isString := asString(current.value)
		return isString && slices.ContainsFunc(cases, func(other guarded) bool {
			content, _, _ := asString(other.value)
			return len(content) > len(prefix) && strings.HasPrefix(content, prefix)
		})
	}
	return len(prefixes) >= max(2, e.eagerLimit) && len(cases) >= len(prefixes) && isExtended(prefixes[0]) && isExtended(prefixes[len(prefixes)-1])
}

// mergeEncoded is mergeCases for an accumulation, and for encoded strings. It returns nil for other cases.
func (e *evaluator) mergeEncoded(cases []guarded) value {
	first, second := cases[0].value, cases[1].value
	isOther := func(current guarded) bool { // A result of json.encode has to keep its operand.
		t, isText := current.value.(*text)
		return !isText || len(t.spans) != 1 || t.spans[0].source.encoded == nil || t.spans[0].source.encoded.operand != nil
	}
	if slices.ContainsFunc(cases, isOther) && !e.isAccumulation(first, second) && !e.isAccumulation(second, first) {
		return nil
	}
	_, isBytes, _ := asString(e.getSample(listCases(first)[0].value))
	alternatives, sharedCount := make([][]segment, len(cases)), math.MaxInt
	for index, current := range cases {
		segments, isEncodable := e.listSegments(current.value, isBytes)
		if alternatives[index] = segments; !isEncodable {
			return nil
		}
		count := 0
		for count < min(sharedCount, len(segments)) && segments[count] == alternatives[0][count] {
			count++
		}
		sharedCount = count
	}
	segments := slices.Clone(alternatives[0][:sharedCount])
	for index, current := range cases {
		segments = e.appendSegments(segments, current.condition, alternatives[index][sharedCount:])
	}
	if t, isText := e.newEncodedText(&encodedData{segments: segments}).(*text); isText {
		t.isBytes = isBytes
		return t
	}
	return nil
}

// exportSegments returns the content of d.
func (x *exporter) exportSegments(d *encodedData) (pieces []string) {
	for _, current := range d.segments {
		if x.isPresent(guarded{condition: current.condition}) {
			pieces = append(pieces, current.content)
		}
	}
	return pieces
}
