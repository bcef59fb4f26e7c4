package strace

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// The results of overlapping writes do not tell their order, although it decides their offsets with
// O_APPEND or a shared file position. The final content of the file does.

// maxBacktrackCount bounds the search for the order of one group of writes.
const maxBacktrackCount = 1 << 20

// contentChange is a Write or Truncate event.
type contentChange struct {
	trace.Event
	// call is nil in the setup.
	call *call
	// position is what gave a write its offset: the *file for an append, the *openDescription for its
	// file position, or nil for an explicit offset.
	position any
	// clock is that of the process after the call, if the model builds a history.
	clock clock
}

func (c *contentChange) getEnd() int64 { return c.Offset + int64(len(c.Data)) }

// finalContent is a real file after the command, seen from a point in the list of its changes.
type finalContent struct {
	data []byte
	// isOverwritten marks the bytes that a change after that point has set.
	isOverwritten []bool
}

// findMismatch returns the first offset at which the content proves that data was not written at offset, or -1.
func (f *finalContent) findMismatch(offset int64, data []byte) int64 {
	for index := offset; index < min(offset+int64(len(data)), int64(len(f.data))); index++ {
		if f.data[index] != data[index-offset] && !f.isOverwritten[index] {
			return index
		}
	}
	return -1
}

// measureKilledWrite returns how many bytes the final file has of a write whose process was killed before it returned.
func (o *openDescription) measureKilledWrite(c *call, offset int64) (length int) {
	if o.isAppendingWrite(c) {
		offset = o.file.size
	} else if offset < 0 {
		offset = o.offset
	}
	final, _ := os.ReadFile(c.getDescriptor(0).target) // Without the file, the kill may as well have preceded the write.
	final, data := final[min(offset, int64(len(final))):], c.getBytes(1)
	for length < min(len(final), len(data)) && final[length] == data[length] {
		length++
	}
	return length
}

// undoChange moves the point before change.
func (f *finalContent) undoChange(change *contentChange) {
	if change.Op == trace.Truncate {
		f.data = f.data[:min(change.Offset, int64(len(f.data)))]
	}
	for index := change.Offset; index < min(change.getEnd(), int64(len(f.data))); index++ {
		f.isOverwritten[index] = true
	}
}

// reorderWrites gives overlapping writes the order that the real files show. It reports whether an
// order has changed, in which case the calls must be modelled again.
func (m *model) reorderWrites() (hasChanged bool, err error) {
	for _, inode := range slices.Sorted(maps.Keys(m.files)) {
		f := m.files[inode]
		if !f.hasOverlappingChanges() {
			continue
		}
		content := &finalContent{}
		if len(f.names) > 0 {
			if content.data, err = os.ReadFile(m.getAbsolutePath(f)); err != nil {
				return false, err
			}
		}
		content.isOverwritten = make([]bool, len(content.data))
		groups := f.groupPositionalWrites()
		for index := len(f.changes) - 1; index >= 0; index-- {
			change := f.changes[index]
			group := groups[change]
			if group == nil && moveBeforeOverwrite(content, change, f.changes[:index]) {
				hasChanged = true
				continue
			}
			if group != nil && change == group[len(group)-1] {
				if f.hasReadLostOrder(content, group) {
					return false, fmt.Errorf("the order of concurrent writes to %s at offset %d is unknown: the command read them, "+
						"and then removed or overwrote them; keep that file until the command ends", m.getAbsolutePath(f), group[0].Offset)
				}
				hasChanged = reorderGroup(content, group) || hasChanged
			}
			content.undoChange(change)
		}
	}
	return hasChanged, nil
}

func (f *file) hasOverlappingChanges() bool {
	for index := 1; index < len(f.changes); index++ {
		if previous := f.changes[index-1].call; previous != nil && f.changes[index].call.entryLine < previous.exitLine {
			return true
		}
	}
	return false
}

