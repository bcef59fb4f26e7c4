package observer

import (
	"math/rand/v2"
	"testing"
)

func TestGapsAreTheBytesOutsideAllRanges(t *testing.T) {
	const length = 40
	random := rand.New(rand.NewPCG(1, 0))
	drawRange := func(maxLength uint64) byteRange {
		start := random.Uint64N(length - maxLength)
		return byteRange{start, start + 1 + random.Uint64N(maxLength)}
	}
	for range 1000 {
		var set rangeSet
		var isAdded, isGap [length]bool
		for range random.IntN(8) {
			added := drawRange(6)
			set.addRange(added)
			for offset := added.start; offset < added.end; offset++ {
				isAdded[offset] = true
			}
		}
		whole := drawRange(20)
		for gap := range set.iterateGaps(whole) {
			for offset := gap.start; offset < gap.end; offset++ {
				isGap[offset] = true
			}
		}
		for offset := range uint64(length) {
			if isGap[offset] != (whole.start <= offset && offset < whole.end && !isAdded[offset]) {
				t.Fatalf("the gaps of %v in %v are wrong at offset %d", set, whole, offset)
			}
		}
	}
}
