package strace

import (
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
)

// isUserAttribute reports whether an image has the extended attribute. The other namespaces hold
// permissions and labels.
func isUserAttribute(name string) bool { return strings.HasPrefix(name, "user.") }

// findArgumentFile returns the traced file that a path or descriptor argument names, or nil.
func (m *model) findArgumentFile(t *thread, c *call, argument pathArgument) *file {
	if argument.path == noArgument {
		if description := m.findDescription(c, c.getDescriptor(argument.directory)); description != nil {
			return description.file
		}
		return nil
	}
	if description := t.findDescriptorPath(c, string(c.getBytes(argument.path))); description != nil {
		return description.file
	}
	l := m.locateArgument(t, c, argument, c.name != "lsetxattr" && c.name != "lremovexattr")
	f := m.findFile(l)
	if f == nil && l.server != untraced {
		c.reportUnknownFile(l.path)
	}
	return f
}

func (c *call) reportUnknownFile(filePath string) {
	c.setError("%s exists, but no traced call created it (does an untraced process change the directory?)", filePath)
}

// addFileEvent records and applies an event on the inode f.
func (m *model) addFileEvent(t *thread, c *call, f *file, event trace.Event) {
	change, formerSize := &contentChange{Event: event, call: c}, f.size
	if f.applyContentChange(change); !event.Op.IsSync() && !slices.Contains(f.writers, t.process) {
		f.writers = append(f.writers, t.process)
	}
	if f.inode == 0 {
		return
	}
	var isLinked bool
	event.Process = f.server
	if event.Path, isLinked = m.getPath(f); !isLinked {
		event.Handle = int32(f.inode)
	}
	if m.addEvent(t, c, f, event); m.history != nil {
		change.clock = slices.Clone(t.process.clock[:len(m.history.owners)])
	} else if change.clock = slices.Clone(t.process.clock); !isLinked {
		m.timeline.entries[f.removal].event.Handle = event.Handle
	}
	if run := c.placement.run; f.size != formerSize {
		f.state.releaseSize(change.clock, c.placement.isAppend || run != nil && run.isShared, f.size < formerSize)
	} else if event.Op == trace.Truncate {
		change.clock = nil // No process can observe it.
	}
	if event.Op == trace.Write {
		f.state.notifyMappers(rangeClock{event.Offset, change.getEnd(), change.clock})
	}
}

// openFile returns the handler of an open call. Without flags, it is creat.
func openFile(pathIndex, flagsIndex int) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		hasFlag := func(flag string) bool { return c.hasFlag(flagsIndex, flag) && !c.hasFlag(flagsIndex, "O_PATH") }
		d := c.parseDescriptor(c.result)
		if d.target == "" {
			c.setError("strace cannot name the files of a process that is set-user-ID or not dumpable")
		}
		description := &openDescription{
			target: d.target, isReadable: hasFlag("O_RDONLY") || hasFlag("O_RDWR"), isWritable: !c.hasFlag(flagsIndex, "O_RDONLY"),
			isAppend: hasFlag("O_APPEND"), syncAfter: selectSync(hasFlag("O_SYNC"), hasFlag("O_DSYNC")),
		}
		defer t.setDescriptor(c, d.number, description)
		l := m.locatePath(d.target)
		if c.names.isRenamed {
			l = m.locatePath(c.names.listPaths()[0])
		}
		if l.server == untraced {
			if d.isFile() && m.isFIFO(d.target) {
				m.acquireChannel(t, rendezvousChannel{d.target, !description.isWritable})
			}
			description.state = m.findPathState(d.target)
			return
		}
		m.observeServer(t, l.server)
		f := m.findFile(l)
		switch reopened := t.findDescriptorPath(c, string(c.getBytes(pathIndex))); {
		case hasFlag("O_TMPFILE"):
			f = &file{server: l.server, lastPath: l.path}
		case reopened != nil:
			f = reopened.file
		case f == nil && (flagsIndex == noArgument || hasFlag("O_CREAT")):
			f = m.addNameEvent(t, c, trace.Event{Op: trace.Create, Process: l.server, Path: l.path})
		case m.history != nil && (flagsIndex == noArgument || hasFlag("O_CREAT")):
			m.history.addCreatingOpen(m, c, f, l.path)
		case flagsIndex == noArgument || hasFlag("O_CREAT"):
			m.acquireChannel(t, nameChannel(d.target))
		}
		if f == nil {
			c.reportUnknownFile(d.target)
			return
		}
		// In another schedule of a history, the file may not be empty.
		if (f.size > 0 || m.history != nil && !hasFlag("O_EXCL")) && (flagsIndex == noArgument || hasFlag("O_TRUNC")) {
			c.placement.isTruncatingOpen = true
			m.addFileEvent(t, c, f, trace.Event{Op: trace.Truncate})
		} else if flagsIndex == noArgument || hasFlag("O_TRUNC") {
			m.awaitSizeChange(t, f)
		}
		description.file, description.state = f, &f.state
	}
}

