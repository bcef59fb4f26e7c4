package lazy

import (
	"math/bits"
	"slices"
	"strings"
)

// occurrence is a position in a text, with the condition that something is there.
type occurrence struct {
	position  int64
	condition condition
}

// visitVariants calls visit with each variant of each piece of t, without what follows the terminator of t.
func (e *evaluator) visitVariants(t *text, visit func(position int64, content string)) {
	for current := range e.iteratePieces(t, 0, t.length.maximum) {
		for _, content := range current.variants {
			if t.terminator != "" {
				content, _, _ = strings.Cut(content, t.terminator)
			}
			e.chargeWork(1 + len(content)/(4*bytesPerWork))
			visit(current.position, content)
		}
	}
}

// scanKey identifies a search in the fields of one file.
type scanKey struct {
	source                *source
	substring, terminator string
	needsOnlyFirst        bool
}

// scanResult is the result of scanVariants for the bytes of a source from start to end, as offsets in the source.
type scanResult struct {
	start, end int64
	offsets    []int64
}

// listCandidates returns the ascending positions at which substring may occur. With needsOnlyFirst, it may omit those that
// cannot be the first. The fields of a file share the scan of all cells after their first.
func (e *evaluator) listCandidates(t *text, substring string, needsOnlyFirst bool) []int64 {
	if len(t.spans) != 1 || !t.mayBeOverlong() {
		return e.scanVariants(t, substring, needsOnlyFirst)
	}
	_, _, headLength := t.locateByte(0)
	key, offset := scanKey{t.spans[0].source, substring, t.terminator, needsOnlyFirst}, t.spans[0].offset
	scan := e.scans[key]
	if headLength < t.length.maximum && (offset+headLength < scan.start || offset+t.length.maximum > scan.end) {
		scan = scanResult{offset + headLength, offset + t.length.maximum, e.scanVariants(t.getSuffix(headLength), substring, needsOnlyFirst)}
		for index := range scan.offsets {
			scan.offsets[index] += scan.start
		}
		e.scans[key] = scan
	}
	positions := e.scanVariants(t.getSubtext(0, newConstant(headLength)), substring, needsOnlyFirst)
	first, _ := slices.BinarySearch(scan.offsets, offset+headLength)
	limit, _ := slices.BinarySearch(scan.offsets, offset+t.length.maximum)
	e.chargeWork((limit - first) / 8)
	for _, found := range scan.offsets[first:limit] {
		positions = append(positions, found-offset)
	}
	return positions
}

// scanVariants is listCandidates without sharing.
func (e *evaluator) scanVariants(t *text, substring string, needsOnlyFirst bool) (positions []int64) {
	e.visitVariants(t, func(position int64, content string) {
		for offset := 0; ; offset++ {
			distance := strings.Index(content[offset:], substring)
			if distance < 0 {
				break
			}
			e.chargeWork(2)
			offset += distance
			positions = append(positions, position+int64(offset))
			if needsOnlyFirst {
				return
			}
		}
		for offset := max(0, len(content)-len(substring)+1); offset < len(content); offset++ {
			if strings.HasPrefix(substring, content[offset:]) {
				positions = append(positions, position+int64(offset))
			}
		}
	})
	return uniteValues(positions)
}

// findOccurrences returns the occurrences of substring in ascending order. See listCandidates for needsOnlyFirst.
func (e *evaluator) findOccurrences(t *text, substring string, needsOnlyFirst bool) (occurrences []occurrence) {
	literal := newLiteral(substring, t.isBytes)
	for _, position := range e.listCandidates(t, substring, needsOnlyFirst) {
		if isThere := e.testSubstringAt(t, position, literal); isThere != never {
			occurrences = append(occurrences, occurrence{position, isThere})
		}
	}
	return occurrences
}

// testByte returns the condition that the byte at position is a member of a class, whatever the length of t.
func (e *evaluator) testByte(t *text, position int64, isMember func(byte) bool) condition {
	c, offset, _ := t.locateByte(position)
	var members, others []int
	for index, content := range c.variants {
		if isMember(content[offset]) {
			members = append(members, index)
		} else {
			others = append(others, index)
		}
	}
	return e.uniteVariants(c, [][]int{members, others})[0]
}

