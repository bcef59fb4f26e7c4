package collision

import "slices"

// Sector is the pieces that a crash keeps or loses as a whole. They need not be adjacent, as if the data interleaves two files.
type Sector struct {
	// Pieces are ascending. Variants[v] has their variants in the variant v of the sector. It is nil for a single piece.
	Pieces   []int
	Variants [][]int
}

// sectorTable groups the pieces into sectors. The search for collisions counts those.
// A variant of a sector is unknownVariant where its pieces have a combination that no crash leaves.
type sectorTable struct {
	sectors []Sector
	// history is Mixtures.history with sectors for pieces, and without the changes of the length.
	history []Change
	// hasJoinedPieces means that some sector has several pieces.
	hasJoinedPieces bool
}

const unknownVariant = -1

// JoinPieces declares that the data has pieces that are parts of a sector. sectors partition the pieces, in the order of their first ones.
// The call must precede all searches.
func (m *Mixtures) JoinPieces(sectors []Sector) {
	table := &sectorTable{sectors: sectors, hasJoinedPieces: true}
	sectorIndexes := make([]int, len(m.pieces))
	for index, sector := range sectors {
		for _, piece := range sector.Pieces {
			sectorIndexes[piece] = index
		}
	}
	variants := make([]int, len(m.pieces))
	var changed []int
	for index, change := range m.history {
		if change.Piece != Length {
			variants[change.Piece] = change.Value
			changed = append(changed, sectorIndexes[change.Piece])
		}
		if index+1 < len(m.history) && m.history[index+1].Time == change.Time {
			continue
		}
		slices.Sort(changed)
		for _, sector := range slices.Compact(changed) {
			table.history = append(table.history, Change{change.Time, sector, table.findVariant(sector, variants)})
		}
		changed = changed[:0]
	}
	m.sectors = table
}

// getSectors returns the table of JoinPieces, or one with a sector per piece.
func (m *Mixtures) getSectors() *sectorTable {
	if m.sectors == nil {
		m.sectors = &sectorTable{sectors: make([]Sector, len(m.pieces))}
		indexes := make([]int, len(m.pieces))
		for index := range indexes {
			indexes[index] = index
			m.sectors.sectors[index].Pieces = indexes[index : index+1]
		}
		m.sectors.history = slices.DeleteFunc(slices.Clone(m.history), func(change Change) bool { return change.Piece == Length })
	}
	return m.sectors
}

// listPieces returns those of sector below pieceCount.
func (t *sectorTable) listPieces(sector, pieceCount int) []int {
	pieces := t.sectors[sector].Pieces
	count, _ := slices.BinarySearch(pieces, pieceCount)
	return pieces[:count]
}

// findVariant returns the first variant of sector that agrees with variants, which has one element per piece and may end inside it.
func (t *sectorTable) findVariant(sector int, variants []int) int {
	pieces := t.listPieces(sector, len(variants))
	if t.sectors[sector].Variants == nil {
		return variants[pieces[0]]
	}
	return slices.IndexFunc(t.sectors[sector].Variants, func(vector []int) bool { return agreesOnPieces(vector, pieces, variants) })
}

// agreesOnPieces reports whether vector, which is parallel to pieces or longer, has their elements of variants.
func agreesOnPieces(vector, pieces, variants []int) bool {
	return slices.EqualFunc(vector[:len(pieces)], pieces, func(variant, piece int) bool { return variant == variants[piece] })
}

// convertVersion returns the variants of the sectors for those of the pieces.
func (t *sectorTable) convertVersion(variants []int) []int {
	if !t.hasJoinedPieces {
		return variants
	}
	var converted []int
	for sector := 0; sector < len(t.sectors) && t.sectors[sector].Pieces[0] < len(variants); sector++ {
		converted = append(converted, t.findVariant(sector, variants))
	}
	return converted
}

// appendVariants appends the variants that the pieces of sector below pieceCount have in its given variant.
func (t *sectorTable) appendVariants(variants []int, sector, variant, pieceCount int) []int {
	if t.sectors[sector].Variants == nil {
		return append(variants, variant)
	}
	return append(variants, t.sectors[sector].Variants[variant][:len(t.listPieces(sector, pieceCount))]...)
}

// convertFactor returns factor, which is one of sectors, for the first pieceCount pieces.
func (t *sectorTable) convertFactor(factor Factor, pieceCount int) (converted Factor) {
	if !t.hasJoinedPieces {
		return factor
	}
	for _, sector := range factor.Pieces {
		converted.Pieces = append(converted.Pieces, t.listPieces(sector, pieceCount)...)
	}
	for _, assignment := range factor.Assignments {
		var variants []int
		for index, sector := range factor.Pieces {
			variants = t.appendVariants(variants, sector, assignment[index], pieceCount)
		}
		if !slices.ContainsFunc(converted.Assignments, func(other []int) bool { return slices.Equal(other, variants) }) {
			converted.Assignments = append(converted.Assignments, variants)
		}
	}
	return converted
}
