package lazy

import (
	"math"
	"slices"

	"lakemoor.example/crashcut/sdk/task"
)

// selection is the content of a source that has the bytes of then where test holds, and elsewhere those of otherwise.
// It builds a cell only on demand. A comparison of a long range needs none, so its condition has test once, not in each sector.
type selection struct {
	then, otherwise *text
	test            condition
	// Where isTorn holds and test does not, sector i has the bytes of then if isKept[i] holds.
	isTorn     condition
	isKept     []condition
	sectorSize int64

	// builder is the evaluator of the cells, which a later task may read.
	builder *evaluator
	// cells holds each built cell by its start, and by the other offsets at which it was requested.
	cells map[int64]piece
}

// detachedSymbolic builds conditions for any later task, and so charges none.
type detachedSymbolic struct{ task.Symbolic }

func (detachedSymbolic) ChargeWork(int64) {}

// getDetached returns an evaluator that has no flow and no limit, and stays valid after e has ended.
func (e *evaluator) getDetached() *evaluator {
	if e.detached == nil {
		e.detached = e.newEvaluator(detachedSymbolic{e.Symbolic}, e.call, nil)
		e.detached.restart, e.detached.workLimit, e.detached.detached = e.restart, math.MaxInt64/2, e.detached
	}
	return e.detached
}

// selectText returns the text of s, whose then and otherwise have one constant length.
func (e *evaluator) selectText(s selection) *text {
	switch {
	case s.test == always || slices.Equal(s.then.spans, s.otherwise.spans):
		return s.then
	case s.test == never && s.isKept == nil:
		return s.otherwise
	}
	e.chargeWork(forkWork + len(s.isKept))
	s.builder, s.cells = e.getDetached(), map[int64]piece{}
	return &text{isBytes: true, spans: []span{{source: &source{selection: &s}, end: s.then.length.maximum}}, length: s.then.length}
}

// locatePiece returns the cell that holds the byte at offset.
func (s *selection) locatePiece(offset int64) piece {
	if known, isKnown := s.cells[offset]; isKnown {
		return known
	}
	e, start, end, test := s.builder, int64(0), s.then.length.maximum, s.test
	if s.isKept != nil {
		start = offset - offset%s.sectorSize
		end, test = start+s.sectorSize, e.Or(test, e.And(s.isTorn, s.isKept[offset/s.sectorSize]))
	}
	var operands [2]piece
	for index, t := range [...]*text{s.then, s.otherwise} {
		c, cellOffset, length := t.locateByte(offset)
		operands[index] = piece{c, offset - cellOffset}
		start, end = max(start, offset-cellOffset, t.spans[t.findSpan(offset)].start), min(end, offset+length)
	}
	if _, isKnown := s.cells[start]; !isKnown {
		project := func(p piece) *cell { return e.projectCell(p.cell, start-p.position, end-p.position) }
		s.cells[start] = piece{e.selectCell(test, project(operands[0]), project(operands[1])), start}
	}
	s.cells[offset] = s.cells[start]
	return s.cells[offset]
}

// selectCell returns the cell that is then where test holds, and otherwise elsewhere.
func (e *evaluator) selectCell(test condition, then, otherwise *cell) *cell {
	if then == otherwise {
		return then
	}
	variantCount := len(then.variants) + len(otherwise.variants)
	selected := &cell{variants: append(make([]string, 0, variantCount), otherwise.variants...), conditions: make([]condition, 0, variantCount)}
	for _, isSelected := range otherwise.conditions {
		selected.conditions = append(selected.conditions, e.And(test.Not(), isSelected))
	}
	for variant, content := range then.variants {
		index, isSelected := slices.Index(selected.variants, content), e.And(test, then.conditions[variant])
		switch {
		case index < 0:
			selected.variants, selected.conditions = append(selected.variants, content), append(selected.conditions, isSelected)
		case isSelected == test:
			selected.conditions[index] = e.Or(test, otherwise.conditions[index])
		default:
			selected.conditions[index] = e.Or(isSelected, selected.conditions[index])
		}
	}
	if len(selected.variants) == 1 {
		selected.conditions = alwaysList
	}
	return selected
}

// selectCondition returns the condition that is then where test holds, and otherwise elsewhere.
func (e *evaluator) selectCondition(test, then, otherwise condition) condition {
	switch {
	case then == otherwise:
		return then
	case then == always:
		return e.Or(test, otherwise)
	case otherwise == always:
		return e.Or(test.Not(), then)
	}
	return e.Or(e.And(test, then), e.And(test.Not(), otherwise))
}

// testEqualSelection returns the condition that length bytes of s from offset equal those from b on.
func (e *evaluator) testEqualSelection(s *selection, offset int64, b sourceOffset, length int64) condition {
	other := &text{spans: []span{{b.source, b.offset, offset, offset + length}}}
	compare := func(t *text, start, end int64) condition { return e.testEqualRanges(t, start, other, start, end-start) }
	test, then, otherwise := s.test, compare(s.then, offset, offset+length), compare(s.otherwise, offset, offset+length)
	if s.isKept == nil {
		return e.selectCondition(test, then, otherwise)
	}
	first, end := offset/s.sectorSize, (offset+length-1)/s.sectorSize+1
	compareSector := func(t *text, index int64) condition {
		return compare(t, max(offset, index*s.sectorSize), min(offset+length, (index+1)*s.sectorSize))
	}
	mayMatchSector := func(t *text) bool {
		index := first
		for index < end && compareSector(t, index) == never {
			index++
		}
		return index < end
	}
	// isMixture is the result where some sector is lost.
	isMixture, sectors := never, []condition(nil)
	switch {
	case then == never && otherwise == never && compareSector(s.then, first) == never && compareSector(s.otherwise, first) == never:
	case then == never && !mayMatchSector(s.then):
		isMixture = e.And(e.Or(s.isKept[first:end]...).Not(), otherwise)
	case otherwise != never || mayMatchSector(s.otherwise):
		for index := first; index < end && !slices.Contains(sectors[max(0, len(sectors)-1):], never); index++ {
			sectors = append(sectors, e.selectCondition(s.isKept[index], compareSector(s.then, index), compareSector(s.otherwise, index)))
		}
		isMixture = e.And(sectors...)
	}
	if then != never {
		test = e.Or(test, e.And(s.isTorn, e.And(s.isKept[first:end]...)))
	}
	return e.selectCondition(test, then, e.selectCondition(s.isTorn, isMixture, otherwise))
}
