package schedules

import (
	"fmt"
	"testing"
)

// seedGroupCount is the number of seeds of one test that run at once.
const seedGroupCount = 4

// runSeeds calls testSeed for each seed below seedCount, and returns when all calls have.
func runSeeds(t *testing.T, seedCount uint64, testSeed func(t *testing.T, seed uint64)) {
	t.Helper()
	t.Run("seeds", func(t *testing.T) {
		for group := range uint64(seedGroupCount) {
			t.Run(fmt.Sprint(group), func(t *testing.T) {
				t.Parallel()
				for seed := group; seed < seedCount; seed += seedGroupCount {
					testSeed(t, seed)
				}
			})
		}
	})
}