func selectSync(isSync, isDataSync bool) trace.Op {
	switch {
	case isSync:
		return trace.Fsync
	case isDataSync:
		return trace.Fdatasync
	}
	return 0
}

func (m *model) seekFile(t *thread, c *call) {
	d := c.getDescriptor(0)
	description := m.findAnyDescription(c, d)
	if description == nil {
		return
	}
	if description.offset = c.getResult(); !c.hasFlag(2, "SEEK_CUR") {
		description.run, description.lastWriter = nil, nil
	} else if description.file != nil && description.lastWriter == t.process {
		description.file.hasObservedOffsets = true
	}
	if c.hasFlag(2, "SEEK_END") && d.isFile() {
		m.observeSize(t, c, d, c.getResult()-c.getInteger(1))
		description.hasSeekedToEnd = true
	}
}

// getExplicitOffset returns the offset in an argument, or -1 if the call uses the file position.
func (c *call) getExplicitOffset(index int) int64 {
	if index == noArgument || c.getArgument(index) == "NULL" {
		return -1
	}
	return c.getInteger(index)
}

// advanceOffset returns the offset of a transfer of length bytes, and moves the file position if explicitOffset is -1.
func (o *openDescription) advanceOffset(explicitOffset, length int64) int64 {
	if explicitOffset >= 0 {
		return explicitOffset
	}
	o.offset += length
	return o.offset - length
}

// readData returns the handler of a read call.
func readData(offsetIndex int) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) { m.readDescriptor(t, c, c.getDescriptor(0), offsetIndex) }
}

// readDescriptor models a read from a file or a stream. For a file, it returns its description and the offset of the read.
func (m *model) readDescriptor(t *thread, c *call, d descriptor, offsetIndex int) (*openDescription, int64) {
	description := m.findAnyDescription(c, d)
	if description == nil || description.file == nil {
		if s := m.findStream(d.target, false); s != nil && m.outputs == nil {
			m.forwarded.observeRead(t.process, c, s, c.getStreamLength(d))
		}
		m.receiveBytes(t, d, c.getStreamLength(d), c.name == "tee")
	}
	var offset int64
	if description != nil {
		offset = description.advanceOffset(c.getExplicitOffset(offsetIndex), c.getResult())
	}
	switch {
	case !m.isUntracedFile(d):
	case !description.hasKnownOffset():
		m.findFileState(d).observeRange(t, 0, math.MaxInt64)
	case c.getResult() == 0:
		t.process.clock.mergeClock(description.state.shrinkClock)
	default:
		description.state.observeRange(t, offset, offset+c.getResult())
	}
	if description == nil {
		return nil, 0
	}
	if f := description.file; f != nil {
		// Bytes beyond the size come from writes that have not returned.
		for c.getResult() > 0 && offset+c.getResult() > f.size {
			if !m.applyPendingCall(func(other *call) bool { return other.isWriteTo(&f.state) }) {
				break
			}
		}
		f.reads = append(f.reads, fileRead{offset, offset + c.getResult(), m.line})
		m.observeServer(t, f.server)
		f.observeWrites(t, offset, offset+c.getResult())
	}
	return description, offset
}

func (c *call) isWriteTo(s *fileState) bool {
	if !strings.Contains(c.name, "write") {
		return false
	}
	description := c.getDescriptor(0).description
	return description != nil && description.state == s
}

// writeFile returns the handler of a write call.
func writeFile(offsetIndex int) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		if description := m.findDescription(c, c.getDescriptor(0)); description != nil {
			if c.result == unknownResult || c.isLastShortWrite {
				c.result = strconv.Itoa(description.measureKilledWrite(c, c.getExplicitOffset(offsetIndex)))
			}
			m.writeDescription(t, c, description, c.getExplicitOffset(offsetIndex), c.getWrittenBytes())
		}
	}
}

// writeFlagsIndex is the index of the flags of pwritev2.
const writeFlagsIndex = 4

