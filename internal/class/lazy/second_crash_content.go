package lazy

import (
	"slices"
	"sync"

	"lakemoor.example/crashcut/sdk/fsview"
)

// This file builds the content of a file after a second crash. Three things persist independently:
//
//   - the size, which is the one after some edit;
//   - each sector, which holds what it held after some edit, or without trace.Guarantees.OrdersSector any subset of the edits;
//   - the length of the data that a server stores in a sector. If an extension is lost, or a truncate survives, the rest
//     of the sector reads as zeros whatever it holds.

// getSectorRange returns the indexes of the first sector that l may change, and of the one after the last.
func (l loggedEdit) getSectorRange(sectorSize int64) (first, end int64) {
	start, last := l.start.minimum, l.end.maximum
	if l.isTruncate {
		last = max(l.oldLength.maximum, start)
	}
	return start / sectorSize, (last + sectorSize - 1) / sectorSize
}

func hasEncodedEdit(edits []loggedEdit) bool {
	return slices.ContainsFunc(edits, func(logged loggedEdit) bool { return logged.isEncoded })
}

// fillsFirstSector reports whether edits are those of one write to the first sector of a file that has never had data.
func (e *evaluator) fillsFirstSector(file fsview.Node, initial *text, edits []loggedEdit) bool {
	crash := e.restart.Crash
	return initial.length.maximum == 0 && len(crash.ListWrittenEnds(file)) == 0 && !slices.ContainsFunc(edits, func(logged loggedEdit) bool {
		return logged.data.CallIndex != edits[0].data.CallIndex || logged.end.maximum > crash.GetSectorSize()
	})
}

// crashFirstSector returns the condition that the file lacks the result of edits, which satisfy fillsFirstSector, and its content there.
func (e *evaluator) crashFirstSector(edits []loggedEdit) (zeros *text, isLost condition) {
	var losses []condition
	for _, logged := range edits {
		losses = append(losses, e.And(logged.data.Selector, logged.data.IsDurable.Not(), e.And(logged.data.IsExecuted, e.testKeptSector(logged, 0)).Not()))
		for _, size := range logged.sizes {
			losses = append(losses, e.And(size.Selector, size.IsPersisted.Not()))
		}
	}
	length := e.crashLength(newConstant(0), edits)
	return newZeros(length.maximum).getSubtext(0, length), e.Or(losses...)
}

// crashLength returns what a crash leaves of the size of a file after edits, given the one before them.
func (e *evaluator) crashLength(length number, edits []loggedEdit) number {
	for _, logged := range edits {
		for _, size := range logged.sizes {
			length = e.selectNumber(e.And(size.Selector, size.IsPersisted), size.length, length)
		}
	}
	return length
}

// testKeptSector returns the condition that logged, once executed, survives without a sync in the sector with index.
// It must receive the sectors of a truncate in ascending order.
func (e *evaluator) testKeptSector(logged loggedEdit, index int64) condition {
	crash := e.restart.Crash
	first, _ := logged.getSectorRange(crash.GetSectorSize())
	isKept := crash.TestLoss(logged.data, index-first).Not()
	if logged.isTruncate {
		if crash.FollowsPreviousSector(logged.data.Object, logged.start.maximum, index*crash.GetSectorSize()) {
			isKept = e.And(isKept, logged.isKept[index-1])
		}
		logged.isKept[index] = isKept
	}
	return isKept
}

// deferTornContent is buildTornContent on demand, in an evaluator without a flow. The bytes of an encodedData are costly, and
// few programs read a torn one.
func (e *evaluator) deferTornContent(file fsview.Node, initial *text, edits []loggedEdit) *text {
	detached := e.getDetached()
	getTorn, lengths := sync.OnceValue(func() *text { return detached.buildTornContent(file, initial, edits) }), initial.length.listValues()
	for _, logged := range edits {
		for _, size := range logged.sizes {
			lengths = uniteValues(lengths, size.length.listValues())
		}
	}
	length := newNumber(lengths, func(index int) condition { return getTorn().length.testAtLeast(lengths[index]) })
	getCell := func(position int64) *cell {
		c, offset, _ := cutRange(getTorn(), position, position+1).locateByte(0)
		return detached.projectCell(c, offset, offset+1)
	}
	return &text{isBytes: true, spans: []span{{source: &source{cellLength: 1, getCell: getCell, hasDependentCells: true}, end: length.maximum}}, length: length}
}

// buildTornContent returns what a crash leaves of a file with the content initial, after edits.
func (e *evaluator) buildTornContent(file fsview.Node, initial *text, edits []loggedEdit) *text {
	sectorSize, length := e.restart.Crash.GetSectorSize(), e.crashLength(initial.length, edits)
	// The sectors between two bounds have the same edits. One in which the stored data may end lies between bounds of its own.
	writtenEnds := e.restart.Crash.ListWrittenEnds(file)
	bounds, ends := []int64{0}, append([]int64{length.maximum}, writtenEnds...)
	for _, logged := range edits {
		first, end := logged.getSectorRange(sectorSize)
		bounds, ends = append(bounds, first, end), append(ends, logged.end.listValues()...)
	}
	for _, end := range ends {
		bounds = append(bounds, end/sectorSize, (end+sectorSize-1)/sectorSize)
	}
	bounds = uniteValues(bounds)
	rangeEdits := make([][]loggedEdit, len(bounds))
	for _, logged := range edits {
		first, end := logged.getSectorRange(sectorSize)
		e.workLimit += workPerVariant * (end - first)
		for index, _ := slices.BinarySearch(bounds, first); bounds[index] < end; index++ {
			rangeEdits[index] = append(rangeEdits[index], logged)
		}
	}
	crashed := &text{isBytes: true, length: newConstant(bounds[len(bounds)-1] * sectorSize)}
	for index, first := range bounds[:len(bounds)-1] {
		content := cutRange(initial, first*sectorSize, bounds[index+1]*sectorSize)
		if rangeEdits[index] != nil {
			content = e.crashSectors(first*sectorSize, content, rangeEdits[index], writtenEnds)
		}
		crashed.addSpans(content, first*sectorSize)
	}
	return crashed.getSubtext(0, length)
}

