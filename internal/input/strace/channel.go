package strace

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// A channel is any object through which a process can learn that another has reached some point,
// such as a lock or a name. As in a vector clock race detector, the call that changes the object
// releases the channel when it begins, and the call that observes it acquires the channel when it
// returns. These types are the keys of channels.
type (
	// nameChannel is the existence of an absolute path, and listingChannel the entries of a directory.
	nameChannel    string
	listingChannel string
	// contentChannel is the content and size of a file, by its original path.
	contentChannel string
	// notificationChannel is any change that inotify can report.
	notificationChannel struct{}
	// lockChannel is all locks of a traced file, or else of the file with an original path.
	lockChannel struct {
		file *file
		path string
	}
	// protocolChannel is all that was sent with a socket protocol, for data whose sender is not known.
	protocolChannel string
	eventfdChannel  struct{ description *openDescription }
	// rendezvousChannel is the arrival of the active side (connect, or an open for writing) or of the passive
	// side (listen, or an open for reading) at a socket address or a FIFO.
	rendezvousChannel struct {
		address  string
		isActive bool
	}
	// ipcChannel is a System V semaphore set or message queue, or a POSIX message queue.
	ipcChannel struct{ kind, identifier string }
)

func (m *model) releaseChannel(t *thread, key any) {
	if m.channels[key] == nil {
		m.channels[key] = m.timeline.newClock()
	}
	m.channels[key].mergeClock(t.process.clock)
}

func (m *model) acquireChannel(t *thread, key any) { t.process.clock.mergeClock(m.channels[key]) }

// getOriginalPath returns the path that the file at absolutePath had before any traced link or rename.
func (m *model) getOriginalPath(absolutePath string) string {
	return cmp.Or(m.originalPaths[absolutePath], absolutePath)
}

// releaseContent models the start of a call that changes the regular file d.
func (m *model) releaseContent(t *thread, d descriptor) {
	if d.isFile() {
		m.releaseChannel(t, contentChannel(m.getOriginalPath(d.target)))
		m.releaseChannel(t, notificationChannel{})
	}
}

func (m *model) beginContentChange(t *thread, c *call) { m.releaseContent(t, c.getDescriptor(0)) }

// readDescriptorStatus models fstat. That of a write-only descriptor is how the C library sizes a buffer, and adds no order.
func (m *model) readDescriptorStatus(t *thread, c *call) {
	if d := c.getDescriptor(0); d.isFile() && d.description != nil && d.description.isReadable {
		m.acquireChannel(t, contentChannel(m.getOriginalPath(d.target)))
	}
}

// readPathStatus returns the handler of a stat call, which reveals a size.
func readPathStatus(argument pathArgument) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		if len(c.names.existing) == 0 && argument.directory != noArgument {
			m.readDescriptorStatus(t, c)
		}
		for _, absolutePath := range c.names.existing {
			m.acquireChannel(t, contentChannel(m.getOriginalPath(absolutePath)))
		}
	}
}

func (m *model) listDirectory(t *thread, c *call) {
	m.acquireChannel(t, listingChannel(c.getDescriptor(0).target))
}

func (m *model) getLockKey(description *openDescription) lockChannel {
	if description.file != nil {
		return lockChannel{file: description.file}
	}
	return lockChannel{path: m.getOriginalPath(description.target)}
}

// getLockedDescription returns the description in the first argument of c, or a new one if the command inherited it.
func (c *call) getLockedDescription() *openDescription {
	d := c.getDescriptor(0)
	return cmp.Or(d.description, &openDescription{target: d.target})
}

func (c *call) isUnlock() bool {
	return c.hasFlag(1, "LOCK_UN") || c.hasFlag(2, "F_UNLCK") && strings.Contains(c.getArgument(1), "SETLK")
}

// releaseLock models the start of flock and fcntl. The conversion of a lock releases the former one.
func (m *model) releaseLock(t *thread, c *call) {
	if c.name != "flock" && !strings.Contains(c.getArgument(1), "SETLK") {
		return
	}
	description := c.getLockedDescription()
	if key := m.getLockKey(description); c.isUnlock() || description.hasLock || t.process.recordLocks[key] {
		m.releaseChannel(t, key)
	}
}

