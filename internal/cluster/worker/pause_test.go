package worker

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// The test runs again in a child process, which a shell pauses for longer than the timeout.
func TestPauseDoesNotCountAgainstTheExecutor(t *testing.T) {
	t.Parallel()
	const childVariable = "CRASHCUT_TEST_IS_PAUSED_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	finished := make(chan error, 1)
	go func() {
		finished <- exec.CommandContext(t.Context(), "/bin/sh", "-c", "kill -STOP $PPID; sleep 11; kill -CONT $PPID; sleep 0.1").Run()
	}()
	if err, isReceived := receiveWithinTicks(finished, 10*time.Second); err != nil || !isReceived {
		t.Errorf("isReceived is %t after the pause, and the shell's error is %v", isReceived, err)
	}
}
