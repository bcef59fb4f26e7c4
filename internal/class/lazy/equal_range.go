package lazy

import (
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// memoizedLength is the length from which the comparison of two ranges is memoized.
	memoizedLength = 1 << 13
	// A longer comparison than undividedLength is split at an aligned offset, so that overlapping ones share their conditions.
	undividedLength = 1 << 18
)

// sourceOffset is a byte of a source.
type sourceOffset struct {
	source *source
	offset int64
}

func (s sourceOffset) addOffset(distance int64) sourceOffset {
	return sourceOffset{s.source, s.offset + distance}
}

// getIdentity returns a comparable key for the bytes from s on. Each use of a stock string makes a new source, but has the same memory.
func (s sourceOffset) getIdentity() any {
	if s.source.literal != "" {
		return unsafe.StringData(s.source.literal[s.offset:])
	}
	return s
}

type comparisonKey struct {
	first, second any
	length        int64
}

// locateInSource returns the byte of t at position, and how many bytes from it on its span supplies.
func (t *text) locateInSource(position int64) (start sourceOffset, length int64) {
	current := t.spans[t.findSpan(position)]
	return sourceOffset{current.source, current.offset + position - current.start}, current.end - position
}

// testEqualRanges returns the condition that length bytes of a from startA equal those of b from startB, whatever their lengths.
func (e *evaluator) testEqualRanges(a *text, startA int64, b *text, startB, length int64) condition {
	var conjuncts []condition
	for done := int64(0); done < length; {
		first, firstLength := a.locateInSource(startA + done)
		second, secondLength := b.locateInSource(startB + done)
		if first.source.literal != "" {
			first, second = second, first
		}
		step := min(firstLength, secondLength, length-done)
		isEqual := e.testEqualSources(first, second, step)
		if isEqual == never || step == length {
			return isEqual
		}
		conjuncts, done = append(conjuncts, isEqual), done+step
	}
	return e.And(conjuncts...)
}

func (e *evaluator) testEqualSources(a, b sourceOffset, length int64) condition {
	if length < memoizedLength {
		return e.testEqualCells(a, b, length)
	}
	key := comparisonKey{a.getIdentity(), b.getIdentity(), length}
	isEqual, isKnown := e.comparisons[key]
	if e.chargeWork(4); isKnown {
		return isEqual
	}
	switch {
	case a == b:
		isEqual = always
	case a.source.selection != nil:
		isEqual = e.testEqualSelection(a.source.selection, a.offset, b, length)
	case b.source.selection != nil:
		isEqual = e.testEqualSelection(b.source.selection, b.offset, a, length)
	case length <= undividedLength:
		isEqual = e.testEqualCells(a, b, length)
	default:
		last := a.offset + length - 1
		headLength := last&^(1<<(bits.Len64(uint64(a.offset^last))-1)-1) - a.offset
		if isEqual = e.testEqualSources(a, b, headLength); isEqual != never {
			isEqual = e.And(isEqual, e.testEqualSources(a.addOffset(headLength), b.addOffset(headLength), length-headLength))
		}
	}
	// The key keeps the memory of a literal alive, and most mismatches are in the first cell.
	if isEqual != never || a.source.selection != nil || b.source.selection != nil {
		e.comparisons[key] = isEqual
	}
	return isEqual
}

func (e *evaluator) testEqualCells(a, b sourceOffset, length int64) condition {
	var conjuncts []condition
	for done := int64(0); done < length; {
		cellA, offsetA := a.source.locateByte(a.offset + done)
		cellB, offsetB := b.source.locateByte(b.offset + done)
		step := min(cellA.getLength()-offsetA, cellB.getLength()-offsetB, length-done)
		done += step
		if cellA == cellB && offsetA == offsetB {
			continue
		}
		cellA = e.projectCell(cellA, offsetA, offsetA+step)
		e.chargeWork(4 + len(cellA.variants)*len(cellB.variants)/4 + int(step)/(4*bytesPerWork))
		isEqual := never
		if len(cellB.variants) > 1 {
			isEqual = e.testEqualVariants(cellA, e.projectCell(cellB, offsetB, offsetB+step))
		} else if index := slices.Index(cellA.variants, cellB.variants[0][offsetB:offsetB+step]); index >= 0 {
			isEqual = cellA.conditions[index]
		}
		if isEqual == never {
			return never
		}
		conjuncts = append(conjuncts, isEqual)
	}
	return e.And(conjuncts...)
}

func (e *evaluator) testEqualVariants(a, b *cell) condition {
	var matches []condition
	for indexA, content := range a.variants {
		if indexB := slices.Index(b.variants, content); indexB >= 0 {
			matches = append(matches, e.And(a.conditions[indexA], b.conditions[indexB]))
		}
	}
	return e.Unite(matches...)
}
