package workload

import (
	"fmt"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
)

// A step of the interpreter can copy or allocate any number of bytes, so the step limit does not end a loop that grows
// a value. The limits are variables so that a test can lower them.
var (
	// maximumHeapBytes is in addition to memoryMonitor.dataBytes.
	maximumHeapBytes uint64 = 8 << 30
	// maximumAllocatedBytes applies between two calls of io methods.
	maximumAllocatedBytes uint64 = 32 << 30
)

const memoryPollInterval = 50 * time.Millisecond

// memoryMonitor cancels the running thread of a job that exceeds a limit.
type memoryMonitor struct {
	runningThread atomic.Pointer[starlark.Thread]
	// hasResumed is whether runningThread was set since the last poll.
	hasResumed atomic.Bool
	// dataBytes counts the data of write and checkpoint calls, which the traces of this and the earlier executions retain.
	dataBytes atomic.Int64

	mutex       sync.Mutex
	threadCount int
	timer       *time.Timer
	// allocatedBytes is the total of the process at the last poll that found hasResumed.
	allocatedBytes uint64
	// heapLimit and allocationLimit are copies of the limits, because a poll can outlast its job.
	heapLimit, allocationLimit uint64
}

// addThread starts polling, until each thread has called release.
func (m *memoryMonitor) addThread(thread *starlark.Thread) (release func()) {
	m.resumeThread(thread)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.threadCount == 0 {
		m.heapLimit, m.allocationLimit = maximumHeapBytes, maximumAllocatedBytes
		m.timer = time.AfterFunc(memoryPollInterval, m.pollMemory)
	}
	m.threadCount++
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.threadCount--; m.threadCount == 0 {
			m.timer.Stop()
		}
	}
}

// resumeThread must be called after each io method.
func (m *memoryMonitor) resumeThread(thread *starlark.Thread) {
	m.runningThread.Store(thread)
	m.hasResumed.Store(true)
}

// addData counts the lengths of the arguments of a call.
func (m *memoryMonitor) addData(positional starlark.Tuple, keywords []starlark.Tuple) {
	for _, arguments := range append([]starlark.Tuple{positional}, keywords...) {
		for _, argument := range arguments {
			m.dataBytes.Add(int64(max(0, starlark.Len(argument))))
		}
	}
}

func (m *memoryMonitor) pollMemory() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasResumed.Swap(false) {
		m.allocatedBytes = samples[1].Value.Uint64()
	}
	const advice = "check for a loop that does not terminate"
	switch {
	case samples[0].Value.Uint64() > m.heapLimit+uint64(min(m.dataBytes.Load(), trace.MaxPayloadBytes)):
		m.runningThread.Load().Cancel(fmt.Sprintf("the recording exceeds the limit of %d MiB of memory; %s", m.heapLimit>>20, advice))
	case samples[1].Value.Uint64() > m.allocatedBytes+m.allocationLimit:
		const format = "the script exceeds the limit of %d MiB allocated between two io calls; %s, and use join instead of += on long strings"
		m.runningThread.Load().Cancel(fmt.Sprintf(format, m.allocationLimit>>20, advice))
	}
	if m.threadCount > 0 {
		m.timer.Reset(memoryPollInterval)
	}
}
