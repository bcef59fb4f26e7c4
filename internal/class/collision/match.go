package collision

import (
	"slices"

	"lakemoor.example/crashcut/sdk/checksum"
)

// Product is a set of mixtures: those of PieceCount pieces that satisfy every factor.
type Product struct {
	PieceCount int
	Factors    []Factor
	// MayBeChance means that these mixtures may match by chance. If a crash can leave one, the caller must enumerate.
	MayBeChance bool
}

// Factor holds if, for some element of Assignments, piece Pieces[i] has the variant at index i of that element.
type Factor struct {
	Pieces      []int
	Assignments [][]int
}

// MatchExactly returns all mixtures with the checksum sum, chance collisions included. isDecided is false
// if there are too many, and for SHA-256.
func (m *Mixtures) MatchExactly(sum checksum.Sum) (products []Product, isDecided bool) {
	if m.algorithm == checksum.SHA256 {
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
			products = append(products, Product{PieceCount: pieceCount, Factors: []Factor{{indexes[:pieceCount], solutions}}})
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
	if m.algorithm == checksum.SHA256 {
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
		product.Factors = append(product.Factors, m.sectors.convertFactor(Factor{component, assignments}, len(aligned)))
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

// MayCollide reports whether different mixtures of m and other may collide structurally, at any lengths. If not,
// equal checksums mean equal contents under the assumption.
func (m *Mixtures) MayCollide(other *Mixtures) bool {
	if m.algorithm == checksum.SHA256 {
		return false
	}
	for _, source := range []*Mixtures{m, other} {
		for _, variants := range source.baseVersions {
			for _, target := range []*Mixtures{m, other} {
				if target.hasCollisionWith(source, variants) {
					return true
				}
			}
		}
	}
	return m.hasCollidingPaths(other) || other.hasCollidingPaths(m) || m.hasCollidingVersions(other) || m.hasCollidingShortMixtures(other)
}

// hasCollidingPaths reports whether a path of the registerGraph of m, after a junction, has the CRC of a path or a version of other.
func (m *Mixtures) hasCollidingPaths(other *Mixtures) bool {
	for sum := range m.getGraph().switchedNodes {
		if m.getGraph().hasJunction && (other.versions[sum] != nil || other.getGraph().switchedNodes[sum] != nil) {
			return true
		}
	}
	return m.getGraph().isIncomplete
}

// hasCollisionWith reports whether a mixture collides with the longest prefix of a version of source that is as long as one.
func (m *Mixtures) hasCollisionWith(source *Mixtures, variants []int) bool {
	for _, pieceCount := range slices.Backward(source.listPieceCounts(len(variants))) {
		if m.HasLength(source.ends[pieceCount]) {
			return m.findCollisions(m.alignContent(source.getContent(variants[:pieceCount]))).hasCollision
		}
	}
	return false
}

// hasCollidingVersions reports whether more versions of m and other differ but have equal CRCs than chance explains.
func (m *Mixtures) hasCollidingVersions(other *Mixtures) bool {
	collisionCount := 0
	for sum := range m.versions {
		if other.versions[sum] == nil {
			continue
		}
		contents := append(m.FindVersions(sum), other.FindVersions(sum)...)
		index := slices.IndexFunc(contents, func(content Content) bool { return !content.isEqual(contents[0]) })
		if index < 0 {
			continue
		}
		if IsResidue(m.algorithm, sum) || slices.Contains(m.principalSums, sum) || slices.Contains(other.principalSums, sum) ||
			len(m.pieceCounts) > 1 && contents[index].GetLength() == contents[0].GetLength() {
			return true
		}
		collisionCount++
	}
	// The probability of this many chance collisions is at most expectedCount^collisionCount / collisionCount!.
	expectedCount, probability := float64(len(m.versions))*float64(len(other.versions))/(1<<32), 1.0
	for count := range collisionCount {
		probability *= expectedCount / float64(count+1)
	}
	return probability < 1.0/shortMixtureLimit
}

// shortMixtureLimit bounds the mixtures that visitShortMixtures visits.
const shortMixtureLimit = 1 << 10

// visitShortMixtures calls visit for each mixture of the first few lengths.
func (m *Mixtures) visitShortMixtures(visit func(sum checksum.Sum, getContent func() Content)) {
	parities, pieceCount, remainingCount := []uint32{0}, 0, shortMixtureLimit
	for _, targetCount := range m.pieceCounts {
		for ; pieceCount < targetCount; pieceCount++ {
			if len(parities)*len(m.terms[pieceCount]) > remainingCount {
				return
			}
			var extended []uint32
			for _, term := range m.terms[pieceCount] {
				for _, parity := range parities {
					extended = append(extended, parity^term)
				}
			}
			parities = extended
		}
		remainingCount -= len(parities)
		for ordinal, parity := range parities {
			visit(m.convertToSum(parity, targetCount), func() (content Content) {
				rest := ordinal
				for _, variants := range m.pieces[:targetCount] {
					content, rest = append(content, variants[rest%len(variants)]), rest/len(variants)
				}
				return content
			})
		}
	}
}

func (m *Mixtures) hasCollidingShortMixtures(other *Mixtures) (hasCollision bool) {
	contents := map[checksum.Sum]func() Content{}
	for _, source := range []*Mixtures{m, other} {
		source.visitShortMixtures(func(sum checksum.Sum, getContent func() Content) {
			hasCollision = hasCollision || contents[sum] != nil && !contents[sum]().isEqual(getContent())
			contents[sum] = getContent
		})
	}
	return hasCollision
}
