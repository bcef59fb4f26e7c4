package image

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

// NoNode is the Assignment.Node of an initial value.
const NoNode persistence.Node = -1

// Assignment is a value of the size or of one sector of a file. Of those of a location, the last whose node is in a state holds.
type Assignment struct {
	Node persistence.Node
	Size int64
	// Data may lack trailing zeros.
	Data []byte
}

// FileHistory lists the assignments of each location of a regular file. Each list starts with the initial value.
type FileHistory struct {
	SectorSize int64
	Sizes      []Assignment
	// Sectors is indexed by the offset divided by SectorSize. It has no key for a sector that always holds zeros.
	Sectors map[int64][]Assignment
}

// FindFile returns a number that identifies the regular file at imagePath in all states, or 0 if state has none.
func (b *Builder) FindFile(state persistence.Set, imagePath string) int32 {
	b.setState(state)
	id := (&dependencyFinder{Builder: b}).findInode(imagePath)
	if id == 0 || b.histories[id].initial.kind != disk.File {
		return 0
	}
	return int32(id)
}

// GetFileHistory describes a result of FindFile.
func (b *Builder) GetFileHistory(fileID int32) FileHistory {
	h := &b.histories[fileID]
	result := FileHistory{h.sectorSize, []Assignment{{Node: NoNode, Size: h.initial.size}}, map[int64][]Assignment{}}
	assignSector := func(index int32, node persistence.Node, content *sector) {
		added := Assignment{Node: node}
		if content != nil {
			added.Data = content.data
		}
		key := h.initial.sectors[index].key / h.sectorSize
		result.Sectors[key] = append(result.Sectors[key], added)
	}
	for index, initial := range h.initial.sectors {
		assignSector(int32(index), NoNode, initial.value)
	}
	for _, a := range h.assignments {
		switch a.effect.Kind {
		case persistence.SetSize:
			result.Sizes = append(result.Sizes, Assignment{Node: a.node, Size: a.effect.Offset})
		case persistence.SetSector:
			assignSector(a.index, a.node, a.sector)
		case persistence.ZeroFrom:
			for index := a.index; int(index) < len(h.initial.sectors); index++ {
				assignSector(index, a.node, nil)
			}
		case persistence.SetEntry, persistence.SetAttribute:
		}
	}
	return result
}
