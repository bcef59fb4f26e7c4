package differential

import (
	"math/rand/v2"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// historyBodies are loop bodies whose 24 steps exceed the lengths from which the lazy disk, the solver and the oracle
// treat the history of a file as long.
var historyBodies = map[string]string{
	"tiny appends":   `io.write(file, step * 3, io.pattern(str(step), 3))`,
	"synced rewrite": `io.truncate(file, 0); io.write(file, 0, io.pattern(str(step), 5000)); io.fsync(file)`,
	"truncate cycle": `io.write(file, 0, io.pattern(str(step), 6000)); io.truncate(file, step * 7919 % 6000)`,
	"counter text":   `io.truncate(file, 0); io.write(file, 0, "x" * 20 + str(step % 11)); step % 5 or io.fsync(file)`,
}

func TestEnginesAgreeOnLongHistories(t *testing.T) {
	for _, variant := range [][3]string{
		{"tiny appends", "strict", "ext4-ordered"}, {"synced rewrite", "commit", "ext4-writeback"},
		{"truncate cycle", "strict", "ext4-ordered"}, {"counter text", "commit", "btrfs"}, {"counter text", "causal", "ext4-ordered"},
	} {
		body, contract, model := historyBodies[variant[0]], variant[1], variant[2]
		t.Run(strings.Join(variant[:], " "), func(t *testing.T) {
			if testing.Short() && contract != "strict" {
				t.Skip("one contract suffices for the race detector")
			}
			t.Parallel()
			c := &testCase{
				script:   "def run(io, rank):\n    file = io.create(\"/f\")\n    for step in range(24):\n        " + body + "\n",
				options:  workload.Options{MetadataModel: model, StorageModel: model, SectorSize: 4096},
				contract: contract,
			}
			covered := &coverage{counts: map[string]int{}}
			if err := c.compareOnSamples(t.Context(), rand.New(rand.NewPCG(1, 2)), covered); err != nil {
				t.Fatal(err)
			}
			if covered.counts["states unexplorable"] > 0 || contract == "commit" && covered.counts["states failed"] > 0 {
				t.Errorf("the verdicts are %v, expected none unexplorable, and no failure under commit", covered.counts)
			}
		})
	}
}
