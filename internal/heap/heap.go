// Package heap suits Go's heap to short-lived processes, which spend much of their time on first
// touching memory; see journal/night-speed.md.
package heap

import (
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// hugeSize is how much of the heap's address space AdviseHugePages covers.
	hugeSize = 768 << 20
	// startupSize exceeds the memory that a process has used before it calls AdviseHugePages.
	startupSize  = 16 << 20
	hugePageSize = 2 << 20
)

// AdviseHugePages lets the next hugeSize bytes of the heap use huge pages, if the kernel has them.
func AdviseHugePages() {
	// The advice belongs to the addresses, so it outlives these allocations. The runtime clears all of
	// an allocation that overlaps memory used before, so a small one takes that memory first.
	first := AllocateBytes(startupSize)
	AllocateBytes(hugeSize - startupSize)
	runtime.KeepAlive(first)
	runtime.GC()
}

// AllocateBytes returns length zero bytes, on huge pages if it is long enough and the kernel has them.
func AllocateBytes(length int) []byte {
	data := make([]byte, length)
	if length >= 2*hugePageSize {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
	}
	return data
}

// floorSize is the length of the result of ReserveFloor.
const floorSize = 32 << 20

// ReserveFloor returns an allocation that the caller keeps alive and never touches. It delays garbage
// collection, which would otherwise run hundreds of times a second on a small heap, without using memory itself.
func ReserveFloor() []byte { return make([]byte, floorSize) }
