package lazy

import (
	"slices"
	"strings"
	"unicode"

	"go.starlark.net/starlark"
)

// This file parses an encodedData segment by segment.

// callEncodedMethod returns nil unless t is an encoded string, and the call has a form that needs none of its bytes.
func (e *evaluator) callEncodedMethod(t *text, name string, arguments []value) value {
	d := e.findEncodedData(t)
	if d == nil || t.isBytes || len(arguments) > 1 {
		return nil
	}
	isSeparator := unicode.IsSpace
	if len(arguments) == 1 {
		separator, _ := arguments[0].(starlark.String)
		if len(separator) != 1 || !isASCII(string(separator)) {
			return nil
		} else if name == "partition" {
			return e.partitionSegments(d, string(separator))
		}
		isSeparator = func(character rune) bool { return character == rune(separator[0]) }
	}
	switch {
	case name == "split":
		return e.splitSegments(d.segments, isSeparator, len(arguments) == 1, len(arguments) == 1)
	case name == "splitlines" && len(arguments) == 0:
		return e.splitSegments(d.segments, func(character rune) bool { return character == '\n' }, true, false)
	case strings.HasSuffix(name, "strip"):
		segments, stripped := slices.Clone(d.segments), &encodedData{prefix: d.prefix, whitespace: d.whitespace}
		if !strings.ContainsFunc("[]{}", isSeparator) { // Only the encoding of a container is decoded from its operand.
			stripped.operand = d.operand
		}
		if name != "rstrip" {
			stripped.prefix = strings.TrimLeftFunc(d.prefix, isSeparator)
			segments = e.stripSegments(segments, func(content string) string { return strings.TrimLeftFunc(content, isSeparator) })
		}
		if slices.Reverse(segments); name != "lstrip" {
			stripped.whitespace = strings.TrimRightFunc(d.whitespace, isSeparator)
			segments = e.stripSegments(segments, func(content string) string { return strings.TrimRightFunc(content, isSeparator) })
		}
		slices.Reverse(segments)
		stripped.segments = segments
		return e.newEncodedText(stripped)
	}
	return nil
}

// stripSegments applies strip to the present segments, up to the first of which it leaves something.
func (e *evaluator) stripSegments(segments []segment, strip func(string) string) (stripped []segment) {
	hasContent := never
	for _, current := range segments {
		rest := strip(current.content)
		if rest == current.content {
			stripped = append(stripped, current)
		} else {
			stripped = e.appendSegments(stripped, current.condition, []segment{{hasContent, current.content}, {hasContent.Not(), rest}})
		}
		if rest != "" {
			hasContent = e.Or(hasContent, current.condition)
		}
	}
	return stripped
}

func (e *evaluator) partitionSegments(d *encodedData, separator string) value {
	var head, tail []segment
	isFound := never
	for _, current := range d.segments {
		before, after, hasSeparator := strings.Cut(current.content, separator)
		head = append(head, segment{e.And(current.condition, isFound.Not()), before})
		tail = e.appendSegments(tail, current.condition, []segment{{isFound, current.content}, {isFound.Not(), after}})
		if hasSeparator {
			isFound = e.Or(isFound, current.condition)
		}
	}
	middle := e.selectValue(isFound, starlark.String(separator), starlark.String(""))
	before, after := &encodedData{segments: head}, &encodedData{segments: tail}
	if _, rest, isInPrefix := strings.Cut(d.prefix, separator); isInPrefix {
		after.operand, after.prefix, after.whitespace = d.operand, rest, d.whitespace
	} else if separator < " " { // json.encode escapes it.
		before.operand, before.prefix = d.operand, d.prefix
		before.whitespace, _, _ = strings.Cut(d.whitespace, separator)
	}
	return starlark.Tuple{e.newEncodedText(before), middle, e.newEncodedText(after)}
}

// splitSegments returns the list of the fields between separators, or nil if one may span two segments in the flow.
// keepsEmpty keeps the empty fields that a separator ends, and keepsEmptyLast the one at the end of the text.
func (e *evaluator) splitSegments(segments []segment, isSeparator func(rune) bool, keepsEmpty, keepsEmptyLast bool) value {
	var fields []guarded // They are in reverse order.
	// The conditions describe the text after the current segment: whether its first character belongs to a field, and whether
	// an empty field before it is kept.
	continuesField, endsEmptyField := never, newCondition(keepsEmptyLast)
	for _, current := range slices.Backward(segments) {
		parts, start := []string(nil), 0
		for offset, character := range current.content {
			if isSeparator(character) {
				parts, start = append(parts, current.content[start:offset]), offset+len(string(character))
			}
		}
		if parts = append(parts, current.content[start:]); start == len(current.content) {
			fields = append(fields, guarded{e.simplifyCondition(e.And(current.condition, endsEmptyField)), starlark.String("")})
		} else if !e.isExcludedInFull(e.And(current.condition, continuesField)) {
			return nil
		}
		for index, part := range slices.Backward(parts) {
			if part != "" || keepsEmpty && 0 < index && index < len(parts)-1 {
				fields = append(fields, guarded{current.condition, starlark.String(part)})
			}
		}
		selectCondition := func(isTrue bool, otherwise condition) condition {
			return e.Or(e.And(current.condition, newCondition(isTrue)), e.And(current.condition.Not(), otherwise))
		}
		continuesField, endsEmptyField = selectCondition(parts[0] != "", continuesField), selectCondition(parts[0] == "" && keepsEmpty, endsEmptyField)
	}
	fields = append(fields, guarded{e.simplifyCondition(endsEmptyField), starlark.String("")})
	return e.newList(reverseEntries(slices.DeleteFunc(fields, func(field guarded) bool { return field.condition == never })))
}