// isAppendingWrite reports whether c writes at the end of the file. On Linux, O_APPEND overrides the offset of pwrite too.
func (o *openDescription) isAppendingWrite(c *call) bool {
	return o.isAppend && !c.hasFlag(writeFlagsIndex, "RWF_NOAPPEND") || c.hasFlag(writeFlagsIndex, "RWF_APPEND")
}

func (m *model) writeDescription(t *thread, c *call, description *openDescription, explicitOffset int64, data []byte) {
	if len(data) == 0 {
		return
	}
	var position any
	if explicitOffset < 0 {
		position = description
	}
	isAppend := description.isAppendingWrite(c)
	if isAppend {
		if position = description.file; explicitOffset >= 0 {
			explicitOffset = description.file.size
		} else {
			description.offset = description.file.size
		}
	}
	offset := description.advanceOffset(explicitOffset, int64(len(data)))
	if isAppend {
		c.placement, description.lastWriter = placement{isAppend: true, file: description.file}, t.process
	} else if explicitOffset < 0 {
		c.placement = placement{run: description.extendRun(t.process, offset), file: description.file}
	}
	m.addFileEvent(t, c, description.file, trace.Event{Op: trace.Write, Offset: offset, Data: data})
	description.file.changes[len(description.file.changes)-1].position = position
	sync := selectSync(description.syncAfter == trace.Fsync || c.hasFlag(writeFlagsIndex, "RWF_SYNC"),
		description.syncAfter == trace.Fdatasync || c.hasFlag(writeFlagsIndex, "RWF_DSYNC"))
	if sync != 0 {
		// The sync begins after the write has taken effect.
		syncCall := &call{name: c.name, entryLine: m.line, thread: t, stack: c.stack}
		m.addFileEvent(t, syncCall, description.file, trace.Event{Op: sync, Offset: offset, Length: int64(len(data))})
	}
}

// transfer holds the argument indexes of a call that copies between two descriptors.
type transfer struct{ source, sourceOffset, destination, destinationOffset int }

// copyData returns the handler of copy_file_range, sendfile, splice or tee. strace does not print their data.
func copyData(arguments transfer) handler {
	return handler{
		enter: func(m *model, t *thread, c *call) {
			if destination := c.getDescriptor(arguments.destination); destination.target != m.outputTarget {
				m.sendBytes(t, c, destination)
				c.replicaChange = m.writeUntracedFile(t, c, destination, c.getExplicitOffset(arguments.destinationOffset))
				c.forwardedStream = m.findStream(c.getDescriptor(arguments.source).target, false)
			}
		},
		exit: func(m *model, t *thread, c *call) {
			source, destination := c.getDescriptor(arguments.source), c.getDescriptor(arguments.destination)
			input, offset := m.readDescriptor(t, c, source, arguments.sourceOffset)
			if c.sentStream != nil {
				c.sentClock.mergeClock(t.process.clock)
			}
			description := m.findDescription(c, destination)
			if c.getResult() == 0 || description == nil && destination.target != m.outputTarget && c.replicaChange == nil {
				return
			}
			if change := c.replicaChange; change != nil && input != nil && input.file == nil && !input.isReceived && m.isUnchangedFile(source) {
				s := m.findFileState(destination)
				s.deferredReads = append(s.deferredReads, func() { change.Data = readUntracedFile(c, source.target, offset); m.recordError(c) })
				return
			}
			switch data := m.readCopiedData(c, source, input, offset); {
			case c.replicaChange != nil:
				if c.replicaChange.Data = data; data == nil {
					m.findFileState(destination).replica = nil
				}
			case data == nil:
				c.setError("the data comes from %s, which is neither traced nor an unchanged file, nor one that the command wrote from its start; "+
					"copy it with read and write, as dd does", source.target)
			case description != nil:
				m.writeDescription(t, c, description, c.getExplicitOffset(arguments.destinationOffset), data)
			default:
				m.addOutput(t, c, data)
			}
		},
	}
}

// readCopiedData returns the bytes that c has copied from offset of source, whose description is input, or nil if they are unknown.
func (m *model) readCopiedData(c *call, source descriptor, input *openDescription, offset int64) []byte {
	switch {
	case input == nil || input.isReceived:
	case input.file != nil:
		return input.file.readRange(offset, c.getResult())
	case m.isUnchangedFile(source):
		return readUntracedFile(c, source.target, offset)
	case input.hasKnownOffset() && input.state.replica != nil && len(input.state.mappers) == 0 && offset+c.getResult() <= input.state.minimumSize:
		for _, readData := range input.state.deferredReads {
			readData()
		}
		input.state.deferredReads = nil
		return input.state.replica.readRange(offset, c.getResult())
	}
	return nil
}

