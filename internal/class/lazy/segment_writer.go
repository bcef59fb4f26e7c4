package lazy

import (
	"slices"
	"sync"
)

// This file lays out the segments of an encoding. A position is computed from the structure of the value: the cases of a
// choice exclude each other, and the parts of an entry are present together. As independent segments, they would have
// one position per subset.

// storedValueWork is the work of keeping one value of a position. The default budget then covers about 500 MB of them.
const storedValueWork = 8

// A position with minimumSharedCount to maximumSharedCount values gets all integers of its range, if that adds at most one
// per addedValueDivisor values.
const minimumSharedCount, maximumSharedCount, addedValueDivisor = 512, 1 << 17, 4

// getSharedValues returns the integers below maximumSharedCount in ascending order. The list is read-only.
var getSharedValues = sync.OnceValue(func() []int64 {
	values := make([]int64, maximumSharedCount)
	for index := range values {
		values[index] = int64(index)
	}
	return values
})

// segmentWriter collects the segments of an encoding.
type segmentWriter struct {
	*evaluator
	encodedData
	// end is the position of the next segment, where the enclosing cases and entries are present.
	end number
	// conditions holds those of the entries and cases.
	conditions    map[condition]bool
	isUnsupported bool
}

// addSegment appends content. isPresent is the condition of the enclosing cases and entries.
func (w *segmentWriter) addSegment(isPresent condition, content string) {
	w.placeSegment(segment{isPresent, content}, w.end)
	w.end = w.end.addConstant(int64(len(content)))
}

func (w *segmentWriter) placeSegment(added segment, start number) {
	if w.chargeWork(conditionWork); !added.isEmpty() {
		w.segments, w.starts = append(w.segments, added), append(w.starts, start)
	}
}

// narrowCondition returns the conjunction of outer with the condition of an entry or a case.
func (w *segmentWriter) narrowCondition(outer, inner condition) condition {
	if inner != always && inner != never {
		w.conditions[min(inner, inner.Not())] = true
	}
	return w.And(outer, inner)
}

// writeOptional calls write with the conjunction of outer and inner, unless that is never.
func (w *segmentWriter) writeOptional(outer, inner condition, write func(condition)) {
	start, isPresent := w.end, w.narrowCondition(outer, inner)
	if isPresent == never {
		return
	}
	if write(isPresent); isPresent != outer {
		w.end = w.extendPosition(start, inner, w.end)
	}
}

// writeCases calls write for each of cases, which partition outer.
func (w *segmentWriter) writeCases(outer condition, cases []guarded, write func(condition, value)) {
	start := w.end
	var selectors []condition
	var ends []number
	for _, current := range cases {
		if isSelected := w.narrowCondition(outer, current.condition); isSelected != never {
			write(isSelected, current.value)
			selectors, ends, w.end = append(selectors, current.condition), append(ends, w.end), start
		}
	}
	if len(ends) > 0 {
		w.end = w.selectPosition(selectors, ends)
	}
}

// writeEntries calls writeEntry with the condition of each entry, and puts separator between the present ones.
// w.end counts each separator with the entry before it, so that an entry adds one length and not two.
func (w *segmentWriter) writeEntries(outer condition, entries []guarded, separator string, writeEntry func(condition, int)) {
	start, hasEntry, separatorLength := w.end, never, int64(len(separator))
	for index, entry := range entries {
		w.writeOptional(outer, entry.condition, func(isPresent condition) {
			w.placeSegment(segment{w.And(isPresent, hasEntry), separator}, w.end.addConstant(-separatorLength))
			writeEntry(isPresent, index)
			w.end, hasEntry = w.end.addConstant(separatorLength), w.Or(hasEntry, entry.condition)
		})
	}
	switch end := w.end.addConstant(-separatorLength); {
	case hasEntry == always || separator == "":
		w.end = end
	case start.isConstant():
		w.end = end.clampRange(start.minimum, max(start.minimum, end.maximum))
	default:
		larger := w.selectPosition([]condition{always, always}, []number{start, end})
		w.end = larger.clampRange(start.minimum, larger.maximum)
	}
}

// extendPosition returns end where isExtended holds, and otherwise start, which does not exceed end.
func (e *evaluator) extendPosition(start number, isExtended condition, end number) number {
	if isExtended == always {
		return end
	}
	return e.selectPosition([]condition{always, isExtended}, []number{start, end})
}

// selectPosition returns the largest of positions whose selector holds. The result can outlive the evaluator.
func (e *evaluator) selectPosition(selectors []condition, positions []number) number {
	if !slices.ContainsFunc(positions, func(other number) bool { return other != positions[0] }) {
		return positions[0]
	}
	values, offset := e.unitePositions(positions)
	symbolic := e.Symbolic
	return newNumber(values, func(index int) condition {
		alternatives := make([]condition, len(positions))
		for caseIndex, position := range positions {
			alternatives[caseIndex] = symbolic.And(selectors[caseIndex], position.testAtLeast(offset+values[index]))
		}
		return symbolic.Or(alternatives...)
	}).addConstant(offset)
}

// unitePositions returns a superset of the values of positions with the same bounds, each minus offset.
// The positions in a long encoding take nearly all integers of their ranges. They share one list, since one each needs quadratic memory.
func (e *evaluator) unitePositions(positions []number) (values []int64, offset int64) {
	minimum, maximum, largestCount := positions[0].minimum, positions[0].maximum, 0
	for _, position := range positions {
		minimum, maximum, largestCount = min(minimum, position.minimum), max(maximum, position.maximum), max(largestCount, position.countValues())
	}
	count := maximum - minimum + 1
	if largestCount >= minimumSharedCount && count <= int64(min(largestCount+largestCount/addedValueDivisor, maximumSharedCount)) {
		e.chargeWork(int(count)) // Each value may get a condition.
		return getSharedValues()[:count:count], minimum
	}
	for _, position := range positions {
		e.chargeWork(len(values) + storedValueWork*position.countValues())
		values = mergeValues(values, position.listValues())
	}
	return values, 0
}

// mergeValues is uniteValues for two ascending lists, in linear time.
func mergeValues(first, second []int64) []int64 {
	values, index := make([]int64, 0, max(len(first), len(second))), 0
	for _, added := range second {
		for ; index < len(first) && first[index] <= added; index++ {
			if first[index] < added {
				values = append(values, first[index])
			}
		}
		values = append(values, added)
	}
	return append(values, first[index:]...)
}

// concatenateStarts returns the starts of left+right if one of them is a stock string that is not empty, and otherwise nil.
// A stock string has one segment, and no starts.
func concatenateStarts(left, right *encodedData) (starts []number) {
	switch {
	case left.starts == nil && !left.segments[0].isEmpty():
		starts = []number{newConstant(0)}
		for _, start := range right.starts {
			starts = append(starts, start.addConstant(int64(len(left.segments[0].content))))
		}
	case right.starts == nil && !right.segments[0].isEmpty():
		starts = append(slices.Clip(left.starts), left.getLength().addConstant(int64(len(right.segments[0].content))))
	}
	return starts
}
