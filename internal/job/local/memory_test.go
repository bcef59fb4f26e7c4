package local

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

func TestOnlyAUnitThatExceedsTheMemoryAloneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var usedBytes atomic.Int64
		limiter := &memoryLimiter{limitBytes: 100, measureMemory: usedBytes.Load}
		go limiter.monitorMemory(t.Context())
		// synctest does not advance its clock while a goroutine waits for a mutex, so a repetition polls by itself.
		var units sync.WaitGroup
		for _, size := range []int64{10, 60, 60, 101} {
			isRepeated := false
			execute := limiter.wrapExecutor(func(ctx context.Context, _ job.Spec, _ job.Unit) (job.Result, error) {
				usedBytes.Add(size)
				defer usedBytes.Add(-size)
				if isRepeated {
					limiter.enforceLimit()
				} else {
					isRepeated = true
					select {
					case <-ctx.Done():
					case <-time.After(time.Minute):
					}
				}
				return job.Result{}, context.Cause(ctx)
			})
			units.Go(func() {
				if _, err := execute(t.Context(), job.Spec{}, job.Unit{}); errors.Is(err, errMemoryLimit) != (size > limiter.limitBytes) {
					t.Errorf("a unit of %d bytes has the error %v at a limit of %d", size, err, limiter.limitBytes)
				}
			})
		}
		units.Wait()
	})
}

func TestIdleProcessesDoNotCountAgainstARepeatedUnit(t *testing.T) {
	idleBytes, attemptCount := int64(60), 0
	limiter := &memoryLimiter{limitBytes: 100, measureMemory: func() int64 { return idleBytes + 60 }, releaseMemory: func() { idleBytes = 0 }}
	execute := limiter.wrapExecutor(func(ctx context.Context, _ job.Spec, _ job.Unit) (job.Result, error) {
		attemptCount++
		limiter.enforceLimit()
		return job.Result{}, context.Cause(ctx)
	})
	if _, err := execute(t.Context(), job.Spec{}, job.Unit{}); err != nil || attemptCount != 2 {
		t.Errorf("the unit has the error %v after %d attempts, expected none after 2", err, attemptCount)
	}
}

func TestMemoryLimitFollowsTheSmallestControlGroup(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":             {Data: []byte("1:cpu:/other\n0::/a/b\n")},
		"sys/fs/cgroup/a/b/memory.max": {Data: []byte("max\n")},
		"sys/fs/cgroup/a/memory.max":   {Data: []byte("8000\n")},
		"sys/fs/cgroup/memory.max":     {Data: []byte("16000\n")},
	}
	if actual := getMemoryLimit(root); actual != 7000 {
		t.Errorf("the limit is %d, expected 7000", actual)
	}
}

func TestMemoryOfDescendantsCounts(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		t.Skip(err)
	}
	const expectedBytes = 32 << 20
	command := exec.CommandContext(t.Context(), "sh", "-c", `(text=$(head -c 33554432 /dev/zero | tr '\0' a); echo; read line); true`)
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	_, readErr := stdout.Read(make([]byte, 1))
	actualBytes := sandbox.MeasureProcessTree(command.Process.Pid)
	if err := errors.Join(readErr, stdin.Close(), command.Wait()); err != nil || actualBytes < expectedBytes {
		t.Errorf("the processes have %d bytes, expected at least %d; error: %v", actualBytes, expectedBytes, err)
	}
}
