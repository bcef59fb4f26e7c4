package persistence

import (
	"bytes"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// staleSector is what a newly allocated sector holds until its data persists, in the models that
// expose stale data.
var staleSector = bytes.Repeat([]byte("<STALE DISK DATA"), trace.PageSize/16)

// cachedFile is a file as a running server sees it.
type cachedFile struct {
	size, sectorSize int64
	// sectors maps a byte offset to content that is padded with zeros; a hole has no element. Effects
	// share the slices, so their bytes are immutable, but spare capacity belongs to this map.
	sectors map[int64][]byte
}

func roundUp(offset, unit int64) int64 { return (offset + unit - 1) / unit * unit }

// writeSector writes data at the index start of the sector at offset, and returns the new content.
func (f *cachedFile) writeSector(offset int64, start int, data []byte) []byte {
	content, end := f.sectors[offset], start+len(data)
	switch {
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
	if f.sectors == nil {
		f.sectors = map[int64][]byte{}
	}
	f.sectors[offset] = content
	return content[:len(content):len(content)]
}

// truncateContent sets the size, and discards all bytes beyond it. It returns the ascending offsets of the
// sectors that no byte remains of.
func (f *cachedFile) truncateContent(size int64) (discarded []int64) {
	first := roundUp(size, f.sectorSize)
	if (f.size-first)/f.sectorSize < int64(len(f.sectors)) {
		for offset := first; offset < f.size; offset += f.sectorSize {
			if f.sectors[offset] != nil {
				discarded = append(discarded, offset)
			}
		}
	} else {
		for offset := range f.sectors {
			if offset >= first {
				discarded = append(discarded, offset)
			}
		}
		slices.Sort(discarded)
	}
	for _, offset := range discarded {
		delete(f.sectors, offset)
	}
	length := size % f.sectorSize
	if content := f.sectors[size-length]; int64(len(content)) > length {
		f.sectors[size-length] = content[:length:length]
	}
	f.size = size
	return discarded
}

// getSector returns the content of the sector at offset.
func (f *cachedFile) getSector(offset int64) []byte {
	content := f.sectors[offset]
	return content[:len(content):len(content)]
}

// listSectors returns InodeState.Sectors.
func (f *cachedFile) listSectors() []Sector {
	sectors := make([]Sector, 0, len(f.sectors))
	for _, offset := range slices.Sorted(maps.Keys(f.sectors)) {
		sectors = append(sectors, Sector{offset, f.getSector(offset)})
	}
	return sectors
}
