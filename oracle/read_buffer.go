package oracle

import (
	"sync"
	"unsafe"
)

// A check that computes a checksum reads nearly the same bytes in each of its 2^n runs, and allocating
// and copying them would be half of its time. The results of read_file therefore live in buffers that
// the next run takes over. Whatever outlives a run must pass through retainString or retainAll.

const (
	// One run gets up to readBufferCount reusable buffers, for reads of a page to maximumBufferLength bytes.
	readBufferCount     = 4
	maximumBufferLength = 1 << 20
)

// readBuffer is the concatenation of immutable pieces.
type readBuffer struct {
	data []byte
	// pieces is empty or what data holds. firstLength is the length of the first piece; it and the
	// length of data determine those of the others.
	pieces      []string
	firstLength int64
}

// readBuffers belongs to one run at a time.
type readBuffers struct {
	buffers   [readBufferCount]readBuffer
	usedCount int
}

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// releaseBuffers ends the life of all results that were not retained.
func (b *readBuffers) releaseBuffers() {
	b.usedCount = 0
	readBufferPool.Put(b)
}

// takeBuffer returns a buffer for length bytes in pieceCount pieces. If b is nil, it is a new one.
func (b *readBuffers) takeBuffer(length, firstLength int64, pieceCount int) *readBuffer {
	var buffer *readBuffer
	if b == nil || b.usedCount == readBufferCount || length < pageSize || length > maximumBufferLength {
		buffer = new(readBuffer)
	} else {
		buffer = &b.buffers[b.usedCount]
		b.usedCount++
	}
	if int64(len(buffer.data)) != length || buffer.firstLength != firstLength || len(buffer.pieces) != pieceCount {
		if int64(cap(buffer.data)) < length {
			buffer.data = make([]byte, length)
		}
		*buffer = readBuffer{buffer.data[:length], make([]string, pieceCount), firstLength}
	}
	return buffer
}

// setPiece copies the index-th piece to position, unless it is there already.
func (b *readBuffer) setPiece(index int, position int64, piece string) {
	if unsafe.StringData(b.pieces[index]) != unsafe.StringData(piece) {
		b.pieces[index] = piece
		copy(b.data[position:], piece)
	}
}

// retainString returns text, and makes it outlive the run.
func (b *readBuffers) retainString(text string) string {
	for index := range b.usedCount {
		data := b.buffers[index].data
		if uintptr(unsafe.Pointer(unsafe.StringData(text)))-uintptr(unsafe.Pointer(unsafe.SliceData(data))) < uintptr(len(data)) {
			b.buffers[index] = readBuffer{}
		}
	}
	return text
}

// retainAll makes all results so far outlive the run.
func (b *readBuffers) retainAll() { clear(b.buffers[:b.usedCount]) }
