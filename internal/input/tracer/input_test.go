package tracer

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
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

// growingMessage fits into a pipe, and is written in parts of recordLength bytes.
var growingMessage = socketMessage[:5000*recordLength]

const recordLength = 10

// spliceGrowingPipe copies growingMessage to a/f while another thread writes it to the pipe.
func spliceGrowingPipe() {
	var ends [2]int
	requireSuccess(unix.Pipe(ends[:]))
	file, buffer := openDescriptor("a/f", 0), make([]byte, len(growingMessage))
	go func() {
		for record := range slices.Chunk(growingMessage, recordLength) {
			requireValue(unix.Write(ends[1], record))
		}
	}()
	for total := 0; total < len(growingMessage); {
		if length, err := unix.Splice(ends[0], nil, file, nil, len(buffer), 0); err == nil {
			total += int(length)
		} else {
			total += requireValue(unix.Write(file, buffer[:requireValue(unix.Read(ends[0], buffer))]))
		}
	}
}

func TestSpliceFromAGrowingPipeIsRecorded(t *testing.T) {
	recorded := testutil.RequireValue(recordCommand(t, ": >a/f", getScenarioCommand("growing pipe")))(t)
	var written []byte
	for _, event := range recorded.Events {
		if event.Op == trace.Write && event.Offset == int64(len(written)) {
			written = append(written, event.Data...)
		}
	}
	if !bytes.Equal(written, growingMessage) {
		t.Errorf("the %d recorded bytes differ from the %d of the message", len(written), len(growingMessage))
	}
}

func init() {
	scenarios["growing pipe"] = spliceGrowingPipe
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
