// Package heap suits Go's heap to short-lived processes, which spend much of their time on first
// touching memory; see journal/night-speed.md.
package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

// hugeSize is how much of the heap's address space may use huge pages.
const hugeSize = 768 << 20

// AdviseHugePages lets the next hugeSize bytes of the heap use huge pages, if the kernel has them.
func AdviseHugePages() {
	// The advice belongs to the addresses, so it outlives this allocation.
	_ = unix.Madvise(make([]byte, hugeSize), unix.MADV_HUGEPAGE)
	runtime.GC()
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
