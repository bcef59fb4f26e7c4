package graph

import (
	"cmp"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// call is a client call with its position in the program of its rank.
type call struct {
	*trace.Call
	// phase counts the barriers that the rank has entered before the call. It is -1 in the setup.
	phase int
	// pause holds the rank before the first request of the call.
	pause trace.Pause
	// firstChange is the call's first event that changes a disk, or trace.None.
	firstChange int32
	hasChildren bool
	changes     []*change
	// forcedGroups are the changes that persist before the call returns.
	forcedGroups []*forcedGroup
}

func (c *call) isSetup() bool { return c.phase < 0 }
func (c *call) isSync() bool  { return c.Name == "fsync" || c.Name == "fsync_dir" }

// getEffectTime returns the event at which the call has taken effect in the recorded execution.
func (c *call) getEffectTime() int32 {
	if c.firstChange == trace.None {
		return c.End
	}
	return min(c.firstChange, c.End)
}

// precedesCall reports whether c is later, or returns before it in every schedule.
func (c *call) precedesCall(later *call) bool {
	return c.phase < later.phase || c.Rank == later.Rank && c.Begin <= later.Begin
}

// change is an atomic part of the effect of a call.
type change struct {
	call                     *call
	predecessors, successors []*change
	// syncedIDs are the file or the directories that must all be synced to make the change durable.
	syncedIDs []uint64
	// journalIDs are the directories whose placement selects the servers of the change. Data has none.
	journalIDs []uint64
	// group is nil if no sync call forces the change. The last change of a group on each server has signalsGroup.
	group        *forcedGroup
	signalsGroup bool

	// node stands for the change in the graph. It is a micro-operation of server.
	server int
	node   persistence.Node
}

// addPredecessor makes c persist only if earlier does. earlier may be nil.
func (c *change) addPredecessor(earlier *change) {
	if earlier != nil && earlier != c && !earlier.call.isSetup() && !slices.Contains(c.predecessors, earlier) {
		c.predecessors = append(c.predecessors, earlier)
	}
}

type entryKey struct {
	directoryID uint64
	name        string
}

type directory struct {
	// names are all that the directory has ever had.
	names []string
	// journal holds the changes that the disk of server orders.
	journal frontier
	server  int32
}

// frontier holds the latest change of each rank, in the last two phases that have any.
type frontier struct{ previous, current []*change }

// appendChange orders added after the changes that precede it in every schedule.
func (f *frontier) appendChange(added *change) {
	if len(f.current) > 0 && f.current[0].call.phase < added.call.phase {
		f.previous, f.current = f.current, nil
	}
	if index := slices.IndexFunc(f.current, func(other *change) bool { return other.call.Rank == added.call.Rank }); index >= 0 {
		added.addPredecessor(f.current[index])
		f.current[index] = added
		return
	}
	for _, earlier := range f.previous {
		added.addPredecessor(earlier)
	}
	f.current = append(f.current, added)
}

// history holds the changes of the calls of one execution.
type history struct {
	recorded   *trace.Trace
	sectorSize int64
	// mergesSectors is that of each file.
	mergesSectors bool
	// calls is parallel to recorded.Calls.
	calls       []call
	rootID      uint64
	directories map[uint64]*directory
	files       map[uint64]*file
	// The values of entries are file IDs, or 0.
	entries   map[entryKey]*register
	conflicts conflictDetector
	// canTearSector is whether a size on a server's disk can hide a part of a sector in a way that no extents describe.
	canTearSector bool
}

// newHistory returns nil if recorded has a call that acts on an unknown file, or too many sectors to omit mergesSectors.
func newHistory(recorded *trace.Trace, mergesSectors bool) *history {
	h := &history{
		recorded: recorded, sectorSize: trace.PageSize, mergesSectors: mergesSectors, calls: locateCalls(recorded),
		directories: map[uint64]*directory{}, files: map[uint64]*file{}, entries: map[entryKey]*register{},
	}
	for _, server := range recorded.Servers {
		h.sectorSize = min(h.sectorSize, int64(server.SectorSize))
	}
	changeCount := 0
	for _, c := range h.sortCalls() {
		if h.conflicts.addCall(c); !h.applyCall(c) {
			return nil
		}
		if changeCount += len(c.changes); changeCount > maximumExtentCount && !mergesSectors {
			return nil
		}
	}
	return h
}

func locateCalls(recorded *trace.Trace) []call {
	calls := make([]call, len(recorded.Calls))
	for index := range calls {
		calls[index] = call{Call: &recorded.Calls[index], phase: -1, firstChange: trace.None}
		if parent := calls[index].Parent; parent != trace.None {
			calls[parent].hasChildren = true
		}
	}
	phases, pauses := make([]int, len(recorded.Processes)), make([]trace.Pause, len(recorded.Processes))
	for index := range recorded.Events {
		event := &recorded.Events[index]
		if advancePause(&pauses[event.Process], event.Op); event.Call == trace.None {
			continue
		}
		switch c := &calls[event.Call]; {
		case event.Op == trace.CallBegin:
			c.pause = pauses[event.Process]
			if c.phase, c.pause.Rank = phases[event.Process], int(c.Rank); c.Name == "barrier" {
				phases[event.Process]++
			}
		case event.Op.IsDiskCall() && !event.Op.IsSync() && c.firstChange == trace.None:
			c.firstChange = int32(index)
		}
	}
	return calls
}

// sortCalls returns the calls in the order of their effects.
func (h *history) sortCalls() []*call {
	sorted := make([]*call, len(h.calls))
	for index := range sorted {
		sorted[index] = &h.calls[index]
	}
	slices.SortStableFunc(sorted, func(a, b *call) int { return cmp.Compare(a.getEffectTime(), b.getEffectTime()) })
	return sorted
}

// applyCall reports whether the file of c is known.
func (h *history) applyCall(c *call) bool {
	source := entryKey{c.DirectoryID, path.Base(c.Path)}
	if c.DirectoryID != 0 && path.Dir(c.Path) == "/" {
		h.rootID = c.DirectoryID
	}
	switch target := h.files[c.FileID]; {
	case c.Name == "mkdir" || c.Name == "create" && c.Created:
		if c.Name == "create" {
			h.files[c.FileID] = &file{id: c.FileID, directoryID: c.DirectoryID, mergesSectors: h.mergesSectors}
		}
		h.setEntry(c.addChange(c.DirectoryID), source, c.FileID)
	case c.Name == "unlink" || c.Name == "rmdir":
		h.setEntry(c.addChange(c.DirectoryID), source, 0)
	case c.Name == "rename":
		if destination := (entryKey{c.NewDirectoryID, path.Base(c.NewPath)}); destination != source {
			added := c.addChange(slices.Compact([]uint64{c.DirectoryID, c.NewDirectoryID})...)
			h.setEntry(added, source, 0)
			h.setEntry(added, destination, c.FileID)
		}
	case c.Name != "create" && c.Name != "truncate" && c.Name != "write":
	case target == nil:
		return false
	case c.Name == "write":
		target.applyWrite(c, h.sectorSize)
	default:
		lacksJournal := func(server trace.Server) bool { return !persistence.OrdersNames(server.Model) }
		h.canTearSector = h.canTearSector || !c.isSetup() && c.Offset < target.getFinalSize() &&
			(c.Offset%trace.PageSize != 0 || slices.ContainsFunc(h.recorded.Servers, lacksJournal))
		target.applyTruncate(c, h.sectorSize)
	}
	return true
}

func (c *call) addChange(syncedIDs ...uint64) *change {
	added := &change{call: c, syncedIDs: syncedIDs}
	c.changes = append(c.changes, added)
	return added
}

func (h *history) setEntry(added *change, key entryKey, fileID uint64) {
	if h.directories[key.directoryID] == nil {
		h.directories[key.directoryID] = &directory{server: trace.None}
	}
	parent, entry := h.directories[key.directoryID], h.entries[key]
	if entry == nil {
		entry = new(register)
		h.entries[key], parent.names = entry, append(parent.names, key.name)
	} else {
		added.addPredecessor(entry.changes[len(entry.changes)-1])
	}
	entry.changes, entry.values, added.journalIDs = append(entry.changes, added), append(entry.values, fileID), added.syncedIDs
	if added.call.firstChange == trace.None {
		return
	}
	// A build may keep names in a log, or spread one directory over several servers.
	event, isMove := &h.recorded.Events[added.call.firstChange], len(added.syncedIDs) > 1
	if parent.server == trace.None && !isMove {
		parent.server = event.Process
	}
	isJournaled := event.Op != trace.Write && persistence.OrdersNames(h.recorded.Servers[event.Process].Model)
	if isJournaled && (isMove || parent.server == event.Process) {
		parent.journal.appendChange(added)
	}
}
