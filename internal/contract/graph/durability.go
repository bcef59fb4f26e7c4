package graph

import (
	"slices"
	"sort"
)

// forcedGroup is the changes that the same sync calls are the first to force.
type forcedGroup struct {
	// syncs has at most one call per rank, all of one phase.
	syncs []*call
	// messages say that the changes have persisted: together, or each by itself if isRelayed.
	messages  []int32
	isRelayed bool
}

// isForcedBefore reports whether one of the syncs precedes c in every schedule. g may be nil.
func (g *forcedGroup) isForcedBefore(c *call) bool {
	return g != nil && slices.ContainsFunc(g.syncs, func(sync *call) bool { return sync.precedesCall(c) })
}

// syncIndex holds the sync calls of each file and directory, in the order in which they begin.
type syncIndex map[uint64][]*call

// findSyncs returns the first sync calls of an object that follow c in every schedule, one per rank.
func (s syncIndex) findSyncs(objectID uint64, c *call) (syncs []*call) {
	all := s[objectID]
	for _, sync := range all[sort.Search(len(all), func(index int) bool { return all[index].Begin > c.Begin }):] {
		switch {
		case len(syncs) > 0 && sync.phase > syncs[0].phase:
			return syncs
		case !c.precedesCall(sync):
		case sync.phase == c.phase:
			return []*call{sync}
		case !slices.ContainsFunc(syncs, func(other *call) bool { return other.Rank == sync.Rank }):
			syncs = append(syncs, sync)
		}
	}
	return syncs
}

// intersectSyncs returns the calls of each list that follow one of the other list.
func intersectSyncs(first, second []*call) (syncs []*call) {
	for _, lists := range [][2][]*call{{first, second}, {second, first}} {
		for _, sync := range lists[0] {
			if (&forcedGroup{syncs: lists[1]}).isForcedBefore(sync) {
				syncs = append(syncs, sync)
			}
		}
	}
	return syncs
}

// assignGroups sets the group of each change, and then removes the edges that the syncs imply.
func (h *history) assignGroups() {
	index, barriers, syncsCreation := syncIndex{}, map[int][]*call{}, h.findCreationSyncs()
	for position := range h.calls {
		if c := &h.calls[position]; c.isSync() {
			index[c.FileID] = append(index[c.FileID], c)
		} else if c.Name == "barrier" {
			barriers[c.phase] = append(barriers[c.phase], c)
		}
	}
	for position := range h.calls {
		c := &h.calls[position]
		if c.isSetup() || len(c.changes) == 0 {
			continue
		}
		objectIDs := c.changes[0].syncedIDs
		syncs := index.findSyncs(objectIDs[0], c)
		if len(objectIDs) > 1 {
			first, second := syncs, index.findSyncs(objectIDs[1], c)
			if syncs = intersectSyncs(first, second); len(syncs) == 0 && len(first) > 0 && len(second) > 0 {
				syncs = barriers[first[0].phase] // Different ranks sync the two directories.
			}
		}
		if c.Created {
			byFile := &forcedGroup{syncs: index.findSyncs(c.FileID, c)}
			if slices.ContainsFunc(byFile.syncs, func(sync *call) bool { return syncsCreation[sync] }) &&
				!slices.ContainsFunc(syncs, func(sync *call) bool { return !byFile.isForcedBefore(sync) }) {
				syncs = byFile.syncs
			}
		}
		group := findOrAddGroup(syncs)
		for _, current := range c.changes {
			current.group = group
		}
	}
	for position := range h.calls {
		for _, current := range h.calls[position].changes {
			isImplied := func(earlier *change) bool { return earlier.group.isForcedBefore(current.call) }
			current.predecessors = slices.DeleteFunc(current.predecessors, isImplied)
			for _, earlier := range current.predecessors {
				earlier.successors = append(earlier.successors, current)
			}
		}
	}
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
