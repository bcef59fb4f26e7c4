package oracle

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

var pagePool = sync.Pool{New: func() any { return new([pageSize]byte) }}

// viewString and viewBytes convert immutable data without copying it.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
func viewBytes(text string) []byte  { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// sectorReader implements fsview.FileReader with the stripefs client.
type sectorReader struct {
	*history
	handle stripefs.Entry
	// file is nil if no call made the file.
	file *object
	// sectors is shared by the contract and all comparisons of a check, which then explore a sector once.
	sectors *fsview.File
}

func (h *history) newSectorReader(handle stripefs.Entry) *sectorReader {
	r := &sectorReader{history: h, handle: handle, file: h.objects[uint64(handle.ID)]}
	r.sectors = fsview.NewFile(handle.String(), h.sectorSize, r)
	return r
}

func (r *sectorReader) GetSize(context task.Context) (int64, error) {
	return stripefs.NewLocalClient(context).GetSize(r.handle)
}

func (r *sectorReader) ReadRange(context task.Context, offset, length int64) (string, error) {
	data, err := stripefs.NewLocalClient(context).ReadAll(r.handle, offset, length)
	return viewString(data), err
}

// InspectRange implements fsview.RangeInspector.
func (r *sectorReader) InspectRange(context task.Context, offset, length int64, inspect func(string)) error {
	return stripefs.NewLocalClient(context).InspectAll(r.handle, offset, length, func(data []byte) { inspect(viewString(data)) })
}

func (r *sectorReader) ReadPiece(context task.Context, offset, length int64) (string, error) {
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
			var storage [1]int
			if matches := r.matches.appendMatches(storage[:0], s, offset, recovered, 1); len(matches) > 0 {
				return viewString(s.updates[matches[0]].getBytes(offset, len(recovered)))
			}
		}
	}
	return r.mixedSectors.internBytes(recovered)
}

// stringCache is a direct-mapped set of strings. It is safe for concurrent use.
type stringCache []atomic.Pointer[string]

// newStringCache returns a cache for the sectors of a trace with eventCount events.
func newStringCache(eventCount int) stringCache { return make(stringCache, min(1+2*eventCount, 1<<14)) }

func (c stringCache) internBytes(data []byte) string {
	slot := &c[xxh3.Hash(data)%uint64(len(c))]
	known := slot.Load()
	if known == nil || *known != string(data) {
		known = new(string(data))
		slot.Store(known)
	}
	return *known
}
