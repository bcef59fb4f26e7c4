package lazy

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.starlark.net/starlark"
)

// splitCountLimit is the largest maxsplit for which split forks on the position of each separator.
const splitCountLimit = 16

func isASCII(content string) bool {
	const wordSize, highBits = 8, 0x8080808080808080
	for len(content) >= wordSize && binary.LittleEndian.Uint64([]byte(content[:wordSize]))&highBits == 0 {
		content = content[wordSize:]
	}
	return !strings.ContainsFunc(content, func(character rune) bool { return character >= utf8.RuneSelf })
}

// hasOnlyASCIISpaces reports whether no content of t has white space of several bytes.
func (e *evaluator) hasOnlyASCIISpaces(t *text) bool {
	if t.mayBeOverlong() && !slices.ContainsFunc([]string{"\xc2", "\xe1", "\xe2", "\xe3"}, func(firstByte string) bool {
		return len(e.listCandidates(t, firstByte, true)) > 0
	}) {
		return true
	}
	isAllASCII := true
	e.visitVariants(t, func(_ int64, content string) { isAllASCII = isAllASCII && isASCII(content) })
	for _, spaces := range unicode.White_Space.R16 {
		for space := spaces.Lo; space <= spaces.Hi && !isAllASCII; space += spaces.Stride {
			if space >= utf8.RuneSelf && len(e.findOccurrences(t, string(rune(space)), true)) > 0 {
				return false
			}
		}
	}
	return true
}

func isSpace(character byte) bool {
	return character < utf8.RuneSelf && unicode.IsSpace(rune(character))
}

// callTextMethod returns nil if the method has no lazy form for the arguments.
func (e *evaluator) callTextMethod(t *text, name string, arguments []value) value {
	switch {
	case name == "join" && len(arguments) == 1:
		return e.joinStrings(e.simplifyText(t), arguments[0])
	case name == "format":
		return nil
	case (name == "elems" || name == "elem_ords") && len(arguments) == 0:
		return &elementIterator{text: t, methodName: name}
	}
	for index, argument := range arguments {
		callAgain := func(selected value) value {
			return e.callMethod(e.simplifyText(t), name, replaceOperand(arguments, index, selected), nil)
		}
		if _, isNumber := argument.(*number); isNumber {
			return e.forkOnStock(argument, callAgain)
		} else if needsFork(argument) {
			return e.forkOnValue(argument, callAgain)
		}
	}
	if result := e.callEncodedMethod(t, name, arguments); result != nil {
		return result
	}
	if result := e.callWithoutOptions(t, name, arguments); result != nil {
		return result
	}
	if len(arguments) == 1 && (name == "startswith" || name == "endswith") {
		return e.testAffix(t, name == "endswith", arguments[0])
	}
	if len(arguments) == 2 && (name == "find" || name == "index") && len(t.spans) == 1 && t.terminator == "" && !e.hasFewContents(t) {
		substring, _ := arguments[0].(starlark.String)
		start, isIndex := asIndex(arguments[1])
		if isIndex && start > 0 && substring != "" && !strings.Contains(string(substring), "\x00") {
			return e.forkOnNextSubstring(t, string(substring), start, number.toValue, func() value { return e.reportAbsence(name) })
		}
	}
	if t.mayBeOverlong() && !e.hasFewContents(t) {
		if result := e.splitOffLastField(t, name, arguments); result != nil {
			return result
		}
		if result := e.splitOverlongLine(t, name, arguments); result != nil {
			return result
		}
		if t.length.minimum < t.overlongLength && strings.HasSuffix(name, "strip") {
			callAgain := func(t *text) value { return e.callMethod(e.simplifyText(t), name, arguments, nil) }
			return e.forkOnOverlong(t, callAgain, callAgain)
		}
	}
	if t = e.narrowText(t); e.hasFewContents(t) {
		return nil
	}
	if len(arguments) == 0 {
		return e.callNullaryMethod(t, name)
	}
	if name == "splitlines" && len(arguments) == 1 && arguments[0] == starlark.True {
		return e.splitText(t, "\n", true, 1)
	}
	substring, isString := arguments[0].(starlark.String)
	var integers []int64
	for _, argument := range arguments[1:] {
		integer, isIndex := asIndex(argument)
		integers, isString = append(integers, integer), isString && isIndex && integer >= 0
	}
	switch {
	case !isString || substring == "":
	case slices.Contains([]string{"find", "rfind", "index", "rindex"}, name) && len(integers) <= 2:
		bounds := slices.Concat(integers, []int64{0, math.MaxInt32}[len(integers):])
		return e.findSubstring(t, name, string(substring), bounds[0], bounds[1])
	case (name == "split" || name == "rsplit" && len(substring) == 1) && len(integers) == 1 && integers[0] <= splitCountLimit:
		return e.splitFewTimes(t, string(substring), name == "rsplit", integers[0], nil)
	case len(integers) == 0:
		return e.callSubstringMethod(t, name, string(substring))
	}
	return nil
}

