package oracle

import (
	"fmt"
	"path"
	"sync/atomic"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// history indexes the client calls of a trace by the objects and names that they change. It does
// not change after buildHistory returns, apart from memoized pure functions.
type history struct {
	trace    *trace.Trace
	order    *trace.Order
	patterns pattern.Cache
	contract contract
	// replacement is nil, or the file system of BuildClientPhases. The history then has only its trace.
	replacement fsview.FileSystem
	// sectorSize is the smallest unit in which a server can tear a write.
	sectorSize     int64
	recentContents contentCache
	// mixedSectors holds the contents of recent sectors that no single update explains.
	mixedSectors stringCache
	matches      matchIndex

	// faults is nil unless the execution has a fault. nextJobEvent is its trace.NextJob, or trace.None.
	faults       *callResolver
	nextJobEvent int32

	root    *object
	objects map[uint64]*object
	// objectList and locations are in order of first use.
	objectList     []*object
	locations      []*location
	directoryCount int
	registerCount  int
	// tracedUpdates lists the updates outside the setup.
	tracedUpdates []*update
}

// update is the effect of one call on one file's data or on names.
type update struct {
	// call is nil for the initial value of a register: no bytes, or no entry.
	call *trace.Call
	// callIndex indexes Trace.Calls, and is -1 if call is nil.
	callIndex  int
	durability condition

	// extent is the end offset of a write or the size of a truncate.
	extent int64
	// data is nil for a truncate.
	data []byte

	// object is what a name update moves from source to destination. A creation has no source, and
	// a removal has no destination.
	object              *object
	source, destination *location

	// prefix is set only in a candidate of a causalSector.
	prefix *sectorPrefix

	// description memoizes describeUpdate.
	description atomic.Pointer[string]
}

// isInitial reports whether the update is in every cut.
func (u *update) isInitial() bool { return u.call == nil || u.call.Begin == trace.None }

// initialUpdate precedes every other update.
var initialUpdate = &update{callIndex: -1, durability: condition{isAlwaysMet: true}}

// object is a file or a directory, whatever its names.
type object struct {
	index       int
	id          uint64
	isDirectory bool
	// path is the last path that a call gave to the object, and source the line that created it.
	path, source  string
	syncs, closes callsByRank
	// truncatingCreates are the calls of create that have found the file.
	truncatingCreates []*trace.Call

	// placements are the updates that give the object a name, its creation first.
	placements []*update
	creation   *update
	// renameSeries groups the renames by their rank and their two directories. Each is durable whenever a later one of its series is.
	renameSeries [][]*update
	// removals are the Begin events of the calls that may remove or replace the object.
	removals condition
	// parents are the directories in which the object has had a name.
	parents []parent
	// children are the names that a directory has had.
	children map[string]*location

	content content
	// readProbes are the contents that checkLongReads reads.
	readProbes []readProbe
	// isBoundaryProbe selects the file for checkBoundaryReads.
	isBoundaryProbe bool
	// listings holds the syncedListing and the peakListing of a directory. checkListing reads those that are not zero.
	listings [2]listingProbe
}

// parent holds the condition under which an object has had a durable entry in directory.
type parent struct {
	directory  *object
	durability condition
}

// location is one name in one directory.
type location struct {
	index     int
	directory *object
	// path is the last path by which a call reached the location.
	path string
	// The register holds the updates whose source or destination is the location.
	register
	// series has the updates of all calls, durableSeries those that can become durable, and departures those that remove an object.
	series, durableSeries updateSeries
	departures            map[*object]updateSeries
}

// identityError is a call whose IDs contradict the earlier calls.
type identityError struct {
	error
	call *trace.Call
}

// buildHistory returns an identityError if a call refers to an identity that no earlier call created.
func buildHistory(t trace.Indexed, selected contract) (*history, error) {
	h := newHistory(t, selected)
	return h, h.indexCalls(uint64(stripefs.RootID))
}

func newHistory(t trace.Indexed, selected contract) *history {
	h := &history{trace: t.Trace, order: t.Order, patterns: t.Patterns, contract: selected, sectorSize: pageSize, objects: map[uint64]*object{}}
	for _, server := range t.Servers {
		h.sectorSize = min(h.sectorSize, int64(server.SectorSize))
	}
	h.nextJobEvent, h.mixedSectors = t.FindFaultMark(trace.NextJob), newStringCache(len(t.Events))
	return h
}

func (h *history) indexCalls(rootID uint64) error {
	h.root = h.addObject(rootID, true, "/")
	// A call can begin before the creation of the object that it acts on, so each pass is complete
	// before the next one starts.
	for _, pass := range []func(int, *trace.Call) error{h.indexCreation, h.indexSync, h.indexUpdate} {
		for index := range h.trace.Calls {
			call := &h.trace.Calls[index]
			if err := pass(index, call); err != nil {
				return identityError{fmt.Errorf("%s %s at %s: %w", call.Name, call.Path, h.getSource(call), err), call}
			}
		}
	}
	for _, current := range h.locations {
		current.indexSeries()
	}
	for _, current := range h.objectList {
		h.indexNames(current)
		h.indexContent(&current.content)
	}
	for _, current := range h.locations {
		current.register = h.newRegister(current.updates, func(index int) condition { return h.findNameSuperseders(current, index) })
	}
	h.selectReadProbes()
	h.selectBoundaryProbes()
	h.selectListingProbes()
	return nil
}

func (h *history) addObject(id uint64, isDirectory bool, objectPath string) *object {
	added := &object{index: len(h.objectList), id: id, isDirectory: isDirectory, path: objectPath}
	added.content.updates = []*update{initialUpdate}
	if isDirectory {
		added.children = map[string]*location{}
		h.directoryCount++
	}
	h.objects[id] = added
	h.objectList = append(h.objectList, added)
	return added
}

func isCreation(call *trace.Call) bool {
	return call.Name == "mkdir" || call.Name == "create" && call.Created
}

func (h *history) indexCreation(_ int, call *trace.Call) error {
	if !isCreation(call) {
		return nil
	}
	if previous := h.objects[call.FileID]; previous != nil {
		if h.faults != nil && h.faults.hasUnknownCreation(call.FileID) {
			return nil
		}
		return fmt.Errorf("file ID %d is already that of %s", call.FileID, previous.path)
	}
	h.addObject(call.FileID, call.Name == "mkdir", call.Path).source = h.getSource(call)
	return nil
}

// indexSync also validates the identities that indexUpdate uses.
func (h *history) indexSync(_ int, call *trace.Call) error {
	var directoryIDs []uint64
	switch {
	case call.Name == "syncfs":
		for _, target := range h.objectList {
			target.syncs.addCall(call)
		}
		return nil
	case call.Name == "rename":
		directoryIDs = []uint64{call.DirectoryID, call.NewDirectoryID}
	case isCreation(call), call.Name == "unlink", call.Name == "rmdir":
		directoryIDs = []uint64{call.DirectoryID}
	case call.Name == "create", call.Name == "write", call.Name == "truncate":
	case call.Name == "fsync", call.Name == "fsync_dir", call.Name == "close":
	default:
		return nil
	}
	for _, id := range directoryIDs {
		if directory := h.objects[id]; directory == nil || !directory.isDirectory {
			return fmt.Errorf("no call created a directory with ID %d", id)
		}
	}
	target := h.objects[call.FileID]
	if target == nil {
		return fmt.Errorf("no call created a file with ID %d", call.FileID)
	}
	switch call.Name {
	case "fsync", "fsync_dir":
		target.syncs.addCall(call)
	case "close":
		target.closes.addCall(call)
	case "create":
		if !call.Created {
			target.truncatingCreates = append(target.truncatingCreates, call)
		}
	}
	return nil
}

func (h *history) indexUpdate(index int, call *trace.Call) error {
	switch {
	case isCreation(call):
		h.addNameUpdate(index, nil, h.getLocation(call.DirectoryID, call.Path))
		if h.racesWithTruncatingCreate(call) {
			h.addDataUpdate(index, 0, nil)
		}
	case call.Name == "create":
		h.addDataUpdate(index, 0, nil)
	case call.Name == "truncate":
		h.addDataUpdate(index, call.Offset, nil)
	case call.Name == "write" && len(call.Data) > 0:
		h.addDataUpdate(index, call.Offset+int64(len(call.Data)), call.Data)
	case call.Name == "unlink", call.Name == "rmdir":
		h.addNameUpdate(index, h.getLocation(call.DirectoryID, call.Path), nil)
	case call.Name == "rename":
		source, destination := h.getLocation(call.DirectoryID, call.Path), h.getLocation(call.NewDirectoryID, call.NewPath)
		if source != destination {
			h.addNameUpdate(index, source, destination)
		}
	}
	return nil
}

// racesWithTruncatingCreate reports whether another create could have made the file instead of
// creation, which would then have truncated it.
func (h *history) racesWithTruncatingCreate(creation *trace.Call) bool {
	if creation.Begin == trace.None {
		return false
	}
	for _, other := range h.objects[creation.FileID].truncatingCreates {
		if !h.order.HappensBefore(creation.End, other.Begin) {
			return true
		}
	}
	return false
}

func (h *history) getLocation(directoryID uint64, entryPath string) *location {
	directory, name := h.objects[directoryID], path.Base(entryPath)
	found := directory.children[name]
	if found == nil {
		found = &location{index: len(h.locations), directory: directory}
		found.updates = []*update{initialUpdate}
		directory.children[name] = found
		h.locations = append(h.locations, found)
	}
	found.path = entryPath
	return found
}

func (h *history) newUpdate(callIndex int, changesName bool) *update {
	call := &h.trace.Calls[callIndex]
	added := &update{call: call, callIndex: callIndex, durability: h.getDurability(call, changesName)}
	if !added.isInitial() {
		h.tracedUpdates = append(h.tracedUpdates, added)
	}
	return added
}

func (h *history) addDataUpdate(callIndex int, extent int64, data []byte) {
	added := h.newUpdate(callIndex, false)
	added.extent, added.data = extent, data
	file := &h.objects[added.call.FileID].content
	file.updates = append(file.updates, added)
}

func (h *history) addNameUpdate(callIndex int, source, destination *location) {
	added := h.newUpdate(callIndex, true)
	target := h.objects[added.call.FileID]
	added.object, added.source, added.destination = target, source, destination
	if source != nil {
		source.updates = append(source.updates, added)
	} else if target.creation == nil {
		target.creation = added
	}
	if destination != nil {
		destination.updates = append(destination.updates, added)
		target.placements = append(target.placements, added)
		target.path = destination.path
	}
}

// precedesUpdate reports whether first takes effect before second in every legal order of the calls.
func (h *history) precedesUpdate(first, second *update) bool {
	switch {
	case first == second:
		return false
	case first.isInitial():
		return !second.isInitial() || first.callIndex < second.callIndex
	case second.isInitial():
		return false
	case first.object != nil && first == first.object.creation && first.object == second.object:
		// An object is created before it is moved, even if no message orders the two calls.
		return true
	}
	return h.order.HappensBefore(first.call.End, second.call.Begin)
}

// getSource returns the line that made call, as FILE:LINE.
func (h *history) getSource(call *trace.Call) string {
	if call.Site == trace.None {
		return "an unknown line"
	}
	site := h.trace.Sites[call.Site]
	return fmt.Sprintf("%s:%d", path.Base(site.File), site.Line)
}
