// Package heap suits Go's heap to short-lived processes, which spend much of their time on first
// touching memory; see journal/night-speed.md.
package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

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

// The garbage between two collections may grow by headroomStep with each one, up to headroomFloor,
// or be twice what a collection scans. A short process then touches little memory.
const (
	headroomStep  = 8 << 20
	headroomFloor = 32 << 20
)

// StartPacing collects garbage, and from then on overrides GOGC. The default would allow as much
// garbage as a trace has data, although a collection does not scan that.
func StartPacing() {
	runtime.GC()
	paceCollection(1)
}

// paceCollection sets the heap size of the next collection, and runs again after it.
func paceCollection(ordinal uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	live, scanned := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	headroom := max(min(ordinal*headroomStep, headroomFloor), 2*scanned)
	// The runtime applies the percentage to a heap of at least minimumHeap bytes.
	const minimumHeap = 4 << 20
	debug.SetGCPercent(int(100*headroom/max(live, minimumHeap)) + 1)
	runtime.AddCleanup(new([32]byte), paceCollection, ordinal+1)
}