// acquireLock models the return of flock, and of an fcntl that sets or tests a lock.
func (m *model) acquireLock(t *thread, c *call) {
	description := c.getLockedDescription()
	key := m.getLockKey(description)
	if c.isUnlock() {
		if c.name == "flock" || strings.Contains(c.getArgument(2), "l_start=0, l_len=0") {
			description.hasLock = false
			delete(t.process.recordLocks, key)
		}
		return
	}
	m.acquireChannel(t, key)
	switch command := c.getArgument(1); {
	case strings.HasPrefix(command, "F_SETLK"):
		t.process.recordLocks[key] = true
	case !strings.Contains(command, "GETLK"):
		description.hasLock = true
	}
}

// getIPCChannel returns the object in the first argument of a sem*, msg* or mq_* call.
func (c *call) getIPCChannel() ipcChannel {
	const prefixLength = len("sem")
	return ipcChannel{c.name[:prefixLength], cmp.Or(c.getDescriptor(0).target, c.getArgument(0))}
}

func (m *model) releaseIPCObject(t *thread, c *call) { m.releaseChannel(t, c.getIPCChannel()) }

func (m *model) acquireIPCObject(t *thread, c *call) { m.acquireChannel(t, c.getIPCChannel()) }

// findProcess returns the process that an ID or a pidfd names, or nil.
func (m *model) findProcess(c *call, d descriptor) *process {
	if pidText, isPidfd := strings.CutPrefix(d.target, "pid:"); isPidfd {
		d.number = int(c.parseInteger(pidText))
	} else if d.target != "" {
		return nil
	}
	if t := m.threads[d.number]; t != nil {
		return t.process
	}
	return nil
}

// sendSignal models kill and its variants. Process groups are not tracked, so a signal to one reaches all processes.
func (m *model) sendSignal(t *thread, c *call) {
	if !slices.ContainsFunc(c.arguments, func(argument string) bool { return strings.HasPrefix(argument, "SIG") }) {
		return // Signal 0 only tests for existence.
	}
	d := c.getDescriptor(0)
	receiver := m.findProcess(c, d)
	for _, other := range m.threads {
		if other.process == receiver || d.number <= 0 && other.process.threadCount > 0 {
			other.process.clock.mergeClock(t.process.clock)
		}
	}
}

// observeMissingProcess models a kill that fails because the process has ended.
func (m *model) observeMissingProcess(t *thread, c *call) {
	if ended := m.findProcess(c, c.getDescriptor(0)); ended != nil && c.errno == "ESRCH" {
		t.process.clock.mergeClock(ended.clock)
	}
}

var (
	polledDescriptorPattern = regexp.MustCompile(`\{fd=(\d+<.*?>(?:\(deleted\))?), events=`)
	pollResultPattern       = regexp.MustCompile(`\{fd=(\d+), revents=[A-Z|]*POLL(?:IN|HUP|RDHUP)`)
	selectResultPattern     = regexp.MustCompile(`\bin \[([\d ]+)\]`)
)

// observeReadiness models poll and select, which reveal that a stream has a byte or has ended.
func (m *model) observeReadiness(t *thread, c *call) {
	var descriptors []descriptor
	resultPattern := selectResultPattern
	if strings.HasSuffix(c.name, "poll") {
		resultPattern = pollResultPattern
		for _, match := range polledDescriptorPattern.FindAllStringSubmatch(c.getArgument(0), -1) {
			descriptors = append(descriptors, c.parseDescriptor(match[1]))
		}
	} else {
		descriptors = c.listDescriptors(c.getArgument(1))
	}
	isReady := map[int64]bool{}
	for _, match := range resultPattern.FindAllStringSubmatch(c.comment, -1) {
		for number := range strings.FieldsSeq(match[1]) {
			isReady[c.parseInteger(number)] = true
		}
	}
	for _, d := range descriptors {
		if !isReady[int64(d.number)] {
			continue
		}
		if ended := m.findProcess(c, d); ended != nil {
			t.process.clock.mergeClock(ended.clock)
		}
		d.description = t.descriptors[d.number].description
		m.peekDescriptor(t, d)
	}
}
