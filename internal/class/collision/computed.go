package collision

import (
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/trace"
)

// AddComputedSums adds the elements of a trace.Trace.Checksums.
func (r *Registry) AddComputedSums(checksums []trace.Checksum) {
	for _, added := range checksums {
		if checksum.Algorithm(added.Algorithm) == r.algorithm {
			r.isComputed[added] = true
		}
	}
}

// hasComputedSum reports whether a writer has computed sum, the CRC of content, from data of that length. For a residue, the
// same holds for the trailer of content and the bytes before it.
func (r *Registry) hasComputedSum(sum checksum.Sum, content Content) bool {
	length := content.GetLength()
	if IsResidue(r.algorithm, sum) {
		sum, length = decodeTrailer(sum, getTrailer(content)), length-crcLength
	}
	return r.isComputed[r.algorithm.DescribeSum(sum, length)]
}