// testAffix implements startswith and endswith.
func (e *evaluator) testAffix(t *text, isSuffix bool, argument value) value {
	alternatives, isTuple := argument.(starlark.Tuple)
	if !isTuple {
		alternatives = starlark.Tuple{argument}
	}
	var matches []condition
	for _, alternative := range alternatives {
		affix, isText := asText(alternative)
		if !isText || affix.isBytes || isSuffix && !affix.length.isConstant() {
			return nil
		}
		if !isSuffix {
			matches = append(matches, e.testPrefix(t, affix))
			continue
		}
		for _, length := range e.narrowNumber(t.length).listValues() {
			if isMatch := e.testSubstringAt(t, length-affix.length.maximum, affix); isMatch != never {
				matches = append(matches, e.And(isMatch, t.length.testAtLeast(length+1).Not()))
			}
		}
	}
	return newBoolean(e.Unite(matches...))
}

func (e *evaluator) callNullaryMethod(t *text, name string) value {
	switch {
	case name == "isdigit" || name == "isalpha" || name == "isalnum" || name == "isspace":
		// Most contents have the zeros of a lost write, and the others are few.
		if hasZero := e.simplifyCondition(e.testSubstring(t, "\x00")); hasZero != never {
			return newBoolean(e.testWhere(hasZero.Not(), func() condition {
				return e.getTruth(e.forkOnStock(t, func(stock value) value { return e.callMethod(stock, name, nil, nil) }))
			}))
		}
	case name == "splitlines":
		return e.splitText(t, "\n", true, 0)
	case strings.HasSuffix(name, "strip") && e.hasOnlyASCIISpaces(t):
		return e.stripText(t, name, isSpace)
	case strings.HasSuffix(name, "split") && e.hasOnlyASCIISpaces(t):
		return e.splitAtSpaces(t)
	}
	return nil
}

// splitAtSpaces implements split without a separator, for a text whose white space is ASCII.
func (e *evaluator) splitAtSpaces(t *text) value {
	return e.listFields(t, e.findWordStarts(t), e.findRunBounds(t, isSpace, false), t.terminator, 0)
}

// findWordStarts returns the start of each entry of splitAtSpaces.
func (e *evaluator) findWordStarts(t *text) []occurrence {
	starts := e.findRunBounds(t, func(character byte) bool { return !isSpace(character) }, false)
	for index, start := range starts {
		if start.position > 0 {
			starts[index].condition = e.And(start.condition, e.testByte(t, start.position-1, isSpace))
		}
	}
	return starts
}

func (e *evaluator) callSubstringMethod(t *text, name, substring string) value {
	width := int64(len(substring))
	switch name {
	case "strip", "lstrip", "rstrip":
		if isASCII(substring) {
			return e.stripText(t, name, newASCIIClass(substring))
		}
		if !strings.ContainsRune(substring, utf8.RuneError) { // That character also matches every invalid byte.
			return e.enumerateCases(func() value { return e.stripCharacters(t, name, substring) })
		}
	case "split", "rsplit": // Without a maxsplit, the stock rsplit also scans from the start.
		return e.splitText(t, substring, false, 0)
	case "count":
		if fields, isList := e.splitText(t, substring, false, 0).(*list); isList {
			return e.countEntries(fields.entries[1:]).toValue()
		}
	case "removeprefix", "removesuffix":
		start, end := width, int64(math.MaxInt32)
		if name == "removesuffix" {
			start, end = 0, -width
		}
		return e.forkOnCondition(e.getTruth(e.testAffix(t, name == "removesuffix", starlark.String(substring))),
			func() value { return e.sliceText(t, start, newConstant(end)) }, func() value { return t })
	case "partition", "rpartition":
		return e.forkOnSubstring(t, substring, name == "rpartition", func(position number) value {
			getTail := func(position int64) value { return e.simplifyText(t.getSuffix(position + width)) }
			if position = e.narrowNumber(position); position.countValues() > 2*e.eagerLimit {
				tail := &thunk{sample: starlark.String(""), compute: func() value { return e.forkOnNumber(position, getTail) }}
				return starlark.Tuple{t.getSubtext(0, position), starlark.String(substring), tail}
			}
			return e.forkOnNumber(position, func(position int64) value {
				return starlark.Tuple{e.simplifyText(t.getSubtext(0, newConstant(position))), starlark.String(substring), getTail(position)}
			})
		}, func() value {
			if name == "rpartition" {
				return starlark.Tuple{starlark.String(""), starlark.String(""), t}
			}
			return starlark.Tuple{t, starlark.String(""), starlark.String("")}
		})
	}
	return nil
}