// groupPositionalWrites maps a write to its group, if it has one. A group is a maximal run of adjacent writes
// that overlap in time and take their offsets from one position, so each of its orders covers the same bytes.
func (f *file) groupPositionalWrites() map[*contentChange][]*contentChange {
	sequences := map[any][]*contentChange{}
	for _, change := range f.changes {
		if change.position != nil {
			sequences[change.position] = append(sequences[change.position], change)
		}
	}
	groups := map[*contentChange][]*contentChange{}
	for _, writes := range sequences {
		end, firstEntryLine := len(writes), math.MaxInt
		for start := end - 1; start >= 0; start-- {
			firstEntryLine = min(firstEntryLine, writes[start].call.entryLine)
			if start > 0 && writes[start-1].call.exitLine > firstEntryLine && writes[start-1].getEnd() == writes[start].Offset {
				continue
			}
			if group := writes[start:end]; len(group) > 1 {
				for _, write := range group {
					groups[write] = group
				}
			}
			end, firstEntryLine = start, math.MaxInt
		}
	}
	return groups
}

// hasReadLostOrder reports whether the command has seen an order of group that content does not show.
// Every order of writes that it has not seen is a possible execution.
func (f *file) hasReadLostOrder(content *finalContent, group []*contentChange) bool {
	start, end := group[0].Offset, group[len(group)-1].getEnd()
	if end <= int64(len(content.data)) && slices.Contains(content.isOverwritten[start:end], false) {
		return false
	}
	hasDistinctData := slices.ContainsFunc(group, func(write *contentChange) bool { return !slices.Equal(write.Data, group[0].Data) })
	return hasDistinctData && slices.ContainsFunc(f.reads, func(read fileRead) bool {
		return read.line > group[0].call.entryLine && read.start < end && start < read.end
	})
}

// moveBeforeOverwrite makes write take effect before the overlapping write among earlier whose bytes
// content has in place of its own. It reports whether there is one.
func moveBeforeOverwrite(content *finalContent, write *contentChange, earlier []*contentChange) (hasMoved bool) {
	for _, other := range slices.Backward(earlier) {
		if write.call == nil || other.call == nil || other.call.exitLine < write.call.entryLine {
			break
		}
		start, end := max(write.Offset, other.Offset), min(write.getEnd(), other.getEnd())
		if start >= end {
			continue
		}
		offset := content.findMismatch(start, write.Data[start-write.Offset:end-write.Offset])
		if offset >= 0 && content.data[offset] == other.Data[offset-other.Offset] {
			write.call.moveBefore(other.call)
			hasMoved = true
		}
	}
	return hasMoved
}

// moveBefore makes c take effect before later, which returned after c began.
func (c *call) moveBefore(later *call) {
	if c.effectTime.compareTime(later.effectTime) >= 0 {
		c.effectTime = logTime{later.effectTime.line, later.effectTime.rank - 1}
	}
}

// reorderGroup gives the writes of group an order that content agrees with, and reports whether that
// is a new one. If there is none, verifyTrace rejects the trace.
func reorderGroup(content *finalContent, group []*contentChange) bool {
	search := orderSearch{content: content, queues: map[int][]*contentChange{}}
	for _, write := range group {
		search.queues[write.call.pid] = append(search.queues[write.call.pid], write)
	}
	if !search.extendOrder(group[0].Offset) || slices.Equal(search.order, group) {
		return false
	}
	for index := len(search.order) - 2; index >= 0; index-- {
		search.order[index].call.moveBefore(search.order[index+1].call)
	}
	return true
}

// orderSearch is a depth-first search for a linearization.
type orderSearch struct {
	content *finalContent
	// queues holds the writes of each thread that are not in order yet. No queue is empty.
	queues         map[int][]*contentChange
	order          []*contentChange
	backtrackCount int
}

// extendOrder appends all queued writes to s.order, the first at offset, and reports whether that is possible.
func (s *orderSearch) extendOrder(offset int64) bool {
	queues := slices.SortedFunc(maps.Values(s.queues), func(a, b []*contentChange) int {
		return cmp.Compare(a[0].call.exitLine, b[0].call.exitLine)
	})
	for _, queue := range queues {
		write := queue[0]
		if write.call.entryLine > queues[0][0].call.exitLine || s.content.findMismatch(offset, write.Data) >= 0 {
			continue
		}
		if s.queues[write.call.pid] = queue[1:]; len(queue) == 1 {
			delete(s.queues, write.call.pid)
		}
		if s.order = append(s.order, write); s.extendOrder(offset + int64(len(write.Data))) {
			return true
		}
		s.order, s.queues[write.call.pid] = s.order[:len(s.order)-1], queue
		if s.backtrackCount++; s.backtrackCount > maxBacktrackCount {
			break
		}
	}
	return len(queues) == 0
}
