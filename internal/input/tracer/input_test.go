package tracer

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
)

// socketMessage exceeds the capacity of a socket and of a pipe.
var socketMessage = bytes.Repeat([]byte("0123456789abcdefg"), 200_000)

func copyFromSocket(destination *os.File, message []byte) {
	ends := requireValue(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	go func() {
		sender := os.NewFile(uintptr(ends[1]), "sender")
		requireValue(sender.Write(message))
		requireSuccess(sender.Close())
	}()
	requireValue(destination.ReadFrom(requireValue(net.FileConn(os.NewFile(uintptr(ends[0]), "receiver")))))
}

func init() {
	scenarios["splice"] = func() {
		copyFromSocket(requireValue(os.Create("a/f")), socketMessage)
		copyFromSocket(os.Stdout, []byte("saved\n"))
	}
}

func TestSpliceThroughTheProgramsOwnPipeIsRecorded(t *testing.T) {
	recorded, err := recordCommand(t, "printf old >a/f", getScenarioCommand("splice"))
	if err != nil {
		t.Fatal(err)
	}
	var written []byte
	for _, event := range recorded.Events {
		if event.Op == trace.Write && event.Offset == int64(len(written)) {
			written = append(written, event.Data...)
		}
	}
	if !bytes.Equal(written, socketMessage) || !strings.HasSuffix(describeEvents(recorded), "mark saved") {
		t.Errorf("the trace has %d written bytes, expected the %d of the message and then a mark", len(written), len(socketMessage))
	}
}

func TestRerunsDoNotChangeTheStandardInput(t *testing.T) {
	// shiftMode makes the mode 0644 into 0664, and that into 0666.
	const shiftMode = "chmod o=g,g=u /dev/stdin; "
	for name, test := range map[string]struct {
		inputPath, command, expectedContent string
		flags                               int
		expectedMode                        os.FileMode
	}{
		"mode":          {"request", shiftMode, "1\n", os.O_RDONLY, 0o664},
		"writable file": {"request", shiftMode, "1\n", os.O_RDWR, 0o664},
		"content":       {"request", "echo 2 >>/dev/stdin; ", "1\n2\n", os.O_RDONLY, 0o644},
		"traced file":   {"a/request", "echo 2 >>/dev/stdin; ", "1\n2\n", os.O_RDONLY, 0o644},
	} {
		t.Run(name, func(t *testing.T) {
			options := prepareOptions(t, "echo 1 >"+test.inputPath+"; chmod 644 "+test.inputPath,
				"sh", "-ec", "cat; "+test.command+"true"+racingJobs)
			input := requireValue(os.OpenFile(filepath.Join(options.WorkingDirectory, test.inputPath), test.flags, 0))
			defer input.Close()
			options.Stdin = input
			executions := recordExecutions(t, options)
			for _, execution := range executions {
				if events := describeEvents(execution); !strings.HasPrefix(events, "mark 1;") || strings.Contains(events, "mark 2") {
					t.Errorf("an execution has not read the initial content: %s", events)
				}
			}
			content, mode := string(requireValue(io.ReadAll(io.NewSectionReader(input, 0, 100)))), requireValue(input.Stat()).Mode()
			if len(executions) < 2 || content != test.expectedContent || mode != test.expectedMode {
				t.Errorf("after %d executions the input has %q and %v, expected at least 2, %q and %v",
					len(executions), content, mode, test.expectedContent, test.expectedMode)
			}
		})
	}
}
