package persistence

import (
	"maps"
	"slices"
)

// sectorBlockLength is the number of consecutive sectors that share an element of sectorMap.blocks.
const sectorBlockLength = 128

// sectorMap maps the index of a sector to a value, initially the zero value. A run of sectors costs one hash lookup per block.
type sectorMap[T any] struct {
	// firstBlock is not in blocks, so that a small file needs no hash table. Each block ends after its last assigned sector.
	firstBlock []T
	blocks     map[int64]*[]T
	// latestBlock is blocks[latestIndex].
	latestBlock *[]T
	latestIndex int64
}

// findBlock returns the block of a sector, or nil.
func (m *sectorMap[T]) findBlock(sector int64) *[]T {
	index := sector / sectorBlockLength
	if index == 0 {
		return &m.firstBlock
	}
	if index != m.latestIndex {
		m.latestBlock, m.latestIndex = m.blocks[index], index
	}
	return m.latestBlock
}

func (m *sectorMap[T]) getValue(sector int64) (value T) {
	if block := m.findBlock(sector); block != nil && int(sector%sectorBlockLength) < len(*block) {
		return (*block)[sector%sectorBlockLength]
	}
	return value
}

// getSlot returns the location of a sector's value, which is valid until the next call.
func (m *sectorMap[T]) getSlot(sector int64) *T {
	block, position := m.findBlock(sector), int(sector%sectorBlockLength)
	if block == nil {
		if m.blocks == nil {
			m.blocks = map[int64]*[]T{}
		}
		block = new([]T)
		if previous := m.blocks[m.latestIndex-1]; previous != nil && len(*previous) == sectorBlockLength {
			*block = make([]T, 0, sectorBlockLength)
		}
		m.blocks[m.latestIndex], m.latestBlock = block, block
	}
	if position >= len(*block) {
		*block = slices.Grow(*block, position+1-len(*block))[:position+1]
	}
	return &(*block)[position]
}

// visitSlots calls visit, in ascending order, for at least the assigned sectors from first up to end.
func (m *sectorMap[T]) visitSlots(first, end int64, visit func(sector int64, slot *T)) {
	visitBlock := func(index int64) {
		start := index * sectorBlockLength
		block := m.findBlock(start)
		for sector := max(first, start); block != nil && sector < min(end, start+int64(len(*block))); sector++ {
			visit(sector, &(*block)[sector-start])
		}
	}
	if (end-first)/sectorBlockLength <= int64(len(m.blocks)) {
		for index := first / sectorBlockLength; index*sectorBlockLength < end; index++ {
			visitBlock(index)
		}
		return
	}
	visitBlock(0)
	for _, index := range slices.Sorted(maps.Keys(m.blocks)) {
		visitBlock(index)
	}
}
