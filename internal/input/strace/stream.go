package strace

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
)

// stream is one direction of a pipe, a FIFO, a terminal or a connection. A read is matched to writes by byte offset.
type stream struct {
	// unread holds the writes that have not been read completely, oldest first.
	unread []streamWrite
	// closeClock is what a reader learns from the end of the stream. It is nil until a writer closes it.
	closeClock clock
	// readerCloseClock is what a writer learns from EPIPE.
	readerCloseClock clock
	// fragments holds what a forwarder has read and not printed yet.
	fragments []fragment
}

type streamWrite struct {
	length int64
	clock  clock
	// call is nil once a forwarder has begun to read the write.
	call               *call
	hasSeveralMessages bool
	// isProfiled is whether a profiled MPI call has made the write.
	isProfiled bool
}

// isFIFO reports whether the command has made a FIFO at absolutePath, or there is one after the command.
func (m *model) isFIFO(absolutePath string) bool {
	isFIFO, isKnown := m.fifos[m.getOriginalPath(absolutePath)]
	if !isKnown {
		info, err := os.Stat(absolutePath)
		isFIFO = err == nil && info.Mode().Type() == fs.ModeNamedPipe
		m.fifos[m.getOriginalPath(absolutePath)] = isFIFO
	}
	return isFIFO
}

// findStream returns the stream that a descriptor target sends to or receives from, or nil. A datagram
// socket has none unless it is one of a pair, because a message may have any sender.
func (m *model) findStream(target string, isSending bool) *stream {
	var name string
	switch {
	case strings.HasPrefix(target, "pipe:"), isSending && strings.HasPrefix(target, terminalPrefix):
		name = target
	case !isSending && strings.HasPrefix(target, controllerPrefix):
		name = strings.TrimPrefix(target, controllerPrefix)
	case strings.HasPrefix(target, "/"):
		if m.isFIFO(target) {
			name = m.getOriginalPath(target)
		}
	case m.sockets.getKind(target) != datagramSocket:
		name = m.sockets.getConnectionName(target, isSending)
	}
	if name != "" && m.streams[name] == nil {
		m.streams[name] = &stream{}
	}
	return m.streams[name]
}

var messageLengthPattern = regexp.MustCompile(`msg_len=(\d+)`)

// getTransferLength returns the number of bytes that a call sent or received.
func (c *call) getTransferLength() int64 {
	if c.name != "sendmmsg" && c.name != "recvmmsg" {
		return c.getResult()
	}
	var length int64
	for _, match := range messageLengthPattern.FindAllStringSubmatch(c.getArgument(1), -1) {
		length += c.parseInteger(match[1])
	}
	return length
}

// sendBuffer models the start of a write to any descriptor.
func (m *model) sendBuffer(t *thread, c *call) {
	if c.result == unknownResult {
		return
	}
	if c.isOutput = t.isOutputWrite(c); m.outputs == nil && c.isOutput {
		m.forwarded.observeWrite(t.process, c)
	}
	if d := c.getDescriptor(0); d.target != m.outputTarget {
		m.addForwardedMark(t, c)
		m.sendBytes(t, c, d)
		offsetIndex := noArgument
		if strings.HasPrefix(c.name, "pwrite") {
			offsetIndex = 3
		}
		if change := m.writeUntracedFile(t, c, d, c.getExplicitOffset(offsetIndex)); change != nil {
			change.Data = c.getWrittenBytes()
		}
	} else {
		m.addOutput(t, c, c.getWrittenBytes())
	}
}

// sendBytes lets the readers of d observe the bytes that c transfers.
func (m *model) sendBytes(t *thread, c *call, d descriptor) {
	switch protocol := getProtocol(d.target); {
	case protocol != "":
		m.releaseProtocol(t, protocol)
	case d.isEventfd():
		m.releaseChannel(t, eventfdChannel{d.description})
	case d.isController():
		m.releaseChannel(t, inputChannel(d.target))
	case d.isFile():
		m.releaseChannel(t, notificationChannel{})
	}
	s, length := m.findStream(d.target, true), c.getStreamLength(d)
	if s == nil || length == 0 {
		return
	}
	// The bytes may overtake those of a write that has not returned.
	for _, other := range m.pendingCalls {
		if other.sentStream == s {
			other.sentClock.mergeClock(t.process.clock)
		}
	}
	c.sentStream, c.sentClock = s, slices.Clone(t.process.clock)
	c.sentClock.mergeClock(t.getReadClock()) // The library may forward what it has drained.
	isProfiled := t.isInMPICall() || t.process.mpiCaller != nil && t.process.mpiCaller.isFinalizing
	s.unread = append(s.unread, streamWrite{length, c.sentClock, c, c.name == "sendmmsg", isProfiled})
}

// unknownProtocol is that of a socket that strace cannot decode, as an old version cannot on a new kernel.
const unknownProtocol, anyProtocol = "socket", "*"

func (m *model) releaseProtocol(t *thread, protocol string) {
	m.releaseChannel(t, protocolChannel(protocol))
	m.releaseChannel(t, protocolChannel(anyProtocol))
}

