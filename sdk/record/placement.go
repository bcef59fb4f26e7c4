package record

import (
	"maps"
	"math/bits"
	"path"
	"slices"
	"strings"
	"unicode"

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
	// IncludesUnchangedDirectories places those of the setup apart too, for a job that can change them after a crash.
	IncludesUnchangedDirectories bool
	// JoinsUnchangedDirectories also places a single one with the root, for a job that can rename or make directories after a crash.
	JoinsUnchangedDirectories bool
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
	directoryIDs := listChangedDirectories(t)
	for _, call := range t.Calls {
		for _, id := range []uint64{call.DirectoryID, call.FileID} {
			if p.IncludesUnchangedDirectories && call.Name == "mkdir" && !slices.Contains(directoryIDs, id) {
				directoryIDs = append(directoryIDs, id)
			}
		}
	}
	for _, id := range directoryIDs {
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

const (
	// isolatedDirectoryLimit is the number of directories above which those whose paths differ only in digits move together.
	isolatedDirectoryLimit = 4
	// tripleDirectoryLimit is the number of directories up to which all get parity masks. They need 10.
	tripleDirectoryLimit = 15
)

// listJoiningAssignments returns maps that put any two directories of t on one server, and any third on another, unless t or
// listAssignments has that map. A rename between two servers may sync both, so only one within a server can be lost.
// A change that precedes a sync of a second directory and a change of a third can be lost only apart from both.
func (p Placement) listJoiningAssignments(t *Trace) []assignment {
	keys, all, groups := listCreations(t, false), map[uint64]bool{}, map[string]map[uint64]bool{}
	if !p.JoinsUnchangedDirectories && len(keys) < 2 {
		return nil
	}
	for id, key := range keys {
		if len(keys) > isolatedDirectoryLimit {
			key.Path = strings.Join(strings.FieldsFunc(key.Path, unicode.IsDigit), "")
		}
		if groups[key.Path] == nil {
			groups[key.Path] = map[uint64]bool{}
		}
		all[id], groups[key.Path][id] = true, true
	}
	numberedSubsets := listNumberedSubsets(t, groups, len(keys) <= tripleDirectoryLimit)
	if groups["/"] = all; len(groups) == 2 {
		groups["/"] = nil // No other map joins the only group with the root.
	}
	assignments := p.listAssignments(t)
	for _, servers := range assignments {
		delete(servers, CreationKey{})
	}
	separatingCount := len(assignments)
	var subsets []map[uint64]bool
	for _, pattern := range slices.Sorted(maps.Keys(groups)) {
		subsets = append(subsets, groups[pattern])
	}
	for _, subset := range append(subsets, numberedSubsets...) {
		servers := p.separateDirectories(t, subset)
		if servers != nil && !slices.ContainsFunc(assignments, func(other assignment) bool { return maps.Equal(other, servers) }) {
			assignments = append(assignments, servers)
		}
	}
	return assignments[separatingCount:]
}

// listRestartPlans returns a plan for each of directoryAssignments and listJoiningAssignments.
// Where a server orders the data of different files, it adds
// plans such that, of any two files of t, one moves to the next storage server without the other.
func (p Placement) listRestartPlans(t *Trace, directoryAssignments []assignment) (plans []plan) {
	for _, servers := range slices.Concat(directoryAssignments, p.listJoiningAssignments(t)) {
		plans = append(plans, plan{directoryServers: servers})
	}
	if p.StorageCount < 2 || !hasDataJournal(t) {
		return plans
	}
	keys := listCreations(t, true)
	for bit := range bits.Len(uint(max(len(keys), 1) - 1)) {
		servers := assignment{}
		for number, id := range slices.Sorted(maps.Keys(keys)) {
			servers[keys[id]] = (p.GetFirstStorage(id) + number>>bit&1) % p.StorageCount
		}
		plans = append(plans, plan{fileServers: servers})
	}
	return plans
}

// hasDataJournal reports whether a server of t orders the data of different files.
func hasDataJournal(t *Trace) bool {
	return slices.ContainsFunc(t.Servers, func(server Server) bool { return server.Model == "ext4-journal" })
}

// separateDirectories returns an assignment that puts the given directories of t on one server, and the others on
// the next. It returns nil if t has that placement.
func (p Placement) separateDirectories(t *Trace, isSeparated map[uint64]bool) assignment {
	isInRoot := func(call Call) bool { return call.Name == "mkdir" && path.Dir(call.Path) == "/" }
	index := slices.IndexFunc(t.Calls, isInRoot)
	if p.ServerCount < 2 || index < 0 {
		return nil
	}
	rootID, servers, isChanged := t.Calls[index].DirectoryID, assignment{}, false
	for id, key := range listCreations(t, false) {
		if servers[key] = p.GetServer(rootID); isSeparated[id] != isSeparated[rootID] { // The root cannot move.
			servers[key] = (p.GetServer(rootID) + 1) % p.ServerCount
		}
		isChanged = isChanged || servers[key] != p.GetServer(id)
	}
	if !isChanged {
		return nil
	}
	return servers
}

func isRenameAcrossDirectories(call Call) bool {
	return call.NewDirectoryID != 0 && call.NewDirectoryID != call.DirectoryID && call.Begin != trace.None
}

// listLossyAssignments returns the placements in which the directories isLossy most likely lose their changes: apart
// from the others. A rename between two servers may sync both, so they are also tried with the other directory of each rename.
func (p Placement) listLossyAssignments(t *Trace, isLossy map[uint64]bool) (assignments []assignment) {
	if len(isLossy) == 0 {
		return []assignment{nil}
	}
	for count := 0; count < len(isLossy); {
		assignments, count = append(assignments, p.separateDirectories(t, isLossy)), len(isLossy)
		isJoined := maps.Clone(isLossy)
		for _, call := range t.Calls {
			if isRenameAcrossDirectories(call) && (isLossy[call.DirectoryID] || isLossy[call.NewDirectoryID]) {
				isJoined[call.DirectoryID], isJoined[call.NewDirectoryID] = true, true
			}
		}
		isLossy = isJoined
	}
	return assignments
}

// listFileAssignments returns each rotation of the files isLossy over the storage servers. The other files of t stay where they are.
func (p Placement) listFileAssignments(t *Trace, isLossy map[uint64]bool) (assignments []assignment) {
	keys := listCreations(t, true)
	for rotation := 1; rotation < p.StorageCount && len(isLossy) > 0 && len(isLossy) < len(keys); rotation++ {
		servers := assignment{}
		for id, key := range keys {
			if servers[key] = p.GetFirstStorage(id); isLossy[id] {
				servers[key] = (servers[key] + rotation) % p.StorageCount
			}
		}
		assignments = append(assignments, servers)
	}
	return assignments
}
