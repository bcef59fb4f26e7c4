package graph

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// forcedGroup is the changes that the same sync calls are the first to force.
type forcedGroup struct {
	// syncs has at most one call per rank, all of one phase.
	syncs []*call
	// localMarkers, unless nil, has the changes of the rank that makes the only sync.
	localMarkers *markerFile
	// messages say that the other changes have persisted: together, or each by itself if isRelayed.
	messages  []int32
	isRelayed bool
}

// isForcedBefore reports whether one of the syncs has returned when c begins. g may be nil.
func (g *forcedGroup) isForcedBefore(c *call) bool {
	return g != nil && slices.ContainsFunc(g.syncs, func(sync *call) bool {
		// A rename can precede a call of another rank without having returned.
		return sync != c && sync.precedesCall(c) && (sync.Rank == c.Rank || sync.phase < c.phase || sync.isSync())
	})
}

// syncIndex holds the sync calls of each file and directory, as one list per rank.
type syncIndex map[uint64][][]*call

func (s syncIndex) addSync(objectID uint64, sync *call) {
	lists := s[objectID]
	if index := slices.IndexFunc(lists, func(syncs []*call) bool { return syncs[0].Rank == sync.Rank }); index >= 0 {
		lists[index] = append(lists[index], sync)
	} else {
		s[objectID] = append(lists, []*call{sync})
	}
}

// findSyncs returns the earliest sync calls of an object that follow c.
func (s syncIndex) findSyncs(objectID uint64, c *call) []*call {
	var syncs []*call
	for _, all := range s[objectID] {
		if index := sort.Search(len(all), func(i int) bool { return c.precedesCall(all[i]) }); index < len(all) {
			syncs = append(syncs, all[index])
		}
	}
	return keepEarliest(syncs)
}

// keepEarliest returns the calls of syncs that begin before any other has returned.
func keepEarliest(syncs []*call) []*call {
	slices.SortFunc(syncs, func(a, b *call) int { return cmp.Compare(a.index, b.index) })
	var earliest forcedGroup
	for _, sync := range slices.Compact(syncs) {
		if !earliest.isForcedBefore(sync) {
			earliest.syncs = append(earliest.syncs, sync)
		}
	}
	return earliest.syncs
}

// intersectSyncs returns the earliest calls at whose end one of first and one of second have returned.
func (s syncIndex) intersectSyncs(first, second []*call) (syncs []*call) {
	for _, lists := range [][2][]*call{{first, second}, {second, first}} {
		for _, sync := range lists[0] {
			if slices.Contains(lists[1], sync) || (&forcedGroup{syncs: lists[1]}).isForcedBefore(sync) {
				syncs = append(syncs, sync)
			}
		}
	}
	if len(syncs) > 0 || len(first) == 0 || len(second) == 0 {
		return keepEarliest(syncs)
	}
	for _, calls := range s[everyCallID] { // Different ranks sync the two directories.
		index := sort.Search(len(calls), func(i int) bool {
			return hasReturnedAtEnd(first, calls[i]) && hasReturnedAtEnd(second, calls[i])
		})
		if index < len(calls) {
			syncs = append(syncs, calls[index])
		}
	}
	return keepEarliest(syncs)
}

// hasReturnedAtEnd reports whether one of syncs has returned when c does.
func hasReturnedAtEnd(syncs []*call, c *call) bool {
	return c.Name == "barrier" && syncs[0].phase <= c.phase || (&forcedGroup{syncs: syncs}).isForcedBefore(c)
}

// everyCallID is the key under which a syncIndex has all calls that make no other call.
const everyCallID = 0

// everyObjectID is the key under which it has the calls of syncfs.
const everyObjectID = math.MaxUint64 - 1

// listSyncedIDs returns the file or the directories that must all be synced to make c durable.
func (c *call) listSyncedIDs() []uint64 {
	switch {
	case c.changesFile():
		return []uint64{c.FileID}
	case c.Name == "rename" && c.NewDirectoryID != c.DirectoryID:
		return []uint64{c.DirectoryID, c.NewDirectoryID}
	}
	return []uint64{c.DirectoryID}
}

func (h *history) isSyncedRename(c *call) bool {
	return c.Name == "rename" && c.changesName() &&
		h.guarantees.SyncedRenames.Includes(c.DirectoryID != c.NewDirectoryID, h.directories[c.FileID] != nil)
}

// assignGroups sets the group of each call.
func (h *history) assignGroups() {
	index, rangeSyncs := syncIndex{}, map[uint64][]*call{}
	for position := range h.calls {
		c := &h.calls[position]
		if c.isSetup() || c.hasChildren {
			continue
		}
		index.addSync(everyCallID, c)
		switch {
		case c.Name == "syncfs":
			index.addSync(everyObjectID, c)
		case c.isSync():
			index.addSync(c.FileID, c)
		case c.Name == "sync_range":
			rangeSyncs[c.FileID] = append(rangeSyncs[c.FileID], c)
		case h.isSyncedRename(c):
			for _, id := range c.listSyncedIDs() {
				index.addSync(id, c)
			}
		}
	}
	for _, c := range h.changingCalls {
		if c.isSetup() {
			continue
		}
		objectIDs := c.listSyncedIDs()
		syncs := index.findSyncs(objectIDs[0], c)
		if len(objectIDs) > 1 {
			syncs = index.intersectSyncs(syncs, index.findSyncs(objectIDs[1], c))
		}
		if len(index[everyObjectID]) > 0 {
			syncs = keepEarliest(append(syncs, index.findSyncs(everyObjectID, c)...))
		}
		// A sync_range forces the size too, but a group has all changes of a call or none.
		if c.Name == "write" && len(rangeSyncs[c.FileID]) > 0 {
			syncs = keepEarliest(append(syncs, findCoveringSyncs(rangeSyncs[c.FileID], c)...))
		}
		c.group = findOrAddGroup(syncs)
	}
}

// findCoveringSyncs returns, for each rank, the first of rangeSyncs at whose end that rank has synced all bytes of write.
func findCoveringSyncs(rangeSyncs []*call, write *call) (covering []*call) {
	overlapping, isCovered := map[int32][]*call{}, map[int32]bool{}
	for _, sync := range rangeSyncs {
		if isCovered[sync.Rank] || sync.Offset >= write.getEnd() || sync.Offset+sync.Length <= write.Offset || !write.precedesCall(sync) {
			continue
		}
		overlapping[sync.Rank] = append(overlapping[sync.Rank], sync)
		slices.SortFunc(overlapping[sync.Rank], func(a, b *call) int { return cmp.Compare(a.Offset, b.Offset) })
		syncedEnd := write.Offset
		for _, synced := range overlapping[sync.Rank] {
			if synced.Offset <= syncedEnd {
				syncedEnd = max(syncedEnd, synced.Offset+synced.Length)
			}
		}
		if syncedEnd >= write.getEnd() {
			covering, isCovered[sync.Rank] = append(covering, sync), true
		}
	}
	return covering
}

func findOrAddGroup(syncs []*call) *forcedGroup {
	if len(syncs) == 0 {
		return nil
	}
	for _, group := range syncs[0].forcedGroups {
		if slices.Equal(group.syncs, syncs) {
			return group
		}
	}
	group := &forcedGroup{syncs: syncs}
	for _, sync := range syncs {
		sync.forcedGroups = append(sync.forcedGroups, group)
	}
	return group
}
