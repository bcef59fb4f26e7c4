package collision

import (
	"cmp"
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

// collisionSearch partitions the sectors into components. A mixture is taken to collide with the preimage
// only if the differences cancel within each component. Its pieces, variants and versions are those of sectorTable.
type collisionSearch struct {
	*Mixtures
	// preimage is cut as Mixtures.pieces are. ownVariants has its variant of each sector, or unknownVariant.
	preimage    Content
	ownVariants []int
	// differences[i][v] is the term of variant v of sector i, minus that of the preimage.
	differences  [][]uint32
	variantCount int
	// parents is a union-find forest over the sectors.
	parents []int
	// collisions lists the sectors of each cancelling set that was found.
	collisions   [][]int
	hasCollision bool
	// comparedVersions are the versions whose runs were tested, and runVersions the results of findHistoryRuns.
	comparedVersions [][]int
	runVersions      []runVersion
	// isRankDeficient means that there are collisions which the search has not identified.
	isRankDeficient bool
}

func (m *Mixtures) findCollisions(preimage Content) *collisionSearch {
	s := &collisionSearch{Mixtures: m, preimage: preimage}
	s.computeDifferences()
	s.findSmallSets()
	s.findNeighboringSets()
	positions := make(map[uint32]int, len(s.differences))
	for _, variants := range m.listComparedVersions(len(preimage)) {
		variants = m.sectors.convertVersion(variants[:min(len(variants), len(preimage))])
		s.comparedVersions = append(s.comparedVersions, variants)
		s.findRuns(variants, positions)
	}
	s.findHistoryRuns()
	s.testRank()
	return s
}

func (s *collisionSearch) computeDifferences() {
	table, pieceCount := s.getSectors(), len(s.preimage)
	own, references := make([]int, pieceCount), make([]uint32, pieceCount)
	for index, piece := range s.preimage {
		if own[index] = slices.Index(s.pieces[index], piece); own[index] >= 0 {
			references[index] = s.terms[index][own[index]]
		} else {
			references[index] = s.computeTerm(index, piece)
		}
	}
	s.ownVariants = table.convertVersion(own)
	s.differences, s.parents = make([][]uint32, len(s.ownVariants)), make([]int, len(s.ownVariants))
	var storage []uint32
	var variants []int
	for sector := range s.differences {
		pieces, start := table.listPieces(sector, pieceCount), len(storage)
		for variant := range cmp.Or(len(table.sectors[sector].Variants), len(s.pieces[pieces[0]])) {
			variants = table.appendVariants(variants[:0], sector, variant, pieceCount)
			var difference uint32
			for index, pieceVariant := range variants {
				difference ^= s.terms[pieces[index]][pieceVariant] ^ references[pieces[index]]
			}
			storage = append(storage, difference)
			s.hasCollision = s.hasCollision || difference == 0 && !agreesOnPieces(variants, pieces, own)
		}
		s.differences[sector], s.parents[sector] = storage[start:len(storage):len(storage)], sector
	}
	s.variantCount = len(storage)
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
	for index, variant := range variants {
		if variant == unknownVariant {
			continue
		}
		if difference := s.differences[index][variant]; difference != 0 {
			differing, parity = append(differing, index), parity^difference
			if start, isKnown := positions[parity]; isKnown {
				runs = append(runs, [2]int{start, len(differing)})
			}
			positions[parity] = len(differing)
		}
	}
	for index, run := range runs {
		// There are too many long runs for one alone to be evidence, unless it lies at a margin or next to another, or is a record.
		isShort := run[1]-run[0] <= distanceLimit || len(differing) <= 2*distanceLimit
		isAtMargin := run[0] <= marginLength || run[1] >= len(differing)-marginLength
		hasNeighbor := index > 0 && run[0]-runs[index-1][1] <= marginLength || index+1 < len(runs) &&
			runs[index+1][0]-run[1] <= marginLength
		if isShort || isAtMargin || hasNeighbor || s.isRecord(newRunVersion(differing[run[0]:run[1]], variants), differing[run[0]-1]+1) ||
			s.hasRareBoundary(newRunVersion(differing, variants), run) || s.hasRepeatedMask(differing, runs, index) {
			s.addCollision(differing[run[0]:run[1]]...)
		}
	}
}

// newRunVersion returns the run of sectors in the version with the given variants.
func newRunVersion(sectors, variants []int) runVersion {
	run := runVersion{sectors: sectors}
	for _, sector := range sectors {
		run.variants = append(run.variants, variants[sector])
	}
	return run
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
	options := make([][]uint32, len(component))
	for index, piece := range component {
		options[index] = s.differences[piece]
	}
	if s.countChoiceBits(component) <= exactBits || len(component) <= 4 || s.isRankDeficient {
		return solveParity(options, 0)
	}
	// Without a collision of all pieces, inner has them all.
	inner := s.listInnerPieces(component)
	if s.countChoiceBits(inner) > exactRank {
		return solveParity(options, 0)
	}
	// The component is one long record. Its whole versions collide, with any change of inner that cancels. Torn ones would by chance.
	isComplete = true
	addAssignment := func(version []int) {
		var parity uint32
		var innerOptions [][]uint32
		for index, variant := range version {
			switch {
			case slices.Contains(inner, component[index]):
				innerOptions = append(innerOptions, options[index])
			case variant == unknownVariant:
				return
			default:
				parity ^= options[index][variant]
			}
		}
		solutions, isSolved := solveParity(innerOptions, parity)
		isComplete = isComplete && isSolved
		for _, solution := range solutions {
			assignment := slices.Clone(version)
			for index, piece := range inner {
				assignment[slices.Index(component, piece)] = solution[index]
			}
			if !slices.ContainsFunc(assignments, func(other []int) bool { return slices.Equal(other, assignment) }) {
				assignments = append(assignments, assignment)
			}
		}
	}
	for _, variants := range append([][]int{s.ownVariants}, s.comparedVersions...) {
		if component[len(component)-1] < len(variants) {
			addAssignment(newRunVersion(component, variants).variants)
		}
	}
	for _, run := range s.runVersions {
		if slices.Equal(run.sectors, component) {
			addAssignment(run.variants)
		}
	}
	return assignments, isComplete
}

// listInnerPieces returns the pieces of those collisions in component that have only some of its pieces, in ascending order.
func (s *collisionSearch) listInnerPieces(component []int) (inner []int) {
	for _, pieces := range s.collisions {
		if len(pieces) < len(component) && s.findRoot(pieces[0]) == s.findRoot(component[0]) {
			inner = append(inner, pieces...)
		}
	}
	slices.Sort(inner)
	return slices.Compact(inner)
}

// countChoiceBits returns the number of bits that select a variant of each of pieces.
func (s *collisionSearch) countChoiceBits(pieces []int) (count int) {
	for _, piece := range pieces {
		count += bits.Len(uint(len(s.differences[piece]) - 1))
	}
	return count
}
