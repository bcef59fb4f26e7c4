package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job"
)

const memoryPollInterval = 250 * time.Millisecond

var errMemoryLimit = errors.New("memory limit")

// IsMemoryLimit reports whether the memory limit of a Machine has caused err.
func IsMemoryLimit(err error) bool { return errors.Is(err, errMemoryLimit) }

// getMemoryLimit returns seven eighths of the memory of the machine or of the control group. root is the directory "/".
func getMemoryLimit(root fs.FS) int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for an invalid address.
	totalBytes := int64(machine.Totalram) * int64(machine.Unit)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // A kernel without control groups has no such limit.
	for line := range strings.Lines(string(memberships)) {
		group, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::/")
		for directory := path.Join("sys/fs/cgroup", group); isUnified && strings.HasPrefix(directory, "sys/fs/cgroup"); directory = path.Dir(directory) {
			text, _ := fs.ReadFile(root, path.Join(directory, "memory.max")) // It is missing or "max" without a limit.
			if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				totalBytes = min(totalBytes, limitBytes)
			}
		}
	}
	return totalBytes / 8 * 7
}

// memoryLimiter stops all running units when their memory exceeds a limit, and repeats them one at a time. So a unit fails
// only if it exceeds the limit alone, whichever others ran beside it.
type memoryLimiter struct {
	limitBytes    int64
	measureMemory func() int64
	// releaseMemory, unless nil, precedes a repetition. It frees what other units have left, such as their idle processes.
	releaseMemory func()
	// admission is held exclusively for a repetition, and shared for any other unit or the preparation of a job.
	admission sync.RWMutex
	// cancellations has the *context.CancelCauseFunc of each running unit, preparation and prefetch as a key.
	cancellations sync.Map
}

// monitorMemory returns when ctx ends.
func (l *memoryLimiter) monitorMemory(ctx context.Context) {
	for ticks := time.Tick(memoryPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			l.enforceLimit()
		}
	}
}

func (l *memoryLimiter) enforceLimit() {
	var running []*context.CancelCauseFunc // A unit that starts during the measurement has no part in it.
	for key := range l.cancellations.Range {
		running = append(running, key.(*context.CancelCauseFunc))
	}
	if len(running) == 0 || l.measureMemory() <= l.limitBytes {
		return
	}
	debug.FreeOSMemory()
	if usedBytes := l.measureMemory(); usedBytes > l.limitBytes {
		for _, cancel := range running {
			(*cancel)(fmt.Errorf("%w: the unit needs over %d MiB, seven eighths of this machine's memory", errMemoryLimit, l.limitBytes>>20))
		}
	}
}

// runOnce calls run with a context that ends when the memory exceeds the limit, and returns the error of run.
func (l *memoryLimiter) runOnce(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	l.cancellations.Store(&cancel, true)
	defer l.cancellations.Delete(&cancel)
	return run(ctx)
}

// runWithRepetition is runOnce, and repeats run alone if the limit has ended it. run must return the cause of its context's end.
func (l *memoryLimiter) runWithRepetition(ctx context.Context, run func(context.Context) error) error {
	l.admission.RLock()
	err := l.runOnce(ctx, run)
	l.admission.RUnlock()
	if !IsMemoryLimit(err) {
		return err
	}
	l.admission.Lock()
	defer l.admission.Unlock()
	if l.releaseMemory != nil {
		l.releaseMemory()
	}
	return l.runOnce(ctx, run)
}

// wrapExecutor requires that execute returns the cause of its context's end.
func (l *memoryLimiter) wrapExecutor(execute ExecuteFunc) ExecuteFunc {
	return func(ctx context.Context, spec job.Spec, unit job.Unit) (result job.Result, _ error) {
		err := l.runWithRepetition(ctx, func(ctx context.Context) (err error) {
			result, err = execute(ctx, spec, unit)
			return err
		})
		return result, err
	}
}
