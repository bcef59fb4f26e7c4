package differential

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// racingCreationScript is seed 77120146 of TestCausalOracleMatchesSurvivorSearch. Rank 1 renames /x before its creation
// has returned, so a set of survivors can have the renames without the creation.
const racingCreationScript = `
ranks = 3

def setup(io):
    io.write(io.create("/b", stripe_count=10, stripe_size=4096), 0, b"\x00" * 200)
    io.write(io.create("/b", stripe_count=2, stripe_size=8192), 612, b"A" * 100)
    io.fsync_dir("/")
    io.rename("/b", "/b")

def run(io, rank):
    if rank == 2: io.mark("mark1")
    if rank == 0: io.create("/b", stripe_count=10, stripe_size=8192)
    if rank == 1: io.unlink("/b")
    if rank == 2: io.create("/x", stripe_count=3, stripe_size=8192)
    if rank == 1: io.rename("/x", "/b")
    if rank == 1: io.rename("/b", "/x")
    if rank == 1: io.create("/b", stripe_count=10, stripe_size=4096)
    if rank == 0: io.create("/a", stripe_count=3, stripe_size=4096)
`

func TestDurableRenameRequiresFileWhoseCreationRaces(t *testing.T) {
	// In most schedules the rename precedes the creation, and fails.
	comparedCount := 0
	for seed := uint64(0); seed < 1000 && comparedCount < 5; seed++ {
		options := workload.Options{MetadataModel: "unordered", StorageModel: "ext4-ordered", SectorSize: 512, Seed: seed}
		c := &testCase{script: racingCreationScript, options: options}
		if err := c.compareCausalOracle(t, nil, &coverage{counts: map[string]int{}}); err == nil {
			comparedCount++
		} else if !errors.Is(err, errUnusable) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if comparedCount == 0 {
		t.Error("no schedule has the race")
	}
}
