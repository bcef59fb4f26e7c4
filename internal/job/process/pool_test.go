package process

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/test/testutil"
)

const fixtureArgument = "fixture"

// TestMain lets the test binary act as a pooled process.
func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != fixtureArgument {
		os.Exit(m.Run())
	}
	requests, replies := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var action, argument string
	for requestCount := 1; errors.Join(requests.Decode(&action), requests.Decode(&argument)) == nil; requestCount++ {
		_ = replies.Encode(runAction(action, argument, requestCount))
	}
}

func runAction(action, argument string, requestCount int) string {
	switch action {
	case "shell":
		output, _ := exec.Command("/bin/sh", "-c", argument).Output()
		return strings.TrimSpace(string(output))
	case "allocate":
		_, err := unix.Mmap(-1, 0, 128<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
		return fmt.Sprint(err)
	case "create-segment":
		_, err := unix.SysvShmGet(1, 4096, unix.IPC_CREAT|unix.IPC_EXCL|0o600)
		return fmt.Sprint(err)
	}
	return fmt.Sprint(requestCount)
}

type testPool struct {
	*Pool
	t          testing.TB
	isConfined bool
}

func newTestPool(t testing.TB, isConfined bool) testPool {
	scratchRoot := t.TempDir()
	pool := NewPool(scratchRoot, &sandbox.Limits{MemoryBytes: 100 << 20, ScratchBytes: 1 << 20}, 1)
	t.Cleanup(func() {
		pool.Close()
		if entries, _ := os.ReadDir(scratchRoot); len(entries) > 0 {
			t.Errorf("the pool has left %v", entries)
		}
	})
	return testPool{pool, t, isConfined}
}

func (p testPool) acquireProcess(ctx context.Context, request Request) *Process {
	request.Path, request.Argument = os.Args[0], fixtureArgument
	acquired, err := p.Acquire(ctx, request, p.isConfined)
	if err != nil {
		p.t.Fatal(err)
	}
	return acquired
}

func callAction(acquired *Process, action, argument string) (reply string) {
	if err := errors.Join(acquired.Send(action, argument), acquired.Receive(&reply)); err != nil {
		return acquired.Stop().Error()
	}
	return reply
}

// runOnce returns the reply to one action of the process for request.
func (p testPool) runOnce(request Request, action, argument string) string {
	acquired := p.acquireProcess(p.t.Context(), request)
	defer acquired.Release()
	return callAction(acquired, action, argument)
}

func TestOnlyEqualKeysShareAProcessAndThePoolIsBounded(t *testing.T) {
	for _, isConfined := range []bool{false, true} {
		pool := newTestPool(t, isConfined)
		var counts string
		for _, request := range []Request{
			{}, {}, {ReuseKey: "a"}, {ReuseKey: "a", Role: 1}, {ReuseKey: "a"}, {ReuseKey: "a", Role: 1}, {ReuseKey: "b"}, {ReuseKey: "a"},
			{ReuseKey: "a", RequiresNewProcess: true},
		} {
			counts += pool.runOnce(request, "count", "")
		}
		if expected := "111122111"; counts != expected {
			t.Errorf("with isConfined %t, the request counts are %s, expected %s", isConfined, counts, expected)
		}
	}
}

func TestProcessWithTheSameSectionIsPreferred(t *testing.T) {
	pool := newTestPool(t, false)
	acquireSection := func(section string) *Process {
		return pool.acquireProcess(t.Context(), Request{ReuseKey: "a", Section: section})
	}
	first, second := acquireSection("0"), acquireSection("1")
	first.Release()
	second.Release()
	same := acquireSection("1")
	other := acquireSection("1")
	defer same.Release()
	defer other.Release()
	if same != second || !same.HasSection || other != first || other.HasSection {
		t.Errorf("HasSection is %t and %t, expected the process with the section and then the other", same.HasSection, other.HasSection)
	}
}

func TestProcessesAreRetired(t *testing.T) {
	pool, request := newTestPool(t, true), Request{ReuseKey: "a"}
	for range maximumUseCount {
		pool.runOnce(request, "count", "")
	}
	afterUses := pool.runOnce(request, "count", "")
	pool.runOnce(request, "shell", "touch file")
	if afterFile := pool.runOnce(request, "count", ""); afterUses != "1" || afterFile != "1" {
		t.Errorf("the request count is %s after all uses and %s after a file, expected new processes", afterUses, afterFile)
	}
	testutil.WaitUntil(t, "the idle process is retired", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return len(pool.idle) == 0
	})
}

