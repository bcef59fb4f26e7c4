package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/stripefs"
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

func TestCancellationEndsTheWaitForALock(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	holder, network := cluster.connectClient()
	testutil.RequireValue(holder.Mkdir("/step"))(t)
	network.interceptExchange(1, func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		result := make(chan error, 1)
		go func() {
			result <- record.RunUntraced(ctx, clusterKey, cluster.addresses[:], record.Job{RankCount: 1, Run: func(rank record.Rank) error {
				cancel()
				_, err := stripefs.NewClient(rank).ListPath("/")
				return err
			}})
		}()
		select {
		case err := <-result:
			if err == nil || !strings.Contains(err.Error(), "the job has stopped") {
				t.Errorf("the listing returned %v, expected that the job has stopped", err)
			}
		case <-time.After(30 * time.Second):
			t.Error("the cancelled job still waits for the lock")
		}
		return nil
	})
	testutil.RequireValue(holder.Rmdir("/step"))(t)
}
