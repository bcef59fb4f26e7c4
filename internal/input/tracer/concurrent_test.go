package tracer

import (
	"fmt"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/test/testutil"
)

// repeatConcurrently calls tryStep in 4 threads until it has returned true 25 times in each.
func repeatConcurrently(tryStep func(label string) bool) {
	var group sync.WaitGroup
	for threadIndex := range 4 {
		group.Go(func() {
			for successCount := 0; successCount < 25; {
				if tryStep(fmt.Sprint(threadIndex, ".", successCount, ";")) {
					successCount++
				}
			}
		})
	}
	group.Wait()
}

var concurrentScenarios = map[string]func(){
	"append": func() {
		repeatConcurrently(func(label string) bool { writeText(openDescriptor("a/f", unix.O_APPEND), label); return true })
	},
	"shared-position": func() {
		file := openDescriptor("a/f", 0)
		repeatConcurrently(func(label string) bool { writeText(file, label); return true })
	},
	"lock-file": func() {
		repeatConcurrently(func(label string) bool {
			file, err := unix.Open("a/lock", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
			if err == nil {
				writeText(file, label)
				requireSuccess(unix.Close(file))
				requireSuccess(unix.Unlink("a/lock"))
			}
			return err == nil
		})
	},
	"lock-directory": func() {
		repeatConcurrently(func(string) bool { return unix.Mkdir("a/lock", 0o755) == nil && unix.Rmdir("a/lock") == nil })
	},
	"rotation": func() {
		repeatConcurrently(func(label string) bool {
			writeText(openDescriptor("a/log", unix.O_APPEND), label)
			return unix.Rename("a/log", "a/"+label) == nil
		})
	},
	"lock-rename": func() {
		openDescriptor("a/free", 0)
		repeatConcurrently(func(label string) bool {
			return unix.Rename("a/free", "a/"+label) == nil && unix.Rename("a/"+label, "a/free") == nil
		})
	},
}

func init() {
	for name, scenario := range concurrentScenarios {
		scenarios[name] = scenario
	}
}

// Record compares the image of the whole trace with the real directories.
func TestContendedCallsAreRecorded(t *testing.T) {
	for name := range concurrentScenarios {
		if recorded, err := recordCommand(t, "", getScenarioCommand(name)); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if len(recorded.Events) < 100 {
			t.Errorf("%s: %d events, expected at least 100", name, len(recorded.Events))
		}
	}
}

// The kill may arrive before, during or after a write.
func TestKilledWriteHasTheLengthThatTheFileShows(t *testing.T) {
	t.Parallel()
	const script = "dd if=/dev/urandom of=a/f bs=4M count=16 & until [ -s a/f ]; do :; done; kill -9 $! || :"
	for range 10 {
		testutil.RequireValue(recordCommand(t, "", getShellCommand(script)))(t)
	}
}
