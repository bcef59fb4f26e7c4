package collision

import (
	"slices"

	"lakemoor.example/crashcut/sdk/checksum"
)

// prefixLimit bounds the prefixes of a concatenation that MayCollideAcrossLengths continues with the next operand.
const prefixLimit = 64

// concatenationPrefix describes a concatenation of versions of the first operands.
type concatenationPrefix struct {
	crc    uint32
	length int
}

// MayCollideAcrossLengths reports whether concatenations of mixtures of operands may have one CRC at different lengths, other than
// by chance. That takes data which holds its own CRC, within an operand or across several.
func MayCollideAcrossLengths(a checksum.Algorithm, operands []*Mixtures) bool {
	lengths, prefixes := map[uint32]int{}, []concatenationPrefix{{}}
	for _, sum := range listFixedSums(a) {
		lengths[sum.GetCRC()] = 0
	}
	for _, m := range operands {
		if graph := m.getGraph(); graph.hasJunction || graph.isIncomplete {
			return true
		}
		appendVersion := func(prefix concatenationPrefix, sum checksum.Sum, pieceCount int) concatenationPrefix {
			return concatenationPrefix{getRing(a).multiplyPolynomials(prefix.crc, m.shifts[pieceCount]) ^ sum.GetCRC(), prefix.length + m.ends[pieceCount]}
		}
		// Versions that are equally far from the last one belong together.
		var extended []concatenationPrefix
		for age := range min(max(len(prefixes), len(m.principalVersions)), prefixLimit) {
			index := max(0, len(m.principalVersions)-1-age)
			extended = append(extended, appendVersion(prefixes[min(age, len(prefixes)-1)], m.principalSums[index], len(m.principalVersions[index])))
			if _, isKnown := lengths[extended[age].crc]; !isKnown {
				lengths[extended[age].crc] = extended[age].length
			}
		}
		for sum, references := range m.versions {
			for _, prefix := range prefixes {
				if slices.ContainsFunc(references, func(reference versionReference) bool {
					candidate := appendVersion(prefix, sum, reference.pieceCount)
					length, isKnown := lengths[candidate.crc]
					return isKnown && length != candidate.length
				}) {
					return true
				}
			}
		}
		prefixes = extended
	}
	return false
}
