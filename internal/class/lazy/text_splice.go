package lazy

import "strings"

// This file builds the content of a file from its writes. Each operation shares the cells that it does not change.

// zeroCellLength is the length of the cells of a hole.
const zeroCellLength = 1 << 16

var zeroVariants = []string{strings.Repeat("\x00", zeroCellLength)}

// newZeros returns length zero bytes.
func newZeros(length int64) *text {
	zeros := &text{isBytes: true, length: newConstant(length)}
	if length > 0 {
		only := &cell{variants: zeroVariants, conditions: alwaysList}
		zeros.spans = []span{{source: &source{cellLength: zeroCellLength, getCell: func(int64) *cell { return only }}, end: length}}
	}
	return zeros
}

// cutRange returns the bytes of t from start to end, whatever its length. Those beyond its largest length are zeros.
func cutRange(t *text, start, end int64) *text {
	stored := t.getSubtext(start, newConstant(max(0, end-start)))
	stored.isBytes, stored.terminator = true, ""
	if missing := end - start - stored.length.maximum; missing > 0 {
		return appendText(stored, newZeros(missing))
	}
	return stored
}

// addSpans puts part at position, which is the end of the spans of t. It leaves the length of t.
func (t *text) addSpans(part *text, position int64) {
	for _, added := range part.spans {
		t.spans = append(t.spans, span{added.source, added.offset, added.start + position, added.end + position})
	}
}

// spliceTexts returns first up to its length, and second from there on. second has a constant length, which first does not exceed.
func (e *evaluator) spliceTexts(first, second *text) *text {
	spliced, start := cutRange(first, 0, first.length.minimum), first.length.minimum
	for _, end := range first.length.listValues()[1:] {
		selected := selection{then: cutRange(first, start, end), otherwise: cutRange(second, start, end), test: first.length.testAtLeast(end)}
		spliced.addSpans(e.selectText(selected), start)
		start = end
	}
	spliced.length = newConstant(start)
	return appendText(spliced, cutRange(second, start, second.length.maximum))
}

// combineNumbers returns the number that is at least a value where combine of the same tests of a and b holds.
// It computes all its conditions at once, and so can outlive the evaluator.
func (e *evaluator) combineNumbers(a, b number, combine func(threshold int64, isA, isB condition) condition) number {
	candidates := uniteValues(a.listValues(), b.listValues())
	e.chargeWork(len(candidates))
	values, conditions := candidates[:1], []condition{always}
	for _, threshold := range candidates[1:] {
		switch isAtLeast := combine(threshold, a.testAtLeast(threshold), b.testAtLeast(threshold)); isAtLeast {
		case never:
		case conditions[len(conditions)-1]:
			values[len(values)-1] = threshold
		default:
			values, conditions = append(values, threshold), append(conditions, isAtLeast)
		}
	}
	return newNumber(values, func(index int) condition { return conditions[index] })
}

// selectNumber returns the number that is then where test holds, and otherwise elsewhere.
func (e *evaluator) selectNumber(test condition, then, otherwise number) number {
	return e.combineNumbers(then, otherwise, func(_ int64, isThen, isOtherwise condition) condition {
		switch isThen {
		case isOtherwise:
			return isThen
		case always:
			return e.Or(test, isOtherwise)
		}
		return e.Unite(e.And(test, isThen), e.And(test.Not(), isOtherwise))
	})
}

// clearTail returns the same file as content, with zeros beyond its length. A truncate leaves the old bytes there.
func (e *evaluator) clearTail(content *text) *text {
	cleared := e.spliceTexts(content, newZeros(content.length.maximum))
	cleared.length = content.length
	return cleared
}

// writeText returns the file content after a write of data, which is not empty, where isWritten holds. That is within the flow.
func (e *evaluator) writeText(content *text, isWritten condition, offset int64, data *text) *text {
	if appended := appendEncodedRange(content, offset, data); appended != nil && isWritten == always {
		return appended
	}
	hasHole := e.simplifyCondition(content.length.testAtLeast(offset)) != always
	if hasHole {
		content = e.clearTail(content)
	}
	end := offset + data.length.maximum
	added := data.getSubtext(0, e.selectNumber(isWritten, data.length, newConstant(0)))
	written := appendText(cutRange(content, 0, offset), e.spliceTexts(added, cutRange(content, offset, end)))
	written = appendText(written, cutRange(content, end, content.length.maximum))
	e.chargeWork(len(written.spans))
	writeEnd := e.selectNumber(isWritten, data.length.addConstant(offset), newConstant(0))
	written.length = e.combineNumbers(content.length, writeEnd, func(threshold int64, wasReached, isReached condition) condition {
		if threshold <= offset && !hasHole {
			return wasReached
		}
		return e.Or(wasReached, isReached)
	})
	return written.getSubtext(0, written.length)
}

// truncateText returns the file content after a truncate to size where isTruncated holds. That is within the flow.
func (e *evaluator) truncateText(content *text, isTruncated condition, size number) *text {
	var extensions []condition
	for _, threshold := range size.listValues() {
		extensions = append(extensions, e.And(size.testAtLeast(threshold), content.length.testAtLeast(threshold).Not()))
	}
	if e.simplifyCondition(e.Or(extensions...)) != never {
		content = e.clearTail(content)
	}
	// A restart usually truncates only if that changes the size. The condition then drops out.
	if isTruncated != always && e.isImpossible(e.And(isTruncated.Not(), e.testUnequalNumbers(size, content.length))) {
		isTruncated = always
	}
	length := e.selectNumber(isTruncated, size, content.length)
	truncated := cutRange(content, 0, length.maximum)
	truncated.length = length
	return truncated
}

func (e *evaluator) testUnequalNumbers(a, b number) condition {
	var differences []condition
	for _, threshold := range uniteValues(a.listValues(), b.listValues()) {
		isA, isB := a.testAtLeast(threshold), b.testAtLeast(threshold)
		differences = append(differences, e.And(isA, isB.Not()), e.And(isA.Not(), isB))
	}
	return e.Or(differences...)
}
