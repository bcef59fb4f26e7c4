package lazydisk

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// longReadSectorCount is the number of whole sectors from which a read tests them together.
const longReadSectorCount = 8

// rangeVersion names whole sectors after their last writes below endRank.
type rangeVersion struct {
	extent
	endRank persistence.Node
}

// storedRange is the content of a rangeVersion.
type storedRange struct {
	isStored *branch.Implication
	sectors  []string
}

// readVersion fills the whole sectors at the start of buffer, if the path implies that each has its last write below endRank. A long
// read usually follows a sync or a comparison that implies this, and then needs no decision per sector. offset starts a sector.
func (r *resolver) readVersion(c *content, buffer []byte, offset int64, endRank persistence.Node) (length int) {
	version := rangeVersion{extent{offset, offset + int64(len(buffer))/c.sectorSize*c.sectorSize}, endRank}
	if endRank == 0 || version.end-version.start < longReadSectorCount*c.sectorSize || len(c.local) > 0 || !c.hasOnlyTrims() {
		return 0
	}
	stored := getOrCreateValue(&c.storedRanges, version)
	if stored.isStored == nil {
		r.resolveVersion(c, version, stored)
	}
	if r.engine.IsImplied(stored.isStored) {
		for _, sector := range stored.sectors {
			length += copy(buffer[length:], sector)
		}
	}
	return length
}

// findNextWrite returns the rank of the write that has replaced data in the sector at offset, or 0.
func (c *content) findNextWrite(offset int64, data string) persistence.Node {
	writes := c.findWrites(offset)
	if index := slices.IndexFunc(writes, func(write sectorWrite) bool { return write.value == data }); index+1 < len(writes) {
		return writes[index+1].rank
	}
	return 0
}

func (c *content) hasOnlyTrims() bool {
	return !slices.ContainsFunc(c.layers, func(layer *editLayer) bool { return !layer.isTrimOnly })
}

func (r *resolver) resolveVersion(c *content, version rangeVersion, stored *storedRange) {
	conjuncts := []guard.Guard{guard.False}
	r.resolveLength(c, extent{version.end - 1, version.end}, c.layers)
	for length, condition := range r.lengthCases.BuildInto(r.table, &r.lengths).VisitCases {
		if length > 0 {
			conjuncts[0] = condition
		}
	}
	for offset := version.start; offset < version.end && conjuncts[0] != guard.False; offset += c.sectorSize {
		sector, rank := c.getInitialBytes(offset, c.sectorSize), persistence.Node(0)
		for _, write := range slices.Backward(c.findWrites(offset)) {
			if write.rank < version.endRank {
				sector, rank, conjuncts = slicePadded(write.value, 0, c.sectorSize), write.rank, append(conjuncts, r.table.NewLiteral(write.node))
				break
			}
			conjuncts = append(conjuncts, r.table.NewLiteral(write.node).Not())
		}
		for index := len(c.zeroings) - 1; index >= 0 && c.zeroings[index].node >= rank; index-- {
			if c.zeroings[index].value <= offset {
				conjuncts = append(conjuncts, r.table.NewLiteral(c.zeroings[index].node).Not())
			}
		}
		stored.sectors = append(stored.sectors, sector)
	}
	stored.isStored = branch.NewImplication(r.table.And(conjuncts...))
}