// receiveBytes orders what t does next after the writes that gave it length bytes from d. A length of 0 is the end of the data.
func (m *model) receiveBytes(t *thread, d descriptor, length int64, isPeek bool) {
	if s := m.findStream(d.target, false); s != nil {
		// A splice that began before its input arrived passes on the clock of that input.
		for _, other := range m.pendingCalls {
			if other.sentStream == s && other.forwardedStream != nil {
				other.forwardedStream.readBytes(other.sentClock, other.sentClock, other.getResult(), true)
			}
		}
		if m.sockets.getKind(d.target) == packetSocket && length > 0 && len(s.unread) > 0 && !s.unread[0].hasSeveralMessages {
			length = max(length, s.unread[0].length) // A read discards the rest of its message.
		}
		if s.readBytes(t.process.clock, t.getReadClock(), length, isPeek) {
			return
		}
	}
	switch protocol := getProtocol(d.target); {
	case protocol == unknownProtocol:
		m.acquireChannel(t, protocolChannel(anyProtocol))
	case protocol != "":
		m.acquireChannel(t, protocolChannel(protocol))
		m.acquireChannel(t, protocolChannel(unknownProtocol))
	case d.isEventfd():
		m.acquireChannel(t, eventfdChannel{d.description})
	case d.isTerminal():
		m.acquireChannel(t, inputChannel(controllerPrefix+d.target))
	case d.target == "anon_inode:inotify":
		m.acquireChannel(t, notificationChannel{})
	case strings.Contains(d.target, "signalfd") && !d.isFile():
		t.process.joinEndedChildren()
	}
}

// peekDescriptor orders what t does next after the write or close that made d readable.
func (m *model) peekDescriptor(t *thread, d descriptor) {
	length := int64(1)
	if s := m.findStream(d.target, false); s != nil && len(s.unread) == 0 {
		length = 0
	} else if s == nil && (d.isFile() || d.description != nil && d.description.isListening) {
		return
	}
	m.receiveBytes(t, d, length, true)
}

// readBytes merges the clocks of the next length bytes into readerClock, and reports whether traced calls wrote them all.
// drainedClock takes its place for profiled writes and for the end of the stream.
func (s *stream) readBytes(readerClock, drainedClock clock, length int64, isPeek bool) bool {
	mergeWrite := func(write streamWrite) {
		if write.isProfiled {
			drainedClock.mergeClock(write.clock)
		} else {
			readerClock.mergeClock(write.clock)
		}
	}
	if length == 0 && len(s.unread) == 0 {
		drainedClock.mergeClock(s.closeClock)
		return s.closeClock != nil
	}
	unread := s.unread
	for ; len(unread) > 0 && length >= unread[0].length; unread = unread[1:] {
		mergeWrite(unread[0])
		length -= unread[0].length
	}
	if len(unread) > 0 && length > 0 {
		mergeWrite(unread[0])
		if !isPeek {
			unread[0].length -= length
		}
		length = 0
	}
	if !isPeek {
		s.unread = unread
	}
	return length == 0
}

var passedDescriptorsPattern = regexp.MustCompile(`cmsg_type=SCM_RIGHTS, cmsg_data=(\[.*?\])\}`)

// receiveMessage models recvfrom, recvmsg and recvmmsg.
func (m *model) receiveMessage(t *thread, c *call) {
	m.receiveBytes(t, c.getDescriptor(0), c.getTransferLength(), c.hasAnyFlag("MSG_PEEK"))
	for _, match := range passedDescriptorsPattern.FindAllStringSubmatch(c.getArgument(1), -1) {
		for _, d := range c.listDescriptors(match[1]) {
			t.setDescriptor(c, d.number, &openDescription{target: d.target, isWritable: true, isReceived: true})
		}
	}
}

// isSplicingIntoPipe reports whether a vmsplice writes to its pipe instead of reading from it.
func (c *call) isSplicingIntoPipe() bool {
	description := c.getDescriptor(0).description
	return description == nil || description.isWritable
}

func (m *model) spliceIntoPipe(t *thread, c *call) {
	if c.isSplicingIntoPipe() {
		m.sendBuffer(t, c)
	}
}

func (m *model) spliceFromPipe(t *thread, c *call) {
	if !c.isSplicingIntoPipe() {
		m.receiveBytes(t, c.getDescriptor(0), c.getResult(), false)
	}
}

// closeStream lets the reader of what target sends observe the end of the data.
func (m *model) closeStream(t *thread, target string) {
	if protocol := getProtocol(target); protocol != "" {
		m.releaseProtocol(t, protocol)
	}
	if s := m.findStream(target, true); s != nil {
		if s.closeClock == nil {
			s.closeClock = m.timeline.newClock()
		}
		s.closeClock.mergeClock(t.process.clock)
	}
}

// closeReader lets the writer of what target receives observe EPIPE.
func (m *model) closeReader(t *thread, target string) {
	if s := m.findStream(target, false); s != nil {
		s.readerCloseClock = joinClocks(t.process.clock, s.readerCloseClock)
	}
}

// observeClosedPeer models a read or a write that fails with one of peerErrnos.
func (m *model) observeClosedPeer(t *thread, c *call) {
	d := c.getDescriptor(0)
	switch s := m.findStream(d.target, true); {
	case c.errno == "EIO":
		m.observeHangup(t, c)
	case s != nil:
		t.getReadClock().mergeClock(s.readerCloseClock)
	default:
		m.receiveBytes(t, d, 0, true)
	}
}

func (m *model) shutDownSocket(t *thread, c *call) {
	if !c.hasFlag(1, "SHUT_RD") {
		m.closeStream(t, c.getDescriptor(0).target)
	}
	if !c.hasFlag(1, "SHUT_WR") {
		m.closeReader(t, c.getDescriptor(0).target)
	}
}
