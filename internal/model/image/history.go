package image

import (
	"cmp"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// history is everything that can happen to one inode.
type history struct {
	// initial also has an absent element for each key that an assignment sets.
	initial     inode
	assignments []assignment
	server      int32
	sectorSize  int64
}

// assignment is an effect whose key is resolved to an index in a map of history.initial.
type assignment struct {
	node   persistence.Node
	index  int32
	effect *persistence.Effect
	// The value of SetSector or SetAttribute.
	sector    *sector
	attribute *string
}

// buildHistories returns the history of each inode. That of inode 0 is empty.
func buildHistories(g *persistence.Graph) []history {
	histories, counts := make([]history, g.GetInodeCount()), g.CountEffects()
	for inode, count := range counts {
		histories[inode].assignments = make([]assignment, 0, count.Total)
	}
	for node := range persistence.Node(g.GetNodeCount()) {
		effects := g.GetEffects(node)
		for index := range effects {
			h := &histories[effects[index].Inode]
			h.assignments = append(h.assignments, assignment{node: node, effect: &effects[index]})
		}
	}
	for index := 1; index < len(histories); index++ {
		h, state := &histories[index], g.GetInitialInode(persistence.Inode(index))
		h.server, h.sectorSize = state.Server, int64(g.Trace.Servers[state.Server].SectorSize)
		compareRanks := func(a, b assignment) int { return cmp.Compare(a.effect.Rank, b.effect.Rank) }
		if !slices.IsSortedFunc(h.assignments, compareRanks) {
			slices.SortStableFunc(h.assignments, compareRanks)
		}
		arena := make(sectorArena, 0, len(state.Sectors)+int(counts[index].SetSector))
		h.setInitialState(state, &arena)
		h.resolveKeys(&arena)
	}
	return histories
}

func (h *history) setInitialState(state *persistence.InodeState, arena *sectorArena) {
	h.initial = inode{kind: state.Kind, size: state.Size}
	for _, name := range slices.Sorted(maps.Keys(state.Entries)) {
		h.initial.entries.setValue(name, state.Entries[name])
	}
	for _, name := range slices.Sorted(maps.Keys(state.Attributes)) {
		h.initial.attributes.setValue(name, new(state.Attributes[name]))
	}
	h.initial.sectors = make(sortedMap[int64, *sector], len(state.Sectors))
	for index, initial := range state.Sectors {
		h.initial.sectors[index] = keyValue[int64, *sector]{initial.Offset, arena.newSector(initial.Data)}
	}
}

// resolveKeys adds the keys of all assignments to h.initial, and completes the assignments.
func (h *history) resolveKeys(arena *sectorArena) {
	var names, attributes []string
	offsets := make([]int64, 0, cap(*arena)-len(*arena))
	for index := range h.assignments {
		switch a := &h.assignments[index]; a.effect.Kind {
		case persistence.SetEntry:
			names = append(names, a.effect.Name)
		case persistence.SetAttribute:
			attributes, a.attribute = append(attributes, a.effect.Name), new(string(a.effect.Data))
		case persistence.SetSector:
			offsets, a.sector = append(offsets, a.effect.Offset), arena.newSector(a.effect.Data)
		case persistence.SetSize, persistence.ZeroFrom:
		}
	}
	h.initial.entries.addKeys(names)
	h.initial.attributes.addKeys(attributes)
	h.initial.sectors.addKeys(offsets)
	for index := range h.assignments {
		a, keyIndex := &h.assignments[index], 0
		switch a.effect.Kind {
		case persistence.SetEntry:
			keyIndex, _ = h.initial.entries.findKey(a.effect.Name)
		case persistence.SetAttribute:
			keyIndex, _ = h.initial.attributes.findKey(a.effect.Name)
		case persistence.SetSector, persistence.ZeroFrom:
			keyIndex = h.initial.findSector(a.effect.Offset, h.sectorSize)
		case persistence.SetSize:
		}
		a.index = int32(keyIndex)
	}
}

// addKeys adds an absent element for each of keys that m lacks. It reorders keys.
func (m *sortedMap[Key, Value]) addKeys(keys []Key) {
	existing := *m
	slices.Sort(keys)
	keys = slices.Compact(keys)
	*m = slices.Grow(*m, max(0, len(keys)-len(existing)))
	for _, key := range keys {
		if _, exists := existing.findKey(key); !exists {
			*m = append(*m, keyValue[Key, Value]{key: key})
		}
	}
	slices.SortFunc(*m, func(a, b keyValue[Key, Value]) int { return cmp.Compare(a.key, b.key) })
}

// buildInode applies the assignments of the nodes in state.
func (h *history) buildInode(state persistence.Set) *inode {
	result := h.initial.cloneInode()
	// The sectors from the index zeroedFrom on are known to be absent.
	zeroedFrom := int32(len(result.sectors))
	for index := range h.assignments {
		a := &h.assignments[index]
		if !state.Contains(a.node) {
			continue
		}
		switch a.effect.Kind {
		case persistence.SetEntry:
			result.entries[a.index].value = a.effect.Child
		case persistence.SetAttribute:
			result.attributes[a.index].value = a.attribute
		case persistence.SetSize:
			result.size = a.effect.Offset
		case persistence.SetSector:
			result.sectors[a.index].value, zeroedFrom = a.sector, max(zeroedFrom, a.index+1)
		case persistence.ZeroFrom:
			for ; zeroedFrom > a.index; zeroedFrom-- {
				result.sectors[zeroedFrom-1].value = nil
			}
		}
	}
	result.entries.removeAbsent()
	result.attributes.removeAbsent()
	result.sectors.removeAbsent()
	result.setSize(result.size, h.sectorSize)
	return result
}
