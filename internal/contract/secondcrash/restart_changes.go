package secondcrash

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
)

// Change is a step of a restart whose outcome depends on the placement.
type Change struct {
	// DirectoryIDs are the directories whose servers it reaches, as values of trace.Call.FileID. One that restart has made is 0.
	DirectoryIDs []uint64
	// FileID replaces DirectoryIDs for a change of data.
	FileID              uint64
	IsSync, IsPersisted bool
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
	creationDirectories := map[fsview.Node]uint64{}
	for _, change := range e.listExecutedChanges(pair) {
		described := Change{IsSync: change.Kind == changelog.Sync}
		described.IsPersisted = described.IsSync || e.Table.Evaluate(guard.Guard(change.IsPersisted), pair)
		for _, entry := range change.Entries {
			if described.DirectoryIDs = append(described.DirectoryIDs, c.getID(entry.Directory)); len(change.Entries) == 1 {
				creationDirectories[entry.Node] = c.getID(entry.Directory)
			}
		}
		switch {
		case change.Kind == changelog.Data:
			described.FileID, described.IsPersisted = c.getID(change.Object), !hasLoss[change]
		case change.Kind == changelog.Size:
			described.DirectoryIDs = []uint64{cmp.Or(c.creationDirectories[c.getID(change.Object)], creationDirectories[change.Object])}
		case described.IsSync && change.Object.Kind == disk.File:
			continue // The changes that it forces stand for it.
		case described.IsSync:
			described.DirectoryIDs = []uint64{c.getID(change.Object)}
		}
		if described.IsSync || isDecided[change] || e.Table.Evaluate(guard.Guard(change.IsDurable), pair) {
			changes = append(changes, described)
		}
	}
	return changes
}
