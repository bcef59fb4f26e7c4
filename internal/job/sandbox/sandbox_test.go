package sandbox

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var testLimits = Limits{MemoryBytes: 256 << 20, ScratchBytes: 8 << 20}

// TestMain lets the test binary act as the sandboxed program, and as a worker that starts one.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "fixture" {
		os.Exit(m.Run())
	}
	if err := runFixture(os.Args[2], os.Args[3]); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

const scriptWithDescendant = "setsid sleep 600 & echo started; "

func runFixture(action, argument string) error {
	switch action {
	case "dial-tcp", "dial-unix":
		_, err := net.DialTimeout(strings.TrimPrefix(action, "dial-"), argument, 5*time.Second)
		return err
	case "dial-own-listener":
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err == nil {
			_, err = net.Dial("tcp", listener.Addr().String())
		}
		return err
	case "send-datagram", "send-from-raw-pair", "connect-stream-pair", "dial-own-unix-listener":
		return runSocketFixture(action, argument)
	case "set-attribute":
		return unix.Setxattr(argument, "user.test", []byte("value"), 0)
	case "allocate":
		memory, err := unix.Mmap(-1, 0, 160<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
		duration, _ := time.ParseDuration(argument)
		time.Sleep(duration)
		_ = memory
		return err
	case "hide-memory":
		file, err := unix.MemfdCreate("hidden", 0)
		err = errors.Join(err, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0), unix.Fallocate(file, 0, 0, 300<<20))
		duration, _ := time.ParseDuration(argument)
		time.Sleep(duration)
		return err
	case "change-mode":
		info, err := os.Stat(argument)
		if err != nil {
			return err
		}
		return os.Chmod(argument, info.Mode())
	case "read-keyring":
		_, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_SESSION_KEYRING, true)
		return err
	case "worker":
		command := NewCommand(context.Background(), testLimits, argument, nil, "/bin/sh", "-c", scriptWithDescendant+"sleep 600")
		command.Stdout = os.Stdout
		return command.Run()
	}
	return fmt.Errorf("unknown action %q", action)
}

func runCommand(t *testing.T, scratchDirectory string, readablePaths []string, path string, arguments ...string) (output string, status int) {
	t.Helper()
	command := NewCommand(t.Context(), testLimits, scratchDirectory, readablePaths, path, arguments...)
	combined, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return string(combined), command.ProcessState.ExitCode()
}

func getExecutable(t *testing.T) string {
	t.Helper()
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func writeFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFileAccess(t *testing.T) { requireConfinedFileAccess(t) }

func TestFileAccessWithTheSystemCallsOfLinux418(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its filter with it.
	if err := denySystemCalls(unix.SYS_LANDLOCK_CREATE_RULESET, unix.SYS_OPEN_TREE, unix.SYS_MOUNT_SETATTR, unix.SYS_OPENAT2); err != nil {
		t.Fatal(err)
	}
	requireConfinedFileAccess(t)
}

func TestUnsupportedMachineNamesTheRemedy(t *testing.T) {
	runtime.LockOSThread()
	if err := denySystemCalls(unix.SYS_MOUNT); err != nil {
		t.Fatal(err)
	}
	if err := CheckSupport(t.Context(), testLimits, t.TempDir()); !errors.Is(err, ErrUnsupported) {
		t.Errorf("the error is %v, expected ErrUnsupported", err)
	}
}

func TestKeyringsAreUnreachable(t *testing.T) {
	output, _ := runCommand(t, t.TempDir(), nil, getExecutable(t), "fixture", "read-keyring", "")
	if !strings.Contains(output, unix.ENOSYS.Error()) {
		t.Errorf("the output is %q, expected ENOSYS", output)
	}
}

func requireConfinedFileAccess(t *testing.T) {
	dataDirectory := t.TempDir()
	blob := writeFile(t, filepath.Join(dataDirectory, "blob"), "content")
	secret := writeFile(t, filepath.Join(dataDirectory, "credential.json"), "secret")
	t.Setenv("CRASHCUT_TEST_SECRET", "secret")
	for script, expectedStatus := range map[string]int{
		"grep -q content " + blob: 0,
		"mkdir a b && echo x > a/f && ln a/f b/g && mv a b/ && echo > /dev/null": 0,
		`test -z "$CRASHCUT_TEST_SECRET"`:                                        0,
		`grep -q "CapEff:.0*$" /proc/self/status`:                                0,
		fmt.Sprintf("test ! -e /proc/%d", os.Getpid()):                           0,
		"cat " + secret:                   1,
		"truncate -s 0 " + blob:           1,
		"chmod 777 " + blob:               1,
		"rm -f " + blob:                   1,
		"ln " + blob + " link":            1,
		"touch " + dataDirectory + "/new": 1,
		"touch ../new":                    1,
		"exit 7":                          7,
		"kill -KILL $$":                   137,
	} {
		if output, status := runCommand(t, t.TempDir(), []string{blob}, "/bin/sh", "-c", script); status != expectedStatus {
			t.Errorf("%s: exit status %d, expected %d: %s", script, status, expectedStatus, output)
		}
	}
	info, err := os.Stat(blob)
	if err != nil || info.Size() != int64(len("content")) || info.Mode().Perm()&0o111 != 0 {
		t.Errorf("the blob has changed: %v, %v", info, err)
	}
}

func TestOnlyTheUnprivilegedIDIsMapped(t *testing.T) {
	output, _ := runCommand(t, t.TempDir(), nil, "/bin/cat", "/proc/self/uid_map", "/proc/self/gid_map", "/proc/self/setgroups")
	expected := fmt.Sprintf("%d %d 1 %[1]d %[3]d 1 deny", unprivilegedID, os.Geteuid(), os.Getegid())
	if actual := strings.Join(strings.Fields(output), " "); actual != expected {
		t.Errorf("the mappings are %q, expected %q", actual, expected)
	}
}

func TestScratchDirectorySupportsAttributes(t *testing.T) {
	scratchDirectory := t.TempDir()
	path := writeFile(t, filepath.Join(scratchDirectory, "file"), "")
	if output, status := runCommand(t, scratchDirectory, nil, getExecutable(t), "fixture", "set-attribute", path); status != 0 {
		t.Fatal(output)
	}
	if size, err := unix.Getxattr(path, "user.test", nil); size != len("value") {
		t.Fatalf("attribute size is %d: %v", size, err)
	}
}

func TestNetworkIsPrivate(t *testing.T) {
	for network, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "socket")} {
		listener, err := net.Listen(network, address)
		if err != nil {
			t.Fatal(err)
		}
		arguments := []string{"fixture", "dial-" + network, listener.Addr().String()}
		if err := NewUnconfinedCommand(t.Context(), t.TempDir(), getExecutable(t), arguments...).Run(); err != nil {
			t.Errorf("%s without a sandbox: %v", network, err)
		}
		if output, status := runCommand(t, t.TempDir(), nil, getExecutable(t), arguments...); status != 1 {
			t.Errorf("%s in a sandbox: exit status %d, expected 1: %s", network, status, output)
		}
		_ = listener.Close()
	}
	if output, status := runCommand(t, t.TempDir(), nil, getExecutable(t), "fixture", "dial-own-listener", ""); status != 0 {
		t.Errorf("loopback inside the sandbox: %s", output)
	}
}

