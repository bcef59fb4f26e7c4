package secondcrash

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
)

// Change is a step of a restart whose outcome depends on the placement.
type Change struct {
	// DirectoryIDs are the directories whose servers it reaches, as values of trace.Call.FileID. An unknown one is 0.
	// See IsNewDirectory for those that restart has made.
	DirectoryIDs []uint64
	// FileID replaces DirectoryIDs for a change of data.
	FileID uint64
	// Offset is that of a write, or 0 if it is not constant.
	Offset              int64
	IsSync, IsPersisted bool
}

// firstNewDirectoryID is the ID that ListRestartChanges gives to the first directory that restart has made.
const firstNewDirectoryID = math.MaxUint64 - math.MaxInt32

// IsNewDirectory reports whether id, from Change.DirectoryIDs, stands for a directory that restart has made.
func IsNewDirectory(id uint64) bool { return id >= firstNewDirectoryID }

// CoarsenChanges returns changes without their offsets, and without those in a directory that restart has made.
func CoarsenChanges(changes []Change) (coarse []Change) {
	for _, change := range changes {
		if change.Offset = 0; !slices.ContainsFunc(change.DirectoryIDs, IsNewDirectory) {
			coarse = append(coarse, change)
		}
	}
	return coarse
}

// ListRestartChanges returns, for the smallest pair of cube and in program order, the syncs of directories that have returned,
// and the changes that are durable or that cube decides.
func (e *Evaluation) ListRestartChanges(cube guard.Cube) (changes []Change) {
	c, pair, decided := e.crash, cube.BuildSmallestPair(e.Table.GetGraph()), e.Table.GetGraph().NewSet()
	for _, node := range slices.Concat(cube.In, cube.Out) {
		decided.Add(node)
	}
	isDecided, hasLoss := map[*changelog.Change]bool{}, map[*changelog.Change]bool{}
	for _, current := range c.losses {
		isDecided[current.change] = isDecided[current.change] || decided.Contains(current.node)
		hasLoss[current.change] = hasLoss[current.change] || pair.Contains(current.node)
	}
	creationDirectories, newDirectoryIDs := map[fsview.Node]uint64{}, map[fsview.Node]uint64{}
	getDirectoryID := func(directory fsview.Node) uint64 {
		if id := c.getID(directory); id != 0 {
			return id
		}
		if newDirectoryIDs[directory] == 0 {
			newDirectoryIDs[directory] = firstNewDirectoryID + uint64(len(newDirectoryIDs))
		}
		return newDirectoryIDs[directory]
	}
	for _, change := range e.listExecutedChanges(pair) {
		described := Change{IsSync: change.Kind == changelog.Sync}
		described.IsPersisted = described.IsSync || e.Table.Evaluate(guard.Guard(change.IsPersisted), pair)
		for _, entry := range change.Entries {
			if described.DirectoryIDs = append(described.DirectoryIDs, getDirectoryID(entry.Directory)); len(change.Entries) == 1 {
				creationDirectories[entry.Node] = getDirectoryID(entry.Directory)
			}
		}
		switch {
		case change.Kind == changelog.Data:
			described.FileID, described.IsPersisted = c.getID(change.Object), !hasLoss[change]
			described.Offset, _ = strconv.ParseInt(change.Call.Offset, 10, 64) // The empty string gives 0.
		case change.Kind == changelog.Size:
			described.DirectoryIDs = []uint64{cmp.Or(c.creationDirectories[c.getID(change.Object)], creationDirectories[change.Object])}
		case described.IsSync && change.Object.Kind != disk.Directory:
			continue // The changes that it forces stand for it.
		case described.IsSync:
			described.DirectoryIDs = []uint64{getDirectoryID(change.Object)}
		}
		if described.IsSync || isDecided[change] || e.Table.Evaluate(guard.Guard(change.IsDurable), pair) {
			changes = append(changes, described)
		}
	}
	return changes
}
