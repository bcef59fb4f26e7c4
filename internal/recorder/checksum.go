package recorder

import "lakemoor.example/crashcut/sdk/trace"

// AddChecksums appends to Trace.Checksums, if rank is being recorded.
func AddChecksums(rank Rank, checksums []trace.Checksum) {
	if traced, isTraced := rank.(*tracedRank); isTraced {
		traced.recorder.trace.Checksums = append(traced.recorder.trace.Checksums, checksums...)
	}
}
