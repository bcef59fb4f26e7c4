package collision

import "slices"

// sectorTable groups the pieces into sectors, which a crash keeps or loses as a whole. The search for collisions counts those.
// A variant of a sector is unknownVariant where its pieces have a combination that no crash leaves.
type sectorTable struct {
	// starts has the first piece of each sector, and then the number of pieces.
	starts []int
	// vectors[i][v] has the variants of the pieces of sector i in its variant v. It is nil if that sector is one piece.
	vectors [][][]int
	// history is Mixtures.history with sectors for pieces, and without the changes of the length.
	history []Change
	// hasJoinedPieces means that some sector has several pieces.
	hasJoinedPieces bool
}

const unknownVariant = -1

// JoinPieces declares that the data has pieces that are parts of a sector. sectors[i] has the variants of the i-th one, and
// each ends where a piece does. The call must precede all searches.
func (m *Mixtures) JoinPieces(sectors [][]string) {
	table := &sectorTable{starts: []int{0}, vectors: make([][][]int, len(sectors)), hasJoinedPieces: true}
	sectorIndexes := make([]int, len(m.pieces))
	for sector, variants := range sectors {
		first := table.starts[sector]
		end, _ := slices.BinarySearch(m.ends, m.ends[first]+len(variants[0]))
		table.starts = append(table.starts, end)
		for piece := first; piece < end; piece++ {
			sectorIndexes[piece] = sector
		}
		for index := 0; index < len(variants) && end > first+1; index++ {
			vector := make([]int, end-first)
			for piece := first; piece < end; piece++ {
				vector[piece-first] = slices.Index(m.pieces[piece], variants[index][m.ends[piece]-m.ends[first]:][:len(m.pieces[piece][0])])
			}
			table.vectors[sector] = append(table.vectors[sector], vector)
		}
	}
	variants, firstChange := make([]int, len(m.pieces)), 0
	for index, change := range m.history {
		if change.Piece != Length {
			variants[change.Piece] = change.Value
		}
		if index+1 < len(m.history) && m.history[index+1].Time == change.Time {
			continue
		}
		previous := -1
		for _, earlier := range m.history[firstChange : index+1] {
			if earlier.Piece != Length && sectorIndexes[earlier.Piece] != previous {
				previous = sectorIndexes[earlier.Piece]
				table.history = append(table.history, Change{change.Time, previous, table.findVariant(previous, variants)})
			}
		}
		firstChange = index + 1
	}
	m.sectors = table
}

// getSectors returns the table of JoinPieces, or one with a sector per piece.
func (m *Mixtures) getSectors() *sectorTable {
	if m.sectors == nil {
		m.sectors = &sectorTable{starts: make([]int, len(m.pieces)+1), vectors: make([][][]int, len(m.pieces))}
		for index := range m.sectors.starts {
			m.sectors.starts[index] = index
		}
		m.sectors.history = slices.DeleteFunc(slices.Clone(m.history), func(change Change) bool { return change.Piece == Length })
	}
	return m.sectors
}

// findVariant returns the first variant of sector that agrees with variants, which has one element per piece and may end inside it.
func (t *sectorTable) findVariant(sector int, variants []int) int {
	own := variants[t.starts[sector]:min(len(variants), t.starts[sector+1])]
	if t.vectors[sector] == nil {
		return own[0]
	}
	return slices.IndexFunc(t.vectors[sector], func(vector []int) bool { return slices.Equal(vector[:len(own)], own) })
}

// convertVersion returns the variants of the sectors for those of the pieces.
func (t *sectorTable) convertVersion(variants []int) []int {
	if !t.hasJoinedPieces {
		return variants
	}
	var converted []int
	for sector := 0; t.starts[sector] < len(variants); sector++ {
		converted = append(converted, t.findVariant(sector, variants))
	}
	return converted
}

// appendVariants appends the variants that the pieces of sector below pieceCount have in its given variant.
func (t *sectorTable) appendVariants(variants []int, sector, variant, pieceCount int) []int {
	if t.vectors[sector] == nil {
		return append(variants, variant)
	}
	return append(variants, t.vectors[sector][variant][:min(pieceCount, t.starts[sector+1])-t.starts[sector]]...)
}

// convertFactor returns factor, which is one of sectors, for the first pieceCount pieces.
func (t *sectorTable) convertFactor(factor Factor, pieceCount int) (converted Factor) {
	if !t.hasJoinedPieces {
		return factor
	}
	for _, sector := range factor.Pieces {
		for piece := t.starts[sector]; piece < min(pieceCount, t.starts[sector+1]); piece++ {
			converted.Pieces = append(converted.Pieces, piece)
		}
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
