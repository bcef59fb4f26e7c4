package graph

import (
	"cmp"
	"path"
	"slices"
	"sort"
)

type entryKey struct {
	directoryID uint64
	name        string
}

func (c *call) getSource() entryKey { return entryKey{c.DirectoryID, path.Base(path.Clean(c.Path))} }

func (c *call) getDestination() entryKey {
	return entryKey{c.NewDirectoryID, path.Base(path.Clean(c.NewPath))}
}

// entry is a name in a directory. The values of its register are file IDs, or 0.
type entry struct {
	register
	// last has the changes that the next one follows. Several are the attempts of one mkdir.
	last []*change
}

type directory struct {
	// names are all that the directory has ever had.
	names []string
	// parent is the directory with its latest name, and placements the entry.last of that name. The root has neither.
	parent     *directory
	placements []*change
	// moves are the renames into and out of the directory, and of those that were removed from it.
	moves []*change
	// journal has the Name and Size changes of the directory, as one list per rank.
	journal [][]*change
}

func (h *history) addNameChange(c *call) {
	added, destination := c.addChange(Name, 0, c.listSyncedIDs()...), c.getSource()
	switch {
	case c.isRemoval():
		h.setEntry(added, c.getSource(), 0).last = []*change{added}
		return
	case c.isCreation() && h.creations[c.FileID] != nil:
		h.addAttempt(added)
		return
	case c.isCreation():
		h.creations[c.FileID] = added
	default:
		// A rename can persist without the creation of its object. It then looks lost, whatever follows on its old name.
		source := h.setEntry(added, c.getSource(), 0)
		if h.guarantees.OrdersDirectory || h.creations[c.FileID].isForcedBefore(c) {
			source.last = []*change{added}
		}
		if destination = c.getDestination(); c.DirectoryID != c.NewDirectoryID {
			h.orderMove(added)
		}
	}
	h.setEntry(added, destination, c.FileID).last = []*change{added}
	if placed := h.directories[c.FileID]; placed != nil {
		placed.parent, placed.placements = h.directories[destination.directoryID], []*change{added}
	}
}

// addAttempt adds the change of a mkdir that makes an existing directory in other schedules of the class. The name exists
// if the change of any attempt has persisted.
func (h *history) addAttempt(added *change) {
	changed := h.entries[added.call.getSource()]
	added.addPredecessors(changed.last[0].predecessors...)
	changed.changes, changed.values = append(changed.changes, added), append(changed.values, added.call.FileID)
	changed.last = append(changed.last, added)
	h.directories[added.call.FileID].placements = changed.last
}

// orderMove keeps the object of a move reachable: the move follows the names on the path to its destination, and
// precedes the removal of either directory.
func (h *history) orderMove(move *change) {
	for _, id := range move.journalIDs {
		h.directories[id].moves = append(h.directories[id].moves, move)
	}
	for ancestor := h.directories[move.call.NewDirectoryID]; ancestor != nil; ancestor = ancestor.parent {
		for _, placement := range ancestor.placements {
			if len(ancestor.placements) == 1 || placement.call.precedesCall(move.call) {
				move.addPredecessors(placement)
			}
		}
	}
}

func (h *history) setEntry(added *change, key entryKey, fileID uint64) *entry {
	parent, changed := h.directories[key.directoryID], h.entries[key]
	if changed == nil {
		changed = new(entry)
		h.entries[key], parent.names = changed, append(parent.names, key.name)
	}
	if removed := h.directories[changed.getFinalValue()]; removed != nil && (fileID != 0 || added.call.isRemoval()) {
		added.addPredecessors(removed.moves...)
		parent.moves = append(parent.moves, removed.moves...)
	}
	added.addPredecessors(changed.last...)
	changed.changes, changed.values = append(changed.changes, added), append(changed.values, fileID)
	return changed
}

// orderDirectories adds the edges of trace.Guarantees.OrdersDirectory.
func (h *history) orderDirectories() {
	for _, current := range h.changingCalls {
		for _, c := range current.changes {
			if c.kind == Size {
				c.addPredecessors(cmp.Or(c.superseded, h.creations[current.FileID]))
			}
			for _, id := range c.journalIDs {
				h.directories[id].appendToJournal(id, c)
			}
		}
	}
}

// appendToJournal orders added after the changes of the directory id that precede it. A change that may be subsumed
// follows none of them: the size that replaces it can come before them all.
func (d *directory) appendToJournal(id uint64, added *change) {
	index := slices.IndexFunc(d.journal, func(changes []*change) bool { return changes[0].call.Rank == added.call.Rank })
	if index < 0 {
		index, d.journal = len(d.journal), append(d.journal, nil)
	}
	if own := d.journal[index]; !added.mayBeSubsumed {
		var latest []*change
		for _, changes := range d.journal {
			count := sort.Search(len(changes), func(i int) bool { return !changes[i].call.precedesCall(added.call) })
			latest = append(latest, listLatestChanges(changes[:count])...)
		}
		added.addPredecessors(latest...)
		if len(own) > 0 && !own[len(own)-1].mayBeSubsumed {
			previous := own[len(own)-1]
			added.predecessors = slices.DeleteFunc(added.predecessors, func(c *change) bool {
				return c != previous && c.call.precedesCall(previous.call) && slices.Contains(c.journalIDs, id)
			})
		}
	}
	d.journal[index] = append(d.journal[index], added)
}

// listLatestChanges returns the changes in the journal of one rank that no later one follows.
func listLatestChanges(changes []*change) (latest []*change) {
	for _, c := range slices.Backward(changes) {
		if !c.mayBeSubsumed {
			return append(latest, c)
		}
		if !slices.ContainsFunc(latest, func(later *change) bool { return later.call.FileID == c.call.FileID }) {
			latest = append(latest, c)
		}
	}
	return latest
}
