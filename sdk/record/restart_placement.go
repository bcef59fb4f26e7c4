package record

import (
	"maps"
	"math/bits"
	"slices"
)

// RestartPlacement selects the servers of the directories and files that a restart creates. The zero value selects none.
type RestartPlacement struct{ servers assignment }

// ListRestartPlacements returns the further placements of the job that RecordRestart has recorded as t. With t, they
// put any two new directories on the first two servers in all four ways, and so apart from and together with each old one.
// Where a server orders the data of different files, each new file also moves without any one other file.
func (p Placement) ListRestartPlacements(t *Trace) (placements []RestartPlacement) {
	addPlacements := func(isFile bool, getRecorded func(id uint64) int, selectServer func(id uint64, bit int) int) {
		keys, recorded := listCreations(t, isFile), assignment{}
		ids := slices.Sorted(maps.Keys(keys))
		for id, key := range keys {
			recorded[key] = getRecorded(id)
		}
		// The highest bit is 0 in all indexes.
		for pattern := range 2 * (bits.Len(uint(max(len(ids), 1)-1)) + 1) {
			servers := assignment{}
			for index, id := range ids {
				servers[keys[id]] = selectServer(id, (index>>(pattern/2)+pattern)%2)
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