func TestContextKillsOnlyTheCurrentUse(t *testing.T) {
	for _, isConfined := range []bool{false, true} {
		pool, request := newTestPool(t, isConfined), Request{ReuseKey: "a"}
		first, cancelFirst := context.WithCancel(t.Context())
		pool.acquireProcess(first, request).Release()
		cancelFirst()
		second, cancelSecond := context.WithCancel(t.Context())
		acquired := pool.acquireProcess(second, request)
		before := callAction(acquired, "count", "")
		cancelSecond()
		after := callAction(acquired, "shell", "sleep 600")
		if acquired.Release(); !acquired.IsReused || before != "1" || !strings.Contains(after, "killed") {
			t.Errorf("with isConfined %t, the replies are %q and %q", isConfined, before, after)
		}
		if count := pool.runOnce(request, "count", ""); count != "1" {
			t.Errorf("the next reply is %q, expected a new process", count)
		}
	}
}

func TestMemoryLimitAppliesToAReusedProcess(t *testing.T) {
	pool, request := newTestPool(t, true), Request{ReuseKey: "a"}
	pool.runOnce(request, "count", "")
	acquired := pool.acquireProcess(t.Context(), request)
	defer acquired.Release()
	callAction(acquired, "allocate", "")
	if reply := callAction(acquired, "shell", "sleep 600"); !acquired.IsReused || !strings.Contains(reply, "memory limit of 100 MiB") {
		t.Errorf("the reply is %q, expected the limit", reply)
	}
}

func TestReusedSandboxPassesNothingToTheNextProgram(t *testing.T) {
	const describe = `ls -A; stat -c %a .; ulimit -f; cat /proc/[0-9]*/comm | grep -c sleep`
	for change, keepsSandbox := range map[string]bool{
		"mkdir d; touch d/f; chmod 0 d; setsid sleep 600 >/dev/null 2>&1 &": true,
		"chmod 755 .": false, "prlimit --pid 1 --fsize=512 || chmod 0 .": false,
	} {
		pool := newTestPool(t, true)
		expected := pool.runOnce(Request{}, "shell", describe)
		first := pool.sandboxes[0]
		pool.runOnce(Request{}, "shell", change)
		if actual := pool.runOnce(Request{}, "shell", describe); actual != expected || keepsSandbox != (pool.sandboxes[0] == first) {
			t.Errorf("after %q the next program sees %q, expected %q; keepsSandbox should be %t", change, actual, expected, keepsSandbox)
		}
		for range 2 {
			if reply := pool.runOnce(Request{}, "create-segment", ""); reply != "<nil>" {
				t.Errorf("create a System V segment: %s", reply)
			}
		}
	}
}

func TestConfinedProcessReadsOnlyItsInput(t *testing.T) {
	directory := t.TempDir()
	inputPath, otherPath := filepath.Join(directory, "input"), filepath.Join(directory, "other")
	if err := errors.Join(os.WriteFile(inputPath, []byte("input"), 0o600), os.WriteFile(otherPath, []byte("other"), 0o600)); err != nil {
		t.Fatal(err)
	}
	script := "input=/proc/$PPID/fd/4; chmod 777 $input; (echo changed >$input); cat $input /dev/source*/other " +
		otherPath + "; stat -Lc %a $input"
	if reply := newTestPool(t, true).runOnce(Request{InputPath: inputPath}, "shell", script); reply != "input600" {
		t.Errorf("the reply is %q, expected the unchanged input alone", reply)
	}
}

func BenchmarkRequest(b *testing.B) {
	for _, mode := range []struct {
		name       string
		isConfined bool
		slotCount  int
		reuseKey   string
	}{{"new-sandbox", true, 0, ""}, {"reused-sandbox", true, 1, ""}, {"unconfined", false, 1, ""}, {"reused-process", true, 1, "a"}} {
		b.Run(mode.name, func(b *testing.B) {
			pool := newTestPool(b, mode.isConfined)
			pool.slotCount = mode.slotCount
			for b.Loop() {
				pool.runOnce(Request{ReuseKey: mode.reuseKey}, "count", "")
			}
		})
	}
}
