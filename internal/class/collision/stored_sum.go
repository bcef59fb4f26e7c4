package collision

import (
	"slices"
	"sort"
	"strings"

	"lakemoor.example/crashcut/sdk/checksum"
)

const (
	// exactRank is the rank of the differences up to which the mixtures of one length are solved exactly. Beyond it,
	// too many of the solutions would be chance collisions.
	exactRank = 14
	// anchorPieceLimit bounds the total number of pieces of the anchors of one checksum.
	anchorPieceLimit = 1 << 22
	// replacementLimit bounds the pieces that addSingleReplacements tests. Each variant may match by chance.
	replacementLimit = 1 << 16
	// clearedCRC is the CRC of data that clears the register, which zeros then do not change.
	clearedCRC checksum.Sum = "\xff\xff\xff\xff"
)

// ContainsResidue reports whether IsResidue holds for one of sums.
func ContainsResidue(a checksum.Algorithm, sums []checksum.Sum) bool {
	return slices.ContainsFunc(sums, func(sum checksum.Sum) bool { return IsResidue(a, sum) })
}

// IsResidue reports whether sum is the CRC of all data that ends with its own CRC, in little-endian order, inverted or not.
func IsResidue(a checksum.Algorithm, sum checksum.Sum) bool {
	return a != checksum.SHA256 && (sum == clearedCRC || sum == getRing(a).residue)
}

// MatchStoredSum returns the mixtures with the checksum sum, whose only known preimages are the versions of m, which has one length.
// isDecided is false if the caller must enumerate.
func (m *Mixtures) MatchStoredSum(sum checksum.Sum, occursAtTear TearTest) (products []Product, isDecided bool) {
	registry := NewRegistry(m.algorithm)
	registry.AddVersions(sum, m)
	if m.algorithm == checksum.SHA256 {
		occursAtTear = nil
	}
	if len(registry.ListPreimages(sum)) == 0 && !registry.IsCrashDamage(sum, m, ListEncoders(m.algorithm), occursAtTear) {
		return m.MatchUnknownSum(sum, registry)
	}
	return m.MatchKnownSum(sum, registry, occursAtTear)
}

// MatchKnownSum returns the mixtures with the checksum sum, of any length, apart from chance collisions. The result is
// complete only if sum has a preimage in registry, or is crash damage. isDecided is false if the caller must enumerate.
func (m *Mixtures) MatchKnownSum(sum checksum.Sum, registry *Registry, occursAtTear TearTest) (products []Product, isDecided bool) {
	s := m.findAnchors(sum, registry)
	if IsResidue(m.algorithm, sum) {
		s.addTrailers(registry, occursAtTear)
	}
	if m.algorithm != checksum.SHA256 && len(s.products) > 0 && len(m.pieceCounts) > 1 {
		s.extendAnchors()
	}
	if s.isIncomplete {
		return s.solveAllLengths(registry)
	}
	return s.products, true
}

// MatchUnknownSum returns all mixtures with the checksum sum, which needs no known preimage. isDecided is false if there are too many.
func (m *Mixtures) MatchUnknownSum(sum checksum.Sum, registry *Registry) (products []Product, isDecided bool) {
	return m.findAnchors(sum, registry).solveAllLengths(registry)
}

func (m *Mixtures) findAnchors(sum checksum.Sum, registry *Registry) *anchorSearch {
	s := &anchorSearch{Mixtures: m, sum: sum, productsByCount: map[int][]Product{}, anchorsByCount: map[int][]Content{}, exactCount: -1}
	if m.algorithm != checksum.SHA256 {
		s.solveShortLengths()
		for _, variants := range m.findVariants(sum) {
			s.addAnchor(m.getContent(variants))
		}
	}
	for _, preimage := range registry.ListPreimages(sum) {
		s.addPreimage(preimage)
	}
	if m.algorithm != checksum.SHA256 && s.exactCount < len(m.pieces) {
		s.addGraphPaths()
		s.addSingleReplacements()
		for _, preimage := range registry.ListPreimages(sum) {
			s.addShiftedSuffixes(preimage)
		}
	}
	return s
}

// solveAllLengths is MatchExactly, and sets MayBeChance for the mixtures that only the solver finds. The only solution of a length
// is a preimage instead, if a writer has computed the checksum from data of that length.
func (s *anchorSearch) solveAllLengths(registry *Registry) (products []Product, isDecided bool) {
	solved, isDecided := s.MatchExactly(s.sum)
	for _, product := range solved {
		solutions, assignments := product.Factors[0], map[bool][][]int{}
		for _, variants := range solutions.Assignments {
			content := s.getContent(variants)
			mayBeChance := !s.hasMatch(content) && (len(solutions.Assignments) > 1 || !registry.hasComputedSum(s.sum, content))
			assignments[mayBeChance] = append(assignments[mayBeChance], variants)
		}
		for _, mayBeChance := range []bool{false, true} {
			if assignments[mayBeChance] != nil {
				products = append(products, Product{product.PieceCount, []Factor{{solutions.Pieces, assignments[mayBeChance]}}, mayBeChance})
			}
		}
	}
	return products, isDecided
}

