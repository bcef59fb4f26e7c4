package main

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/test/testutil"
)

func TestSignalDuringARecordingIsNoErrorOfTheScript(t *testing.T) {
	t.Parallel()
	// The second print blocks the recorder until the test reads it.
	script := writeScript(t, "def run(io, rank):\n    print('started')\n    print('x' * 200000)\n    while not io.exists('/never'):\n        pass\n")
	for _, killsServers := range []bool{true, false} {
		directory := t.TempDir()
		command := exec.CommandContext(t.Context(), stripefsPath, "record", "--output", filepath.Join(directory, "output.trace"), script)
		command.Env = append(os.Environ(), "TMPDIR="+directory, protocol.RetryVariable+"=1")
		stderr, err := command.StderrPipe()
		requireNoError(t, errors.Join(err, command.Start()))
		testutil.RequireValue(bufio.NewReader(stderr).ReadString('\n'))(t)
		if killsServers {
			for _, path := range listServerProcesses(t, directory) {
				id := testutil.RequireValue(strconv.Atoi(filepath.Base(filepath.Dir(path))))(t)
				_ = syscall.Kill(id, syscall.SIGKILL) // The recorder may have stopped the server.
			}
		} else {
			requireNoError(t, command.Process.Signal(syscall.SIGTERM))
		}
		output := testutil.RequireValue(io.ReadAll(stderr))(t)
		if err := command.Wait(); !protocol.IsMachineError(err) {
			t.Errorf("with killsServers = %t, the recorder ends with %v: %s", killsServers, err, output[max(len(output)-200, 0):])
		}
	}
}
