package strace

import (
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// openDescription is an open file description. Duplicates and children share it.
type openDescription struct {
	// file is nil unless the description is that of a traced file.
	file *file
	// state is nil unless a traced call has opened the description by a path.
	state *fileState
	// target is the latest descriptor target that strace has printed for a socket, and the first for any other file.
	target                 string
	offset                 int64
	isReadable, isWritable bool
	isAppend               bool
	syncAfter              trace.Op // Fsync for O_SYNC, Fdatasync for O_DSYNC, and otherwise 0.
	// lastWriter has made the last write at the file position, which belongs to run and has ended at writeEnd.
	lastWriter  *process
	run         *writeRun
	writeEnd    int64
	isListening bool
	// hasSeekedToEnd is set after the first lseek with SEEK_END.
	hasSeekedToEnd bool
	// isReceived marks a description from SCM_RIGHTS, whose offset and flags are not known.
	isReceived bool
	// interests holds the level-triggered descriptors of an epoll instance, by the text of their data.
	interests map[string]descriptor
}

// descriptorEntry is one slot of a descriptor table.
type descriptorEntry struct {
	description   *openDescription
	isCloseOnExec bool
	// isClosed is set when a close begins. Another thread can use the descriptor until that call returns.
	isClosed bool
}

// captureDescriptions resolves the descriptor arguments of c, which is beginning. Another thread may
// close them, and reuse their numbers, before c returns.
func (m *model) captureDescriptions(t *thread, c *call) {
	const maxNumberLength = 10
	c.descriptions = nil
	for _, argument := range c.arguments {
		numberText, _, hasTarget := strings.Cut(argument[:min(len(argument), maxNumberLength+1)], "<")
		if !hasTarget {
			continue
		}
		number, err := strconv.Atoi(numberText)
		if entry, exists := t.descriptors[number]; !exists || entry.isClosed {
			m.applyPendingCall(func(other *call) bool { return other.thread.process == t.process && other.result == argument })
		}
		entry := t.descriptors[number]
		if err != nil || entry.description == nil {
			continue
		}
		if c.descriptions == nil {
			c.descriptions = map[int]*openDescription{}
		}
		c.descriptions[number] = entry.description
		if !entry.isClosed && getProtocol(entry.description.target) != "" {
			entry.description.target = c.parseDescriptor(argument).target
		}
	}
}

// setDescriptor installs a descriptor that c has created.
func (t *thread) setDescriptor(c *call, number int, description *openDescription) {
	entry := descriptorEntry{description: description}
	for _, argument := range c.arguments {
		entry.isCloseOnExec = entry.isCloseOnExec || strings.Contains(argument, "_CLOEXEC")
	}
	t.descriptors[number] = entry
}

// createDescriptor models a call that returns a new socket or eventfd.
func (m *model) createDescriptor(t *thread, c *call) {
	d := c.parseDescriptor(c.result)
	t.setDescriptor(c, d.number, &openDescription{target: d.target, isWritable: c.name != "socket"})
}

// createDescriptorPair returns the handler of pipe or socketpair, which store two descriptors in an argument.
func createDescriptorPair(argumentIndex int) func(*model, *thread, *call) {
	return func(_ *model, t *thread, c *call) {
		for index, d := range c.listDescriptors(c.getArgument(argumentIndex)) {
			t.setDescriptor(c, d.number, &openDescription{target: d.target, isWritable: index == 1 || c.name == "socketpair"})
		}
	}
}

func (m *model) duplicateDescriptor(t *thread, c *call) {
	if d := c.getDescriptor(0); int64(d.number) != c.getResult() {
		t.setDescriptor(c, int(c.getResult()), d.description)
	}
}

// closeReplacedDescriptor models the implicit close of dup2 and dup3.
func (m *model) closeReplacedDescriptor(t *thread, c *call) {
	if number := int(c.getResult()); number != c.getDescriptor(0).number {
		m.closeEntry(t, number)
	}
}

func (m *model) closeDescriptor(t *thread, c *call) { m.closeEntry(t, c.getDescriptor(0).number) }

// closeEntry closes a descriptor, which can end a stream and release a lock.
func (m *model) closeEntry(t *thread, number int) {
	entry := t.descriptors[number]
	if entry.description == nil || entry.isClosed {
		return
	}
	entry.isClosed = true
	t.descriptors[number] = entry
	if m.history != nil && entry.description.file != nil {
		m.history.addClose(t.process, entry.description.file)
	}
	if entry.description.isWritable {
		m.closeStream(t, entry.description.target)
	}
	if !entry.description.isWritable || entry.description.isReadable || getProtocol(entry.description.target) != "" {
		m.closeReader(t, entry.description.target)
	}
	if d := (descriptor{target: entry.description.target, description: entry.description}); d.isFile() {
		s := m.findFileState(d)
		s.locks.closeLocks(t, entry.description)
		if entry.description.isWritable && (s.isCloseWatched || m.findPathState(path.Dir(d.target)).isCloseWatched) {
			m.releaseChannel(t, notificationChannel{})
		}
	}
}

// listDescriptorNumbers returns the keys of t.descriptors in the order in which the kernel closes them.
func (t *thread) listDescriptorNumbers() []int { return slices.Sorted(maps.Keys(t.descriptors)) }

// closeDescriptorRange models close_range.
func (m *model) closeDescriptorRange(t *thread, c *call) {
	for _, number := range t.listDescriptorNumbers() {
		switch {
		case int64(number) < c.getInteger(0) || int64(number) > c.getInteger(1):
		case c.hasFlag(2, "CLOSE_RANGE_CLOEXEC"):
			t.setCloseOnExec(number, true)
		default:
			m.closeEntry(t, number)
		}
	}
}

// closeOnExec models the start of an execve that succeeds.
func (m *model) closeOnExec(t *thread, _ *call) {
	t.copyState(true, false)
	for _, number := range t.listDescriptorNumbers() {
		if t.descriptors[number].isCloseOnExec {
			m.closeEntry(t, number)
		}
	}
}

func (t *thread) setCloseOnExec(number int, isCloseOnExec bool) {
	entry := t.descriptors[number]
	entry.isCloseOnExec = isCloseOnExec
	t.descriptors[number] = entry
}

func (m *model) forgetResultDescriptor(t *thread, c *call) { delete(t.descriptors, int(c.getResult())) }

// controlDescriptor models fcntl.
func (m *model) controlDescriptor(t *thread, c *call) {
	switch command := c.getArgument(1); command {
	case "F_DUPFD", "F_DUPFD_CLOEXEC":
		m.duplicateDescriptor(t, c)
	case "F_SETFD":
		t.setCloseOnExec(c.getDescriptor(0).number, c.hasFlag(2, "FD_CLOEXEC"))
	case "F_SETFL":
		if description := m.findAnyDescription(c, c.getDescriptor(0)); description != nil {
			description.isAppend = c.hasFlag(2, "O_APPEND") // F_SETFL cannot change O_SYNC.
		}
	default:
		m.finishLock(t, c)
	}
}

// controlDevice models ioctl.
func (m *model) controlDevice(t *thread, c *call) {
	if request := c.getArgument(1); request == "FIOCLEX" || request == "FIONCLEX" {
		t.setCloseOnExec(c.getDescriptor(0).number, request == "FIOCLEX")
	}
	m.identifyController(t, c)
	m.rejectCloning(c)
}

// findDescription returns the description of d, or nil if d is not a traced file.
func (m *model) findDescription(c *call, d descriptor) *openDescription {
	if m.locatePath(d.target).server == untraced {
		return nil
	}
	if d.description == nil || d.description.file == nil {
		c.rejectChange("a descriptor that the command inherited or received from a socket", d.target)
		return nil
	}
	return d.description
}

// findAnyDescription is findDescription for any file that the command opened.
func (m *model) findAnyDescription(c *call, d descriptor) *openDescription {
	if d.description != nil && d.description.file == nil && d.description.target == d.target {
		return d.description
	}
	return m.findDescription(c, d)
}