// addGraphPaths adds the paths of the registerGraph that have the checksum.
func (s *anchorSearch) addGraphPaths() {
	graph := s.getGraph()
	s.isIncomplete = s.isIncomplete || graph.isIncomplete
	for _, node := range graph.switchedNodes[s.sum] {
		if s.isIncomplete {
			return
		}
		product, isComplete := graph.listPaths(node)
		if s.isIncomplete = !isComplete; isComplete {
			s.addAnchor(s.getContent(product.selectMixture()))
			if slices.ContainsFunc(product.Factors, func(factor Factor) bool { return len(factor.Assignments) > 1 }) {
				s.addProducts(product)
			}
		}
	}
}

// addSingleReplacements adds the mixtures that differ from a version in one piece, if the data holds its own CRCs. The loss of a
// record that ends with its CRC changes the register by a constant, which another record can also add.
func (s *anchorSearch) addSingleReplacements() {
	if !s.getGraph().hasJunction || len(s.graph.followed)*len(s.pieceCounts)*len(s.pieces) > replacementLimit {
		return
	}
	for _, variants := range s.graph.followed {
		parities := s.listParities(variants)
		for _, pieceCount := range s.listPieceCounts(len(variants)) {
			difference := parities[pieceCount] ^ s.convertToParity(s.sum, pieceCount)
			for piece := 0; piece < pieceCount && difference != 0; piece++ {
				if variant := slices.Index(s.terms[piece], s.terms[piece][variants[piece]]^difference); variant >= 0 {
					s.addAnchor(s.getContent(slices.Concat(variants[:piece], []int{variant}, variants[piece+1:pieceCount])))
				}
			}
		}
	}
}

// hasMatch reports whether products has aligned, which is cut at the boundaries of the pieces.
func (s *anchorSearch) hasMatch(aligned Content) bool {
	return slices.ContainsFunc(s.productsByCount[len(aligned)], func(product Product) bool { return s.isInProduct(aligned, product) })
}

// anchorSearch collects anchors, which are contents with one checksum, and the mixtures that collide with each.
type anchorSearch struct {
	*Mixtures
	sum             checksum.Sum
	products        []Product
	productsByCount map[int][]Product
	anchorsByCount  map[int][]Content
	// exactCount is the number of pieces up to which products is exact, and pieceTotal the sum over all anchors.
	exactCount, pieceTotal int
	isIncomplete           bool
}

func (s *anchorSearch) addProducts(products ...Product) {
	for _, product := range products {
		s.products = append(s.products, product)
		s.productsByCount[product.PieceCount] = append(s.productsByCount[product.PieceCount], product)
	}
}

// solveShortLengths decides exactly the lengths that have few distinct CRCs.
func (s *anchorSearch) solveShortLengths() {
	var span basis
	var offset uint32
	var indexes []int
	for _, pieceCount := range s.pieceCounts {
		for len(indexes) < pieceCount {
			terms := s.terms[len(indexes)]
			for _, term := range terms[1:] {
				span.addVectors([]uint32{term ^ terms[0]})
			}
			if span.getRank() > exactRank {
				return
			}
			offset, indexes = offset^terms[0], append(indexes, len(indexes))
		}
		if target := s.convertToParity(s.sum, pieceCount); span.reduceVector(target^offset) == 0 {
			solutions, isComplete := solveParity(s.terms[:pieceCount], target)
			if !isComplete {
				return
			}
			if len(solutions) > 0 {
				s.addProducts(Product{PieceCount: pieceCount, Factors: []Factor{{indexes, solutions}}})
			}
		}
		s.exactCount = pieceCount
	}
}

// addAnchor adds the mixtures that equal or collide with aligned, which is cut at the boundaries of the pieces.
func (s *anchorSearch) addAnchor(aligned Content) {
	s.pieceTotal += len(aligned)
	s.isIncomplete = s.isIncomplete || s.pieceTotal > anchorPieceLimit
	if s.isIncomplete || len(aligned) <= s.exactCount {
		return
	}
	s.anchorsByCount[len(aligned)] = append(s.anchorsByCount[len(aligned)], aligned)
	if s.hasMatch(aligned) {
		return
	}
	products, isDecided := s.MatchPreimage(aligned)
	s.isIncomplete = !isDecided
	s.addProducts(products...)
}

