package image

import (
	"bytes"
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

// sortedMap is a map in key order. The zero Value means absent.
type sortedMap[Key cmp.Ordered, Value comparable] []keyValue[Key, Value]

type keyValue[Key cmp.Ordered, Value comparable] struct {
	key   Key
	value Value
}

// findKey returns the index of the first key that is at least key.
func (m sortedMap[Key, Value]) findKey(key Key) (index int, isEqual bool) {
	// Every disk call comes here, and slices.BinarySearchFunc costs an indirect call and two comparisons per step.
	for end := len(m); index < end; {
		if middle := (index + end) / 2; m[middle].key < key {
			index = middle + 1
		} else {
			end = middle
		}
	}
	return index, index < len(m) && m[index].key == key
}

// linearSearchLimit is the length up to which tests for equality find a name faster than a binary search.
const linearSearchLimit = 12

func (m sortedMap[Key, Value]) getValue(key Key) (value Value) {
	if len(m) <= linearSearchLimit {
		for index := range m {
			if m[index].key == key {
				return m[index].value
			}
		}
		return value
	}
	if index, isEqual := m.findKey(key); isEqual {
		return m[index].value
	}
	return value
}

func (m *sortedMap[Key, Value]) setValue(key Key, value Value) {
	var absent Value
	switch index, isEqual := m.findKey(key); {
	case isEqual && value == absent:
		*m = slices.Delete(*m, index, index+1)
	case isEqual:
		(*m)[index].value = value
	case value != absent:
		*m = slices.Insert(*m, index, keyValue[Key, Value]{key, value})
	}
}

// removeAbsent deletes the elements whose value is zero.
func (m *sortedMap[Key, Value]) removeAbsent() {
	var absent Value
	*m = slices.DeleteFunc(*m, func(element keyValue[Key, Value]) bool { return element.value == absent })
}

// sector is immutable, apart from the digest that a Builder caches.
type sector struct {
	// data has no trailing zeros, and is padded with them.
	data []byte
	hash digest.Hash
}

// TrimZeros returns data without its trailing zeros.
func TrimZeros(data []byte) []byte {
	if len(data) > 0 && data[len(data)-1] != 0 {
		return data
	}
	const blockLength = 64
	for len(data) >= blockLength && [blockLength]byte(data[len(data)-blockLength:]) == [blockLength]byte{} {
		data = data[:len(data)-blockLength]
	}
	return bytes.TrimRight(data, "\x00")
}

// sectorArena allocates sectors from its spare capacity.
type sectorArena []sector

// newSector is the function newSector.
func (a *sectorArena) newSector(data []byte) *sector {
	if data = TrimZeros(data); len(data) == 0 {
		return nil
	}
	*a = append(*a, sector{data: data})
	return &(*a)[len(*a)-1]
}

// newSector returns a sector that shares data, or nil if data is all zeros.
func newSector(data []byte) *sector { return new(sectorArena).newSector(data) }

// inode is a file, a directory or a symbolic link, whose content is its target.
type inode struct {
	kind disk.Kind
	// isPrivate marks an inode that belongs to one image, and so is mutable.
	isPrivate  bool
	size       int64
	entries    sortedMap[string, persistence.Inode]
	attributes sortedMap[string, *string]
	// sectors is keyed by byte offset, and has no data at or after size.
	sectors sortedMap[int64, *sector]
}

func (n *inode) cloneInode() *inode {
	return &inode{kind: n.kind, size: n.size, entries: slices.Clone(n.entries), attributes: slices.Clone(n.attributes), sectors: slices.Clone(n.sectors)}
}

// setSize discards all bytes at and after size.
func (n *inode) setSize(size, sectorSize int64) {
	count, _ := n.sectors.findKey(size)
	n.size, n.sectors = size, n.sectors[:count]
	length := size % sectorSize
	if last := n.sectors.getValue(size - length); last != nil && int64(len(last.data)) > length {
		n.sectors.setValue(size-length, newSector(last.data[:length]))
	}
}

// findSector returns the index of the first element of n.sectors at or after offset, which is a multiple of sectorSize.
func (n *inode) findSector(offset, sectorSize int64) int {
	// In a file without holes, the index of a sector follows from its offset.
	index := int(offset / sectorSize)
	if index >= len(n.sectors) || n.sectors[index].key != offset {
		index, _ = n.sectors.findKey(offset)
	}
	return index
}

// readData fills buffer with the bytes at offset.
func (n *inode) readData(buffer []byte, offset, sectorSize int64) {
	filled := 0
	for _, element := range n.sectors[n.findSector(offset-offset%sectorSize, sectorSize):] {
		start, data := element.key-offset, element.value.data
		if start >= int64(len(buffer)) {
			break
		}
		if start < 0 {
			start, data = 0, data[min(-start, int64(len(data))):]
		}
		clear(buffer[filled:start])
		filled = int(start) + copy(buffer[start:], data)
	}
	clear(buffer[filled:])
}

// writeData copies data to offset, and extends the file if necessary.
func (n *inode) writeData(data []byte, offset, sectorSize int64) {
	for len(data) > 0 {
		start := offset % sectorSize
		length := min(int64(len(data)), sectorSize-start)
		var previous []byte
		if current := n.sectors.getValue(offset - start); current != nil {
			previous = current.data
		}
		content := make([]byte, max(int64(len(previous)), start+length))
		copy(content, previous)
		copy(content[start:], data[:length])
		n.sectors.setValue(offset-start, newSector(content))
		data, offset = data[length:], offset+length
		n.size = max(n.size, offset)
	}
}

// shareData is writeData, but the sectors that data covers completely alias it.
func (n *inode) shareData(data []byte, offset, sectorSize int64) {
	headLength := min(int64(len(data)), (sectorSize-offset%sectorSize)%sectorSize)
	n.writeData(data[:headLength], offset, sectorSize)
	data = data[headLength:]
	offset += headLength
	if count := int64(len(data)) / sectorSize; count > 0 {
		n.replaceSectors(data[:count*sectorSize], offset, sectorSize)
		data = data[count*sectorSize:]
		offset += count * sectorSize
		n.size = max(n.size, offset)
	}
	n.writeData(data, offset, sectorSize)
}

// replaceSectors makes the whole sectors from offset on alias data.
func (n *inode) replaceSectors(data []byte, offset, sectorSize int64) {
	count := len(data) / int(sectorSize)
	first, end := n.findSector(offset, sectorSize), n.findSector(offset+int64(len(data)), sectorSize)
	// The replaced elements are resized to count, and then filled.
	tailLength := len(n.sectors) - end
	sectors := slices.Grow(n.sectors, count-(end-first))[:first+count+tailLength]
	copy(sectors[first+count:], n.sectors[end:])
	arena, filledEnd := make(sectorArena, 0, count), first
	for start := int64(0); start < int64(len(data)); start += sectorSize {
		if content := arena.newSector(data[start : start+sectorSize]); content != nil {
			sectors[filledEnd] = keyValue[int64, *sector]{offset + start, content}
			filledEnd++
		}
	}
	n.sectors = slices.Delete(sectors, filledEnd, first+count)
}