func TestLimitsAbortTheCommand(t *testing.T) {
	executable := getExecutable(t)
	allocate := executable + " fixture allocate "
	if output, status := runCommand(t, t.TempDir(), []string{executable}, "/bin/sh", "-c", allocate+"200ms"); status != 0 {
		t.Errorf("below the memory limit: exit status %d: %s", status, output)
	}
	for script, expected := range map[string]string{
		allocate + "1m & " + allocate + "1m":                            "memory limit of 256 MiB",
		"exec 3>file; rm file; head -c 9000000 /dev/zero >&3; sleep 60": "limit of 8 MiB",
		executable + " fixture hide-memory 1m":                          "memory limit of 256 MiB",
		"head -c 9000000 /dev/zero > file; sleep 60":                    "limit of 8 MiB",
	} {
		output, status := runCommand(t, t.TempDir(), []string{executable}, "/bin/sh", "-c", script)
		if status != ExitAborted || !strings.Contains(output, expected) {
			t.Errorf("%s: exit status %d and output %q, expected %d and %q", script, status, output, ExitAborted, expected)
		}
	}
}

// requireDescendantsEnd starts command, calls stop, and waits until no process holds the output pipe.
func requireDescendantsEnd(t *testing.T, command *exec.Cmd, stop func()) {
	t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	command.Stdout = writer
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = writer.Close(), reader.SetReadDeadline(time.Now().Add(30*time.Second))
	if line, err := bufio.NewReader(reader).ReadString('\n'); line != "started\n" {
		t.Fatalf("first line is %q: %v", line, err)
	}
	stop()
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("a descendant is still running: %v", err)
	}
	_ = command.Wait()
}

func TestDescendantsEnd(t *testing.T) {
	t.Run("exit", func(t *testing.T) {
		requireDescendantsEnd(t, NewCommand(t.Context(), testLimits, t.TempDir(), nil, "/bin/sh", "-c", scriptWithDescendant), func() {})
	})
	t.Run("cancellation", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		requireDescendantsEnd(t, NewCommand(ctx, testLimits, t.TempDir(), nil, "/bin/sh", "-c", scriptWithDescendant+"sleep 600"), cancel)
	})
	t.Run("worker killed", func(t *testing.T) {
		worker := exec.Command(getExecutable(t), "fixture", "worker", t.TempDir())
		requireDescendantsEnd(t, worker, func() { _ = worker.Process.Kill() })
	})
}

func TestExtraFilesAreInherited(t *testing.T) {
	file, err := os.Open(writeFile(t, filepath.Join(t.TempDir(), "input"), "content"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	command := NewCommand(t.Context(), testLimits, t.TempDir(), nil, "/bin/sh", "-c", "cat <&3")
	command.ExtraFiles = []*os.File{file}
	if output, err := command.CombinedOutput(); string(output) != "content" {
		t.Fatalf("output is %q: %v", output, err)
	}
}

func TestInvalidProgramAborts(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "target"), "not a program")
	if output, status := runCommand(t, t.TempDir(), nil, path); status != ExitAborted || !strings.Contains(output, path) {
		t.Fatalf("exit status %d: %s", status, output)
	}
}

// BenchmarkStart holds as much memory as a worker does after a large job.
func BenchmarkStart(b *testing.B) {
	defer runtime.KeepAlive(bytes.Repeat([]byte{1}, 256<<20))
	scratchDirectory := b.TempDir()
	b.Run("sandbox", func(b *testing.B) {
		for b.Loop() {
			if err := CheckSupport(b.Context(), testLimits, scratchDirectory); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("unconfined", func(b *testing.B) {
		for b.Loop() {
			if err := NewUnconfinedCommand(b.Context(), scratchDirectory, "/bin/true").Run(); err != nil {
				b.Fatal(err)
			}
		}
	})
}
