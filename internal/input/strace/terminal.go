package strace

import (
	"bytes"
	"fmt"
	"strings"
)

// A pseudo-terminal that the command opens is a stream from the terminal to its controller, and an inputChannel back.

const (
	terminalPrefix = "/dev/pts/"
	// controllerPrefix and the path of a terminal make up the descriptor target of its controller.
	controllerPrefix = "controller:"
	// controllerDevice is how strace describes the device of /dev/ptmx.
	controllerDevice = "<char 5:2"
)

// inputChannel is all that was written to the controller of a terminal. Line editing prevents matching it by offset.
type inputChannel string

func (d descriptor) isTerminal() bool { return strings.HasPrefix(d.target, terminalPrefix) }

func (d descriptor) isController() bool { return strings.HasPrefix(d.target, controllerPrefix) }

// identifyController models the ioctl requests with which a program finds or opens the terminal of a controller.
func (m *model) identifyController(t *thread, c *call) {
	switch d, request := c.getDescriptor(0), c.getArgument(1); {
	case request == "TIOCGPTN" && d.description != nil && !d.isController():
		terminalPath := fmt.Sprint(terminalPrefix, c.getInteger(2))
		d.description.target = controllerPrefix + terminalPath
		// Linux reuses the number of a closed terminal.
		delete(m.streams, terminalPath)
		delete(m.channels, inputChannel(d.description.target))
	case request == "TIOCGPTPEER" && d.isController():
		t.setDescriptor(c, int(c.getResult()), &openDescription{target: strings.TrimPrefix(d.target, controllerPrefix), isWritable: true})
	}
}

// getStreamLength returns the number of bytes by which c advances the stream of d. That of a terminal omits carriage
// returns, because the terminal may insert them.
func (c *call) getStreamLength(d descriptor) int64 {
	hasData := d.isTerminal() && strings.HasPrefix(c.name, "write") || d.isController() && strings.HasPrefix(c.name, "read")
	if !hasData {
		return c.getTransferLength()
	}
	return c.getResult() - int64(bytes.Count(c.getWrittenBytes(), []byte("\r")))
}

// observeHangup models a read from a controller that fails because the terminal has been closed.
func (m *model) observeHangup(t *thread, c *call) {
	if d := c.getDescriptor(0); d.isController() {
		m.receiveBytes(t, d, 0, false)
	}
}
