package checksum

import (
	"hash"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// A simple mixture is a checksummed version in which a regular set of pieces is lost or has another version. Each that is tested
// matches a CRC by chance with a probability of 2^-32, so all data of a program shares one budget, and the simplest sets come first.

const (
	// simpleTestLimit bounds the comparisons with the CRCs of simple mixtures, over all lengths of all checksummed contents.
	simpleTestLimit = 1 << 19
	// simpleByteLimit bounds the bytes that SHA-256 hashes in each of its two searches, over all checksummed contents.
	simpleByteLimit = 128 << 20
	// stripeCountLimit bounds the number of stripe units in the period of a periodic set.
	stripeCountLimit = 12
)

// simpleMixtures holds the checksums of the simple mixtures.
type simpleMixtures struct {
	*Mixtures
	// exactCount is a number of pieces up to which MatchKnownSum solves every checksum exactly.
	exactCount int
	families   []replacementFamily
	// hashes replaces families for SHA-256.
	hashes map[trace.Checksum]bool
}

// replacementFamily is the simple mixtures of one version.
type replacementFamily struct {
	// parities is the result of listParities for the version.
	parities []uint32
	// pieceCounts maps the change of the parity by a set of replacements to the least number of pieces that contain such a set.
	pieceCounts map[uint32]int
}

func (x *payloadIndex) indexSimpleMixtures() *simpleMixtures {
	s, shareCount := &simpleMixtures{Mixtures: x.Mixtures, exactCount: -1}, max(x.computed.longCount, len(x.contents))
	if x.algorithm == SHA256 {
		s.hashes = map[trace.Checksum]bool{}
		s.hashShortMixtures(simpleByteLimit / shareCount)
		for _, content := range x.contents {
			s.hashSingleReplacements(content.variants, simpleByteLimit/shareCount)
		}
		return s
	}
	for mixtureCount := 1; mixtureCount <= solutionLimit && s.exactCount < len(x.pieces); {
		s.exactCount++
		mixtureCount *= len(x.pieces[min(s.exactCount, len(x.pieces)-1)])
	}
	for _, content := range x.contents {
		family := replacementFamily{x.listParities(content.variants), map[uint32]int{}}
		others := slices.DeleteFunc(slices.Clone(x.baseVersions), func(variants []int) bool {
			sharedCount := min(len(variants), len(content.variants))
			return slices.Equal(variants[:sharedCount], content.variants[:sharedCount])
		})
		for _, other := range others {
			if setCount := simpleTestLimit / shareCount / len(x.pieceCounts) / len(others); setCount > 0 {
				x.addReplacements(family, content.variants, other, setCount)
			}
		}
		s.families = append(s.families, family)
	}
	return s
}

// addReplacements adds to family the setCount simplest sets of sectors in which other replaces variants.
func (m *Mixtures) addReplacements(family replacementFamily, variants, other []int, setCount int) {
	// sectors has the first piece of each sector that differs.
	var sectors []int
	pieceCount := min(len(variants), len(other))
	for piece := range pieceCount {
		if variants[piece] != other[piece] && !m.continuesSector(piece) {
			sectors = append(sectors, piece)
		}
	}
	// extendSet adds the set that consists of the one with the given change and sectors[index], and returns its change.
	extendSet := func(change uint32, index int) uint32 {
		for piece := sectors[index]; piece == sectors[index] || piece < pieceCount && m.continuesSector(piece); piece++ {
			change ^= m.terms[piece][variants[piece]] ^ m.terms[piece][other[piece]]
			if leastCount, isKnown := family.pieceCounts[change]; setCount > 0 && change != 0 && (!isKnown || piece < leastCount) {
				family.pieceCounts[change] = piece + 1
			}
		}
		setCount--
		return change
	}
	singles := make([]uint32, len(sectors))
	for index := range sectors {
		singles[index] = extendSet(0, index)
	}
	for first := 0; first < len(sectors) && setCount > 0; first++ {
		run := singles[first]
		for index := first + 1; index < len(sectors); index++ {
			run = extendSet(run, index)
			extendSet(singles[first], index)
		}
	}
	for stripeCount := 2; stripeCount <= stripeCountLimit; stripeCount++ {
		for unitLength := 1; unitLength*stripeCount < len(sectors) && setCount > 0; unitLength *= 2 {
			var changes [stripeCountLimit]uint32
			for index := range sectors {
				stripe := index / unitLength % stripeCount
				changes[stripe] = extendSet(changes[stripe], index)
			}
		}
	}
	for third := 2; third < len(sectors) && setCount > 0; third++ {
		for second := range third {
			for first := range second {
				extendSet(singles[first]^singles[second], third)
			}
		}
	}
}

func (m *Mixtures) continuesSector(piece int) bool {
	return piece > 0 && m.ContinuesSector != nil && m.ContinuesSector(piece)
}

// hasSum reports whether a simple mixture of pieceCount pieces has the checksum sum. Only the first bodyCount may be replaced.
func (s *simpleMixtures) hasSum(sum Sum, pieceCount, bodyCount int) bool {
	return s.hashes[s.algorithm.DescribeSum(sum, s.ends[pieceCount])] || slices.ContainsFunc(s.families, func(family replacementFamily) bool {
		if pieceCount >= len(family.parities) {
			return false
		}
		leastCount, isKnown := family.pieceCounts[family.parities[pieceCount]^s.convertToParity(sum, pieceCount)]
		return isKnown && leastCount <= bodyCount
	})
}

// extendHash returns a copy of state that has also hashed a variant of piece, and adds its checksum.
func (s *simpleMixtures) extendHash(state hash.Hash, piece, variant int) hash.Hash {
	extended, err := state.(hash.Cloner).Clone()
	if err != nil {
		panic(err) // crypto/sha256 returns none.
	}
	extended.Write(viewBytes(s.pieces[piece][variant]))
	s.hashes[s.algorithm.DescribeSum(Sum(extended.Sum(nil)), s.ends[piece+1])] = true
	return extended
}

// hashOverhead is the number of bytes whose hashing takes as long as the rest of extendHash.
const hashOverhead = 512

// hashShortMixtures adds all mixtures of as many leading pieces as byteCount allows.
func (s *simpleMixtures) hashShortMixtures(byteCount int) {
	states := []hash.Hash{s.algorithm.newHash()}
	for piece, variants := range s.pieces {
		byteCount -= len(states) * len(variants) * (len(variants[0]) + hashOverhead)
		if byteCount < 0 {
			return
		}
		var extended []hash.Hash
		for _, state := range states {
			for variant := range variants {
				extended = append(extended, s.extendHash(state, piece, variant))
			}
		}
		states = extended
	}
}

// hashSingleReplacements adds the mixtures that differ from variants in one sector, for as many leading pieces as byteCount allows.
func (s *simpleMixtures) hashSingleReplacements(variants []int, byteCount int) {
	// earlier has the mixtures that differ in an earlier sector. current[i] has variant i in the current sector.
	earlier, current, intactVariant := []hash.Hash{}, []hash.Hash{s.algorithm.newHash()}, 0
	for piece, variant := range variants {
		if !s.continuesSector(piece) {
			earlier = append(append(earlier, current[:intactVariant]...), current[intactVariant+1:]...)
			current, intactVariant = slices.Repeat(current[intactVariant:][:1], len(s.pieces[piece])), variant
		}
		byteCount -= (len(earlier) + len(current)) * (len(s.pieces[piece][0]) + hashOverhead)
		if byteCount < 0 {
			return
		}
		for index, state := range earlier {
			earlier[index] = s.extendHash(state, piece, variant)
		}
		for index, state := range current {
			current[index] = s.extendHash(state, piece, index)
		}
	}
}