// findRunBounds returns occurrences of members of a class. They include the first byte of each maximal run
// of members or, with needsLast, the last.
func (e *evaluator) findRunBounds(t *text, isMember func(byte) bool, needsLast bool) (occurrences []occurrence) {
	var positions []int64
	neighborDistance := -1
	if needsLast {
		neighborDistance, positions = 1, t.length.clampRange(1, max(1, t.length.maximum)).addConstant(-1).listValues()
	}
	e.visitVariants(t, func(position int64, content string) {
		e.chargeWork(len(content) / 8)
		for offset := range len(content) {
			neighbor := offset + neighborDistance
			if isMember(content[offset]) && (neighbor < 0 || neighbor == len(content) || !isMember(content[neighbor])) {
				positions = append(positions, position+int64(offset))
			}
		}
	})
	for _, position := range uniteValues(positions) {
		if position >= t.length.maximum {
			break
		}
		if isThere := e.And(t.length.testAtLeast(position+1), e.testByte(t, position, isMember)); isThere != never {
			occurrences = append(occurrences, occurrence{position, isThere})
		}
	}
	return occurrences
}

// findLastMember returns the position of the last byte of t that is a member of a class, or -1 where there is none.
func (e *evaluator) findLastMember(t *text, isMember func(byte) bool) number {
	// Usually a byte that is a member in every variant lies just before each length, and no earlier one matters.
	const distanceLimit = 8
	var positions []int64
	var previous int64
	for _, length := range t.length.listValues() {
		e.chargeWork(4)
		for position := length - 1; position >= previous; position-- {
			if position < length-distanceLimit {
				return e.indexOccurrences(e.findRunBounds(t, isMember, true)).findLast()
			}
			positions = append(positions, position)
			c, offset, _ := t.locateByte(position)
			if !slices.ContainsFunc(c.variants, func(content string) bool { return !isMember(content[offset]) }) {
				break
			}
		}
		previous = length
	}
	slices.Sort(positions)
	return newNumber(append([]int64{-1}, positions...), func(index int) condition {
		var occurrences []condition
		for position, isThere := positions[index-1], never; position < t.length.maximum && isThere != always; position++ {
			e.chargeWork(conditionWork)
			isThere = e.testByte(t, position, isMember)
			occurrences = append(occurrences, e.And(t.length.testAtLeast(position+1), isThere))
		}
		return e.Or(occurrences...)
	})
}

// selectLast returns the last of the ascending positions that passes test, or else fallback. It tests none until that is observed.
func (e *evaluator) selectLast(fallback int64, positions []int64, test func(position int64) condition) number {
	var unions unionTree
	return newNumber(append([]int64{fallback}, positions...), func(index int) condition {
		if unions.nodes == nil {
			conditions := make([]condition, len(positions))
			for ordinal, position := range positions {
				conditions[ordinal] = test(position)
			}
			unions = e.newUnionTree(conditions)
		}
		return unions.uniteRange(index-1, len(positions))
	})
}

// unionTree is a segment tree over conditions, whose nodes the unions of all ranges share.
type unionTree struct {
	*evaluator
	conditions []condition
	nodes      map[[2]int]condition
}

func (e *evaluator) newUnionTree(conditions []condition) unionTree {
	return unionTree{e, conditions, map[[2]int]condition{}}
}

// getNode returns the union of length conditions from start. length is a power of two that divides start.
func (t unionTree) getNode(start, length int) condition {
	if length == 1 {
		return t.conditions[start]
	}
	union, isCached := t.nodes[[2]int{start, length}]
	if !isCached {
		t.work += forkWork
		union = t.Unite(t.getNode(start, length/2), t.getNode(start+length/2, length/2))
		t.nodes[[2]int{start, length}] = union
	}
	return union
}

// uniteRange returns the union of conditions[start:end].
func (t unionTree) uniteRange(start, end int) condition {
	var nodes []condition
	for start < end {
		length := 1 << min(bits.TrailingZeros(uint(start)), bits.Len(uint(end-start))-1)
		nodes, start = append(nodes, t.getNode(start, length)), start+length
	}
	return t.Or(nodes...)
}

// occurrenceList is occurrences in ascending order.
type occurrenceList struct {
	positions []int64
	unionTree
}

func (e *evaluator) indexOccurrences(occurrences []occurrence) occurrenceList {
	positions, conditions := make([]int64, len(occurrences)), make([]condition, len(occurrences))
	for index, current := range occurrences {
		positions[index], conditions[index] = current.position, current.condition
	}
	return occurrenceList{positions, e.newUnionTree(conditions)}
}

// testRange returns the condition that there is an occurrence at a position from start to end.
func (l occurrenceList) testRange(start, end int64) condition {
	first, _ := slices.BinarySearch(l.positions, start)
	limit, _ := slices.BinarySearch(l.positions, end)
	return l.uniteRange(first, limit)
}

func (l occurrenceList) testAny() condition { return l.uniteRange(0, len(l.positions)) }

