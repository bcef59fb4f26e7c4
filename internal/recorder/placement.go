package recorder

import (
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// Placement describes a storage system that assigns each new directory to one of several servers.
type Placement struct {
	// ServerCount is 0 if executions cannot vary the assignment.
	ServerCount int
	// GetServer returns the server, below ServerCount, of the directory with a Call.FileID.
	GetServer func(directoryID uint64) int
	// StorageCount and GetFirstStorage are the same for the server on which the data of a file starts.
	StorageCount    int
	GetFirstStorage func(fileID uint64) int
	// HasLocalChanges declares a guarantee that refutes failures: in every schedule and placement, a name or size changes
	// by a disk call on the server of its directory, and data by a write on the server of its stripe, during the
	// client's request. So a disk that orders those calls orders the changes. The storage servers follow the others, and
	// a rename between two servers is durable when it returns.
	HasLocalChanges bool
	// DiscardsUnsyncedData declares that, on a disk that can expose stale data, recovery discards the data of a file
	// beyond the length that a sync has found on its server, after it had synced the size.
	DiscardsUnsyncedData bool
}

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

// GetPlacement returns the server on which the execution of rank puts a new directory. If isPlaced is false,
// the storage system chooses as usual.
func GetPlacement(rank Rank, path string) (server int, isPlaced bool) {
	return getAssignedServer(rank, path, false)
}

// GetFilePlacement is GetPlacement for the first storage server of a new file.
func GetFilePlacement(rank Rank, path string) (server int, isPlaced bool) {
	return getAssignedServer(rank, path, true)
}

func getAssignedServer(rank Rank, path string, isFile bool) (server int, isPlaced bool) {
	if traced, isTraced := rank.(*tracedRank); isTraced {
		server, isPlaced = traced.recorder.assignedServers[traced.recorder.creations.getNextKey(path, isFile)]
	}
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
func (p Placement) listAssignments(t *Trace) (assignments []assignment) {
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
func (p Placement) BuildAssignment(t *Trace, servers map[uint64]int) Assignment {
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
func (p Placement) joinDirectories(t *Trace) Assignment {
	joined, keys := Assignment{}, listCreations(t, false)
	if first := slices.IndexFunc(t.Calls, func(call Call) bool { return call.Name == "mkdir" }); first >= 0 && p.GetServer != nil {
		for _, key := range keys {
			joined[key] = p.GetServer(t.Calls[first].DirectoryID)
		}
	}
	return joined
}

// GetPlacement returns that of the job.
func (c *ClassRecorder) GetPlacement() Placement { return c.job.Placement }

// tripleDirectoryLimit is the number of directories up to which all get parity masks. They need 10.
const tripleDirectoryLimit = 15

func isRenameAcrossDirectories(call Call) bool {
	return call.NewDirectoryID != 0 && call.NewDirectoryID != call.DirectoryID && call.Begin != trace.None
}