// readSector returns size bytes of a file from start, with zeros beyond its length.
func (e *evaluator) readSector(content *text, start, size int64) *text {
	return e.spliceTexts(content.getSubtext(start, content.length.addConstant(-start).clampRange(0, size)), newZeros(size))
}

// cutWhere returns t, which has a constant length, cut to length where isCut holds.
func cutWhere(isCut condition, t *text, length int64) *text {
	if isCut == never {
		return t
	}
	return t.getSubtext(0, newNumber([]int64{length, t.length.maximum}, func(int) condition { return isCut.Not() }))
}

// crashSectors is buildTornContent for the sectors of initial, which lie at start. Each of edits may change each of them.
func (e *evaluator) crashSectors(start int64, initial *text, edits []loggedEdit, writtenEnds []int64) *text {
	crash, size, sector := e.restart.Crash, initial.length.maximum, initial
	snapshots := make([]*text, len(edits))
	// The edits of one call exclude each other, so each tears the content from before that call.
	earlier := initial
	for index, logged := range edits {
		isAlternative := index > 0 && logged.data.CallIndex == edits[index-1].data.CallIndex
		if !isAlternative {
			earlier = sector
		}
		snapshots[index] = e.readSector(logged.snapshot, start, size)
		changed := snapshots[index]
		if !crash.OrdersSector() { // The edit may persist without the earlier ones.
			cutAt := func(t *text, end number) *text { return t.getSubtext(0, end.addConstant(-start)) }
			if !logged.isTruncate {
				changed = e.spliceTexts(cutAt(changed, logged.end), earlier)
			}
			changed = e.spliceTexts(cutAt(earlier, logged.start), changed)
		}
		torn := selection{then: changed, otherwise: earlier, sectorSize: crash.GetSectorSize()}
		torn.test, torn.isTorn = e.And(logged.data.Selector, logged.data.IsDurable), e.And(logged.data.Selector, logged.data.IsExecuted)
		for offset := start; offset < start+size; offset += torn.sectorSize {
			torn.isKept = append(torn.isKept, e.testKeptSector(logged, offset/torn.sectorSize))
		}
		if isAlternative {
			torn = selection{then: e.selectText(torn), otherwise: sector, test: logged.data.Selector}
		}
		sector = e.selectText(torn)
	}
	isOutside := func(offset int64) bool { return offset <= start || offset >= start+size }
	first, _ := slices.BinarySearch(writtenEnds, start+1)
	last, _ := slices.BinarySearch(writtenEnds, start+size)
	initialEnds := writtenEnds[first:last]
	ends := initialEnds
	for _, logged := range edits {
		ends = uniteValues(ends, slices.DeleteFunc(logged.end.clampRange(start, start+size).listValues(), isOutside))
	}
	for _, end := range ends {
		hasZeroTail := func(content *text) condition {
			return e.testEqualRanges(content, end-start, newZeros(size), 0, start+size-end)
		}
		// mayEnd is the condition that the stored data has ended there since the last durable write beyond it.
		mayEnd, isVisible := never, false
		if slices.Contains(initialEnds, end) {
			mayEnd = hasZeroTail(initial)
		}
		// A cut that leaves the sector of a snapshot adds no state.
		hasLaterWriteBelow, hasLaterChangeAbove, hasTruncate, exposingEdit := false, false, false, edits[0]
		// The unsynced changes of a killed job are earlier edits too.
		followsKill := crash.GetVisibleFiles() != nil
		if followsKill {
			hasLaterChangeAbove = mayEnd != never && end < writtenEnds[len(writtenEnds)-1]
			_, hasTruncate = crash.FindUncutNode(edits[0].data.Object)
		}
		for index, logged := range edits {
			isAbove := logged.end.maximum > end
			if mayEnd != never {
				hasLaterWriteBelow, hasLaterChangeAbove = hasLaterWriteBelow || logged.start.minimum < end, hasLaterChangeAbove || isAbove
				if !logged.isTruncate {
					isExtension := e.And(logged.end.testAtLeast(end+1), logged.start.testAtLeast(start+size).Not())
					mayEnd = e.And(mayEnd, e.And(logged.data.Selector, logged.data.IsDurable, isExtension).Not())
				}
			}
			if isEnd := e.testEqualNumber(logged.end, end); isEnd != never {
				mayEnd = e.Or(mayEnd, e.And(logged.data.Selector, logged.data.IsExecuted, isEnd, hasZeroTail(snapshots[index])))
				if logged.isTruncate || hasTruncate { // The sector may still hold what the truncate has removed.
					hasLaterWriteBelow, hasLaterChangeAbove = hasLaterWriteBelow || index > 0 || followsKill, true
				}
			}
			hasTruncate = hasTruncate || logged.isTruncate
			if !isVisible && hasLaterWriteBelow && hasLaterChangeAbove {
				isVisible, exposingEdit = true, logged
			}
		}
		if isVisible {
			sector = e.spliceTexts(cutWhere(e.And(mayEnd, crash.TestLoss(exposingEdit.data, -end)), sector, end-start), newZeros(size))
		}
	}
	return sector
}
