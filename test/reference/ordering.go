package reference

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// GetModelNames returns the persistence models that the reference implements.
func GetModelNames() []string {
	return []string{"ext4-ordered", "ext4-journal", "unordered", "ext4-writeback", "btrfs", "posix"}
}

// isOrdered reports whether b persists only if a does. a was executed before b.
func (s *server) isOrdered(a, b *operation) bool {
	if a.reused != nil || b.reused != nil {
		return b.previousPart == a
	}
	if b.previousPart == a {
		return true
	}
	if a.inode == b.inode {
		switch {
		case a.isData && b.isData && a.offset == b.offset,
			a.setsSize() && b.setsSize(),
			a.isDiscard && b.isDiscard,
			a.isTruncate() && b.isData && b.offset-b.offset%pageSize >= a.size,
			a.isSetxattr() && b.isSetxattr() && a.call.Name == b.call.Name:
			return true
		}
	}
	for _, first := range a.entries {
		if slices.ContainsFunc(b.entries, first.isSameEntry) && (!a.freesOldEntry || first.child != noInode) {
			return true
		}
	}
	switch s.Model {
	case "ext4-ordered", "ext4-writeback":
		return a.isName() && (b.isName() || b.isSize) && !b.isReverted
	case "ext4-journal":
		return true
	}
	return false
}

// findForced returns the operations that a sync call on the inode number forces directly.
func (s *server) findForced(call *trace.Event, number int) []int {
	var forced []int
	for index, earlier := range s.operations {
		if earlier.position < len(s.forced)-int(call.ConcurrentCount) && s.isForced(call.Op, number, earlier) &&
			!isOutsideRange(call, earlier) {
			forced = append(forced, index)
		}
	}
	return forced
}

// isOutsideRange reports whether call is a range sync, and o a D in a page that the range does not touch.
func isOutsideRange(call *trace.Event, o *operation) bool {
	if call.Length == 0 || call.Op == trace.Syncfs || !o.isData || o.isSize {
		return false
	}
	return o.offset/pageSize < call.Offset/pageSize || o.offset/pageSize > (call.Offset+call.Length-1)/pageSize
}

func (s *server) isForced(sync trace.Op, number int, o *operation) bool {
	if sync == trace.Syncfs {
		return true
	}
	if s.Model == "btrfs" && s.removesLink(o) {
		return false
	}
	isOwn := o.inode == number
	syncsName := strings.HasPrefix(s.Model, "ext4") || s.Model == "btrfs" && isOwn && s.createdCurrentName(o)
	if s.live.inodes[number].kind == disk.Directory {
		return slices.ContainsFunc(o.entries, func(change entryChange) bool { return change.directory == number }) ||
			isOwn && o.isSetxattr() ||
			isOwn && syncsName && (o.call.Op == trace.Mkdir || o.call.Op == trace.Rename)
	}
	if isOwn && (o.isData || o.isSize || o.isTruncate()) {
		return true
	}
	if sync == trace.Fdatasync {
		return isOwn && syncsName && o.call.Op == trace.Create
	}
	return isOwn && o.isSetxattr() || syncsName && len(o.entries) > 0 && (isOwn || o.replaced == number)
}

// createdCurrentName reports whether o set an entry that no later operation has changed.
func (s *server) createdCurrentName(o *operation) bool {
	if len(o.entries) == 0 || o.entries[0].child == noInode {
		return false
	}
	for _, later := range s.operations[slices.Index(s.operations, o)+1:] {
		if slices.ContainsFunc(later.entries, o.entries[0].isSameEntry) {
			return false
		}
	}
	return true
}

// removesLink reports whether o clears an entry that a link call of the trace had set.
func (s *server) removesLink(o *operation) bool {
	if len(o.entries) != 1 || o.entries[0].child != noInode {
		return false
	}
	for _, earlier := range slices.Backward(s.operations[:slices.Index(s.operations, o)]) {
		if slices.ContainsFunc(earlier.entries, o.entries[0].isSameEntry) {
			return earlier.call.Op == trace.Link
		}
	}
	return false
}

// hasForcedName reports whether the sync calls so far force an operation that names the inode number.
func (s *server) hasForcedName(number int) bool {
	forced, _ := s.closeForced(len(s.forced))
	for index, current := range s.operations {
		if forced&(1<<index) != 0 && len(current.entries) > 0 && current.entries[0].child == number {
			return true
		}
	}
	return false
}

// closeForced returns, as bit masks, all that the first eventCount events force and the direct
// predecessors of each operation.
func (s *server) closeForced(eventCount int) (forced uint64, predecessors []uint64) {
	for _, indexes := range s.forced[:eventCount] {
		for _, index := range indexes {
			forced |= 1 << index
		}
	}
	predecessors = make([]uint64, len(s.operations))
	for later := len(s.operations) - 1; later >= 0; later-- {
		for earlier := range later {
			if s.isOrdered(s.operations[earlier], s.operations[later]) {
				predecessors[later] |= 1 << earlier
			}
		}
		if forced&(1<<later) != 0 {
			forced |= predecessors[later]
		}
	}
	return forced, predecessors
}

// listPermittedSets returns the sets of operations, as bit masks, that a cut with eventCount events
// of the server permits. It returns false if there are more than limit.
func (s *server) listPermittedSets(eventCount, limit int) ([]uint64, bool) {
	forced, predecessors := s.closeForced(eventCount)
	sets := []uint64{0}
	for index, current := range s.operations {
		if current.position >= eventCount {
			continue
		}
		var extended []uint64
		for _, set := range sets {
			if forced&(1<<index) == 0 {
				extended = append(extended, set)
			}
			if set&predecessors[index] == predecessors[index] {
				extended = append(extended, set|1<<index)
			}
		}
		if sets = extended; len(sets) > limit {
			return nil, false
		}
	}
	return sets, true
}