func (m *Mixtures) isInProduct(aligned Content, product Product) bool {
	return !slices.ContainsFunc(product.Factors, func(factor Factor) bool {
		return !slices.ContainsFunc(factor.Assignments, func(assignment []int) bool {
			return slices.EqualFunc(factor.Pieces, assignment, func(piece, variant int) bool {
				return m.pieces[piece][variant] == aligned[piece]
			})
		})
	})
}

func (s *anchorSearch) addPreimage(preimage Content) {
	length := preimage.GetLength()
	index := sort.Search(len(s.pieceCounts), func(index int) bool { return s.ends[s.pieceCounts[index]] >= length })
	if s.sum == clearedCRC && index < len(s.pieceCounts) {
		preimage = append(slices.Clip(preimage), strings.Repeat("\x00", s.ends[s.pieceCounts[index]]-length))
	}
	if aligned := s.alignContent(preimage); aligned != nil {
		s.addAnchor(aligned)
	}
}

// addShiftedSuffixes adds the mixtures of other lengths that end as preimage does, after a prefix of a base version that leaves the
// same register. The registerGraph lacks such a register if it recurs only inside pieces.
func (s *anchorSearch) addShiftedSuffixes(preimage Content) {
	length := preimage.GetLength()
	if len(s.baseVersions)*len(s.baseVersions)*len(s.pieceCounts)*len(s.pieces) > anchorPieceLimit {
		return // So many mixtures would match by chance.
	}
	for _, ending := range s.baseVersions {
		for _, pieceCount := range s.listPieceCounts(len(ending)) {
			if pieceCount > s.exactCount && s.ends[pieceCount] != length {
				s.addSharedSuffix(preimage, ending[:pieceCount])
			}
		}
	}
}

// addSharedSuffix is addShiftedSuffixes for the mixtures that end as ending does.
func (s *anchorSearch) addSharedSuffix(preimage Content, ending []int) {
	sharedLength := preimage.countSharedSuffix(len(ending), func(piece int) string { return s.pieces[piece][ending[piece]] })
	first := sort.SearchInts(s.ends, s.ends[len(ending)]-sharedLength)
	if first == len(ending) {
		return
	}
	endingParities := s.listParities(ending)
	difference := endingParities[len(ending)] ^ s.convertToParity(s.sum, len(ending))
	for _, variants := range s.baseVersions {
		for piece, parity := range s.listParities(variants[:min(len(variants), len(ending))]) {
			if piece >= first && parity^endingParities[piece] == difference {
				s.addAnchor(s.getContent(slices.Concat(variants[:piece], ending[piece:])))
				break
			}
		}
	}
}

// addTrailers handles a residue. Comparing with it means comparing the CRC of all but the last four bytes with those bytes,
// and so each of their values is a stored checksum that needs a preimage.
func (s *anchorSearch) addTrailers(registry *Registry, occursAtTear TearTest) {
	// Each anchor ends with the CRC of its other bytes, which registry may lack.
	intact := NewRegistry(s.algorithm)
	for _, pieceCount := range s.pieceCounts {
		for _, anchor := range s.anchorsByCount[pieceCount] {
			intact.sums = append(intact.sums, decodeTrailer(s.sum, getTrailer(anchor)))
		}
	}
	for _, pieceCount := range s.pieceCounts {
		if pieceCount <= s.exactCount || s.ends[pieceCount] < crcLength {
			continue
		}
		for _, trailer := range s.listSuffixes(pieceCount, crcLength) {
			inner := decodeTrailer(s.sum, trailer)
			bodies := registry.ListPreimages(inner)
			for _, body := range bodies {
				s.addPreimage(append(slices.Clip(body), trailer))
			}
			s.isIncomplete = s.isIncomplete || len(bodies) == 0 && !s.hasMatchWithTrailer(pieceCount, trailer) &&
				!s.isDamagedTrailer(pieceCount, inner, registry, occursAtTear) && !s.isDamagedTrailer(pieceCount, inner, intact, occursAtTear)
		}
	}
}

// getTrailer returns the last four bytes of anchor, whose CRC is a residue.
func getTrailer(anchor Content) string {
	ending := strings.Join(anchor[max(0, len(anchor)-crcLength):], "")
	return ending[len(ending)-crcLength:]
}

// decodeTrailer returns the CRC of the data that has the CRC residue when trailer follows it.
func decodeTrailer(residue checksum.Sum, trailer string) checksum.Sum {
	stored := checksum.Sum(reverseBytes(checksum.Sum(trailer)))
	if residue == clearedCRC {
		return invertCRC(stored)
	}
	return stored
}

