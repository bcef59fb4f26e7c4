package target

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

const (
	// The garbage between two collections may grow by headroomStep with each one, up to headroomFloor,
	// or to the size of what a collection scans. A short process then touches little memory.
	headroomStep  = 8 << 20
	headroomFloor = 32 << 20
	// loadingPercent is GOGC while the trace loads, which makes little garbage.
	loadingPercent = 400
	// hugeHeapSize is how much of the heap's address space may use huge pages.
	hugeHeapSize = 768 << 20
)

// prepareRuntime suits the Go runtime to a short-lived process with one core, in which first touching
// memory costs a third of the time in pages of 4 KiB; see journal/night-speed.md.
func prepareRuntime() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(loadingPercent)
	// The advice belongs to the addresses, so it outlives this allocation. A kernel without huge pages rejects it.
	_ = unix.Madvise(make([]byte, hugeHeapSize), unix.MADV_HUGEPAGE)
	runtime.GC()
}

// startPacing follows the loading of a trace.
func startPacing() {
	runtime.GC()
	paceCollection(1)
}

// paceCollection sets the heap size of the next collection, and runs again after it. The runtime's
// default would allow as much garbage as the trace has data, although a collection does not scan that.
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
