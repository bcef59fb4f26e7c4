package sandbox

import (
	"errors"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSocketBelowAReadablePathIsUnreachable(t *testing.T) {
	if version := getLandlockVersion(); version < socketLandlockVersion {
		t.Skipf("the kernel has version %d of Landlock, expected at least %d", version, socketLandlockVersion)
	}
	directory := t.TempDir()
	listener, err := net.Listen("unix", filepath.Join(directory, "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	output, status := runCommand(t, t.TempDir(), []string{directory}, getExecutable(t), "fixture", "dial-unix", listener.Addr().String())
	if status != 1 {
		t.Errorf("exit status %d, expected 1: %s", status, output)
	}
}

func runSocketFixture(action, path string) error {
	address := &unix.SockaddrUnix{Name: path}
	switch action {
	case "send-datagram":
		socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Sendto(socket, []byte{1}, 0, address)
	case "send-from-raw-pair":
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_RAW, 0)
		if err != nil {
			return err
		}
		return unix.Sendto(pair[0], []byte{1}, 0, address)
	case "connect-stream-pair":
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
		if err != nil {
			return err
		}
		return errors.Join(unix.Close(pair[1]), unix.Connect(pair[0], address))
	}
	_, err := net.Listen("unix", path)
	if err == nil {
		_, err = net.Dial("unix", path)
	}
	return err
}

func TestSocketsAreUnreachableWithoutLandlock(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its filter with it.
	if err := denySystemCalls(unix.SYS_LANDLOCK_CREATE_RULESET); err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	streamPath, datagramPath := filepath.Join(directory, "s"), filepath.Join(directory, "d")
	listener, listenErr := net.Listen("unix", streamPath)
	receiver, receiveErr := net.ListenPacket("unixgram", datagramPath)
	if err := errors.Join(listenErr, receiveErr); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	defer receiver.Close()
	for _, test := range []struct {
		action, argument, readablePath string
		permitsStreamSockets           bool
		expectedError                  error
	}{
		{"dial-unix", streamPath, directory, false, unix.EACCES},
		{"dial-unix", streamPath, streamPath, false, unix.EACCES},
		{"send-datagram", datagramPath, directory, false, unix.EACCES},
		{"send-datagram", datagramPath, directory, true, unix.EACCES},
		{"send-from-raw-pair", datagramPath, directory, true, unix.EACCES},
		{"connect-stream-pair", streamPath, directory, false, unix.EISCONN},
		{"dial-own-listener", "", directory, false, nil},
		{"dial-own-unix-listener", "own", directory, true, nil},
		{"dial-own-unix-listener", "own", getExecutable(t), false, nil},
	} {
		command := NewCommand(t.Context(), testLimits, t.TempDir(), []string{test.readablePath}, getExecutable(t), "fixture", test.action, test.argument)
		if test.permitsStreamSockets {
			PermitStreamSockets(command)
		}
		output, err := command.CombinedOutput()
		if (err == nil) != (test.expectedError == nil) || err != nil && !strings.Contains(string(output), test.expectedError.Error()) {
			t.Errorf("%+v: the error is %v: %s", test, err, output)
		}
	}
}
