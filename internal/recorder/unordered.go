package recorder

import (
	"context"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/recorder/callsite"
)

// The recorder orders only the code that it runs itself. A goroutine or a timer that a server starts
// directly runs at a real time that the trace cannot hold, or after the recording. So it is an error.

const (
	unorderedAdvice = "The recorder cannot order it: use StartTimer and Exchange of the server's wire.Host"
	// serverLabel is the profiler label that a server's goroutines inherit.
	serverLabel = "crashcut-server"
	// goroutineExitTimeout is how long a goroutine may take to exit after the server has stopped waiting for it.
	goroutineExitTimeout = time.Second
)

// callOrdered calls function. Its frame on a stack shows that the recorder has scheduled the code above it.
//
//go:noinline
func callOrdered(function func()) { function() }

// orderedCallAddress is the return address of the call in callOrdered.
var orderedCallAddress = func() uintptr {
	var addresses [1]uintptr
	callOrdered(func() { runtime.Callers(2, addresses[:]) })
	return addresses[0]
}()

// isInOrderedCall reports whether callOrdered is on the caller's stack.
func isInOrderedCall() bool {
	var addresses [32]uintptr
	for skip := 2; ; skip += len(addresses) {
		count := runtime.Callers(skip, addresses[:])
		if isFound := slices.Contains(addresses[:count], orderedCallAddress); isFound || count < len(addresses) {
			return isFound
		}
	}
}

// orderMonitor detects the work of one server that the recorder has not scheduled.
type orderMonitor struct {
	id     string
	labels context.Context
	// initialGoroutineCount is that of the process before the server started.
	initialGoroutineCount int
	// runningGoroutineCount is that of the process when the server last got control.
	runningGoroutineCount atomic.Int64
	isRunning             atomic.Bool
	violation             atomic.Pointer[error]
	// staleProfileCount is the number of goroutine profiles that had begun when the server last returned control.
	staleProfileCount atomic.Int64
}

var monitorCount atomic.Int64

func newOrderMonitor() *orderMonitor {
	id := strconv.FormatInt(monitorCount.Add(1), 10)
	labels := pprof.WithLabels(context.Background(), pprof.Labels(serverLabel, id))
	return &orderMonitor{id: id, labels: labels, initialGoroutineCount: runtime.NumGoroutine()}
}

// runOrdered runs a function of the server, which may use the disk from the calling goroutine.
func (m *orderMonitor) runOrdered(function func()) {
	pprof.SetGoroutineLabels(m.labels)
	defer pprof.SetGoroutineLabels(context.Background())
	m.countGoroutines()
	m.isRunning.Store(true)
	defer func() {
		m.isRunning.Store(false)
		m.staleProfileCount.Store(goroutineProfile.count.Load())
	}()
	callOrdered(function)
}

func (m *orderMonitor) countGoroutines() {
	m.runningGoroutineCount.Store(int64(runtime.NumGoroutine()))
}

// checkCall returns an error, which also ends the recording, unless the caller runs inside runOrdered.
// skip is as for runtime.Caller, and selects the line that the error names.
func (m *orderMonitor) checkCall(skip int) error {
	// Only a new goroutine needs the stack. checkIdle reports one that the server has kept from an earlier step.
	if m.isRunning.Load() && (int64(runtime.NumGoroutine()) == m.runningGoroutineCount.Load() || isInOrderedCall()) {
		return nil
	}
	site := callsite.GetCaller(skip + 1)
	err := fmt.Errorf("%s:%d: %s uses the disk outside the goroutine of a request or timer. %s", site.File, site.Line, site.Function, unorderedAdvice)
	m.violation.CompareAndSwap(nil, &err)
	return err
}

// getViolation returns the first error of checkCall.
func (m *orderMonitor) getViolation() error {
	if err := m.violation.Load(); err != nil {
		return *err
	}
	return nil
}

// checkIdle returns an error if the server has a goroutine.
func (m *orderMonitor) checkIdle() error {
	for delay := time.Microsecond; runtime.NumGoroutine() != m.initialGoroutineCount; delay *= 2 {
		site, isFound := m.findGoroutine()
		if !isFound {
			break
		}
		if 2*delay > goroutineExitTimeout {
			return fmt.Errorf("%s:%d: the goroutine of %s outlives the request that started it. %s", site.File, site.Line, site.Function, unorderedAdvice)
		}
		time.Sleep(delay)
	}
	return m.getViolation()
}

// goroutineProfile is the latest of the process. Concurrent recordings change the number of goroutines, so each of their
// checks needs a profile, which stops all goroutines. The checks therefore share them.
var goroutineProfile struct {
	mutex sync.Mutex
	// count is incremented before each profile, with mutex held.
	count atomic.Int64
	text  string
}

// getProfile returns a goroutine profile that lacks label only if the server has no goroutine. A server that had none
// in a profile after its last call cannot have started one since.
func (m *orderMonitor) getProfile(label string) string {
	goroutineProfile.mutex.Lock()
	defer goroutineProfile.mutex.Unlock()
	if goroutineProfile.count.Load() == m.staleProfileCount.Load() || strings.Contains(goroutineProfile.text, label) {
		goroutineProfile.count.Add(1)
		var text strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&text, 1) // A Builder returns no error.
		goroutineProfile.text = text.String()
	}
	return goroutineProfile.text
}

// findGoroutine returns the current line in the outermost function of a goroutine that the server has started.
func (m *orderMonitor) findGoroutine() (site Site, isFound bool) {
	label := fmt.Sprintf("%q:%q", serverLabel, m.id)
	// Each record is a line "COUNT @ ADDRESS...", innermost frame first, followed by a line of labels.
	before, _, isFound := strings.Cut(m.getProfile(label), label)
	if !isFound {
		return Site{}, false
	}
	addresses, _, _ := strings.Cut(before[strings.LastIndex(before, " @ ")+len(" @ "):], "\n")
	for _, text := range slices.Backward(strings.Fields(addresses)) {
		address, _ := strconv.ParseUint(text, 0, 64)
		if site = callsite.Resolve(uintptr(address)); !strings.HasPrefix(site.Function, "runtime.") && !strings.HasPrefix(site.Function, "sync.") {
			break
		}
	}
	return site, true
}
