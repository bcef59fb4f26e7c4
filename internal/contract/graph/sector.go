package graph

import (
	"bytes"
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	rules "lakemoor.example/crashcut/internal/contract/change"
)

// extent is a Data change: to the bytes from start to before end. data is nil if a truncate makes them zeros.
type extent struct {
	*change
	start, end int64
	data       []byte
	// later has the first extents that follow this one. A crash that holds one of them holds this one too.
	later []*extent

	visibility    guard.Guard
	hasVisibility bool
}

// sector holds the changes to one sector. Its content is that of its visible extents, applied in their order.
type sector struct {
	extents []*extent
	// firstExtent is the storage of extents while there is only one.
	firstExtent [1]*extent
	tails       []*tail
	// isOrdered is trace.Guarantees.OrdersSector.
	isOrdered bool
	// writtenEnd is the end of the bytes that are written and not truncated, and peakEnd its maximum so far.
	writtenEnd, peakEnd int64
	lastTruncate        *call
	// isShared means that several ranks have an extent, and hasConflict that two overlap without an order.
	isShared, hasConflict bool
	// testsTruncateOrder makes VerifyGuarantees read the sector.
	testsTruncateOrder bool
	parts              map[[2]int64]*sectorPart
}

// attempt is one application of a call to the data of its file.
type attempt struct {
	*call
	time int32
	// isRepeated marks an attempt of a write that a truncate has overlapped.
	isRepeated bool
	// piece, unless nil, restricts the attempt to the data of one disk write, whose event is time.
	piece *DiskWrite
}

// listAttempts returns the attempts of f.calls in their recorded order.
func (h *history) listAttempts(f *file) (attempts []attempt) {
	// writes[i] has the attempts that precede truncates[i].
	writes, truncates := [][]attempt{nil}, []*call{}
	for _, c := range f.calls {
		if c.isTruncate() {
			writes, truncates = append(writes, nil), append(truncates, c)
			continue
		}
		first, last, sent := len(truncates), len(truncates), c.getSender()
		for first > 0 && sent.writeTimes != nil && sent.firstDataTime < truncates[first-1].effectTime {
			first--
		}
		for index := first; first < last && index <= last; index++ {
			writes[index] = append(writes[index], attempt{call: c, time: sent.firstDataTime, isRepeated: true})
		}
		writes[last] = append(writes[last], attempt{call: c, time: min(sent.dataTime, sent.effectTime)})
	}
	for index, unsorted := range writes {
		slices.SortStableFunc(unsorted, compareAttempts)
		if attempts = append(attempts, h.splitRacingWrites(unsorted)...); index < len(truncates) {
			attempts = append(attempts, attempt{call: truncates[index]})
		}
	}
	return attempts
}

func compareAttempts(a, b attempt) int {
	return cmp.Or(cmp.Compare(a.phase, b.phase), cmp.Compare(a.time, b.time))
}

// maximumPresizedCount bounds the unused capacity of file.sectors where writes overwrite each other.
const maximumPresizedCount = 1 << 12

// addSectors sets f.sectors and f.pieceSize.
func (f *file) addSectors(attempts []attempt, sectorSize int64) {
	sectorCount := int64(0)
	for _, a := range attempts {
		sectorCount += int64(len(a.Data)) / sectorSize
	}
	f.sectors = make(map[int64]*sector, min(sectorCount, maximumPresizedCount))
	size, splitCalls := int64(0), map[*call]bool{}
	for _, a := range attempts {
		if a.piece != nil {
			f.addPiece(a, sectorSize)
			size, splitCalls[a.call] = max(size, a.getEnd()), true
			continue
		}
		others := a.changes
		if a.changes = nil; a.isTruncate() {
			f.addTruncate(a.call, min(a.Offset, size), sectorSize)
			size = a.Offset
		} else if f.addWrite(a.call, a.isRepeated, sectorSize); !a.isRepeated {
			size = max(size, a.getEnd())
		}
		a.changes = append(a.changes, others...)
	}
	for c := range splitCalls {
		c.sortChanges()
	}
	for _, index := range f.listSectors(func(_ int64, s *sector) bool { return len(s.extents) > 1 }) {
		f.sectors[index].addTails(sectorSize)
	}
	f.pieceSize = f.selectPieceSize(sectorSize)
}

