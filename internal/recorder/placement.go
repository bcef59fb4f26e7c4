package recorder

import (
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
)

// CreationKey identifies a file or directory in every execution: it is the object with that Index among those created at Path.
type CreationKey struct {
	Path   string
	IsFile bool
	Index  int
}

// Assignment maps a directory to its server, and a file to its first storage server.
type Assignment map[CreationKey]int

type assignment = Assignment

// creationCounter counts the objects created so far. Its keys have the index 0.
type creationCounter map[CreationKey]int

func (c creationCounter) getNextKey(path string, isFile bool) CreationKey {
	return CreationKey{path, isFile, c[CreationKey{Path: path, IsFile: isFile}]}
}

// countCall returns the key of the object that a successful call has created, if any.
func (c creationCounter) countCall(call *Call) (key CreationKey, isCreation bool) {
	if call.Name != "mkdir" && !call.Created {
		return key, false
	}
	key = c.getNextKey(call.Path, call.Name != "mkdir")
	c[CreationKey{Path: key.Path, IsFile: key.IsFile}]++
	return key, true
}

// listCreations returns the keys of the files, or else of the directories, of t by their IDs.
func listCreations(t *Trace, isFile bool) map[uint64]CreationKey {
	keys, counter := map[uint64]CreationKey{}, creationCounter{}
	for index := range t.Calls {
		if key, isCreation := counter.countCall(&t.Calls[index]); isCreation && key.IsFile == isFile {
			keys[t.Calls[index].FileID] = key
		}
	}
	return keys
}

var _ instrument.RecordedRank = (*tracedRank)(nil)

// GetPlacement implements instrument.RecordedRank.
func (t *tracedRank) GetPlacement(path string, isFile bool) (server int, isPlaced bool) {
	server, isPlaced = t.recorder.assignedServers[t.recorder.creations.getNextKey(path, isFile)]
	return server, isPlaced
}

// listChangedDirectories returns the directories in which the traced calls change a name or a file, by first change.
func listChangedDirectories(t *Trace) (directoryIDs []uint64) {
	usesDisk := make([]bool, len(t.Calls))
	for index := range t.Events {
		if event := &t.Events[index]; event.Op.IsDiskCall() && event.Call != trace.None {
			usesDisk[event.Call] = true
		}
	}
	creationDirectories, isListed := map[uint64]uint64{}, map[uint64]bool{0: true}
	for index, call := range t.Calls {
		if call.Created {
			creationDirectories[call.FileID] = call.DirectoryID
		}
		for _, id := range []uint64{call.DirectoryID, call.NewDirectoryID, creationDirectories[call.FileID]} {
			if usesDisk[index] && !isListed[id] {
				isListed[id], directoryIDs = true, append(directoryIDs, id)
			}
		}
	}
	return directoryIDs
}

// listAssignments returns maps from directories to servers, such that any two changed directories are on
// different servers in t or in one of the maps. The directories of one server are numbered, and map i moves
// those whose number has bit i to the next server.
func listAssignments(p instrument.Placement, t *Trace) (assignments []assignment) {
	if p.ServerCount < 2 {
		return nil
	}
	// A directory without a key, such as the root, cannot move. It gets the number 0.
	keys, groups := listCreations(t, false), make([][]CreationKey, p.ServerCount)
	for _, id := range listChangedDirectories(t) {
		if server, key := p.GetServer(id), keys[id]; key.Path == "" {
			groups[server] = append([]CreationKey{key}, groups[server]...)
		} else {
			groups[server] = append(groups[server], key)
		}
	}
	for _, group := range groups {
		for len(assignments) < bits.Len(uint(max(len(group), 1)-1)) {
			assignments = append(assignments, assignment{})
		}
	}
	for bit, servers := range assignments {
		for server, group := range groups {
			for number, key := range group {
				servers[key] = (server + number>>bit&1) % p.ServerCount
			}
		}
	}
	return assignments
}

// BuildAssignment returns the placement of t, in which the objects with the IDs in servers have moved there.
func BuildAssignment(p instrument.Placement, t *Trace, servers map[uint64]int) Assignment {
	built := Assignment{}
	for isFile, getServer := range map[bool]func(uint64) int{false: p.GetServer, true: p.GetFirstStorage} {
		for id, key := range listCreations(t, isFile) {
			if server, hasMoved := servers[id]; hasMoved {
				built[key] = server
			} else if getServer != nil {
				built[key] = getServer(id)
			}
		}
	}
	return built
}

// joinDirectories returns the placement in which all directories of t are on the server of the root.
func joinDirectories(p instrument.Placement, t *Trace) Assignment {
	joined, keys := Assignment{}, listCreations(t, false)
	if first := slices.IndexFunc(t.Calls, func(call Call) bool { return call.Name == "mkdir" }); first >= 0 && p.GetServer != nil {
		for _, key := range keys {
			joined[key] = p.GetServer(t.Calls[first].DirectoryID)
		}
	}
	return joined
}

// GetPlacement returns that of the job.
func (c *ClassRecorder) GetPlacement() instrument.Placement { return c.job.Placement }

// tripleDirectoryLimit is the number of directories up to which all get parity masks. They need 10.
const tripleDirectoryLimit = 15

func isRenameAcrossDirectories(call Call) bool {
	return call.NewDirectoryID != 0 && call.NewDirectoryID != call.DirectoryID && call.Begin != trace.None
}
