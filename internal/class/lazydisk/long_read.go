package lazydisk

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// longReadSectorCount is the number of whole sectors from which a read tests them together.
const longReadSectorCount = 8

// finalRange is the content of whole sectors after their last writes.
type finalRange struct {
	isStored *branch.Implication
	sectors  []string
}

// readFinalSectors fills the whole sectors at the start of buffer, if the path implies that each has its last write. A long read
// usually follows a sync or a comparison that implies this, and then needs no decision per sector. offset starts a sector.
func (r *resolver) readFinalSectors(c *content, buffer []byte, offset int64) (length int) {
	x := extent{offset, offset + int64(len(buffer))/c.sectorSize*c.sectorSize}
	if x.end-x.start < longReadSectorCount*c.sectorSize || len(c.local) > 0 || !c.hasOnlyTrims() {
		return 0
	}
	final := getOrCreateValue(&c.finalRanges, x)
	if final.isStored == nil {
		r.resolveFinalRange(c, x, final)
	}
	if r.engine.IsImplied(final.isStored) {
		for _, sector := range final.sectors {
			length += copy(buffer[length:], sector)
		}
	}
	return length
}

func (c *content) hasOnlyTrims() bool {
	return !slices.ContainsFunc(c.layers, func(layer *editLayer) bool { return !layer.isTrimOnly })
}

func (r *resolver) resolveFinalRange(c *content, x extent, final *finalRange) {
	conjuncts := []guard.Guard{guard.False}
	r.resolveLength(c, extent{x.end - 1, x.end}, c.layers)
	for length, condition := range r.lengthCases.BuildInto(r.table, &r.lengths).VisitCases {
		if length > 0 {
			conjuncts[0] = condition
		}
	}
	for offset := x.start; offset < x.end && conjuncts[0] != guard.False; offset += c.sectorSize {
		sector, rank := c.getInitialBytes(offset, c.sectorSize), persistence.Node(0)
		if writes := c.findWrites(offset); len(writes) > 0 {
			last := writes[len(writes)-1]
			sector, rank, conjuncts = slicePadded(last.value, 0, c.sectorSize), last.rank, append(conjuncts, r.table.NewLiteral(last.node))
		}
		for index := len(c.zeroings) - 1; index >= 0 && c.zeroings[index].node >= rank; index-- {
			if c.zeroings[index].value <= offset {
				conjuncts = append(conjuncts, r.table.NewLiteral(c.zeroings[index].node).Not())
			}
		}
		final.sectors = append(final.sectors, sector)
	}
	final.isStored = branch.NewImplication(r.table.And(conjuncts...))
}
