package differential

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/reference"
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

// racingRemovalScript is reduced from seed 97013416 of TestCausalOracleMatchesSurvivorSearch. The unlink can remove the
// file that was created as /b only after the last rename.
const racingRemovalScript = `
ranks = 3

def setup(io):
    io.mkdir("/e")

def run(io, rank):
    if rank == 2: io.create("/b", stripe_count=1)
    if rank == 2: io.create("/e/b", stripe_count=1)
    if rank == 0: io.unlink("/e/b")
    if rank == 1: io.rename("/b", "/e/a")
    if rank == 2: io.rename("/e/a", "/e/b")
`

// compareCausalSchedules returns the first mismatch in 5 schedules of script in which no call fails.
func compareCausalSchedules(t *testing.T, script string) error {
	t.Helper()
	comparedCount := 0
	for seed := uint64(0); seed < 1000 && comparedCount < 5; seed++ {
		c := &testCase{script: script, options: workload.Options{MetadataModel: "ext4-ordered", StorageModel: "ext4-journal", SectorSize: 512, Seed: seed}}
		if err := c.compareCausalOracle(t, nil, &coverage{counts: map[string]int{}}); err == nil {
			comparedCount++
		} else if !errors.Is(err, errUnusable) {
			return err
		}
	}
	if comparedCount == 0 {
		t.Fatal("no schedule has the race")
	}
	return nil
}

func TestRacingRemovalRequiresSurvivingRename(t *testing.T) {
	if err := compareCausalSchedules(t, racingRemovalScript); err != nil {
		t.Error(err)
	}
}

func TestCausalOracleRequiresOneOrderPerSector(t *testing.T) {
	for _, seed := range []uint64{97051040, 97052783, 97054186} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random, err := rand.New(rand.NewPCG(seed, 0)), errUnusable
			for drawCount := 0; errors.Is(err, errUnusable) && drawCount < maximumDrawCount; drawCount++ {
				err = drawCase(random, reference.GetModelNames(), shortCallCount).compareCausalOracle(t, random, &coverage{counts: map[string]int{}})
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCausalDataRacesMatchEnumeratedLinearizations(t *testing.T) {
	runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawDataRace(random)
		return c, c.compareCausalOracle(t, random, covered)
	})
}