// isDamagedTrailer is IsCrashDamage for stored, the CRC in the last bytes of the first pieceCount pieces.
func (s *anchorSearch) isDamagedTrailer(pieceCount int, stored checksum.Sum, registry *Registry, occursAtTear TearTest) bool {
	data, encoders, length := s.Mixtures, []Encoder{reverseBytes}, s.ends[pieceCount]
	if s.sum == clearedCRC {
		encoders[0] = func(sum checksum.Sum) string { return reverseBytes(invertCRC(sum)) }
	}
	containsLength := func(lengths LengthRange) bool { return lengths.Minimum <= length && length <= lengths.Maximum }
	if ranges := s.ListArtifactLengths(stored, encoders); len(ranges) > 0 && !slices.ContainsFunc(ranges, containsLength) {
		data = nil
	}
	return registry.IsCrashDamage(stored, data, encoders, occursAtTear)
}

// listSuffixes returns the values of the last length bytes of the first pieceCount pieces.
func (m *Mixtures) listSuffixes(pieceCount, length int) (suffixes []string) {
	variants, heads := m.pieces[pieceCount-1], []string{""}
	if len(variants[0]) < length {
		heads = m.listSuffixes(pieceCount-1, length-len(variants[0]))
	}
	for _, head := range heads {
		for _, variant := range variants {
			suffixes = append(suffixes, head+variant[max(0, len(variant)-length):])
		}
	}
	slices.Sort(suffixes)
	return slices.Compact(suffixes)
}

// hasMatchWithTrailer reports whether trailer ends an anchor, or if it spans pieces, whether its parts are those of two such trailers.
func (s *anchorSearch) hasMatchWithTrailer(pieceCount int, trailer string) bool {
	boundary, hasHead, hasTail := max(0, crcLength-len(s.pieces[pieceCount-1][0])), false, false
	for _, anchor := range s.anchorsByCount[pieceCount] {
		ending := getTrailer(anchor)
		hasHead = hasHead || strings.HasPrefix(ending, trailer[:boundary])
		hasTail = hasTail || strings.HasSuffix(ending, trailer[boundary:])
	}
	return hasHead && hasTail
}

// extendAnchors finds the longer anchors that continue a match with the pieces of a base version, such as a tail of zeros.
func (s *anchorSearch) extendAnchors() {
	shorter := slices.Clone(s.products)
	for _, variants := range s.baseVersions {
		// The pieces between two lengths preserve the match if the version misses the checksum by the same difference at both.
		parities, countsByDifference := s.listParities(variants), map[uint32][]int{}
		getDifference := func(pieceCount int) uint32 { return parities[pieceCount] ^ s.convertToParity(s.sum, pieceCount) }
		for _, pieceCount := range s.listPieceCounts(len(variants)) {
			if difference := getDifference(pieceCount); difference != 0 {
				countsByDifference[difference] = append(countsByDifference[difference], pieceCount)
			}
		}
		for _, product := range shorter {
			if product.PieceCount >= len(variants) {
				continue
			}
			for _, pieceCount := range countsByDifference[getDifference(product.PieceCount)] {
				if pieceCount > product.PieceCount && !s.isIncomplete {
					s.addAnchor(s.getContent(append(product.selectMixture(), variants[product.PieceCount:pieceCount]...)))
				}
			}
		}
	}
}

// selectMixture returns the variants of one mixture in p.
func (p Product) selectMixture() []int {
	variants := make([]int, p.PieceCount)
	for _, factor := range p.Factors {
		for index, piece := range factor.Pieces {
			variants[piece] = factor.Assignments[0][index]
		}
	}
	return variants
}

// HasEqualPrefixSums reports whether two prefixes of content have the same CRC, among those of the ascending lengths.
func HasEqualPrefixSums(a checksum.Algorithm, content Content, lengths []int64) bool {
	if a == checksum.SHA256 {
		return false
	}
	state, isSeen := a.NewHash(), map[checksum.Sum]bool{}
	var position int64
	for _, piece := range content {
		for ; len(lengths) > 0 && lengths[0] <= position+int64(len(piece)); lengths = lengths[1:] {
			state.Write(viewBytes(piece[:lengths[0]-position]))
			sum := checksum.Sum(state.Sum(nil))
			if isSeen[sum] {
				return true
			}
			isSeen[sum], piece, position = true, piece[lengths[0]-position:], lengths[0]
		}
		if len(lengths) == 0 {
			break
		}
		state.Write(viewBytes(piece))
		position += int64(len(piece))
	}
	return false
}

// HasLongerPrefix reports whether sum is the CRC of content followed by a non-empty prefix of following. That
// explains a checksum whose length field was torn.
func HasLongerPrefix(a checksum.Algorithm, content, following Content, sum checksum.Sum) bool {
	if a == checksum.SHA256 {
		return false
	}
	table, state, expected := getRing(a).table, ^a.ComputeSum(content...).GetCRC(), ^sum.GetCRC()
	if state == expected {
		return false
	}
	for _, piece := range following {
		for index := range len(piece) {
			if state = table[byte(state)^piece[index]] ^ state>>8; state == expected {
				return true
			}
		}
	}
	return false
}
