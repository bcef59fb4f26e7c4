package payload

import "lakemoor.example/crashcut/internal/base/heap"

const (
	// arenaBlockLength is the length of the buffers that an Arena divides, once it has that many bytes.
	arenaBlockLength = 1 << 20
	// arenaLimit bounds the bytes that an Arena keeps from the garbage collector, unless its first allocation is longer.
	arenaLimit = 64 << 20
)

// Arena provides memory with a common lifetime, such as the requests to servers that are discarded together. The next
// Arena reuses it without a garbage collection. The zero value is empty, and a nil Arena allocates from the heap.
type Arena struct {
	buffers []*Buffer
	// free is the unused end of a buffer, and acquiredLength the total length of buffers.
	free           []byte
	acquiredLength int
}

// Allocate returns length bytes with arbitrary content, which are valid until Release.
func (a *Arena) Allocate(length int) []byte {
	if a == nil {
		return heap.AllocateUninitialized(length)
	}
	if length > len(a.free) {
		bufferLength := max(length, min(a.acquiredLength, arenaBlockLength))
		if a.acquiredLength > 0 && a.acquiredLength+bufferLength > arenaLimit {
			return heap.AllocateUninitialized(length)
		}
		buffer := AcquireDirtyBuffer(bufferLength)
		a.buffers = append(a.buffers, buffer)
		a.acquiredLength += cap(buffer.Bytes)
		if cap(buffer.Bytes)-length < len(a.free) {
			return buffer.Bytes[:length:length]
		}
		a.free = buffer.Bytes[:cap(buffer.Bytes)]
	}
	data := a.free[:length:length]
	a.free = a.free[length:]
	return data
}

// Release ends the lifetime of all results of Allocate.
func (a *Arena) Release() {
	for _, buffer := range a.buffers {
		buffer.Release()
	}
	*a = Arena{}
}
