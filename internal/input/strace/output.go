package strace

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"lakemoor.example/crashcut/internal/model/trace"
)

// outputProcess names the process of the trace whose marks are the command's standard output.
const outputProcess = "standard output"

// maxLabelLength bounds the part of a write to the standard output that reports show.
const maxLabelLength = 80

// terminalEnvironment keeps programs from adding colours to their output, or starting a pager.
var terminalEnvironment = []string{"TERM=dumb", "NO_COLOR=1", "PAGER=cat", "GIT_PAGER=cat"}

// openTerminal returns the two ends of a pseudo-terminal that passes bytes unchanged. It is the
// command's standard output: on a pipe, the C library would hold back each printed line until the exit.
func openTerminal() (controller, terminal *os.File, err error) {
	descriptor, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	controller = os.NewFile(uintptr(descriptor), "/dev/ptmx")
	number, err := unix.IoctlGetUint32(descriptor, unix.TIOCGPTN)
	if err = errors.Join(err, unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0)); err == nil {
		terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	}
	if err != nil {
		return nil, nil, errors.Join(err, controller.Close())
	}
	if _, err := term.MakeRaw(int(terminal.Fd())); err != nil {
		return nil, nil, errors.Join(err, controller.Close(), terminal.Close())
	}
	return controller, terminal, nil
}

// addOutput records data that c wrote to the standard output.
func (m *model) addOutput(t *thread, c *call, data []byte) {
	spliced := t.process.splicedOutput
	t.process.splicedOutput = nil
	if length := min(len(data), len(spliced)); bytes.Equal(data[:length], spliced[:length]) {
		data, t.process.splicedOutput = data[length:], spliced[length:]
	}
	switch {
	case !c.isForwarding:
	case m.outputs == nil:
		m.forwarded.attributeOutput(c, data)
	default:
		data = m.outputs[c]
	}
	m.addMark(t, c, data)
}

// addForwardedMark records what a forwarder prints of c. The marks of a timeline are one process, so there the later
// calls of t do not wait for it.
func (m *model) addForwardedMark(t *thread, c *call) {
	if m.history == nil && m.outputs[c] != nil {
		t = &thread{process: &process{clock: slices.Clone(t.process.clock)}}
	}
	m.addMark(t, c, m.outputs[c])
}

// addMark records that c has printed data, unless that is empty.
func (m *model) addMark(t *thread, c *call, data []byte) {
	if len(data) > 0 {
		label := strings.ToValidUTF8(strings.TrimSpace(string(data[:min(len(data), maxLabelLength)])), "?")
		m.addEvent(t, c, nil, trace.Event{Op: trace.Mark, Process: int32(len(m.roots)), Name: label, Data: data})
	}
}

// spliceOutput models a vmsplice to the standard output. It fails only because that is a terminal
// here, so its buffer counts as printed, and a write with which the program falls back does not.
func (m *model) spliceOutput(t *thread, c *call) {
	if c.getDescriptor(0).target == m.outputTarget {
		t.process.splicedOutput = nil
		m.addOutput(t, c, c.getBytes(1))
		t.process.splicedOutput = c.getBytes(1)
	}
}
