package sandbox

import (
	"bufio"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestTerminatedSandboxHasTheStatusOfTheSignal(t *testing.T) {
	command := NewCommand(t.Context(), testLimits, t.TempDir(), nil, "/bin/sh", "-c", "echo started; sleep 600")
	output := testutil.RequireValue(command.StdoutPipe())(t)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	testutil.RequireValue(bufio.NewReader(output).ReadString('\n'))(t)
	if err := command.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err, expected := command.Wait(), 128+int(syscall.SIGTERM); command.ProcessState.ExitCode() != expected {
		t.Errorf("the sandbox ended with %v, expected the exit status %d", err, expected)
	}
}
