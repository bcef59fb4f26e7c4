package checksum

import "slices"

// Product is a set of mixtures: those of PieceCount pieces that satisfy every factor.
type Product struct {
	PieceCount int
	Factors    []Factor
}

// Factor holds if, for some element of Assignments, piece Pieces[i] has the variant at index i of that element.
type Factor struct {
	Pieces      []int
	Assignments [][]int
}

// MatchExactly returns all mixtures with the checksum sum, chance collisions included. isDecided is false
// if there are too many, and for SHA-256.
func (m *Mixtures) MatchExactly(sum Sum) (products []Product, isDecided bool) {
	if m.algorithm == SHA256 {
		return nil, false
	}
	indexes := make([]int, len(m.pieces))
	for index := range indexes {
		indexes[index] = index
	}
	for _, pieceCount := range slices.Backward(m.pieceCounts) {
		solutions, isComplete := solveParity(m.terms[:pieceCount], m.convertToParity(sum, pieceCount))
		if !isComplete {
			return nil, false
		}
		if len(solutions) > 0 {
			products = append(products, Product{pieceCount, []Factor{{indexes[:pieceCount], solutions}}})
		}
	}
	return products, true
}

// MatchPreimage returns the mixtures that equal preimage or collide with it structurally. Each has its
// checksum. isDecided is false if the collisions are too entangled, and the caller must enumerate.
func (m *Mixtures) MatchPreimage(preimage Content) (products []Product, isDecided bool) {
	aligned := m.alignContent(preimage)
	if aligned == nil {
		return nil, true
	}
	product := Product{PieceCount: len(aligned)}
	if m.algorithm == SHA256 {
		for index, piece := range aligned {
			variant := slices.Index(m.pieces[index], piece)
			if variant < 0 {
				return nil, true
			}
			product.Factors = append(product.Factors, Factor{[]int{index}, [][]int{{variant}}})
		}
		return []Product{product}, true
	}
	search := m.findCollisions(aligned)
	for _, component := range search.listComponents() {
		assignments, isComplete := search.solveComponent(component)
		if !isComplete || len(assignments) == 0 {
			return nil, isComplete
		}
		product.Factors = append(product.Factors, Factor{component, assignments})
	}
	return []Product{product}, true
}

// alignContent cuts content at the boundaries of the pieces. It returns nil if no mixture has its length.
func (m *Mixtures) alignContent(content Content) Content {
	if !m.HasLength(content.GetLength()) {
		return nil
	}
	aligned, rest := Content{}, ""
	for _, piece := range content {
		rest += piece
		for len(aligned) < len(m.pieces) && len(rest) >= len(m.pieces[len(aligned)][0]) {
			length := len(m.pieces[len(aligned)][0])
			aligned, rest = append(aligned, rest[:length]), rest[length:]
		}
	}
	return aligned
}

// MayCollide reports whether different mixtures of m and other may collide structurally. If not, equal
// checksums mean equal contents under the assumption.
func (m *Mixtures) MayCollide(other *Mixtures) bool {
	if m.algorithm == SHA256 {
		return false
	}
	for _, source := range []*Mixtures{m, other} {
		for _, variants := range source.principalVersions {
			content := source.getContent(variants)
			sum := m.algorithm.ComputeSum(content...)
			for _, target := range []*Mixtures{m, other} {
				if slices.ContainsFunc(target.FindVersions(sum), func(version Content) bool { return !version.isEqual(content) }) {
					return true
				}
				if aligned := target.alignContent(content); aligned != nil && target.findCollisions(aligned).hasCollision {
					return true
				}
			}
		}
	}
	return false
}
