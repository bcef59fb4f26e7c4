package differential

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// drawDataRace returns a case whose ranks write, truncate and sync one sector without barriers.
func drawDataRace(random *rand.Rand) *testCase {
	script := "ranks = 3\ndef setup(io):\n    io.write(io.create('/a', stripe_count=1), 0, 'ss')\n" +
		"def run(io, rank):\n    file = io.open('/a')\n"
	for range 3 + random.IntN(3) {
		write := fmt.Sprintf(`write(file, %d, b"%s" * %d)`, random.IntN(4), pickOne(random, "A", "B", `\x00`), 1+random.IntN(3))
		call := pickOne(random, write, write, fmt.Sprintf("truncate(file, %d)", random.IntN(6)))
		script += fmt.Sprintf("    if rank == %d: io.%s%s\n", random.IntN(3), call, pickOne(random, "", "; io.fsync(file)"))
	}
	options := workload.Options{MetadataModel: "ext4-ordered", StorageModel: "ext4-ordered", SectorSize: 4096}
	options.Seed = random.Uint64N(1000)
	return &testCase{contract: pickOne(random, "strict", "commit"), script: script, options: options}
}

func TestDataRacesMatchEnumeratedLinearizations(t *testing.T) {
	counts := runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawDataRace(random)
		return c, c.compareWithReference(t.Context(), random, covered)
	})
	if name := "damage racing calls in neither order"; counts[name] == 0 && counts["workloads"] >= quickWorkloadCount {
		t.Errorf("no workload covered %q", name)
	}
}