// findSubstring implements find, rfind, index and rindex.
func (e *evaluator) findSubstring(t *text, name, substring string, start, end int64) value {
	searched := t.getSubtext(start, t.length.clampRange(0, end).addConstant(-start))
	return e.forkOnSubstring(searched, substring, name[0] == 'r', func(position number) value {
		return position.addConstant(start).toValue()
	}, func() value { return e.reportAbsence(name) })
}

// reportAbsence returns the result of a method of findSubstring that has found nothing.
func (e *evaluator) reportAbsence(name string) value {
	if strings.HasSuffix(name, "index") {
		return e.failFlow(name + ": substring not found")
	}
	return starlark.MakeInt(-1)
}

// splitFewTimes implements split and rsplit with a maxsplit. fields holds those that were split off so far.
func (e *evaluator) splitFewTimes(t *text, separator string, isFromEnd bool, remainingCount int64, fields []value) value {
	finishList := func() value {
		entries := listEntries(append(slices.Clip(fields), e.simplifyText(t)))
		if isFromEnd {
			slices.Reverse(entries)
		}
		return e.newList(entries)
	}
	if remainingCount == 0 {
		return finishList()
	}
	return e.forkOnSubstring(t, separator, isFromEnd, func(position number) value {
		return e.forkOnNumber(position, func(position int64) value {
			field, rest := t.getSubtext(0, newConstant(position)), t.getSuffix(position+int64(len(separator)))
			if isFromEnd {
				field, rest = rest, field
			}
			return e.splitFewTimes(rest, separator, isFromEnd, remainingCount-1, append(slices.Clip(fields), e.simplifyText(field)))
		})
	}, finishList)
}

// findSeparators returns the occurrences of separator that a scan from the start of t takes: none overlaps an earlier one.
func (e *evaluator) findSeparators(t *text, separator string) (taken []occurrence) {
	width, all := int64(len(separator)), e.findOccurrences(t, separator, false)
	// recent is the index in taken of the first occurrence that ends at the current position or later.
	recent, runLength := 0, int64(0)
	for index, current := range all {
		if runLength++; index == 0 || all[index-1] != (occurrence{current.position - 1, current.condition}) {
			runLength = 1
		}
		for recent < len(taken) && taken[recent].position+width < current.position {
			recent++
		}
		switch {
		case runLength == 1:
			for _, earlier := range taken[recent:] {
				if overlap := earlier.position + width - current.position; overlap > 0 && strings.HasSuffix(separator, separator[:overlap]) {
					e.chargeWork(conditionWork)
					current.condition = e.And(current.condition, earlier.condition.Not())
				}
			}
		// The separator is also one position earlier, as in a hole, so the scan takes this one only if it resumes here.
		case recent == len(taken) || taken[recent].position+width != current.position:
			continue
		case runLength > width:
			current.condition = taken[recent].condition
		default:
			e.chargeWork(conditionWork)
			current.condition = e.And(current.condition, taken[recent].condition)
		}
		if current.condition != never {
			taken = append(taken, current)
		}
	}
	return taken
}