// listBounds returns the positions and the values of length, in ascending order.
func (l occurrenceList) listBounds(length number) []int64 {
	return uniteValues(l.positions, length.listValues())
}

// findFirst returns the position of the first occurrence from start on, or length where there is none. bounds
// is the result of listBounds.
func (l occurrenceList) findFirst(start int64, length number, bounds []int64) number {
	return newNumber(bounds, func(index int) condition {
		return l.And(l.testRange(start, bounds[index]).Not(), length.testAtLeast(bounds[index]))
	})
}

// findLast returns the position of the last occurrence, or -1 where there is none.
func (l occurrenceList) findLast() number {
	return newNumber(l.listBounds(newConstant(-1)), func(index int) condition { return l.uniteRange(index-1, len(l.positions)) })
}

// searchKey identifies a search in a text with one span.
type searchKey struct {
	span      span
	length    number
	substring string
}

// forkOnNextSubstring is forkOnSubstring for the first occurrence from start on. The calls of a loop over t share one search.
func (e *evaluator) forkOnNextSubstring(t *text, substring string, start int64, onFound func(number) value, onAbsent func() value) value {
	key := searchKey{t.spans[0], t.length, substring}
	occurrences, isKnown := e.searches[key]
	if !isKnown {
		occurrences = e.indexOccurrences(e.findOccurrences(t, substring, false))
		e.searches[key] = occurrences
	}
	return e.forkOnCondition(occurrences.testRange(start, t.length.maximum), func() value {
		first, _ := slices.BinarySearch(occurrences.positions, start)
		positions := occurrences.positions[first:]
		return onFound(occurrences.findFirst(start, newConstant(positions[len(positions)-1]), positions))
	}, onAbsent)
}

// narrowSearch returns a prefix of t that has the first occurrence of substring in the flow, if there is one.
func (e *evaluator) narrowSearch(t *text, substring string) *text {
	hasOccurrence := func(prefix *text) condition {
		return e.indexOccurrences(e.findOccurrences(prefix, substring, true)).testAny()
	}
	if t.mayBeOverlong() && e.simplifyCondition(hasOccurrence(t.getRegularPrefix())) == always {
		return t.getRegularPrefix()
	}
	if !t.mayBeOverlong() {
		t = e.narrowText(t)
	}
	// A text that has passed the position of its separator usually has the zeros of a lost write there.
	if length := max(t.overlongLength, t.length.minimum+1); substring == "\x00" && length < t.length.maximum {
		prefix := t.getSubtext(0, t.length.clampRange(0, length))
		if e.simplifyCondition(e.And(t.length.testAtLeast(length), hasOccurrence(prefix).Not())) == never {
			return prefix
		}
	}
	if t.mayBeOverlong() {
		return e.narrowText(t)
	}
	return t
}

// testSubstring returns the condition, in the flow, that t contains substring, which is not empty.
func (e *evaluator) testSubstring(t *text, substring string) condition {
	return e.indexOccurrences(e.findOccurrences(e.narrowSearch(t, substring), substring, true)).testAny()
}

// testSubstringOf returns the condition that content contains t. It extends only the prefixes of t that content contains.
func (e *evaluator) testSubstringOf(t *text, content string) condition {
	prefixes, conditions := []string{""}, alwaysList
	var matches []condition
	for _, current := range e.listPieces(t) {
		matches = append(matches, e.And(e.Or(conditions...), t.length.testAtLeast(current.position+1).Not()))
		var extended cell
		for index, prefix := range prefixes {
			for variant, suffix := range current.variants {
				if e.chargeWork(conditionWork + len(content)/bytesPerWork); strings.Contains(content, prefix+suffix) {
					extended.variants = append(extended.variants, prefix+suffix)
					extended.conditions = append(extended.conditions, e.And(conditions[index], current.conditions[variant]))
				}
			}
		}
		prefixes, conditions = extended.variants, extended.conditions
	}
	return e.Or(append(matches, conditions...)...)
}

// forkOnSubstring calls onFound with the position of the first or last occurrence of substring, and onAbsent where there is none.
func (e *evaluator) forkOnSubstring(t *text, substring string, needsLast bool, onFound func(number) value, onAbsent func() value) value {
	if !needsLast {
		t = e.narrowSearch(t, substring)
	}
	occurrences := e.indexOccurrences(e.findOccurrences(t, substring, !needsLast))
	return e.forkOnCondition(occurrences.testAny(), func() value {
		first, last := occurrences.positions[0], newConstant(slices.Max(occurrences.positions))
		if needsLast {
			return onFound(occurrences.findLast().clampRange(first, last.maximum))
		}
		return onFound(occurrences.findFirst(0, last, occurrences.positions))
	}, onAbsent)
}
