package lazy

import (
	"sort"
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

// findOccurrences returns the occurrences of substring in ascending order. With needsOnlyFirst, it may omit
// those that cannot be the first.
func (e *evaluator) findOccurrences(t *text, substring string, needsOnlyFirst bool) (occurrences []occurrence) {
	var positions []int64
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
	literal := newLiteral(substring, t.isBytes)
	for _, position := range uniteValues(positions) {
		if isThere := e.testSubstringAt(t, position, literal); isThere != never {
			occurrences = append(occurrences, occurrence{position, isThere})
		}
	}
	return occurrences
}

// testByte returns the condition that the byte at position is a member of a class, whatever the length of t.
func (e *evaluator) testByte(t *text, position int64, isMember func(byte) bool) condition {
	c, offset, _ := t.locateByte(position)
	c = e.projectCell(c, offset, offset+1)
	var groups [2][]condition
	for index, content := range c.variants {
		if isMember(content[0]) {
			groups[0] = append(groups[0], c.conditions[index])
		} else {
			groups[1] = append(groups[1], c.conditions[index])
		}
	}
	return e.uniteGroups(groups[:])[0]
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

func (e *evaluator) testAnyOccurrence(occurrences []occurrence) condition {
	conditions := make([]condition, len(occurrences))
	for index, current := range occurrences {
		conditions[index] = current.condition
	}
	return e.Unite(conditions...)
}

// listBounds returns the positions of occurrences and the values of fallback, in ascending order.
func listBounds(occurrences []occurrence, fallback number) []int64 {
	bounds := fallback.listValues()
	for _, current := range occurrences {
		bounds = append(bounds, current.position)
	}
	return uniteValues(bounds)
}

func countOccurrencesBefore(occurrences []occurrence, position int64) int {
	return sort.Search(len(occurrences), func(index int) bool { return occurrences[index].position >= position })
}

// findFirst returns the position of the first occurrence, or length where there is none. bounds includes
// the result of listBounds for the two.
func (e *evaluator) findFirst(occurrences []occurrence, length number, bounds []int64) number {
	areAbsent := []condition{always}
	return newNumber(bounds, func(index int) condition {
		count := countOccurrencesBefore(occurrences, bounds[index])
		for known := len(areAbsent) - 1; known < count; known++ {
			e.work += conditionWork
			areAbsent = append(areAbsent, e.And(areAbsent[known], occurrences[known].condition.Not()))
		}
		return e.And(areAbsent[count], length.testAtLeast(bounds[index]))
	})
}

// findLast returns the position of the last occurrence, or -1 where there is none.
func (e *evaluator) findLast(occurrences []occurrence) number {
	hasLater := []condition{never}
	return newNumber(listBounds(occurrences, newConstant(-1)), func(index int) condition {
		count := len(occurrences) - index + 1
		for known := len(hasLater) - 1; known < count; known++ {
			e.work += forkWork
			hasLater = append(hasLater, e.Unite(hasLater[known], occurrences[len(occurrences)-1-known].condition))
		}
		return hasLater[count]
	})
}

// forkOnSubstring calls onFound with the position of the first or last occurrence of substring, and onAbsent where there is none.
func (e *evaluator) forkOnSubstring(t *text, substring string, needsLast bool, onFound func(number) value, onAbsent func() value) value {
	occurrences := e.findOccurrences(t, substring, !needsLast)
	return e.forkOnCondition(e.testAnyOccurrence(occurrences), func() value {
		first, last := occurrences[0].position, newConstant(occurrences[len(occurrences)-1].position)
		if needsLast {
			return onFound(e.findLast(occurrences).clampRange(first, last.maximum))
		}
		return onFound(e.findFirst(occurrences, last, listBounds(occurrences, last)))
	}, onAbsent)
}
