// Package heap tunes Go's heap for short-lived processes, which spend much of their time on first
// touching memory; see journal/night-speed.md.
package heap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// hugeSize is how much of the heap's address space Prepare advises.
	hugeSize     = 768 << 20
	hugePageSize = 2 << 20
)

// Prepare lets the next hugeSize bytes of the heap use huge pages, if the kernel has them. It returns ballastSize
// bytes that the caller keeps alive and never touches. They delay garbage collection, which would otherwise run
// hundreds of times a second on a small heap, without using memory themselves.
func Prepare(ballastSize int) (ballast []byte) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The collection below is the only one needed.
	AdviseHugePages(AllocateUninitialized(hugeSize)) // The advice belongs to the addresses, so it outlives the allocation.
	ballast = make([]byte, ballastSize)
	runtime.GC()
	return ballast
}

// AdviseHugePages puts the untouched memory of data on huge pages, if it is large enough and the kernel has them.
func AdviseHugePages(data []byte) {
	if len(data) >= 2*hugePageSize {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // A failure only costs time.
	}
}
