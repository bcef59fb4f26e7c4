package oracle

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

var pagePool = sync.Pool{New: func() any { return new([pageSize]byte) }}

// viewString and viewBytes convert immutable data without copying it.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
func viewBytes(text string) []byte  { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// sectorReader reads one file through the real client, without reading its size. Each sector is a
// task.Element, so the contract and all comparisons of a check share one exploration of its read.
type sectorReader struct {
	*history
	handle stripefs.Entry
	// file is nil if no call made the file.
	file    *object
	sectors task.Element
}

func (h *history) newSectorReader(handle stripefs.Entry) *sectorReader {
	r := &sectorReader{history: h, handle: handle, file: h.objects[uint64(handle.ID)]}
	r.sectors = task.Element{Key: "oracle.sector/" + handle.String(), Read: func(context task.Context, index int64) (string, error) {
		return r.readBytes(context, index*h.sectorSize, h.sectorSize)
	}}
	return r
}

// getSector returns the element that reads the sector at offset.
func (r *sectorReader) getSector(offset int64) task.Element {
	return task.Element{Key: r.sectors.Key, Index: offset / r.sectorSize, Read: r.sectors.Read}
}

// getPiece returns the element that reads the part of the range from start to end that lies in its
// index-th sector, and the bounds of that part.
func (r *sectorReader) getPiece(start, end int64, index int) (element task.Element, offset, length int64) {
	sectorStart := (start/r.sectorSize + int64(index)) * r.sectorSize
	offset = max(start, sectorStart)
	if length = min(end, sectorStart+r.sectorSize) - offset; length == r.sectorSize {
		return r.getSector(offset), offset, length
	}
	return r.getPartialSector(offset, length), offset, length
}

func (r *sectorReader) getPartialSector(offset, length int64) task.Element {
	return task.Element{Key: encodeKey('p', r.sectors.Key, offset, length), Read: func(context task.Context, _ int64) (string, error) {
		return r.readBytes(context, offset, length)
	}}
}

func (h *history) countSectors(start, end int64) int {
	return int(roundUp(end, h.sectorSize)/h.sectorSize - start/h.sectorSize)
}

// holdsData reports whether the file stores expected at offset, whatever its size. key identifies the arguments.
func (r *sectorReader) holdsData(context task.Context, key string, offset int64, expected string) (bool, error) {
	end := offset + int64(len(expected))
	return context.AreAllEqual(key, r.countSectors(offset, end), func(index int) (task.Element, string) {
		element, start, length := r.getPiece(offset, end, index)
		return element, expected[start-offset:][:length]
	})
}

// readBytes returns length bytes, at most a page, from offset.
func (r *sectorReader) readBytes(context task.Context, offset, length int64) (string, error) {
	page := pagePool.Get().(*[pageSize]byte)
	defer pagePool.Put(page)
	if err := stripefs.NewLocalClient(context).ReadSparse(r.handle, page[:length], offset); err != nil {
		return "", err
	}
	return r.internBytes(offset, page[:length]), nil
}

// internBytes returns a string equal to recovered, which was read at offset. Results are cached for
// every sector of the trace, so it shares the memory of a write or of an earlier result if it can.
func (r *sectorReader) internBytes(offset int64, recovered []byte) string {
	if zeros := zeroPage[:len(recovered)]; bytes.Equal(recovered, zeros) {
		return viewString(zeros)
	}
	if end := offset + int64(len(recovered)); r.file != nil && end <= r.file.content.writtenEnd {
		if s := &r.file.content.segments[r.file.content.findSegment(offset)]; end <= s.end {
			for _, current := range slices.Backward(s.updates) {
				if written := current.getBytes(offset, len(recovered)); bytes.Equal(recovered, written) {
					return viewString(written)
				}
			}
		}
	}
	return r.mixedSectors.internBytes(recovered)
}

// stringCache is a direct-mapped set of strings. It is safe for concurrent use.
type stringCache [1 << 14]atomic.Pointer[string]

func (c *stringCache) internBytes(data []byte) string {
	slot := &c[xxh3.Hash(data)%uint64(len(c))]
	known := slot.Load()
	if known == nil || *known != string(data) {
		known = new(string(data))
		slot.Store(known)
	}
	return *known
}
