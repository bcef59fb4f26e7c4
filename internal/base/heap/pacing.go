package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// The garbage that LimitGarbage allows is the largest of its argument, the live heap divided by
// liveHeapDivisor, and scannedHeapFactor times the part of the heap that has pointers.
// Above largeGarbageSize, it is at most the live heap.
const largeGarbageSize, liveHeapDivisor, scannedHeapFactor = 64 << 20, 8, 3

// The minimumGarbageSize of a process that records, and of one that explores or replays; see journal/night-total.md.
const (
	RecorderGarbageSize = 32 << 20
	TargetGarbageSize   = 64 << 20
)

var prefersCollections atomic.Bool

// PreferCollections makes LimitGarbage use 1 instead of scannedHeapFactor. It suits a process that serves one request and
// allocates mostly short-lived byte slices, for which touching new memory costs more than a collection.
func PreferCollections() { prefersCollections.Store(true) }

// LimitGarbage sets the garbage collector's percentage after each collection, for the rest of the process.
// A collection costs time only for pointers, so a heap of mostly byte slices need not double between two of them.
func LimitGarbage(minimumGarbageSize uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	const runtimeMinimumSize = 4 << 20 // The runtime scales its smallest heap by the percentage too.
	liveSize := max(samples[0].Value.Uint64(), runtimeMinimumSize)
	factor := uint64(scannedHeapFactor)
	if prefersCollections.Load() {
		factor = 1
	}
	garbageSize := max(minimumGarbageSize, liveSize/liveHeapDivisor, factor*samples[1].Value.Uint64())
	debug.SetGCPercent(int(100 * min(garbageSize, max(liveSize, largeGarbageSize)) / liveSize))
	runtime.AddCleanup(new(*byte), func(struct{}) { LimitGarbage(minimumGarbageSize) }, struct{}{})
}
