package collision

import (
	"math/bits"
	"slices"
)

// A CRC is linear, so a mixture collides with a preimage exactly if the differences of its pieces add up
// to 0. Among 2^32 sets of differences one cancels by chance. The search therefore tests only a few families
// of about 1,000 sets per piece, in which a cancellation is evidence of structure. What it finds is real either way.

const (
	// exactBits is the logarithm of the number of assignments up to which a component is solved exactly.
	exactBits = 22
	// tripleLimit and quadrupleLimit are the numbers of distinct differences up to which all sets of three
	// and of four are tested.
	tripleLimit, quadrupleLimit = 96, 32
	// distanceLimit bounds the distance between the pieces of a pair, and the length of a short run.
	distanceLimit = 1024
	// evidenceBits is the negative logarithm of the probability below which a rank deficit is not put down to chance.
	evidenceBits = 19
	// marginLength is the number of differing pieces before or after a long run that may be a header or a trailer.
	marginLength = 8
	// windowLength is the number of consecutive differences of which all sets are tested.
	windowLength = 12
)

// collisionSearch partitions the pieces into components. A mixture is taken to collide with the preimage
// only if the differences cancel within each component.
type collisionSearch struct {
	*Mixtures
	preimage Content
	// differences[i][v] is the term of variant v of piece i, minus that of the preimage.
	differences  [][]uint32
	variantCount int
	// parents is a union-find forest over the pieces.
	parents []int
	// collisions lists the pieces of each cancelling set that was found.
	collisions   [][]int
	hasCollision bool
	// comparedVersions are the versions whose runs were tested.
	comparedVersions [][]int
	// isRankDeficient means that there are collisions which the search has not identified.
	isRankDeficient bool
}

func (m *Mixtures) findCollisions(preimage Content) *collisionSearch {
	s := &collisionSearch{
		Mixtures: m, preimage: preimage, differences: make([][]uint32, len(preimage)), parents: make([]int, len(preimage)),
	}
	for _, terms := range m.terms[:len(preimage)] {
		s.variantCount += len(terms)
	}
	storage := make([]uint32, s.variantCount)
	for index, piece := range preimage {
		s.differences[index], storage = storage[:0], storage[len(m.terms[index]):]
		s.parents[index] = index
		var reference uint32
		ownVariant := slices.Index(m.pieces[index], piece)
		if ownVariant >= 0 {
			reference = m.terms[index][ownVariant]
		} else {
			reference = m.computeTerm(index, piece)
		}
		for variant, term := range m.terms[index] {
			s.differences[index] = append(s.differences[index], term^reference)
			s.hasCollision = s.hasCollision || term == reference && variant != ownVariant
		}
	}
	s.findSmallSets()
	s.findNeighboringSets()
	s.comparedVersions = m.listComparedVersions(len(preimage))
	positions := make(map[uint32]int, len(preimage))
	for _, variants := range s.comparedVersions {
		s.findRuns(variants, positions)
	}
	s.testRank()
	return s
}

// listComparedVersions returns the base versions, and all others if the history of pieceCount pieces is short.
func (m *Mixtures) listComparedVersions(pieceCount int) [][]int {
	versions := slices.Clip(m.baseVersions)
	if len(m.history)*pieceCount <= 4*distanceLimit {
		for _, variants := range m.iterateHistory() {
			versions = append(versions, slices.Clone(variants))
		}
	}
	return versions
}

func (s *collisionSearch) findRoot(piece int) int {
	for s.parents[piece] != piece {
		s.parents[piece] = s.parents[s.parents[piece]]
		piece = s.parents[piece]
	}
	return piece
}

func (s *collisionSearch) addCollision(pieces ...int) {
	if slices.Min(pieces) == slices.Max(pieces) {
		return // One piece is a component anyway, and has only one variant at a time.
	}
	s.collisions, s.hasCollision = append(s.collisions, pieces), true
	for _, piece := range pieces {
		s.parents[s.findRoot(piece)] = s.findRoot(pieces[0])
	}
}

// findSmallSets finds two to four differences that cancel, wherever their pieces lie.
func (s *collisionSearch) findSmallSets() {
	var distinct []uint32
	pieces := make(map[uint32]int, s.variantCount)
	for index, differences := range s.differences {
		for _, difference := range differences {
			if earlier, isKnown := pieces[difference]; isKnown && index-earlier <= distanceLimit {
				s.addCollision(earlier, index)
			} else if difference != 0 {
				pieces[difference], distinct = index, append(distinct, difference)
			}
		}
	}
	if len(distinct) > tripleLimit {
		return
	}
	pairs := map[uint32][2]int{}
	for index, first := range distinct {
		for _, second := range distinct[:index] {
			if third, isKnown := pieces[first^second]; isKnown {
				s.addCollision(pieces[first], pieces[second], third)
			} else if pair, isKnown := pairs[first^second]; isKnown {
				s.addCollision(pieces[first], pieces[second], pair[0], pair[1])
			} else if len(distinct) <= quadrupleLimit {
				pairs[first^second] = [2]int{pieces[first], pieces[second]}
			}
		}
	}
}

