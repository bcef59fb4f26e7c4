package workload

import (
	"regexp"
	"testing"
)

func TestLoopThatGrowsAValueStopsAtItsLine(t *testing.T) {
	defer func(heap, allocated uint64) { maximumHeapBytes, maximumAllocatedBytes = heap, allocated }(maximumHeapBytes, maximumAllocatedBytes)
	maximumAllocatedBytes = 256 << 20
	for statement, limit := range map[string]struct {
		heapBytes uint64
		expected  string
	}{
		// Uncollected garbage counts as heap, so a lower heapBytes could end this loop first.
		"text += 'x' * 100":                        {maximumHeapBytes, "256 MiB allocated between two io calls"},
		"items.append(io.pattern('label', 10000))": {128 << 20, "128 MiB of memory"},
	} {
		maximumHeapBytes = limit.heapBytes
		source := "ranks = 2\ndef run(io, rank):\n    text, items = '', []\n    while rank: " + statement + "\n    io.barrier()\n"
		_, err := recordFiles(t.Context(), map[string]string{"main.star": source}, 0)
		if err == nil || !regexp.MustCompile("^main.star:4: .*"+limit.expected).MatchString(err.Error()) {
			t.Errorf("%q returned %v, expected line 4 and %q", statement, err, limit.expected)
		}
	}
}
