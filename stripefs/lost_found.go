package stripefs

import (
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
)

// An object that has moved between the metadata servers since an earlier copy of its destination has a name on neither,
// and Recover would delete it with all that it contains. It gets its ID as a name in this directory of the root.
const lostFoundName = "lost+found"

// nameGraph holds the complete entries of both metadata servers.
type nameGraph struct {
	directories map[ID]map[string]Entry
	reachable   set[ID]
}

func readNameGraph(disks []disk.Disk) (*nameGraph, error) {
	graph := &nameGraph{map[ID]map[string]Entry{}, set[ID]{}}
	for server := range MetadataServerCount {
		if err := visitEntries(disks[server], graph.addEntry); err != nil {
			return nil, fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	graph.markReachable(RootID)
	return graph, nil
}

func (g *nameGraph) addEntry(name link, entry Entry) {
	if entry.Kind == disk.Absent {
		return
	}
	if g.directories[name.directory] == nil {
		g.directories[name.directory] = map[string]Entry{}
	}
	g.directories[name.directory][name.name] = entry
}

func (g *nameGraph) markReachable(id ID) {
	if !g.reachable[id] {
		g.reachable[id] = true
		for _, entry := range g.directories[id] {
			g.markReachable(entry.ID)
		}
	}
}

// linkUnreachableObjects links each unreachable directory with entries, and each unreachable moved file with chunks.
func linkUnreachableObjects(disks []disk.Disk) error {
	for server, local := range disks[:MetadataServerCount] { // Recover would otherwise change the entries afterwards.
		if err := runSteps(local.Syncfs, func() error { return discardSavedTables(local) }, func() error { return replayRedoLog(local) }); err != nil {
			return fmt.Errorf("%s: %w", GetServerName(server), err)
		}
	}
	graph, err := readNameGraph(disks)
	if err != nil {
		return err
	}
	if err := graph.removeUnreachableDuplicates(disks); err != nil {
		return err
	}
	hasName := set[ID]{}
	for _, entries := range graph.directories {
		for _, entry := range entries {
			hasName[entry.ID] = true
		}
	}
	for _, includesCycles := range []bool{false, true} {
		for _, id := range slices.Sorted(maps.Keys(graph.directories)) {
			if graph.reachable[id] || len(graph.directories[id]) == 0 || hasName[id] && !includesCycles {
				continue
			}
			if err := graph.linkLostObject(disks, Entry{ID: id, Kind: disk.Directory}); err != nil {
				return err
			}
		}
	}
	return visitMovedFiles(disks, func(_ disk.Disk, _ string, file Entry) error {
		for stripe := 0; stripe < file.Layout.StripeCount && !graph.reachable[file.ID]; stripe++ {
			kind, err := disks[file.ID.getStripeServer(stripe)].GetKind(getChunkPath(file.ID))
			if err == nil && kind != disk.Absent {
				err = graph.linkLostObject(disks, file)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// removeUnreachableDuplicates lets an object that the root reaches keep that name, instead of one below lostFoundName.
func (g *nameGraph) removeUnreachableDuplicates(disks []disk.Disk) error {
	for directory, entries := range g.directories {
		for name, entry := range entries {
			if g.reachable[directory] || !g.reachable[entry.ID] {
				continue
			}
			if err := removeName(disks, link{directory, name}); err != nil {
				return err
			}
			delete(entries, name)
		}
	}
	return nil
}

// linkLostObject appends "+" to a name that is taken.
func (g *nameGraph) linkLostObject(disks []disk.Disk, entry Entry) error {
	parent := link{RootID, lostFoundName}
	for g.directories[RootID][parent.name].Kind == disk.File {
		parent.name += "+"
	}
	if g.directories[RootID][parent.name].Kind == disk.Absent {
		if err := g.storeEntry(disks, parent, g.newDirectoryEntry(0)); err != nil {
			return err
		}
	}
	name := link{g.directories[RootID][parent.name].ID, entry.ID.String()}
	for g.directories[name.directory][name.name].Kind != disk.Absent {
		name.name += "+"
	}
	err := g.storeEntry(disks, name, entry)
	if !isOutOfSpace(err) {
		return err
	}
	if name.directory, err = g.relocateDirectory(disks, parent); err != nil {
		return err
	}
	return g.storeEntry(disks, name, entry)
}

// newDirectoryEntry returns an unused directory on server.
func (g *nameGraph) newDirectoryEntry(server int) Entry {
	id := newID(0, 1, 0, server) // No server allocates from epoch 0.
	for g.reachable[id] || g.directories[id] != nil {
		id += idsPerSequenceNumber
	}
	return Entry{ID: id, Kind: disk.Directory}
}

// relocateDirectory replaces the directory at name by a copy on the other metadata server, and returns the ID of that.
// After an interruption the root reaches one of the two with all entries, and removeUnreachableDuplicates empties the other.
func (g *nameGraph) relocateDirectory(disks []disk.Disk, name link) (ID, error) {
	original := g.directories[name.directory][name.name].ID
	server := getBackupServer(original.GetServer())
	replacement := g.newDirectoryEntry(server)
	for _, child := range slices.Sorted(maps.Keys(g.directories[original])) {
		if err := g.storeEntry(disks, link{replacement.ID, child}, g.directories[original][child]); err != nil {
			return 0, err
		}
	}
	if err := disks[server].Syncfs(); err != nil {
		return 0, fmt.Errorf("%s: %w", GetServerName(server), err)
	}
	return replacement.ID, g.storeEntry(disks, name, replacement)
}

// storeEntry sets name, whose directory is or becomes reachable. The first sync of Recover makes it durable before anything is deleted.
func (g *nameGraph) storeEntry(disks []disk.Disk, name link, entry Entry) error {
	server := name.directory.GetServer()
	local, localPath := disks[server], getEntryPath(name.directory, name.name)
	err := runSteps(
		func() error { return ignoreExisting(local.Mkdir(getDirectoryPath(name.directory))) },
		func() error { return ignoreExisting(local.Create(localPath)) },
		func() error { return local.SetAttribute(localPath, entryAttribute, entry.String()) },
	)
	if err != nil {
		return fmt.Errorf("%s: %w", GetServerName(server), err)
	}
	g.addEntry(name, entry)
	g.markReachable(entry.ID)
	return nil
}
