package checksum

import (
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// longContentLength is the length above which the sectors of a content can exceed exactRank.
const longContentLength = exactRank * trace.MinSectorSize

// UnknownLength is the trace.Checksum.Length of a value that may be the checksum of any content, such as a literal.
const UnknownLength = -1

// computedSums holds the checksums that the writers of the data have computed, without their preimages.
type computedSums struct {
	lengthsByPrefix  map[uint32][]int
	prefixesByLength map[int][]uint32
	// literals has the prefixes of those with UnknownLength.
	literals []uint32
	// count counts all others, and longCount those of more than longContentLength bytes.
	count, longCount int
	words            LiteralWords
}

// DescribeSum returns the entry of a trace for sum, which was computed from length bytes.
func (a Algorithm) DescribeSum(sum Sum, length int) trace.Checksum {
	return trace.Checksum{Algorithm: uint8(a), Prefix: sum.GetCRC(), Length: length}
}

// AddComputedSums adds the checksums of the registry's algorithm in a trace.Trace.Checksums.
func (r *Registry) AddComputedSums(checksums []trace.Checksum) {
	c := &r.computed
	for _, added := range checksums {
		if Algorithm(added.Algorithm) != r.algorithm || slices.Contains(c.lengthsByPrefix[added.Prefix], added.Length) {
			continue
		}
		if added.Length == UnknownLength {
			c.literals = append(c.literals, added.Prefix)
			continue
		}
		if c.count == 0 {
			c.lengthsByPrefix, c.prefixesByLength = map[uint32][]int{}, map[int][]uint32{}
		}
		c.lengthsByPrefix[added.Prefix] = append(c.lengthsByPrefix[added.Prefix], added.Length)
		c.prefixesByLength[added.Length] = append(c.prefixesByLength[added.Length], added.Prefix)
		c.count++
		if added.Length > longContentLength {
			c.longCount++
		}
	}
}

func (c *computedSums) hasSum(sum Sum, length int) bool {
	return slices.Contains(c.lengthsByPrefix[sum.GetCRC()], length)
}

// spansSum reports whether the CRC sum is an exclusive or of a few CRCs of length bytes. That can be the CRC of a mixture of their data.
func (c *computedSums) spansSum(sum Sum, length int) bool {
	var span basis
	span.addVectors(c.prefixesByLength[length])
	return span.getRank() <= exactRank && span.reduceVector(sum.GetCRC()) == 0
}