// findNeighboringSets finds every set that cancels among windowLength consecutive differences.
func (s *collisionSearch) findNeighboringSets() {
	// pieces has the piece of each difference. span[i] is a sum of those from starts[i] on, which is as late as possible.
	var pieces []int
	var span basis
	var starts [len(span)]int
	for piece, differences := range s.differences {
		for _, vector := range differences {
			if vector == 0 {
				continue
			}
			start := len(pieces)
			pieces = append(pieces, piece)
			for vector != 0 && span[bits.Len32(vector)-1] != 0 {
				bit := bits.Len32(vector) - 1
				if starts[bit] < start {
					span[bit], starts[bit], vector, start = vector, start, span[bit], starts[bit]
				}
				vector ^= span[bit]
			}
			if vector != 0 {
				span[bits.Len32(vector)-1], starts[bits.Len32(vector)-1] = vector, start
			} else if len(pieces)-start <= windowLength {
				s.addCollision(slices.Compact(slices.Clone(pieces[start:]))...)
			}
		}
	}
}

// findRuns finds consecutive pieces in which a version can replace the preimage. positions is storage.
func (s *collisionSearch) findRuns(variants []int, positions map[uint32]int) {
	var differing []int
	var runs [][2]int
	var parity uint32
	clear(positions)
	positions[0] = 0
	for index, variant := range variants[:min(len(variants), len(s.preimage))] {
		if difference := s.differences[index][variant]; difference != 0 {
			differing, parity = append(differing, index), parity^difference
			if start, isKnown := positions[parity]; isKnown {
				runs = append(runs, [2]int{start, len(differing)})
			}
			positions[parity] = len(differing)
		}
	}
	for index, run := range runs {
		// There are too many long runs for one alone to be evidence, unless it lies at a margin or next to another.
		isShort := run[1]-run[0] <= distanceLimit
		isAtMargin := run[0] <= marginLength || run[1] >= len(differing)-marginLength
		hasNeighbor := index > 0 && run[0]-runs[index-1][1] <= marginLength || index+1 < len(runs) &&
			runs[index+1][0]-run[1] <= marginLength
		if isShort || isAtMargin || hasNeighbor {
			s.addCollision(differing[run[0]:run[1]]...)
		}
	}
}

// testRank joins all components if their differences are linearly dependent, unless chance explains that.
func (s *collisionSearch) testRank() {
	var whole basis
	rankSum := 0
	for _, component := range s.listComponents() {
		span := s.getSpan(component)
		rankSum += span.getRank()
		whole.addVectors(span[:])
	}
	rank := whole.getRank()
	// Random vectors have this rank with a probability of about 2 to the minus this product.
	if (rankSum-rank)*(len(whole)-rank) >= evidenceBits {
		s.isRankDeficient, s.hasCollision = true, true
		clear(s.parents)
	}
}

func (s *collisionSearch) getSpan(component []int) (span basis) {
	for _, piece := range component {
		span.addVectors(s.differences[piece])
	}
	return span
}

func (s *collisionSearch) listComponents() (components [][]int) {
	ordinals := make([]int, len(s.parents))
	for piece := range s.parents {
		root := s.findRoot(piece)
		if ordinals[root] == 0 {
			components = append(components, nil)
			ordinals[root] = len(components)
		}
		components[ordinals[root]-1] = append(components[ordinals[root]-1], piece)
	}
	return components
}

// solveComponent returns the assignments under which the differences of component cancel.
func (s *collisionSearch) solveComponent(component []int) (assignments [][]int, isComplete bool) {
	options, choiceBits := make([][]uint32, len(component)), 0
	for index, piece := range component {
		options[index] = s.differences[piece]
		choiceBits += bits.Len(uint(len(options[index]) - 1))
	}
	isProperSubset := func(pieces []int) bool {
		return len(pieces) < len(component) && s.findRoot(pieces[0]) == s.findRoot(component[0])
	}
	if choiceBits <= exactBits || len(component) <= 4 || s.isRankDeficient || slices.ContainsFunc(s.collisions, isProperSubset) {
		return solveParity(options, 0)
	}
	// The component is one long record. Its whole versions collide, and torn ones would by chance.
	own := make([]int, len(s.preimage))
	for _, piece := range component {
		own[piece] = slices.Index(s.pieces[piece], s.preimage[piece])
	}
	for _, variants := range append([][]int{own}, s.comparedVersions...) {
		var assignment []int
		var parity uint32
		for _, piece := range component {
			if piece < len(variants) && variants[piece] >= 0 {
				assignment, parity = append(assignment, variants[piece]), parity^s.differences[piece][variants[piece]]
			}
		}
		isKnown := slices.ContainsFunc(assignments, func(other []int) bool { return slices.Equal(other, assignment) })
		if len(assignment) == len(component) && parity == 0 && !isKnown {
			assignments = append(assignments, assignment)
		}
	}
	return assignments, true
}
