package graph

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"

	rules "lakemoor.example/crashcut/internal/contract/change"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// change is a Change with its edges.
type change struct {
	call   *call
	kind   Kind
	offset int64
	// journalIDs is Change.DirectoryIDs.
	journalIDs               []uint64
	predecessors, successors []*change
	// superseded is nil, or an earlier change that no read depends on once this one has persisted. An edge from it
	// only shortens guards, so the encoder may omit it.
	superseded *change
	// mayBeSubsumed marks a Size that the servers skip in some schedule, because another rank sets a larger one first.
	mayBeSubsumed bool
	// isOptional marks Data that a concurrent write may have overwritten. Nothing forces it.
	isOptional bool
	// isListed is set only during addPredecessors, for the predecessors of its receiver.
	isListed bool

	// node stands for the change in the graph.
	node persistence.Node
	markerPosition
}

func (c *call) addChange(kind Kind, offset int64, journalIDs ...uint64) *change {
	added := &change{call: c, kind: kind, offset: offset, journalIDs: journalIDs}
	c.changes = append(c.changes, added)
	return added
}

// getGroup returns nil if no sync call forces c.
func (c *change) getGroup() *forcedGroup {
	if c.isOptional {
		return nil
	}
	return c.call.group
}

// isForcedBefore reports whether c is durable when later begins.
func (c *change) isForcedBefore(later *call) bool {
	return c.call.isSetup() || c.call.group.isForcedBefore(later)
}

// addPredecessors makes c persist only if all of earlier do. It omits the edges that the syncs imply.
func (c *change) addPredecessors(earlier ...*change) {
	for _, other := range c.predecessors {
		other.isListed = true
	}
	for _, other := range earlier {
		if other != nil && other != c && !other.isListed && !other.isForcedBefore(c.call) {
			c.predecessors, other.isListed = append(c.predecessors, other), true
		}
	}
	for _, other := range c.predecessors {
		other.isListed = false
	}
}

// history holds the changes of the calls of one execution.
type history struct {
	recorded   *trace.Trace
	guarantees trace.Guarantees
	sectorSize int64
	// calls is parallel to recorded.Calls. changingCalls is the result of sortChangingCalls.
	calls         []call
	changingCalls []*call
	rootID        uint64
	directories   map[uint64]*directory
	files         map[uint64]*file
	// creations has the change that has created each file and directory.
	creations map[uint64]*change
	entries   map[entryKey]*entry
}

func newHistory(recorded *trace.Trace, calls []call, guarantees trace.Guarantees) (*history, error) {
	h := &history{
		recorded: recorded, guarantees: guarantees, sectorSize: trace.PageSize,
		calls: calls, changingCalls: sortChangingCalls(calls), rootID: findRootID(calls),
		files: map[uint64]*file{}, creations: map[uint64]*change{}, entries: map[entryKey]*entry{},
	}
	for _, server := range recorded.Servers {
		h.sectorSize = min(h.sectorSize, int64(server.SectorSize))
	}
	h.directories = map[uint64]*directory{h.rootID: {}}
	for _, c := range h.changingCalls {
		if c.Name == "mkdir" {
			h.directories[c.FileID] = &directory{}
		} else if c.isCreation() {
			h.files[c.FileID] = &file{directoryID: c.DirectoryID, creation: c.Call, ordersSectors: guarantees.OrdersSector}
			h.files[c.FileID].truncateOrder = rules.NewTruncateOrder(c.Call, guarantees)
		}
	}
	for _, c := range h.changingCalls {
		isUnknown := func(id uint64) bool { return h.directories[id] == nil }
		if c.changesFile() && h.files[c.FileID] == nil || c.changesName() && slices.ContainsFunc(c.listSyncedIDs(), isUnknown) {
			return nil, fmt.Errorf("%w: no call has created the operand of %s %s", ErrUnsupported, c.Name, c.Path)
		}
	}
	h.assignGroups()
	for _, c := range h.changingCalls {
		if c.changesName() {
			h.addNameChange(c)
		} else {
			h.files[c.FileID].calls = append(h.files[c.FileID].calls, c)
		}
	}
	for _, d := range h.directories {
		slices.Sort(d.names)
	}
	for _, f := range h.files {
		slices.SortStableFunc(f.calls, func(a, b *call) int {
			return cmp.Or(cmp.Compare(a.phase, b.phase), cmp.Compare(a.getSender().effectTime, b.getSender().effectTime))
		})
		if limit := guarantees.OrderedRewriteLimit; limit > 0 && f.countRewrittenPages() <= limit {
			f.ordersSectors = true
		}
		f.addSizes(h.guarantees)
	}
	if h.guarantees.OrdersDirectory {
		h.orderDirectories()
	}
	h.addWriteBounds()
	for _, f := range h.files {
		f.addSectors(h.listAttempts(f), h.sectorSize)
	}
	h.linkChanges()
	return h, nil
}

// findRootID returns an unused ID if no call names the root.
func findRootID(calls []call) uint64 {
	for index := range calls {
		if c := &calls[index]; c.isCreation() && path.Dir(path.Clean(c.Path)) == "/" {
			return c.DirectoryID
		}
	}
	return math.MaxUint64
}

// linkChanges sets the successors of all changes.
func (h *history) linkChanges() {
	for _, current := range h.changingCalls {
		for _, c := range current.changes {
			for _, earlier := range c.predecessors {
				earlier.successors = append(earlier.successors, c)
			}
		}
	}
}
