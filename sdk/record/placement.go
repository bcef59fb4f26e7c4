package record

import (
	"math/bits"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// Placement describes a storage system that assigns each new directory to one of several servers.
type Placement struct {
	// ServerCount is 0 if executions cannot vary the assignment.
	ServerCount int
	// GetServer returns the server, below ServerCount, of the directory with a Call.FileID.
	GetServer func(directoryID uint64) int
}

// GetPlacement returns the server on which the execution of rank puts a new directory. If isPlaced is false,
// the storage system chooses as usual.
func GetPlacement(rank Rank, path string) (server int, isPlaced bool) {
	if traced, isTraced := rank.(*tracedRank); isTraced {
		server, isPlaced = traced.recorder.directoryServers[path]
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

// listAssignments returns maps from directory paths to servers, such that any two changed directories are on
// different servers in t or in one of the maps. The directories of one server are numbered, and map i moves
// those whose number has bit i to the next server.
func (p Placement) listAssignments(t *Trace) (assignments []map[string]int) {
	if p.ServerCount < 2 {
		return nil
	}
	paths := map[uint64]string{}
	for _, call := range t.Calls {
		if call.Name == "mkdir" {
			paths[call.FileID] = call.Path
		}
	}
	// A directory without a path, such as the root, cannot move. It gets the number 0.
	groups, isGrouped := make([][]string, p.ServerCount), map[string]bool{}
	for _, id := range listChangedDirectories(t) {
		if server, path := p.GetServer(id), paths[id]; path == "" {
			groups[server] = append([]string{""}, groups[server]...)
		} else if !isGrouped[path] {
			groups[server], isGrouped[path] = append(groups[server], path), true
		}
	}
	for _, group := range groups {
		for len(assignments) < bits.Len(uint(max(len(group), 1)-1)) {
			assignments = append(assignments, map[string]int{})
		}
	}
	for bit, assignment := range assignments {
		for server, group := range groups {
			for number, path := range group {
				assignment[path] = (server + number>>bit&1) % p.ServerCount
			}
		}
	}
	return assignments
}

// separateDirectories returns a map from directory paths to servers that puts the given directories of t on one
// server, and the others on the next. It returns nil if there is nothing to separate.
func (p Placement) separateDirectories(t *Trace, isSeparated map[uint64]bool) map[string]int {
	isInRoot := func(call Call) bool { return call.Name == "mkdir" && path.Dir(call.Path) == "/" }
	index := slices.IndexFunc(t.Calls, isInRoot)
	if p.ServerCount < 2 || len(isSeparated) == 0 || index < 0 {
		return nil
	}
	// The root cannot move. Directories that have had the same path share their placement.
	rootID, isPathSeparated, assignment := t.Calls[index].DirectoryID, map[string]bool{}, map[string]int{}
	for _, call := range t.Calls {
		if call.Name == "mkdir" {
			isPathSeparated[call.Path] = isPathSeparated[call.Path] || isSeparated[call.FileID]
			if assignment[call.Path] = p.GetServer(rootID); isPathSeparated[call.Path] != isSeparated[rootID] {
				assignment[call.Path] = (p.GetServer(rootID) + 1) % p.ServerCount
			}
		}
	}
	return assignment
}
