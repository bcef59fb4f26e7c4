// Package process runs the child processes that answer requests, and keeps them and their sandboxes for reuse.
//
// A sandbox serves any job. A process serves only the units of one job, because nothing outside a
// target can tell whether it keeps state. See journal/warm-targets.md.
package process

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/crashdump"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	// exitTimeout is how long Stop waits for a process to exit, and then for the end of its standard error.
	exitTimeout = time.Second
	// timerSlack is how late the kernel may end a sleep in a child. After each request, Go's monitor thread
	// would otherwise wake up 50 times at intervals of 20 µs; see journal/night-speed.md.
	timerSlack = 2 * time.Millisecond
	// stderrLimit is the length of the start of its standard error that describes the end of a process.
	stderrLimit = 1024
)

// controller manages a running process. Only kill is safe for concurrent use.
type controller interface {
	measure() sandbox.Usage
	// stop ends the process, and returns its usage and any message of its sandbox.
	stop() (usage sandbox.Usage, message string)
	kill()
}

// Process is a child process whose standard input and output carry gobs. It is not safe for concurrent use.
type Process struct {
	// Directory is where the process may write, and InputPath its name of Request.InputPath. Only a Pool sets them.
	Directory, InputPath string
	// IsReused is whether an earlier Pool.Acquire has returned the process, and HasSection whether the last one had the same
	// Request.Section.
	IsReused, HasSection bool

	controller            controller
	stdin, stdout, stderr *os.File
	requests              *bufio.Writer
	replies               *bufio.Reader
	encoder               *gob.Encoder
	decoder               *gob.Decoder
	handshake             []byte
	stderrStart           chan []byte

	// exitError is nil until Stop.
	exitError error
	usage     sandbox.Usage
	// earlierCPUTime is that of the uses before this one.
	earlierCPUTime time.Duration
	lease
}

// startProcess calls start with the child's ends of three new pipes.
func startProcess(start func(stdin, stdout, stderr *os.File) (controller, error)) (_ *Process, err error) {
	stdin, stdinWriter, stdinErr := os.Pipe()
	stdoutReader, stdout, stdoutErr := os.Pipe()
	stderrReader, stderr, stderrErr := os.Pipe()
	defer func() { _ = errors.Join(stdin.Close(), stdout.Close(), stderr.Close()) }() // Nothing was written.
	p := &Process{stdin: stdinWriter, stdout: stdoutReader, stderr: stderrReader, stderrStart: make(chan []byte, 1)}
	if err = errors.Join(stdinErr, stdoutErr, stderrErr); err == nil {
		p.controller, err = start(stdin, stdout, stderr)
	}
	if err != nil {
		p.closePipes()
		return nil, err
	}
	p.requests, p.replies = bufio.NewWriter(p.stdin), bufio.NewReader(p.stdout)
	p.encoder, p.decoder = gob.NewEncoder(p.requests), gob.NewDecoder(p.replies)
	go func() {
		// A read ends with an error when Stop has waited long enough.
		text, _ := io.ReadAll(io.LimitReader(p.stderr, stderrLimit))
		_, _ = io.Copy(io.Discard, p.stderr)
		p.stderrStart <- text
	}()
	return p, nil
}

// SetOwnTimerSlack gives this process timerSlack. It fails in a build with cgo, which only costs time.
func SetOwnTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// runWithTimerSlack calls start with timerSlack, which a process inherits from the thread that creates it.
func runWithTimerSlack(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure leaves the default slack, which only costs time.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the thread's default.
	return start()
}

// ReadHandshake returns the first length bytes that the process has ever written, or fewer if it has ended.
func (p *Process) ReadHandshake(length int) string {
	if p.handshake == nil {
		p.handshake = make([]byte, length)
		length, _ = io.ReadFull(p.replies, p.handshake)
		p.handshake = p.handshake[:length]
	}
	return string(p.handshake)
}

// Send writes a header and a body.
func (p *Process) Send(header, body any) error {
	return errors.Join(p.encoder.Encode(header), p.encoder.Encode(body), p.requests.Flush())
}

// Receive reads the next value into destination, or discards it if destination is nil.
func (p *Process) Receive(destination any) error { return p.decoder.Decode(destination) }

// Stop ends the process, and returns an error that describes its exit. It may be called more than once.
func (p *Process) Stop() error {
	if p.exitError != nil {
		return p.exitError
	}
	p.detachContext()
	_ = p.stdin.Close() // The process exits at the end of its input.
	var message string
	p.usage, message = p.controller.stop()
	_ = p.stderr.SetReadDeadline(time.Now().Add(exitTimeout)) // A descendant may still hold the pipe.
	p.exitError = fmt.Errorf("(%s): %s", p.usage.Exit, strings.TrimSpace(crashdump.Summarize(string(<-p.stderrStart))+message))
	p.closePipes()
	return p.exitError
}

func (p *Process) closePipes() {
	_ = errors.Join(p.stdin.Close(), p.stdout.Close(), p.stderr.Close()) // Some may be closed already.
}

// GetCPUSeconds returns the processor time of the current use, up to Stop.
func (p *Process) GetCPUSeconds() float64 { return max(p.usage.CPUTime-p.earlierCPUTime, 0).Seconds() }
