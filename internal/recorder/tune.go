package recorder

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/heap"
)

// timerSlack is how late the kernel may end a sleep. After every message, the runtime's monitor thread
// would otherwise poll at intervals of 20 microseconds, in each process.
const timerSlack = 10 * time.Millisecond

// TuneProcess configures the runtime of a process that only records one script. Call it once, before StartProcesses,
// whose children inherit timerSlack. A recording runs one coroutine at a time, so further threads would only
// spin and contend. See journal/recording-speed.md.
func TuneProcess() {
	runtime.GOMAXPROCS(1)
	runtime.MemProfileRate = 0
	// It fails in a build with cgo, which only costs time.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	pinner.isEnabled = unix.SchedGetaffinity(0, &pinner.permitted) == nil
	heap.Prepare(0)
	heap.LimitGarbage(heap.RecorderGarbageSize)
}
