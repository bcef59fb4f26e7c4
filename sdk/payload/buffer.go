package payload

import (
	"math/bits"
	"sync"

	"lakemoor.example/crashcut/internal/base/heap"
)

// Buffer is reusable memory for bytes that are read only to be compared or copied.
type Buffer struct{ Bytes []byte }

// bufferPools is indexed by the bit length of a buffer's capacity, so a short read never occupies a long buffer.
var bufferPools [bits.UintSize]sync.Pool

// AcquireBuffer returns a buffer of length zero bytes.
func AcquireBuffer(length int) *Buffer {
	buffer := AcquireDirtyBuffer(length)
	clear(buffer.Bytes)
	return buffer
}

// AcquireDirtyBuffer returns a buffer of length bytes with arbitrary content.
func AcquireDirtyBuffer(length int) *Buffer {
	buffer, _ := bufferPools[bits.Len(uint(length))].Get().(*Buffer)
	if buffer == nil || cap(buffer.Bytes) < length {
		return &Buffer{heap.AllocateUninitialized(length)}
	}
	buffer.Bytes = buffer.Bytes[:length]
	return buffer
}

// Release permits the reuse of b. No slice of b.Bytes may be used afterwards.
func (b *Buffer) Release() { bufferPools[bits.Len(uint(cap(b.Bytes)))].Put(b) }

// AllocateCapacity is make([]byte, 0, capacity) without clearing the capacity, which may only be appended to.
func AllocateCapacity(capacity int) []byte { return heap.AllocateUninitialized(capacity)[:0] }
