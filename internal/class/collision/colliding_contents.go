package collision

import (
	"slices"

	"lakemoor.example/crashcut/sdk/checksum"
)

// collidingContentLimit bounds the results of ListCollidingContents.
const collidingContentLimit = 64

// ListCollidingContents returns the mixtures of pieces that differ from preimage and collide with it structurally. The variants
// with one index count as a version, and so does each element of versions, whose times are ignored. isComplete is false if there are too many.
func ListCollidingContents(a checksum.Algorithm, pieces [][]string, versions [][]Change, preimage Content) (contents []Content, isComplete bool) {
	var history []Change
	for index, variants := range pieces {
		history = append(history, Change{Piece: index})
		for variant := 1; variant < len(variants); variant++ {
			history = append(history, Change{Time: int32(len(versions) + variant), Piece: index, Value: variant})
		}
	}
	for index, version := range versions {
		for _, change := range version {
			history = append(history, Change{Time: int32(1 + index), Piece: change.Piece, Value: change.Value})
		}
	}
	m := NewMixtures(a, pieces, []int{len(pieces)}, history)
	products, isDecided := m.MatchPreimage(preimage)
	for _, product := range products {
		mixtures := [][]int{product.selectMixture()}
		for _, factor := range product.Factors {
			if len(mixtures)*len(factor.Assignments) > collidingContentLimit {
				return nil, false
			}
			for _, original := range mixtures {
				for _, assignment := range factor.Assignments[1:] {
					variants := slices.Clone(original)
					for index, piece := range factor.Pieces {
						variants[piece] = assignment[index]
					}
					mixtures = append(mixtures, variants)
				}
			}
		}
		for _, variants := range mixtures {
			contents = append(contents, m.getContent(variants))
		}
	}
	return slices.DeleteFunc(contents, preimage.isEqual), isDecided
}

// ShortPrefixes holds the CRCs that the prefixes of some data can have, as far as they are few enough to be solved exactly.
type ShortPrefixes struct {
	algorithm checksum.Algorithm
	// prefixes starts with the empty one.
	prefixes []prefixSums
}

// prefixSums describes the first length bytes: their CRC registers, times unshift, lie in offset + span.
type prefixSums struct {
	length          int64
	unshift, offset uint32
	span            basis
}

// NewShortPrefixes returns the ShortPrefixes of empty data. algorithm is a CRC.
func NewShortPrefixes(algorithm checksum.Algorithm) *ShortPrefixes {
	return &ShortPrefixes{algorithm, []prefixSums{{unshift: polynomialOne, offset: ^uint32(0)}}}
}

// AppendPiece extends the data by one of variants. It returns false if that gives too many CRCs, and must not be called again then.
func (p *ShortPrefixes) AppendPiece(variants []string) bool {
	r, next := getRing(p.algorithm), p.prefixes[len(p.prefixes)-1]
	next.length += int64(len(variants[0]))
	next.unshift = r.multiplyPolynomials(next.unshift, r.raisePolynomial(r.byteUnshift, len(variants[0])))
	first := r.computeRemainder(variants[0])
	next.offset ^= r.multiplyPolynomials(first, next.unshift)
	for _, variant := range variants[1:] {
		next.span.addVectors([]uint32{r.multiplyPolynomials(first^r.computeRemainder(variant), next.unshift)})
	}
	if next.span.getRank() > exactRank {
		return false
	}
	p.prefixes = append(p.prefixes, next)
	return true
}

// MayHaveSum reports whether sum is among the CRCs of the prefixes of minimumLength to maximumLength bytes.
func (p *ShortPrefixes) MayHaveSum(sum checksum.Sum, minimumLength, maximumLength int64) bool {
	for index := len(p.prefixes) - 1; index >= 0 && p.prefixes[index].length >= minimumLength; index-- {
		if prefix := &p.prefixes[index]; prefix.length <= maximumLength &&
			prefix.span.reduceVector(getRing(p.algorithm).multiplyPolynomials(^sum.GetCRC(), prefix.unshift)^prefix.offset) == 0 {
			return true
		}
	}
	return false
}
