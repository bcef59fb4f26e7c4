package strace

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
)

// fileLock is a lock on the bytes [start, end). Those of flock and fcntl never conflict with each other.
type fileLock struct {
	start, end           int64
	isExclusive, isFlock bool
}

func (l fileLock) overlapsLock(other fileLock) bool {
	return l.isFlock == other.isFlock && l.start < other.end && other.start < l.end
}

func (l fileLock) excludesLock(other fileLock) bool {
	return l.overlapsLock(other) && (l.isExclusive || other.isExclusive)
}

// heldLock has the clock at which its owner, a *process or an *openDescription, requested it.
type heldLock struct {
	fileLock
	owner any
	clock clock
}

// lockTable holds the locks of one file.
type lockTable struct {
	held []heldLock
	// released holds the merged clocks of the releases of each lock.
	released map[fileLock]clock
}

// lockRequest is the argument of flock, or of an fcntl that sets or tests a lock.
type lockRequest struct {
	fileLock
	table            *lockTable
	owner            any
	isUnlock, isTest bool
}

var lockRangePattern = regexp.MustCompile(`l_whence=(\w+), l_start=(-?\d+), l_len=(-?\d+)`)

// parseLockRequest returns false if c is no lock call. A range with an unknown origin is the whole file.
func (m *model) parseLockRequest(t *thread, c *call) (lockRequest, bool) {
	if c.name != "flock" && (c.name != "fcntl" || !strings.Contains(c.getArgument(1), "ETLK")) {
		return lockRequest{}, false
	}
	d, command := c.getDescriptor(0), c.getArgument(1)
	state := m.findFileState(d)
	request := lockRequest{
		fileLock: fileLock{end: math.MaxInt64, isExclusive: c.hasFlag(1, "LOCK_EX") || c.hasFlag(2, "F_WRLCK"), isFlock: c.name == "flock"},
		table:    &state.locks, owner: t.process,
		isUnlock: c.hasFlag(1, "LOCK_UN") || c.hasFlag(2, "F_UNLCK"), isTest: strings.Contains(command, "GETLK"),
	}
	if request.isFlock || strings.Contains(command, "OFD") {
		request.owner = d.description
	}
	if match := lockRangePattern.FindStringSubmatch(c.arguments[len(c.arguments)-1]); match != nil {
		start, length := c.parseInteger(match[2]), c.parseInteger(match[3])
		switch {
		case match[1] == "SEEK_CUR" && d.description.hasKnownOffset():
			start += d.description.offset
		case match[1] != "SEEK_SET":
			return request, true
		}
		length = min(cmp.Or(length, math.MaxInt64), math.MaxInt64-start)
		request.start, request.end = min(start, start+length), max(start, start+length)
	}
	return request, true
}

// releaseRange removes the bytes of unlocked from the locks of owner.
func (l *lockTable) releaseRange(t *thread, owner any, unlocked fileLock) {
	var kept []heldLock
	for _, held := range l.held {
		if held.owner != owner || !held.overlapsLock(unlocked) {
			kept = append(kept, held)
			continue
		}
		before, after, released := held, held, held.fileLock
		released.start, released.end = max(held.start, unlocked.start), min(held.end, unlocked.end)
		before.end, after.start = released.start, released.end
		kept = append(kept, slices.DeleteFunc([]heldLock{before, after}, func(part heldLock) bool { return part.start == part.end })...)
		if l.released == nil {
			l.released = map[fileLock]clock{}
		}
		l.released[released] = joinClocks(t.process.clock, l.released[released])
	}
	l.held = kept
}

// beginLock models the start of flock and fcntl. The conversion of a lock releases the former one.
func (m *model) beginLock(t *thread, c *call) {
	if request, isLock := m.parseLockRequest(t, c); isLock && !request.isTest {
		if request.table.releaseRange(t, request.owner, request.fileLock); !request.isUnlock {
			request.table.held = append(request.table.held, heldLock{request.fileLock, request.owner, slices.Clone(t.process.clock)})
		}
	}
}

// finishLock models their return. A granted lock follows the releases of the locks that exclude it, and a refused one
// follows their requests.
func (m *model) finishLock(t *thread, c *call) {
	request, isLock := m.parseLockRequest(t, c)
	if !isLock || request.isUnlock && !request.isTest {
		return
	}
	// F_GETLK overwrites the tested type with F_UNLCK, or with that of the lock that it has found.
	request.isExclusive = request.isExclusive || request.isTest
	if isRefused := c.errno != "" || request.isTest && !request.isUnlock; isRefused {
		for _, held := range request.table.held {
			if held.owner != request.owner && held.excludesLock(request.fileLock) {
				t.process.clock.mergeClock(held.clock)
			}
		}
		return
	}
	for released, releaseClock := range request.table.released {
		if released.excludesLock(request.fileLock) {
			t.process.clock.mergeClock(releaseClock)
		}
	}
}

// closeLocks models a close, which releases the record locks of the process. Those of description stay in the table,
// because only the last of its closes releases them.
func (l *lockTable) closeLocks(t *thread, description *openDescription) {
	l.releaseRange(t, t.process, fileLock{end: math.MaxInt64})
	held := l.held
	l.releaseRange(t, description, fileLock{end: math.MaxInt64})
	l.releaseRange(t, description, fileLock{end: math.MaxInt64, isFlock: true})
	l.held = held
}
