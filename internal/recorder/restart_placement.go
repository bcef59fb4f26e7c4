package recorder

import (
	"maps"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/sdk/instrument"
)

// RestartPlacement selects the servers of the directories and files that a restart creates. The zero value selects none.
type RestartPlacement struct{ servers assignment }

// RepeatPlacement returns the placement of the directories and files of t.
func RepeatPlacement(p instrument.Placement, t *Trace) RestartPlacement {
	return RestartPlacement{BuildAssignment(p, t, nil)}
}

// Override returns r with the servers that other selects.
func (r RestartPlacement) Override(other RestartPlacement) RestartPlacement {
	servers := maps.Clone(r.servers)
	maps.Copy(servers, other.servers)
	return RestartPlacement{servers}
}

// ListRestartPlacements returns the further placements of the job that RecordRestart has recorded as t. With t, they
// put any two new directories on the first two servers in all four ways, and so apart from and together with each old one.
// Any two are also together and apart from any third, if t renames across directories, or up to tripleDirectoryLimit with isExhaustive.
// Where a server orders the data of different files, each new file also moves without any one other file.
func ListRestartPlacements(p instrument.Placement, t *Trace, isExhaustive bool) (placements []RestartPlacement) {
	addPlacements := func(isFile bool, getRecorded func(id uint64) int, selectServer func(id uint64, bit int) int) {
		keys, recorded := listCreations(t, isFile), assignment{}
		indexes, count := numberCreations(t, isFile)
		for id, key := range keys {
			recorded[key] = getRecorded(id)
		}
		needsTriples := !isFile && (isExhaustive && count <= tripleDirectoryLimit || slices.ContainsFunc(t.Calls, isRenameAcrossDirectories))
		masks := slices.DeleteFunc(listParityMasks(count), func(mask uint) bool { return !needsTriples && bits.OnesCount(mask) > 1 })
		masks = append(masks, 0)
		for pattern := range 2 * len(masks) {
			servers := assignment{}
			for id, index := range indexes {
				servers[keys[id]] = selectServer(id, (bits.OnesCount(uint(index)&masks[pattern/2])+pattern)%2)
			}
			if !maps.Equal(servers, recorded) {
				placements = append(placements, RestartPlacement{servers})
			}
		}
	}
	if p.ServerCount > 1 {
		addPlacements(false, p.GetServer, func(_ uint64, bit int) int { return bit })
	}
	if p.StorageCount > 1 && slices.ContainsFunc(t.Servers, func(server Server) bool { return server.Model == "ext4-journal" }) {
		addPlacements(true, p.GetFirstStorage, func(id uint64, bit int) int { return (p.GetFirstStorage(id) + bit) % p.StorageCount })
	}
	return placements
}

// numberCreations returns an index below count for each new file, or else directory, of t. The directories of one parent that no
// later call uses share an index: each changes only that parent, and can be lost most often on its server.
func numberCreations(t *Trace, isFile bool) (indexes map[uint64]int, count int) {
	parentIDs, isUsed := map[uint64]uint64{}, map[uint64]bool{}
	for _, call := range t.Calls {
		if isUsed[call.DirectoryID], isUsed[call.NewDirectoryID] = true, true; call.Name == "mkdir" {
			parentIDs[call.FileID] = call.DirectoryID
		} else {
			isUsed[call.FileID] = true
		}
	}
	indexes, unusedIndexes := map[uint64]int{}, map[uint64]int{}
	for _, id := range slices.Sorted(maps.Keys(listCreations(t, isFile))) {
		if index, hasSibling := unusedIndexes[parentIDs[id]]; hasSibling && !isUsed[id] {
			indexes[id] = index
			continue
		}
		if indexes[id], count = count, count+1; !isUsed[id] {
			unusedIndexes[parentIDs[id]] = indexes[id]
		}
	}
	return indexes, count
}

// listParityMasks returns the masks with one or two bits of the indexes below count. Under one of them, any two indexes
// have the same parity, and any third has the other.
func listParityMasks(count int) (masks []uint) {
	for high := range bits.Len(uint(max(count, 1) - 1)) {
		for low := range high + 1 {
			masks = append(masks, 1<<high|1<<low)
		}
	}
	return masks
}