// listSectors returns the sorted indexes of the selected sectors.
func (f *file) listSectors(isSelected func(index int64, s *sector) bool) (indexes []int64) {
	for index, s := range f.sectors {
		if isSelected(index, s) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// testedTruncateLength is the number of removed bytes of each truncate on which trace.Guarantees.OrdersTruncate is tested.
const testedTruncateLength = 64 << 10

// addTruncate zeroes the written bytes from offset on, unless a truncate that precedes c has.
func (f *file) addTruncate(c *call, offset, sectorSize int64) {
	if offset%sectorSize != 0 && offset < f.peakEnd { // A hole before written bytes counts towards a sector's length.
		f.extendSector(offset+1, sectorSize)
	}
	for _, index := range f.listSectors(func(index int64, s *sector) bool {
		start := max(offset, index*sectorSize)
		return s.writtenEnd > start || s.peakEnd > start && !s.lastTruncate.precedesCall(c)
	}) {
		s, start := f.sectors[index], max(offset, index*sectorSize)
		s.appendExtents(c, start, (index+1)*sectorSize, false)
		s.writtenEnd, s.lastTruncate = min(s.writtenEnd, start), c
		if previous := f.sectors[index-1]; previous != nil && previous.lastTruncate == c && f.truncateOrder.FollowsPreviousSector(c.Offset, start) {
			cleared := previous.extents[len(previous.extents)-1]
			cleared.later = append(cleared.later, s.extents[len(s.extents)-1])
			if start < c.Offset+testedTruncateLength {
				s.testsTruncateOrder, previous.testsTruncateOrder = true, true
			}
		}
	}
}

// extendSector returns the sector of the byte before end, which is then written.
func (f *file) extendSector(end, sectorSize int64) *sector {
	s := f.sectors[(end-1)/sectorSize]
	if s == nil {
		s = &sector{isOrdered: f.ordersSectors}
		s.extents = s.firstExtent[:0]
		f.sectors[(end-1)/sectorSize] = s
	}
	s.writtenEnd, s.peakEnd, f.peakEnd = max(s.writtenEnd, end), max(s.peakEnd, end), max(f.peakEnd, end)
	return s
}

func (f *file) addWrite(c *call, isRepeated bool, sectorSize int64) {
	c.changes = slices.Grow(c.changes, len(c.Data)/int(sectorSize))
	for start, end := range rules.SplitSectors(c.Offset, c.getEnd(), sectorSize) {
		s := f.extendSector(end, sectorSize)
		var inverted []*extent
		for _, other := range slices.Backward(s.extents) {
			if other.data == nil || other.call.getSender().dataTime <= c.Begin {
				break
			}
			if other.differsFrom(c) && c.getSender().mayWriteFirst(other.call.getSender()) {
				inverted = append(inverted, other)
			}
		}
		bounds := listBounds(inverted, start, end)
		firstIndex, _ := slices.BinarySearch(c.writeBounds, start)
		if endIndex, _ := slices.BinarySearch(c.writeBounds, end); firstIndex < endIndex {
			bounds = slices.Compact(slices.Sorted(slices.Values(append(bounds, c.writeBounds[firstIndex:endIndex]...))))
		}
		for index, first := range bounds[:len(bounds)-1] {
			isOptional := slices.ContainsFunc(inverted, func(e *extent) bool { return e.start <= first && first < e.end })
			s.appendExtents(c, first, bounds[index+1], isOptional || isRepeated)
		}
	}
}

// differsFrom reports whether the write e and the write c give a byte different values.
func (e *extent) differsFrom(c *call) bool {
	start, end := max(e.start, c.Offset), min(e.end, c.getEnd())
	return start < end && !bytes.Equal(e.data[start-e.start:end-e.start], c.Data[start-c.Offset:end-c.Offset])
}

// mayWriteFirst reports whether a server has written the data of c before that of other. The trace does not
// say which sectors that server holds.
func (c *call) mayWriteFirst(other *call) bool {
	for server, time := range c.writeTimes {
		if time < other.writeTimes[server] {
			return true
		}
	}
	return false
}

// listBounds returns start, end, and the bounds of extents between them, in ascending order.
func listBounds(extents []*extent, start, end int64) []int64 {
	bounds := []int64{start, end}
	for _, e := range extents {
		bounds = append(bounds, min(max(e.start, start), end), min(max(e.end, start), end))
	}
	slices.Sort(bounds)
	return slices.Compact(bounds)
}

// appendExtents adds the change of c from start to end. Unless s.isOrdered, a recovery may apply an earlier extent
// again, so the parts between the bounds of those persist separately.
func (s *sector) appendExtents(c *call, start, end int64, isOptional bool) {
	bounds := []int64{start, end}
	if !s.isOrdered {
		bounds = listBounds(s.extents, start, end)
	}
	for index, first := range bounds[:len(bounds)-1] {
		s.appendExtent(c, first, bounds[index+1], isOptional)
	}
}

func (s *sector) appendExtent(c *call, start, end int64, isOptional bool) {
	added := &extent{change: c.addChange(Data, start), start: start, end: end}
	if added.isOptional = isOptional; !c.isTruncate() {
		added.data = c.Data[start-c.Offset : end-c.Offset]
	}
	var followed []*call
	for _, other := range slices.Backward(s.extents) {
		s.isShared = s.isShared || other.call.Rank != c.Rank && !other.call.isSetup()
		if other.call.isSetup() || len(followed) > 0 && (!s.isShared || other.call.phase < followed[0].phase) {
			break
		}
		switch {
		case !other.call.precedesCall(c):
			s.hasConflict = s.hasConflict || max(other.start, start) < min(other.end, end)
		case !s.isOrdered && (other.start < start || end < other.end):
		case !other.isOptional && !slices.ContainsFunc(followed, other.call.precedesCall):
			if followed = append(followed, other.call); !other.isForcedBefore(c) {
				other.later = append(other.later, added)
			}
			if other.call.Rank == c.Rank {
				added.superseded = other.change
			}
		}
	}
	s.extents = append(s.extents, added)
}

// getVisibility returns the condition that the sector holds e.
func (e *extent) getVisibility(table *guard.Table) guard.Guard {
	if !e.hasVisibility {
		conditions := []guard.Guard{e.getGuard(table)}
		for _, later := range e.later {
			conditions = append(conditions, later.getVisibility(table))
		}
		e.visibility, e.hasVisibility = table.Or(conditions...), true
	}
	return e.visibility
}

// sectorPart holds the extents that touch a range of a sector, with the suffixes of their visibility.
type sectorPart struct {
	extents  []*extent
	suffixes []guard.Guard
}

func (s *sector) buildPart(table *guard.Table, start, end int64) *sectorPart {
	extents := slices.DeleteFunc(slices.Clone(s.extents), func(e *extent) bool { return e.end <= start || end <= e.start })
	return &sectorPart{extents, buildSuffixes(table, extents, (*extent).getVisibility)}
}

// getPart is buildPart for a range that is read in many runs.
func (s *sector) getPart(table *guard.Table, start, end int64) *sectorPart {
	if len(s.extents) < 2 {
		return s.buildPart(table, start, end)
	}
	key := [2]int64{start, end}
	if s.parts == nil {
		s.parts = map[[2]int64]*sectorPart{}
	}
	if s.parts[key] == nil {
		s.parts[key] = s.buildPart(table, start, end)
	}
	return s.parts[key]
}
