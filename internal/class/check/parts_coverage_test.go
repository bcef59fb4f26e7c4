package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/stripefs/workload"
)

// Each item is the only one that fails in some crash, so a division that omits any item changes the verdicts.
// The numbers of items are primes, which no number of parts divides, on both sides of the limit of 64 parts.
func TestPartsEvaluateEveryItemOfALoop(t *testing.T) {
	for name, loop := range map[string]string{
		"constant":  "for index in range(COUNT): check_item(io, index)",
		"last loop": "indexes = range(COUNT if io.exists('/log') else 0)\n    for index in indexes: check_item(io, index)",
		"for_each":  "if io.exists('/log'): io.for_each(range(COUNT), check_item)",
	} {
		for _, itemCount := range []int{13, 67} {
			t.Run(fmt.Sprintf("%s/%d", name, itemCount), func(t *testing.T) {
				f := newFixture(t, fmt.Sprintf(`
COUNT = %d
def setup(io): io.create("/log")
def run(io, rank):
    file = io.open("/log")
    for index in range(COUNT):
        io.write(file, index, "d")
        io.fsync(file)
def check_item(io, index):
    squares = [number * number for number in range(20000 // COUNT)]
    if io.size("/log") == index + 1: fail("selected")
def check(io):
    %s
`, itemCount, loop), workload.Options{})
				for _, workBudget := range []explore.Work{500_000, 2_000_000} {
					f.requireSameFailuresInParts(workBudget)
				}
			})
		}
	}
}