// isUnchangedFile reports whether d is a regular file that has not changed since before the command.
func (m *model) isUnchangedFile(d descriptor) bool {
	var status unix.Stat_t
	return !d.isDeleted && unix.Stat(d.target, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFREG &&
		time.Unix(status.Ctim.Unix()).Before(m.startTime)
}

// readUntracedFile returns what c copied from the file at absolutePath.
func readUntracedFile(c *call, absolutePath string, offset int64) []byte {
	data := make([]byte, c.getResult())
	input, err := os.Open(absolutePath)
	if err == nil {
		defer input.Close()
		_, err = input.ReadAt(data, offset)
	}
	if err != nil {
		c.setError("read the copied data from %s: %w", absolutePath, err)
	}
	return data
}

func truncateFile(argument pathArgument) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		if f := m.findArgumentFile(t, c, argument); f != nil {
			m.addFileEvent(t, c, f, trace.Event{Op: trace.Truncate, Offset: c.getInteger(1)})
		}
	}
}

// allocateFile models fallocate, whose only visible effect is on the size.
func (m *model) allocateFile(t *thread, c *call) {
	f, mode := m.findArgumentFile(t, c, firstDescriptor), c.getArgument(1)
	switch {
	case f == nil || mode == "FALLOC_FL_KEEP_SIZE":
	case mode != "0" && mode != "FALLOC_FL_ALLOCATE_RANGE":
		c.rejectChange(mode, m.getAbsolutePath(f))
	case c.getInteger(2)+c.getInteger(3) > f.size || m.history != nil: // In another schedule of a history, the file may be shorter.
		c.placement.allocationEnd = c.getInteger(2) + c.getInteger(3)
		m.addFileEvent(t, c, f, trace.Event{Op: trace.Truncate, Offset: max(f.size, c.placement.allocationEnd)})
	default:
		m.awaitSizeChange(t, f)
	}
}

// awaitSizeChange models a call that has no event because f already has the requested size. Later syncs of t cover that size.
func (m *model) awaitSizeChange(t *thread, f *file) {
	if m.history == nil && f.state.sizeClock != nil {
		m.timeline.getAwaitedChanges(t.process.clock).mergeClock(m.timeline.getAwaitedChanges(f.state.sizeClock))
	}
}

func setAttribute(argument pathArgument) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		name := string(c.getBytes(1))
		if f := m.findArgumentFile(t, c, argument); f != nil && isUserAttribute(name) {
			m.addFileEvent(t, c, f, trace.Event{Op: trace.Setxattr, Name: name, Data: c.getBytes(2)})
		}
	}
}

func syncFile(op trace.Op) func(*model, *thread, *call) {
	return func(m *model, t *thread, c *call) {
		if f := m.findArgumentFile(t, c, firstDescriptor); f != nil {
			m.addFileEvent(t, c, f, trace.Event{Op: op})
		}
	}
}

// syncFileSystem models syncfs. A descriptor in a traced directory syncs only that server, because each directory
// stands for a disk. Any other descriptor syncs the servers whose directories are on its file system.
func (m *model) syncFileSystem(t *thread, c *call) {
	d := c.getDescriptor(0)
	ownServer := slices.IndexFunc(m.roots, func(root string) bool { return isAtOrBelow(root, d.target) })
	for server, root := range m.roots {
		if server == ownServer || ownServer == untraced && d.isFile() && getDevice(d.target) == getDevice(root) {
			m.addEvent(t, c, nil, trace.Event{Op: trace.Syncfs, Process: int32(server)})
		}
	}
}

// getDevice returns the device of the nearest directory at or above absolutePath that still exists.
func getDevice(absolutePath string) uint64 {
	var status unix.Stat_t
	if err := unix.Stat(absolutePath, &status); absolutePath != "/" && (err != nil || status.Mode&unix.S_IFMT != unix.S_IFDIR) {
		return getDevice(path.Dir(absolutePath))
	}
	return status.Dev
}

func (m *model) syncAllServers(t *thread, c *call) {
	for server := range int32(len(m.roots)) {
		m.addEvent(t, c, nil, trace.Event{Op: trace.Syncfs, Process: server})
	}
}
