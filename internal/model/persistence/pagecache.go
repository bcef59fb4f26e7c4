package persistence

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// staleSector is what a newly allocated sector holds until its data persists, in the models that
// expose stale data.
var staleSector = bytes.Repeat([]byte("<STALE DISK DATA"), trace.PageSize/16)

// cachedFile is a file as a running server sees it.
type cachedFile struct {
	size, sectorSize int64
	// sectors holds content that is padded with zeros, and nil for a hole. Effects share the slices, so their bytes are immutable.
	// The spare capacity of a partial sector belongs to this map. That of a whole one is the rest of its write.
	sectors sectorMap[[]byte]
}

func roundUp(offset, unit int64) int64 { return (offset + unit - 1) / unit * unit }

// writeSector writes data at the index start of the sector at offset, and returns the new content.
func (f *cachedFile) writeSector(offset int64, start int, data []byte) []byte {
	slot := f.sectors.getSlot(offset / f.sectorSize)
	content, end := *slot, start+len(data)
	switch {
	case int64(len(data)) == f.sectorSize:
		content = data
	case start == 0 && end >= len(content):
		content = data[:end:end]
	case start == len(content):
		content = append(content, data...)
	default:
		previous := content
		content = make([]byte, max(end, len(previous)))
		copy(content, previous)
		copy(content[start:], data)
	}
	*slot = content
	return f.exportSector(content)
}

// exportSector removes the capacity that a later write could change.
func (f *cachedFile) exportSector(content []byte) []byte {
	if int64(len(content)) == f.sectorSize {
		return content
	}
	return slices.Clip(content)
}

// truncateContent sets the size, and discards all bytes beyond it. It returns the ascending offsets of the
// sectors that no byte remains of.
func (f *cachedFile) truncateContent(size int64) (discarded []int64) {
	f.visitSectors(size, func(offset int64, content *[]byte) { discarded, *content = append(discarded, offset), nil })
	length := size % f.sectorSize
	if content := f.getSector(size - length); int64(len(content)) > length {
		*f.sectors.getSlot(size / f.sectorSize) = content[:length:length]
	}
	f.size = size
	return discarded
}

// getSector returns the content of the sector at offset.
func (f *cachedFile) getSector(offset int64) []byte {
	return f.exportSector(f.sectors.getValue(offset / f.sectorSize))
}

// listSectors returns InodeState.Sectors.
func (f *cachedFile) listSectors() []Sector {
	count := 0
	f.visitSectors(0, func(int64, *[]byte) { count++ })
	sectors := make([]Sector, 0, count)
	f.visitSectors(0, func(offset int64, _ *[]byte) { sectors = append(sectors, Sector{offset, f.getSector(offset)}) })
	return sectors
}

// visitSectors calls visit, in ascending order, for each sector that starts at or after start and is no hole.
func (f *cachedFile) visitSectors(start int64, visit func(offset int64, content *[]byte)) {
	f.sectors.visitSlots(roundUp(start, f.sectorSize)/f.sectorSize, f.size/f.sectorSize+1, func(sector int64, content *[]byte) {
		if *content != nil {
			visit(sector*f.sectorSize, content)
		}
	})
}
