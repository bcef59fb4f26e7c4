package target

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/recorder"
)

const (
	// resumeFormat is that of invocation.ResumeVariable: the output descriptor, connection.sentLength and connection.received.
	resumeFormat = "%d %d %x"
	// maxResumedLength is beyond the length of the requests that fit in an environment variable.
	maxResumedLength = 64 << 10
)

// IsRequested reports whether crashcut has started this process, which must then call Definition.Serve.
func IsRequested() bool {
	return len(os.Args) == 2 && os.Args[1] == Subcommand || os.Getenv(invocation.ResumeVariable) != ""
}

// connection carries the protocol. A program has used its arguments before it learns of a trace, so it executes itself again
// with the recorded ones. The new process repeats the requests so far, and omits the replies that were sent.
type connection struct {
	input  io.Reader
	output *os.File
	// received and sentLength describe the exchange until hasTrace is set.
	received                  []byte
	sentLength, omittedLength int
	hasTrace, isResumed       bool
	arguments, environment    []byte
}

// newConnection moves the protocol from the standard output, which then leads to the standard error.
func newConnection(input io.Reader) (*connection, error) {
	state := os.Getenv(invocation.ResumeVariable)
	c := &connection{isResumed: state != ""}
	var descriptor int
	var requests []byte
	var err error
	if c.isResumed {
		_, err = fmt.Sscanf(state, resumeFormat, &descriptor, &c.omittedLength, &requests)
		unix.CloseOnExec(descriptor)
	} else if descriptor, err = unix.FcntlInt(uintptr(unix.Stdout), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		err = unix.Dup3(unix.Stderr, unix.Stdout, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("redirect standard output: %w", err)
	}
	c.input, c.output = io.MultiReader(bytes.NewReader(requests), input), os.NewFile(uintptr(descriptor), "protocol output")
	return c, nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	length, err := c.input.Read(buffer)
	if !c.hasTrace && len(c.received) < maxResumedLength {
		c.received = append(c.received, buffer[:length]...)
	}
	return length, err
}

func (c *connection) Write(data []byte) (int, error) {
	omittedLength := min(c.omittedLength, len(data))
	length, err := c.output.Write(data[omittedLength:])
	c.omittedLength, c.sentLength = c.omittedLength-omittedLength, c.sentLength+length
	return omittedLength + length, err
}

// restoreInputs takes trace.Workload.Files. It does not return if it replaces the process.
func (c *connection) restoreInputs(files map[string][]byte, hasProgram bool) error {
	arguments, environment := files[invocation.ArgumentsFile], files[invocation.EnvironmentFile]
	if c.hasTrace && (!bytes.Equal(arguments, c.arguments) || !bytes.Equal(environment, c.environment)) {
		return protocol.MarkTransient(errors.New("the target process has the arguments of another trace"))
	}
	c.hasTrace, c.arguments, c.environment = true, arguments, environment
	if len(arguments)+len(environment) == 0 && hasProgram || c.isResumed {
		declaredPaths, err := invocation.VerifyLocalFiles(files[invocation.LocalFilesFile])
		if invocation.DeclaredPaths.Store(&declaredPaths); err != nil {
			return protocol.MarkTransient(err) // Another worker may have the files.
		}
		return nil
	}
	if len(environment) > 0 && hasProgram { // Variables such as LD_PRELOAD must not reach a trusted target.
		return errors.New("the trace has environment variables, which only the program that has recorded it takes")
	}
	if _, err := unix.FcntlInt(c.output.Fd(), unix.F_SETFD, 0); err != nil {
		return err
	}
	// Package os would otherwise add the descriptor to the poller before Serve does.
	if err := unix.SetNonblock(unix.Stdin, false); err != nil {
		return err
	}
	state := invocation.ResumeVariable + "=" + fmt.Sprintf(resumeFormat, c.output.Fd(), c.sentLength, c.received)
	resumed := exec.Cmd{Env: slices.Concat(os.Environ(), invocation.DecodeList(environment), []string{state})}
	return unix.Exec(recorder.ExecutablePath, slices.Concat(os.Args[:1], invocation.DecodeList(arguments)), resumed.Environ())
}
