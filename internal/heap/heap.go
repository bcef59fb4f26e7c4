// Package heap suits Go's heap to short-lived processes, which spend much of their time on first
// touching memory; see journal/night-speed.md.
package heap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// hugeSize is how much of the heap's address space Prepare advises, in allocations of chunkSize. The runtime
	// clears all of an allocation that overlaps memory used before, so chunkSize limits that work.
	hugeSize     = 768 << 20
	chunkSize    = 16 << 20
	hugePageSize = 2 << 20

	// TargetFloorSize is the floorSize of a process that explores or replays on one core.
	TargetFloorSize = 32 << 20
)

// Prepare lets the next hugeSize bytes of the heap use huge pages, if the kernel has them. It returns floorSize
// bytes that the caller keeps alive and never touches. They delay garbage collection, which would otherwise run
// hundreds of times a second on a small heap, without using memory themselves.
func Prepare(floorSize int) (floor [][]byte) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The collection below is the only one needed.
	for range hugeSize / chunkSize {
		AllocateBytes(chunkSize) // The advice belongs to the addresses, so it outlives the allocation.
	}
	for range floorSize / chunkSize {
		floor = append(floor, make([]byte, chunkSize))
	}
	runtime.GC()
	return floor
}

// AllocateBytes returns length zero bytes, on huge pages if it is long enough and the kernel has them.
func AllocateBytes(length int) []byte {
	data := make([]byte, length)
	if length >= 2*hugePageSize {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
	}
	return data
}
