package graph

import (
	"slices"
	"sort"
	"strings"
	"unsafe"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

type fileReader struct {
	*Graph
	file *file
}

var zeroPage = string(make([]byte, trace.PageSize))

func (r fileReader) GetSize(context task.Context) (int64, error) {
	return int64(r.file.size.readValue(context, r.Table)), nil
}

func (r fileReader) getSector(offset int64) *sector {
	if found := r.file.sectors[offset/r.history.sectorSize]; found != nil {
		return found
	}
	return &sector{}
}

func (r fileReader) ReadPiece(context task.Context, offset, length int64) (string, error) {
	s := r.getSector(offset)
	extents := r.listVisibleExtents(context, s, offset, offset+length)
	if len(extents) == 0 {
		return zeroPage[:length], nil
	}
	// The bytes beyond all extents are zeros, whatever the size is.
	writtenEnd := offset + 1
	for _, e := range extents {
		writtenEnd = max(writtenEnd, e.end)
	}
	end := r.findReadableEnd(context, s, offset, min(writtenEnd, offset+length))
	only := extents[0]
	if len(extents) == 1 && only.data != nil && only.start <= offset && offset+length <= min(end, only.end) {
		return unsafe.String(&only.data[offset-only.start], length), nil // The data of a trace is immutable.
	}
	if end == offset {
		return zeroPage[:length], nil
	}
	piece := make([]byte, length)
	for _, e := range slices.Backward(extents) {
		switch first, last := max(e.start, offset), min(e.end, end); {
		case first >= last:
		case e.data == nil:
			clear(piece[first-offset : last-offset])
		default:
			copy(piece[first-offset:], e.data[first-e.start:last-e.start])
		}
	}
	return unsafe.String(&piece[0], length), nil
}

// getPieceCases memoizes listPieceCases, because each case of a restart reads the file again.
func (r fileReader) getPieceCases(index int64) []task.Case {
	f := r.file
	if f.pieceCases == nil {
		f.pieceCases = make([][]task.Case, int64(len(f.sectors))*r.history.sectorSize/f.pieceSize)
	}
	if index >= int64(len(f.pieceCases)) {
		return r.listPieceCases(index)
	}
	if f.pieceCases[index] == nil {
		f.pieceCases[index] = r.listPieceCases(index)
	}
	return f.pieceCases[index]
}

// listPieceCases returns the results of ReadPiece for the piece with index, without a search. It returns nil unless the last
// visible extent determines all written bytes of the piece.
func (r fileReader) listPieceCases(index int64) (cases []task.Case) {
	start, length := index*r.file.pieceSize, r.file.pieceSize
	s, hasSize := r.getSector(start), r.file.size.getThreshold(r.Table, uint64(start+1))
	end := max(start+1, min(start+length, s.peakEnd))
	isPartial := func(e *extent) bool { return e.start > start || e.end < end }
	if len(s.tails) > 0 || hasSize != r.file.size.getThreshold(r.Table, uint64(end)) || slices.ContainsFunc(s.extents, isPartial) {
		return nil
	}
	part, hasData := s.getPart(r.Table, start, start+length), make([]guard.Guard, 0, len(s.extents))
	for position, e := range part.extents {
		if e.data == nil {
			continue
		}
		content := unsafe.String(&e.data[start-e.start], end-start) + zeroPage[:start+length-end]
		isLast := r.Table.And(part.suffixes[position], part.suffixes[position+1].Not())
		if isLast == guard.False || content == zeroPage[:length] {
			continue
		}
		hasData = append(hasData, isLast)
		equal := slices.IndexFunc(cases, func(other task.Case) bool { return other.Value == content })
		if equal < 0 {
			equal, cases = len(cases), append(cases, task.Case{Condition: task.Never, Value: content})
		}
		cases[equal].Condition = task.Condition(r.Table.Or(guard.Guard(cases[equal].Condition), r.Table.And(hasSize, isLast)))
	}
	if len(hasData) == len(part.extents) { // No extent gives zeros.
		hasData = part.suffixes[:1]
	}
	isZero := r.Table.And(hasSize, r.Table.Or(hasData...)).Not()
	cases = slices.Insert(cases, 0, task.Case{Condition: task.Condition(isZero), Value: zeroPage[:length]})
	return slices.DeleteFunc(cases, func(current task.Case) bool { return current.Condition == task.Never })
}

// listVisibleExtents returns the extents that determine a range of s, the latest first.
func (r fileReader) listVisibleExtents(context task.Context, s *sector, start, end int64) (visible []*extent) {
	part := s.getPart(r.Table, start, end)
	relevant := part.extents[:r.countRelevantExtents(context, part)]
	var tested []*call
	for _, e := range slices.Backward(relevant) {
		if e.isOptional || !s.isOrdered || !slices.ContainsFunc(tested, e.call.precedesCall) {
			isCovered := func(later *extent) bool { return later.start <= max(e.start, start) && min(e.end, end) <= later.end }
			if len(tested) > 0 && (slices.ContainsFunc(visible, isCovered) || !branchOn(context, e.getVisibility(r.Table))) {
				continue
			}
			tested = append(tested, e.call)
		}
		if visible = append(visible, e); e.start <= start && end <= e.end {
			break
		}
	}
	return visible
}

// countRelevantExtents returns a number of leading extents of part after which none is visible. Of k appends, it omits
// those beyond the size too, so that the sector takes k runs and not one for each pair of a last append and a size.
func (r fileReader) countRelevantExtents(context task.Context, part *sectorPart) int {
	areAppends := len(part.extents) > 2
	for index := 1; areAppends && index < len(part.extents); index++ {
		previous, next := part.extents[index-1], part.extents[index]
		areAppends = previous.start < next.start && previous.call.precedesCall(next.call) && !previous.isOptional
	}
	if !areAppends {
		return countHeld(context, part.suffixes)
	}
	return sort.Search(len(part.extents), func(index int) bool {
		isBelowSize := r.file.size.getThreshold(r.Table, uint64(part.extents[index].start+1))
		return !branchOn(context, r.Table.And(part.suffixes[index], isBelowSize))
	})
}

// findReadableEnd returns where the size of the file or a lost tail ends the range of s from start to end.
func (r fileReader) findReadableEnd(context task.Context, s *sector, start, end int64) int64 {
	isBelow := func(size int64) bool {
		hasSize := r.file.size.getThreshold(r.Table, uint64(size))
		return !branchOn(context, r.Table.And(hasSize, s.buildTailLoss(r.Table, size-1).Not()))
	}
	switch {
	case !isBelow(end):
		return end
	case isBelow(start + 1):
		return start
	}
	return start + int64(sort.Search(int(end-start), func(i int) bool { return isBelow(start + int64(i) + 1) }))
}

func (r fileReader) ReadRange(context task.Context, offset, length int64) (string, error) {
	end, err := r.GetSize(context)
	if length >= 0 && length < end-offset {
		end = offset + length
	}
	var data strings.Builder
	data.Grow(int(min(max(0, end-offset), fsview.MaximumReadLength)))
	for sectorSize, piece := r.history.sectorSize, ""; err == nil && offset < end; offset += int64(len(piece)) {
		piece, err = r.ReadPiece(context, offset, min(end-offset, sectorSize-offset%sectorSize))
		data.WriteString(piece)
	}
	return data.String(), err
}
