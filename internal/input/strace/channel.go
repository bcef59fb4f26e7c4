package strace

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// A channel is any object through which a process can learn that another has reached some point,
// such as a semaphore or a name. As in a vector clock race detector, the call that changes the object
// releases the channel when it begins, and the call that observes it acquires the channel when it
// returns. These types are the keys of channels.
type (
	// nameChannel is the existence of an absolute path, and listingChannel the entries of a directory.
	nameChannel    string
	listingChannel string
	// notificationChannel is any change that inotify can report.
	notificationChannel struct{}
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

func (m *model) listDirectory(t *thread, c *call) {
	if !t.isImporting {
		m.acquireChannel(t, listingChannel(c.getDescriptor(0).target))
	}
}

// applyReport models a failed access call, which may be a report of sitecustomize.py or of the MPI profile.
func (m *model) applyReport(t *thread, c *call) {
	if step, isImport := strings.CutPrefix(c.names.absent, "/crashcut-import/"); isImport {
		t.isImporting = step == "enter"
	} else if increment, isMakedirs := strings.CutPrefix(c.names.absent, "/crashcut-makedirs/"); isMakedirs {
		t.makedirsDepth += int(c.parseInteger(increment))
	} else {
		m.applyMPIStep(t, c)
	}
}

func (m *model) addWatch(t *thread, c *call) {
	if c.hasFlag(2, "IN_CLOSE_WRITE") {
		m.findPathState(m.resolveArgument(t, c, secondPath, true)).isCloseWatched = true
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
		d.description = t.descriptors[d.number].description
		m.observeReadable(t, c, d)
	}
}

var epollEventPattern = regexp.MustCompile(`events=([^,]*), data=\{(.*?)\}`)

// changeInterest models epoll_ctl. A runtime such as that of Go registers each descriptor as edge-triggered, without waiting for it.
func (*model) changeInterest(_ *thread, c *call) {
	instance, match := c.getDescriptor(0).description, epollEventPattern.FindStringSubmatch(c.getArgument(3))
	if instance == nil || match == nil {
		return
	}
	if instance.interests == nil {
		instance.interests = map[string]descriptor{}
	}
	if delete(instance.interests, match[2]); !strings.Contains(match[1], "EPOLLET") {
		instance.interests[match[2]] = c.getDescriptor(2)
	}
}

// observeEvents is observeReadiness for epoll_wait.
func (m *model) observeEvents(t *thread, c *call) {
	instance := cmp.Or(c.getDescriptor(0).description, &openDescription{})
	for _, match := range epollEventPattern.FindAllStringSubmatch(c.getArgument(1), -1) {
		if d, exists := instance.interests[match[2]]; exists && (strings.Contains(match[1], "EPOLLIN") || strings.Contains(match[1], "HUP")) {
			if d.description != nil && getProtocol(d.target) != "" { // The socket may have been connected since.
				d.target = d.description.target
			}
			m.observeReadable(t, c, d)
		}
	}
}

func (m *model) observeReadable(t *thread, c *call, d descriptor) {
	if ended := m.findProcess(c, d); ended != nil {
		t.process.clock.mergeClock(ended.clock)
	}
	m.peekDescriptor(t, d)
}
