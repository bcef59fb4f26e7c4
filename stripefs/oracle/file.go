package oracle

import (
	"cmp"
	"strings"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// isSizeAtLeast tests the size of a file without branching on its value.
func isSizeAtLeast(context task.Context, handle stripefs.Entry, threshold int64) (bool, error) {
	getSize := func(context task.Context) (int64, error) { return stripefs.NewLocalClient(context).GetSize(handle) }
	return context.IsAtLeast(fsview.GetFileKey(handle.String()), getSize, threshold)
}

// findStoredEnd returns 0 if a stripe stores no byte at or after offset, and otherwise a power of two
// before which all its bytes lie.
func findStoredEnd(context task.Context, handle stripefs.Entry, stripe int, offset int64) (int64, error) {
	var end int64
	for {
		hasData, err := stripefs.NewLocalClient(context).HasStripeDataFrom(handle, stripe, max(offset, end))
		if !hasData || err != nil {
			return end, err
		}
		for end = max(2*end, pageSize); end <= offset; {
			end *= 2
		}
	}
}

// isZeroBeyond reports whether, below storedEnd, a file holds only zeros from some offset on.
// isInside tells whether the byte before end lies below that offset; name identifies it.
func (h *history) isZeroBeyond(context task.Context, handle stripefs.Entry, storedEnd int64, name string, isInside func(context task.Context, end int64) (bool, error)) (bool, error) {
	key := encodeKey('z', name+"/"+handle.String(), storedEnd)
	reader := h.newSectorReader(handle)
	offsets := h.listPieceOffsets(&cmp.Or(reader.file, h.root).content, storedEnd)
	return context.HoldsForAll(key, len(offsets)-1, func(context task.Context, index int) (bool, error) {
		offset := offsets[index]
		recovered, err := reader.ReadPiece(context, offset, min(offsets[index+1]-offset, h.sectorSize))
		length := len(strings.TrimRight(recovered, "\x00"))
		if length == 0 || err != nil {
			return err == nil, err
		}
		return isInside(context, offset+int64(length))
	})
}

// checkFileSize judges the size, and the bytes that are beyond it or beyond checkFileData's range.
func (j judge) checkFileSize(file *object, handle stripefs.Entry) error {
	size, err := stripefs.NewLocalClient(j.context).GetSize(handle)
	if err != nil {
		return err
	}
	if err := j.checkSize(file, size); err != nil {
		return err
	}
	h := j.history
	j.context.ForEach(handle.Layout.StripeCount, func(context task.Context, stripe int) error {
		storedEnd, err := findStoredEnd(context, handle, stripe, min(size, file.content.writtenEnd))
		if storedEnd > 0 && err == nil {
			err = h.checkResidue(context, file, handle, storedEnd)
		}
		return wrapError(err, damageUnreadable, file.path)
	})
	return nil
}

// A sector is read whole unless it has more segments, or more updates after its first segment. A sector that n calls
// appended to has n contents at n lengths, but each of its segments has only two values.
const maxJointSegmentCount, maxJointUpdateCount = 4, 32

// listPieceOffsets returns the offsets that divide the bytes below end into the pieces that are read by themselves.
// With samplesHoles a piece can exceed a sector, and only its first one is read.
func (h *history) listPieceOffsets(c *content, end int64) []int64 {
	offsets := make([]int64, 0, min(end, readHoleSizeLimit)/h.sectorSize+1)
	for offset, segments := int64(0), c.segments; offset < end; offset = c.skipHole(offset+h.sectorSize, end) {
		offsets = append(offsets, offset)
		count, updateCount := len(offsets), 0
		for ; len(segments) > 0 && segments[0].start < min(end, offset+h.sectorSize); segments = segments[1:] {
			if segments[0].start > offset {
				offsets, updateCount = append(offsets, segments[0].start), updateCount+len(segments[0].updates)
			}
		}
		if len(offsets)-count < maxJointSegmentCount && updateCount <= maxJointUpdateCount {
			offsets = offsets[:count]
		}
	}
	return append(offsets, end)
}

// skipHole returns the first sector from offset on that is judged, among those below end.
func (c *content) skipHole(offset, end int64) int64 {
	if !c.samplesHoles {
		return offset
	}
	hole := &segment{start: c.writtenEnd, end: end}
	if offset < c.writtenEnd {
		hole = &c.segments[c.findSegment(offset)]
	}
	if offset < hole.start+extensionLimit || !hole.isHole() {
		return offset
	}
	return max(offset, roundUp(hole.end-extensionLimit, pageSize))
}

// startsWith reports whether a file stores expected from offset 0, in pieces that checkFileData reads too.
func (j judge) startsWith(key string, file *object, handle stripefs.Entry, expected *sparseExtent) (bool, error) {
	sectors, offsets := j.newSectorReader(handle).sectors, j.listPieceOffsets(&file.content, int64(expected.end))
	return j.context.AreAllEqual(key, len(offsets)-1, func(index int) (task.Element, string) {
		return sectors.GetRange(offsets[index], offsets[index+1]), viewString(expected.getBytes(int(offsets[index]), int(offsets[index+1])))
	})
}

// checkFileData judges each piece independently. Bytes beyond the size read as zeros, which are
// legal wherever the size is.
func (j judge) checkFileData(file *object, handle stripefs.Entry) {
	h, reader := j.history, j.newSectorReader(handle)
	offsets := h.listPieceOffsets(&file.content, file.content.writtenEnd)
	j.context.ForEach(len(offsets)-1, func(context task.Context, index int) error {
		offset := offsets[index]
		recovered, err := context.EvaluateElement(reader.sectors.GetRange(offset, min(offsets[index+1], offset+h.sectorSize)))
		if err == nil {
			err = judge{history: h, context: context}.checkPiece(file, handle, offset, recovered)
		}
		return wrapError(err, damageUnreadable, file.path)
	})
}

// checkPiece judges recovered, which lies in one sector.
func (j judge) checkPiece(file *object, handle stripefs.Entry, offset int64, recovered string) error {
	err := j.checkSector(file, offset, viewBytes(recovered))
	if err == nil {
		err = j.checkLinearization(file, handle, offset, recovered)
	}
	if err == nil && (stripefs.ToleratesLostStorageServer || hasFailover()) {
		err = checkCopies(j.context, file, handle, offset, recovered)
	}
	return err
}

// checkResidue requires zeros, below storedEnd, beyond all writes and beyond the size. Other bytes
// beyond the size would appear when the file is extended.
func (h *history) checkResidue(context task.Context, file *object, handle stripefs.Entry, storedEnd int64) error {
	isZero, err := h.isZeroBeyond(context, handle, storedEnd, "writes", func(_ task.Context, end int64) (bool, error) {
		return end <= file.content.writtenEnd, nil
	})
	if err != nil {
		return err
	}
	if !isZero {
		return newForeignDataFailure(file)
	}
	isZero, err = h.isZeroBeyond(context, handle, storedEnd, "size", func(context task.Context, end int64) (bool, error) {
		return isSizeAtLeast(context, handle, end)
	})
	if isZero || err != nil {
		return err
	}
	return newFailure(damageDataBeyondSize, file.path, "zeros when the file is extended after recovery", "data from before the crash")
}
