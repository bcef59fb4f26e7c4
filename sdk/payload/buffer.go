package payload

import (
	"math/bits"
	"sync"

	"lakemoor.example/crashcut/internal/base/heap"
)

// Buffer is reusable memory for bytes that are read only to be compared or copied.
type Buffer struct{ Bytes []byte }

// maximumPooledLength bounds the memory that a pool can keep per buffer.
const maximumPooledLength = 256 << 20

// bufferPools[i] holds buffers with the capacity 2^i. The unused end of a capacity is never touched.
var bufferPools [bits.UintSize]sync.Pool

// AcquireBuffer returns a buffer of length zero bytes.
func AcquireBuffer(length int) *Buffer {
	buffer := AcquireDirtyBuffer(length)
	clear(buffer.Bytes)
	return buffer
}

// AcquireDirtyBuffer returns a buffer of length bytes with arbitrary content.
func AcquireDirtyBuffer(length int) *Buffer {
	if length > maximumPooledLength {
		return &Buffer{heap.AllocateUninitialized(length)}
	}
	exponent := bits.Len(uint(max(length, 1) - 1))
	buffer, isPooled := bufferPools[exponent].Get().(*Buffer)
	if !isPooled {
		buffer = &Buffer{heap.AllocateUninitialized(1 << exponent)}
	}
	buffer.Bytes = buffer.Bytes[:length]
	return buffer
}

// Release permits the reuse of b. No slice of b.Bytes may be used afterwards.
func (b *Buffer) Release() {
	if cap(b.Bytes) <= maximumPooledLength {
		bufferPools[bits.TrailingZeros(uint(cap(b.Bytes)))].Put(b)
	}
}

// AllocateCapacity is make([]byte, 0, capacity) without clearing the capacity, which may only be appended to.
func AllocateCapacity(capacity int) []byte { return heap.AllocateUninitialized(capacity)[:0] }
