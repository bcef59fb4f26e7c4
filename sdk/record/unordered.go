package record

import (
	"bytes"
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
)

// The recorder orders only the code that it runs itself. A goroutine or a timer that a server starts
// directly runs at a real time that the trace cannot hold, or after the recording. So it is an error.

const (
	unorderedAdvice = "The recorder cannot order it: use StartTimer and Exchange of the server's wire.Host"
	// serverLabel is the profiler label that a server's goroutines inherit.
	serverLabel = "crashcut-server"
	// goroutineExitTimeout is how long a goroutine may take to exit after the server has stopped waiting for it.
	goroutineExitTimeout = time.Second
	// timerStackDepth bounds the frames between an allocation and time.AfterFunc.
	timerStackDepth = 6
	// Tracking timers slows every allocation of the process. For all servers of StartInProcess together, it covers only the first
	// sharedTrackedRequestCount requests that start with the same operationPrefixLength bytes.
	// A later timer is still detected if it uses the disk during the recording.
	sharedTrackedRequestCount, operationPrefixLength = 256, 2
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
	checkCount            int
	// tracking is nil if timers are not tracked, and hasTracked is whether it has selected a function of this server.
	tracking   *timerTracking
	hasTracked bool
	isRunning  atomic.Bool
	violation  atomic.Pointer[error]
}

var monitorCount atomic.Int64

func newOrderMonitor(tracking *timerTracking) *orderMonitor {
	id := strconv.FormatInt(monitorCount.Add(1), 10)
	labels := pprof.WithLabels(context.Background(), pprof.Labels(serverLabel, id))
	return &orderMonitor{id: id, labels: labels, tracking: tracking, initialGoroutineCount: runtime.NumGoroutine()}
}

// runOrdered runs a function of the server, which may use the disk from the calling goroutine. request is
// nil unless the function handles one.
func (m *orderMonitor) runOrdered(request []byte, function func()) {
	pprof.SetGoroutineLabels(m.labels)
	defer pprof.SetGoroutineLabels(context.Background())
	if m.tracking != nil && m.tracking.beginRequest(request) {
		m.hasTracked = true
		defer endTrackedRequest()
	}
	m.isRunning.Store(true)
	defer m.isRunning.Store(false)
	callOrdered(function)
}

// checkCall returns an error, which also ends the recording, unless the caller runs inside runOrdered.
// skip is as for runtime.Caller, and selects the line that the error names.
func (m *orderMonitor) checkCall(skip int) error {
	if m.isRunning.Load() && isInOrderedCall() {
		return nil
	}
	site := GetCallerSite(skip + 1)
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

// checkIdle returns an error if the server has a goroutine, or a timer that will start one.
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
	if site, isFound := m.findTimer(); isFound {
		return fmt.Errorf("%s:%d: the time.AfterFunc in %s runs outside any request. %s", site.File, site.Line, site.Function, unorderedAdvice)
	}
	return m.getViolation()
}

// findGoroutine returns the current line in the outermost function of a goroutine that the server has started.
func (m *orderMonitor) findGoroutine() (site Site, isFound bool) {
	var profile bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A Buffer returns no error.
	// Each record is a line "COUNT @ ADDRESS...", innermost frame first, followed by a line of labels.
	before, _, isFound := strings.Cut(profile.String(), fmt.Sprintf("%q:%q", serverLabel, m.id))
	if !isFound {
		return Site{}, false
	}
	addresses, _, _ := strings.Cut(before[strings.LastIndex(before, " @ ")+len(" @ "):], "\n")
	for _, text := range slices.Backward(strings.Fields(addresses)) {
		address, _ := strconv.ParseUint(text, 0, 64)
		if site = getSite(uintptr(address)); !strings.HasPrefix(site.Function, "runtime.") && !strings.HasPrefix(site.Function, "sync.") {
			break
		}
	}
	return site, true
}

// timerTracking selects the requests that run with a complete heap profile. Go lists no timers, but that has their allocations.
type timerTracking struct {
	// requestLimit bounds the tracked requests per key of requestCounts, which is their prefix.
	requestLimit  int
	requestCounts map[string]int
}

func newTimerTracking(requestLimit int) *timerTracking {
	return &timerTracking{requestLimit, map[string]int{}}
}

var sharedTimerTracking = newTimerTracking(sharedTrackedRequestCount)

// heapProfile guards runtime.MemProfileRate and each timerTracking. outerRate is the rate while activeCount is 0.
var heapProfile struct {
	sync.Mutex
	activeCount, outerRate int
}

// beginRequest reports whether request is tracked. If so, endTrackedRequest must follow it.
func (t *timerTracking) beginRequest(request []byte) bool {
	heapProfile.Lock()
	defer heapProfile.Unlock()
	prefix := request[:min(len(request), operationPrefixLength)]
	if t.requestCounts[string(prefix)] == t.requestLimit {
		return false
	}
	t.requestCounts[string(prefix)]++
	if heapProfile.activeCount++; heapProfile.activeCount == 1 {
		heapProfile.outerRate, runtime.MemProfileRate = runtime.MemProfileRate, 1
	}
	return true
}

func endTrackedRequest() {
	heapProfile.Lock()
	defer heapProfile.Unlock()
	if heapProfile.activeCount--; heapProfile.activeCount == 0 {
		runtime.MemProfileRate = heapProfile.outerRate
	}
}

// isOutsideServers reports whether stack is complete, and lacks callOrdered.
func isOutsideServers(stack []uintptr) bool {
	return runtime.FuncForPC(stack[len(stack)-1]-1).Name() == "runtime.goexit" && !slices.Contains(stack, orderedCallAddress)
}

// findTimer returns a call of time.AfterFunc inside runOrdered. That of a context's deadline runs no code of the server.
func (m *orderMonitor) findTimer() (site Site, isFound bool) {
	// The check after the recording covers the start too.
	if m.checkCount++; !m.hasTracked || m.checkCount == 1 {
		return Site{}, false
	}
	var records []runtime.MemProfileRecord
	count, isComplete := runtime.MemProfile(nil, true)
	for !isComplete {
		records = make([]runtime.MemProfileRecord, count)
		count, isComplete = runtime.MemProfile(records, true)
	}
	for index := range records[:count] {
		stack := records[index].Stack()
		for depth, address := range stack[:max(0, min(len(stack)-1, timerStackDepth))] {
			if runtime.FuncForPC(address-1).Name() != "time.AfterFunc" {
				continue
			}
			if site := getSite(stack[depth+1]); !strings.HasPrefix(site.Function, "context.") && !isOutsideServers(stack) {
				return site, true
			}
		}
	}
	return Site{}, false
}
