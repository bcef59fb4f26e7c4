package checksum

import "lakemoor.example/crashcut/sdk/trace"

// DescribeSum returns the entry of a trace for sum, which was computed from length bytes.
func (a Algorithm) DescribeSum(sum Sum, length int) trace.Checksum {
	return trace.Checksum{Algorithm: uint8(a), Prefix: sum.GetCRC(), Length: length}
}

// AddComputedSums adds the elements of a trace.Trace.Checksums.
func (r *Registry) AddComputedSums(checksums []trace.Checksum) {
	for _, added := range checksums {
		if Algorithm(added.Algorithm) == r.algorithm {
			r.isComputed[added] = true
		}
	}
}

// hasComputedSum reports whether a writer has computed sum, the CRC of content, from data of that length. For a residue, the
// same holds for the trailer of content and the bytes before it.
func (r *Registry) hasComputedSum(sum Sum, content Content) bool {
	length := content.GetLength()
	if r.algorithm.IsResidue(sum) {
		sum, length = decodeTrailer(sum, getTrailer(content)), length-crcLength
	}
	return r.isComputed[r.algorithm.DescribeSum(sum, length)]
}
