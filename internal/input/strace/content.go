package strace

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
)

// fileState is what processes can learn of each other through one file, traced or not.
type fileState struct {
	locks lockTable
	// sizeClock covers the changes without which the file would have another size, and shrinkClock the last that reduced it.
	sizeClock, shrinkClock clock
	// isCloseWatched is whether inotify reports IN_CLOSE_WRITE for the file, or for the entries of the directory.
	isCloseWatched bool
	// mappers holds the processes that have had a shared mapping of the file.
	mappers []*process

	// The other fields are those of an untraced file. minimumSize is its size as far as the log shows it.
	minimumSize int64
	writes      []rangeClock
	// linkKey holds the device and the inode if the file has several names after the command.
	linkKey [2]uint64
	// replica has the file's content, or is nil if the log does not determine that.
	replica *file
	// deferredReads load what the replica has copied from unchanged files, which may be large and is rarely needed.
	deferredReads []func()
}

// rangeClock is the clock of a change to the bytes [start, end).
type rangeClock struct {
	start, end int64
	clock      clock
}

// findPathState returns the state of the file at absolutePath.
func (m *model) findPathState(absolutePath string) *fileState {
	if l := m.locatePath(absolutePath); l.server != untraced {
		return &cmp.Or(m.findFile(l), &file{}).state
	}
	if m.untracedFiles[absolutePath] == nil {
		added := &fileState{}
		var status unix.Stat_t
		if unix.Lstat(absolutePath, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && status.Nlink > 1 {
			added.linkKey = [2]uint64{status.Dev, status.Ino}
			m.hardLinks[added.linkKey] = append(m.hardLinks[added.linkKey], added)
		}
		m.untracedFiles[absolutePath] = added
	}
	return m.untracedFiles[absolutePath]
}

func (m *model) findFileState(d descriptor) *fileState {
	if d.description != nil && d.description.state != nil {
		return d.description.state
	}
	return m.findPathState(d.target)
}

// copyPaths gives the entries at and below oldPath a second key, at or below newPath.
func copyPaths[Value any](entries map[string]Value, oldPath, newPath string) {
	copied := map[string]Value{}
	for entryPath, value := range entries {
		if isAtOrBelow(oldPath, entryPath) {
			copied[newPath+entryPath[len(oldPath):]] = value
		}
	}
	deletePaths(entries, newPath)
	maps.Copy(entries, copied)
}

func deletePaths[Value any](entries map[string]Value, root string) {
	maps.DeleteFunc(entries, func(entryPath string, _ Value) bool { return isAtOrBelow(root, entryPath) })
}

// releaseSize records that a change at changeClock has set the size. isRelative is whether the new size depends on the former.
func (s *fileState) releaseSize(changeClock clock, isRelative, isSmaller bool) {
	switch {
	case isSmaller:
		s.sizeClock, s.shrinkClock = changeClock, changeClock
	case isRelative:
		s.sizeClock = joinClocks(changeClock, s.sizeClock)
	default:
		s.sizeClock = joinClocks(changeClock, s.shrinkClock)
	}
}

// notifyMappers orders the processes that have mapped the changed bytes after the change, because they read without a call.
func (s *fileState) notifyMappers(change rangeClock) {
	for _, p := range s.mappers {
		if slices.ContainsFunc(p.mappings, func(mapped mapping) bool {
			return mapped.state == s && mapped.offset < change.end && change.start < mapped.offset+mapped.end-mapped.start
		}) {
			p.clock.mergeClock(change.clock)
		}
	}
}

// observeRange orders what t does next after the changes to the bytes [start, end) of an untraced file.
func (s *fileState) observeRange(t *thread, start, end int64) {
	for _, write := range s.writes {
		if write.start < end && start < write.end {
			t.process.clock.mergeClock(write.clock)
		}
	}
}

// releaseRange models the start of a change to the bytes [start, end) of an untraced file, and returns its clock.
func (m *model) releaseRange(t *thread, s *fileState, start, end int64) clock {
	m.releaseChannel(t, notificationChannel{})
	s.notifyMappers(rangeClock{start, end, t.process.clock})
	if len(s.writes) > 0 {
		if last := &s.writes[len(s.writes)-1]; last.start <= end && start <= last.end && slices.Equal(last.clock, t.process.clock) {
			last.start, last.end = min(last.start, start), max(last.end, end)
			return last.clock
		}
	}
	s.writes = append(s.writes, rangeClock{start, end, slices.Clone(t.process.clock)})
	return s.writes[len(s.writes)-1].clock
}

func (m *model) isUntracedFile(d descriptor) bool {
	return d.isFile() && m.locatePath(d.target).server == untraced && !m.isFIFO(d.target)
}

// hasKnownOffset reports whether the log determines the file position of o, which may be nil.
func (o *openDescription) hasKnownOffset() bool {
	return o != nil && o.state != nil && (o.file != nil || !o.isAppend)
}

// writeUntracedFile models the start of a write to d, if that is an untraced file. It returns the change to the replica,
// whose data the caller must set, or nil.
func (m *model) writeUntracedFile(t *thread, c *call, d descriptor, explicitOffset int64) *contentChange {
	length := c.getResult()
	if !m.isUntracedFile(d) || length == 0 {
		return nil
	}
	s := m.findFileState(d)
	offset, isAppend := s.minimumSize, d.description != nil && d.description.isAppendingWrite(c)
	if isAppend || !d.description.hasKnownOffset() {
		s.releaseSize(m.releaseRange(t, s, 0, math.MaxInt64), true, false)
		// The order of overlapping appends is unknown.
		if !isAppend || slices.ContainsFunc(m.pendingCalls, func(other *call) bool { return other.isWriteTo(s) }) {
			s.replica = nil
			return nil
		}
	} else {
		offset = d.description.advanceOffset(explicitOffset, length)
		isRelative := explicitOffset < 0 && d.description.extendRun(t.process, offset).isShared
		if changeClock := m.releaseRange(t, s, offset, offset+length); offset+length > s.minimumSize {
			s.releaseSize(changeClock, isRelative, false)
		}
	}
	if s.minimumSize = max(s.minimumSize, offset+length); s.replica == nil {
		return nil
	}
	change := &contentChange{Event: trace.Event{Op: trace.Write, Offset: offset}}
	s.replica.changes = append(s.replica.changes, change)
	return change
}

// truncateUntracedFile models the start of a call that sets the size of s.
func (m *model) truncateUntracedFile(t *thread, s *fileState, size int64) {
	if s.replica != nil && size == s.minimumSize {
		return
	}
	s.releaseSize(m.releaseRange(t, s, min(size, s.minimumSize), math.MaxInt64), false, true)
	if s.minimumSize = size; size == 0 {
		s.replica = &file{}
	} else if s.replica != nil {
		s.replica.applyContentChange(&contentChange{Event: trace.Event{Op: trace.Truncate, Offset: size}})
	}
}

// beginResize models the start of truncate, ftruncate and fallocate on an untraced file.
func (m *model) beginResize(t *thread, c *call) {
	var d descriptor
	if c.name == "truncate" {
		d.target = m.resolveArgument(t, c, firstPath, true)
	} else {
		d = c.getDescriptor(0)
	}
	if !m.isUntracedFile(d) {
		return
	}
	if s := m.findFileState(d); c.name == "fallocate" {
		s.releaseSize(m.releaseRange(t, s, s.minimumSize, math.MaxInt64), true, false)
		s.replica = nil
	} else {
		m.truncateUntracedFile(t, s, c.getInteger(1))
	}
}

// beginOpen models the start of an open that leaves an untraced file empty.
func (m *model) beginOpen(t *thread, c *call) {
	isEmpty := c.name == "creat" || c.hasAnyFlag("O_TRUNC") || c.hasAnyFlag("O_TMPFILE") || c.names.absent != ""
	if d := c.parseDescriptor(c.result); isEmpty && m.isUntracedFile(d) {
		m.truncateUntracedFile(t, m.findPathState(d.target), 0)
	}
}

// observeSize orders what t does next after the changes that gave d its size, which c has returned.
func (m *model) observeSize(t *thread, c *call, d descriptor, size int64) {
	s, f := m.findFileState(d), m.findFile(m.locatePath(d.target))
	if d.description != nil {
		f = d.description.file
	}
	if f == nil && s.replica == nil && c.entryLine == c.exitLine {
		s.minimumSize = size
	}
	// The C library asks for the size of each file that it opens, also of one that the program only writes.
	if m.isBufferingProbe[c] || d.description != nil && (!d.description.isReadable || d.description.isAppend && c.name == "lseek" && !d.description.hasSeekedToEnd) {
		return
	}
	for f != nil && size != f.size {
		if !m.applyPendingCall(func(other *call) bool { return size > f.size && other.isWriteTo(s) || m.isResizeOf(other, f) }) {
			break
		}
	}
	t.process.clock.mergeClock(s.sizeClock)
	for _, link := range m.hardLinks[s.linkKey] {
		t.process.clock.mergeClock(link.sizeClock)
	}
}

// findBufferingProbes returns the calls between an open and a failed isatty of its result. That is the fstat with which Python
// chooses a file's buffering.
func findBufferingProbes(calls []*call) map[*call]bool {
	isProbe, previousCalls := map[*call]bool{}, map[int][2]*call{}
	for _, c := range calls {
		open, status := previousCalls[c.pid][0], previousCalls[c.pid][1]
		if open != nil && c.name == "ioctl" && c.errno != "" && strings.HasPrefix(c.getArgument(1), "TCGETS") {
			isProbe[status] = open.result == c.getArgument(0) && strings.Contains(status.name, "fstat") && status.getArgument(0) == open.result
		}
		previousCalls[c.pid] = [2]*call{status, c}
	}
	return isProbe
}

func (m *model) isResizeOf(c *call, f *file) bool {
	if c.name == "ftruncate" || c.name == "fallocate" {
		return m.findFileState(c.getDescriptor(0)) == &f.state
	}
	return (c.name == "truncate" || c.name == "creat" || strings.HasPrefix(c.name, "open") && c.hasAnyFlag("O_TRUNC")) &&
		slices.ContainsFunc(c.names.listPaths(), func(name string) bool { return m.findFile(m.locatePath(name)) == f })
}

var statusSizePattern = regexp.MustCompile(`\bstx?_size=(\d+)`)

// readStatus models the stat calls, which reveal a size.
func (m *model) readStatus(t *thread, c *call) {
	match := statusSizePattern.FindStringSubmatch(strings.Join(c.arguments[1:], " "))
	if match == nil {
		return
	}
	if paths := c.names.existing; len(paths) > 0 {
		m.observeSize(t, c, descriptor{target: paths[len(paths)-1]}, c.parseInteger(match[1]))
	} else if d := c.getDescriptor(0); d.isFile() && d.description != nil {
		m.observeSize(t, c, d, c.parseInteger(match[1]))
	}
}