// splitText returns the fields between separators, each with the first keptLength bytes of the separator
// after it.
func (e *evaluator) splitText(t *text, separator string, omitsEmptyLast bool, keptLength int64) value {
	firstByte, width, ends := separator[0], int64(len(separator)), e.findSeparators(t, separator)
	starts := []occurrence{{0, always}}
	for index, end := range ends {
		starts = append(starts, occurrence{end.position + width, end.condition})
		ends[index].position += keptLength
	}
	if omitsEmptyLast {
		for index, start := range starts {
			starts[index].condition = e.And(start.condition, t.length.testAtLeast(start.position+1))
		}
	}
	origin := &splitOrigin{t, separator, starts, ends, math.MaxInt32}
	// A field can end with a part of a longer separator, where the text ends inside that.
	if keptLength > 0 || width > 1 {
		separator = t.terminator
	}
	fields := e.listFields(t, starts, ends, separator, keptLength)
	if keptLength == 0 {
		fields.origin = origin
	}
	if width == 1 && !slices.ContainsFunc(starts[1:], func(next occurrence) bool { return t.mayLoseSeparator(next.position-1, firstByte) }) {
		e.markChain(fields, t, starts, ends, firstByte)
	}
	for index := 1; index < len(ends) && width == 1; index++ {
		if ends[index].condition != ends[index-1].condition {
			continue
		}
		start := starts[index].position
		if content := e.findOnlyContent(t, start, ends[index].position, start-1, firstByte); content != nil {
			fields.entries[index] = guarded{ends[index].condition, content}
		}
	}
	return fields
}

// listFields returns the list of the texts that run from each of starts to the next of ends, or to the end of t.
func (e *evaluator) listFields(t *text, starts, ends []occurrence, terminator string, minimumLength int64) *list {
	fields, indexedEnds := e.newList(), e.indexOccurrences(ends)
	bounds := indexedEnds.listBounds(t.length)
	for _, start := range starts {
		e.chargeWork(forkWork)
		end := indexedEnds.findFirst(start.position+minimumLength, t.length, bounds)
		field := t.getSubtext(start.position, end.addConstant(-start.position))
		field.terminator = terminator
		if next, _ := slices.BinarySearch(indexedEnds.positions, start.position+minimumLength); next < len(ends) {
			field.overlongLength = min(cmp.Or(field.overlongLength, magnitudeLimit), ends[next].position-start.position+1)
		}
		fields.entries = append(fields.entries, guarded{start.condition, field})
	}
	return fields
}

// newASCIIClass returns the test for the ASCII bytes of characters.
func newASCIIClass(characters string) func(byte) bool {
	return func(character byte) bool {
		return character < utf8.RuneSelf && strings.IndexByte(characters, character) >= 0
	}
}

// stripCharacters is stripText for any valid characters. It forks on each one of several bytes that it may remove.
func (e *evaluator) stripCharacters(t *text, name, characters string) value {
	callMethod := func(receiver value, name string) value {
		return e.forkOnValue(receiver, func(receiver value) value {
			return e.callMethod(receiver, name, []value{starlark.String(characters)}, nil)
		})
	}
	if name == "strip" {
		return callMethod(callMethod(t, "lstrip"), "rstrip")
	}
	var removeAny func(t *text, remaining string) value
	removeAny = func(t *text, remaining string) value {
		if remaining = strings.TrimLeftFunc(remaining, func(character rune) bool { return character < utf8.RuneSelf }); remaining == "" {
			return e.simplifyText(t)
		}
		_, width := utf8.DecodeRuneInString(remaining)
		start, end := int64(width), int64(math.MaxInt32)
		if name == "rstrip" {
			start, end = 0, -start
		}
		return e.forkOnCondition(e.getTruth(e.testAffix(t, name == "rstrip", starlark.String(remaining[:width]))),
			func() value { return callMethod(e.sliceText(t, start, newConstant(end)), name) },
			func() value { return removeAny(t, remaining[width:]) })
	}
	return e.forkOnValue(e.stripText(t, name, newASCIIClass(characters)), func(stripped value) value {
		rest, _ := asText(stripped)
		return removeAny(rest, characters)
	})
}

// stripText implements strip, lstrip and rstrip for a class of bytes.
func (e *evaluator) stripText(t *text, name string, isStripped func(byte) bool) value {
	isKept := func(character byte) bool { return !isStripped(character) }
	stripped := t
	if name != "lstrip" {
		stripped = t.getSubtext(0, e.findLastMember(t, isKept).addConstant(1))
	}
	if name == "rstrip" || t.length.maximum == 0 ||
		e.simplifyCondition(e.And(t.length.testAtLeast(1), e.testByte(t, 0, isStripped))) == never {
		return e.simplifyText(stripped)
	}
	starts, end := e.indexOccurrences(e.findRunBounds(t, isKept, false)), newConstant(t.length.maximum)
	return e.forkOnNumber(starts.findFirst(0, end, starts.listBounds(end)), func(start int64) value {
		return e.simplifyText(stripped.getSuffix(start))
	})
}
