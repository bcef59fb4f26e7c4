package report

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
)

func TestSummaryRetainsAReplacedTrace(t *testing.T) {
	first, complete := &Recording{Trace: digest.Hash{1}}, &Recording{Trace: digest.Hash{2}, Revision: 1}
	for _, recordings := range [][]*Recording{{first, complete}, {complete, first}} {
		var summary Summary
		for _, recording := range recordings {
			summary.Merge(Summary{Recording: recording})
		}
		if hashes := summary.ListBlobs(); !slices.Equal(hashes, []digest.Hash{complete.Trace, first.Trace}) {
			t.Errorf("ListBlobs returned %v, expected the traces of revisions 1 and 0", hashes)
		}
	}
}
