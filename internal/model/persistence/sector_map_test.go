package persistence

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSectorMapEqualsHashMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, limit := range []int64{10, 4 * sectorBlockLength, 1 << 30} {
		var actual sectorMap[int]
		expected := map[int64]int{}
		for value := 1; value < 1000; value++ {
			sector := random.Int64N(limit)
			if actual.getValue(sector) != expected[sector] {
				t.Fatalf("sector %d has %d, expected %d", sector, actual.getValue(sector), expected[sector])
			}
			*actual.getSlot(sector), expected[sector] = value, value
			first, end := random.Int64N(limit), random.Int64N(2*limit)
			var visited []int64
			actual.visitSlots(first, end, func(sector int64, slot *int) {
				if *slot != 0 {
					visited = append(visited, sector)
				}
			})
			isOutside := func(sector int64) bool { return sector < first || sector >= end }
			if sectors := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), isOutside); !slices.Equal(visited, sectors) {
				t.Fatalf("visited %v from %d up to %d, expected %v", visited, first, end, sectors)
			}
		}
	}
}
