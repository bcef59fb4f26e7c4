package sandbox

import (
	"bufio"
	"errors"
	"strings"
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

func TestExitAtStartupIsNotThatOfTheProgram(t *testing.T) {
	for _, endsAtStartup := range []bool{false, true} {
		command := NewCommand(t.Context(), testLimits, t.TempDir(), nil, "/bin/sh", "-c", "env; test -e /proc/self/fd/3 || exit 2")
		if endsAtStartup { // Like a Go runtime that gets a signal, this init process exits with 2 before any init function.
			command.Path, command.Args = "/bin/sh", []string{initProgramName, "-c", "exit 2"}
		}
		var output strings.Builder
		command.Stdout = &output
		if err := RunCommand(command); command.ProcessState.ExitCode() != 2 || errors.Is(err, ErrEndedAtStartup) != endsAtStartup {
			t.Errorf("the error is %v, expected the exit status 2 with endsAtStartup = %t", err, endsAtStartup)
		}
		if strings.Contains(output.String(), startupVariable) {
			t.Errorf("the program has the variable %s", startupVariable)
		}
	}
}
