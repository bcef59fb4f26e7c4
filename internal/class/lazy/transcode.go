package lazy

import (
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// str replaces each byte that is not UTF-8 by three, so a character that a crash tears shifts all that follows. But a decoder
// starts anew at each valid character. A search for valid text thus finds the same occurrences in the encoded bytes.

// searchMethodNames are the methods that compare with their arguments, and return no position.
var searchMethodNames = []string{
	"count", "endswith", "lstrip", "partition", "removeprefix", "removesuffix", "rpartition", "rsplit", "rstrip", "split", "splitlines",
	"startswith", "strip",
}

// rangeMethodNames are the elements of searchMethodNames whose arguments after the first are indexes.
var rangeMethodNames = []string{"count", "endswith", "startswith"}

// isSearchable reports whether v is a stock argument that a replacement character cannot match.
func isSearchable(v value) bool {
	switch v := v.(type) {
	case starlark.String:
		return v != "" && !strings.ContainsRune(string(v), utf8.RuneError) // That also finds the invalid bytes.
	case starlark.Tuple:
		return !slices.ContainsFunc(v, func(element value) bool { return !isSearchable(element) })
	}
	return isStock(v)
}

// getEncodedString returns thunk.encoded, or nil if v is no thunk.
func getEncodedString(v value) *text {
	if delayed, isThunk := v.(*thunk); isThunk {
		return delayed.encoded
	}
	return nil
}

// callDecodedMethod calls a method of a result of str, without deciding the replacements if there may be many.
func (e *evaluator) callDecodedMethod(receiver *thunk, name string, positional []value, keywords []starlark.Tuple) value {
	hasIndexes := len(positional) > 1 && slices.Contains(rangeMethodNames, name)
	if t := getEncodedString(receiver); t != nil && len(keywords) == 0 && !hasIndexes && slices.Contains(searchMethodNames, name) &&
		isSearchable(starlark.Tuple(positional)) && (t.mayBeOverlong() || e.hasManyInvalidRanges(t)) {
		return e.decodeResult(e.callMethod(t, name, positional, nil))
	}
	return e.forkOnValue(receiver, func(decoded value) value { return e.callMethod(decoded, name, positional, keywords) })
}

// hasManyInvalidRanges reports whether the replacements in t have more combinations than eagerLimit.
func (e *evaluator) hasManyInvalidRanges(t *text) bool {
	for count := 1; count <= e.eagerLimit*e.eagerLimit; count *= 2 { // A torn character is two ranges.
		start, end := e.findInvalidRange(t)
		if start == end {
			return false
		}
		t = t.getSuffix(end)
	}
	return true
}

// decodeResult replaces the invalid bytes of the strings in the result of a method.
func (e *evaluator) decodeResult(v value) value {
	decodeAll := func(entries []guarded) []guarded {
		entries = slices.Clone(entries)
		for index, entry := range entries {
			entries[index].value = e.decodeResult(entry.value)
		}
		return entries
	}
	switch v := v.(type) {
	case starlark.String:
		return starlark.String([]rune(v))
	case *text:
		return e.newTranscodedThunk(v)
	case *thunk:
		if isListThunk(v) {
			return e.newListThunk(func() value { return e.decodeResult(v.compute()) })
		}
		return &thunk{sample: v.sample, compute: func() value { return e.decodeResult(v.compute()) }}
	case *choice:
		return e.mergeCases(decodeAll(v.cases))
	case *list: // The method has made it, so nothing else refers to it.
		v.entries, v.origin = decodeAll(v.entries), nil
		for index, complete := range v.completeValues {
			v.completeValues[index] = e.decodeResult(complete)
		}
	case starlark.Tuple:
		decoded := make(starlark.Tuple, len(v))
		for index, element := range v {
			decoded[index] = e.decodeResult(element)
		}
		return decoded
	}
	return v
}

// newTranscodedThunk returns t with each invalid byte replaced.
func (e *evaluator) newTranscodedThunk(t *text) *thunk {
	delayed := &thunk{sample: newString("", t.isBytes), testTruth: func() condition { return t.length.testAtLeast(1) }}
	delayed.compute = func() value { return e.enumerateCases(func() value { return e.replaceInvalidBytes(e.narrowText(t)) }) }
	if t.isBytes {
		return delayed
	}
	delayed.encoded = t
	delayed.mayEqual = func(content string) (condition, bool) {
		if content != "" && !isSearchable(starlark.String(content)) {
			return always, false
		}
		return e.testEqualTexts(t, newLiteral(content, false)), true
	}
	return delayed
}

// transcodeText returns bytes(t) if isBytes is set, and otherwise str(t). Both replace each byte that is not valid UTF-8.
func (e *evaluator) transcodeText(t *text, isBytes bool) value {
	if t.isBytes == isBytes {
		return t
	}
	converted := *t
	converted.isBytes = isBytes
	if e.isValidEncodedRange(t) {
		return &converted
	}
	if start, end := e.findInvalidRange(t); start == end {
		return &converted
	}
	return e.newTranscodedThunk(&converted)
}

// findInvalidRange returns the range that holds the invalid bytes of the first piece with a variant that
// is not valid UTF-8 by itself. It is empty if there is no such piece.
func (e *evaluator) findInvalidRange(t *text) (start, end int64) {
	for _, current := range e.listPieces(t) {
		start = current.getLength()
		e.chargeWork(int(start) * len(current.variants) / (4 * bytesPerWork))
		for _, content := range current.variants {
			if utf8.ValidString(content) {
				continue
			}
			for offset, character := range content {
				if character == utf8.RuneError {
					start, end = min(start, int64(offset)), max(end, int64(offset)+1)
				}
			}
		}
		if start < end {
			return current.position + start, current.position + end
		}
	}
	return 0, 0
}

// replaceInvalidBytes forks only on the bytes that may be invalid, such as a character on a sector boundary.
func (e *evaluator) replaceInvalidBytes(t *text) value {
	start, end := e.findInvalidRange(t)
	if start == end {
		return e.simplifyText(t)
	}
	// A decoder starts anew at each byte that is not a continuation byte.
	for start > 0 && e.testByte(t, start, utf8.RuneStart) != always {
		start--
	}
	for end < t.length.maximum && e.testByte(t, end, utf8.RuneStart) != always {
		end++
	}
	cutText := func(start, end int64) *text {
		return t.getSubtext(start, t.length.clampRange(0, end).addConstant(-start))
	}
	return e.forkOnStock(cutText(start, end), func(middle value) value {
		content, _, _ := asString(middle)
		if content == "" {
			return e.simplifyText(cutText(0, start))
		}
		head := appendText(t.getSubtext(0, newConstant(start)), newLiteral(string([]rune(content)), t.isBytes))
		return e.applyBinary(syntax.PLUS, head, e.replaceInvalidBytes(e.narrowText(t.getSuffix(end))))
	})
}
