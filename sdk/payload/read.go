package payload

import (
	"fmt"
	"io"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/sdk/pattern"
)

// CopyTo copies the first bytes of p to buffer, like the built-in copy, and returns their number.
func (p Payload) CopyTo(buffer []byte) int {
	length := min(len(buffer), p.length)
	for part := range p.Slice(0, length).iterateParts() {
		part.getRange().copyTo(buffer[:part.length])
		buffer = buffer[part.length:]
	}
	return length
}

// copyTo requires that buffer has r.Length bytes.
func (r Range) copyTo(buffer []byte) {
	switch r.Kind {
	case Memory:
		copy(buffer, r.Data)
	case Pattern:
		pattern.FillUnaligned(buffer, r.Counter, r.Skip)
	default:
		clear(buffer)
	}
}

// ReadAt implements io.ReaderAt.
func (p Payload) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("payload: the offset is %d, expected at least 0", offset)
	}
	length := p.Slice(int(min(offset, int64(p.length))), p.length).CopyTo(buffer)
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}

// GetBytes returns the bytes of p, which must not be modified. It allocates them unless p is one range of memory or zeros.
func (p Payload) GetBytes() []byte { return p.ViewBytes(nil) }

// ViewBytes is GetBytes, but uses the capacity of buffer instead of an allocation if that suffices.
func (p Payload) ViewBytes(buffer []byte) []byte {
	if p.length == 0 {
		return nil
	}
	switch first := p.getFirstPart().getRange(); {
	case first.Length == p.length && first.Kind == Memory:
		return first.Data
	case first.Length == p.length && first.Kind == Zeros:
		return heap.GetZeros(p.length)
	case cap(buffer) < p.length:
		buffer = heap.AllocateUninitialized(p.length)
	}
	return buffer[:p.CopyTo(buffer[:p.length])]
}
