package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// The garbage that LimitGarbage allows is the largest of minimumGarbageSize, the live heap divided by
// liveHeapDivisor, and scannedHeapFactor times the part of the heap that has pointers.
// Above 4 times minimumGarbageSize, it is at most the live heap.
const minimumGarbageSize, liveHeapDivisor, scannedHeapFactor = 16 << 20, 8, 3

// LimitGarbage sets the garbage collector's percentage after each collection, for the rest of the process.
// A collection costs time only for pointers, so a heap of mostly byte slices need not double between two of them.
func LimitGarbage() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	const runtimeMinimumSize = 4 << 20 // The runtime scales its smallest heap by the percentage too.
	liveSize := max(samples[0].Value.Uint64(), runtimeMinimumSize)
	garbageSize := max(minimumGarbageSize, liveSize/liveHeapDivisor, scannedHeapFactor*samples[1].Value.Uint64())
	debug.SetGCPercent(int(100 * min(garbageSize, max(liveSize, 4*minimumGarbageSize)) / liveSize))
	runtime.AddCleanup(new(*byte), func(struct{}) { LimitGarbage() }, struct{}{})
}
