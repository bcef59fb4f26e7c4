// Package heap suits Go's heap to short-lived processes, which spend much of their time on first
// touching memory; see journal/night-speed.md.
package heap

import (
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugeSize is how much of the heap's address space Prepare advises.
	hugeSize     = 768 << 20
	hugePageSize = 2 << 20

	// TargetFloorSize is the floorSize of a process that explores or replays on one core.
	TargetFloorSize = 32 << 20
)

// Prepare lets the next hugeSize bytes of the heap use huge pages, if the kernel has them. It returns floorSize
// bytes that the caller keeps alive and never touches. They delay garbage collection, which would otherwise run
// hundreds of times a second on a small heap, without using memory themselves.
func Prepare(floorSize int) (floor []byte) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The collection below is the only one needed.
	AllocateUninitialized(hugeSize)                  // The advice belongs to the addresses, so it outlives the allocation.
	floor = AllocateUninitialized(floorSize)
	runtime.GC()
	return floor
}

// AllocateUninitialized returns length bytes of unspecified content, on huge pages if it is long enough and
// the kernel has them. The caller must write each byte before it reads it.
func AllocateUninitialized(length int) []byte {
	if length < 2*hugePageSize {
		return make([]byte, length)
	}
	// Unlike make, a strings.Builder does not clear its buffer, which would be a pass over the memory.
	var builder strings.Builder
	builder.Grow(length)
	builder.WriteByte(0) // The address of an empty string is unspecified.
	data := unsafe.Slice(unsafe.StringData(builder.String()), length)
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
	return data
}
