package differential

import (
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// This is seed 7300487 without its check. An unlink that began before the rename returned removes a
// file that was created after it, and so supersedes the rename.
const racingUnlinkScript = `
ranks = 3

def setup(io):
    io.create("/b", stripe_count=2, stripe_size=4096)
    io.rename("/b", "/a")

def run(io, rank):
    if rank == 0: io.rename("/a", "/b")
    if rank == 1: io.unlink("/b")
    if rank == 2: io.fsync_dir("/")
    if rank == 1: io.mark("mark0")
    if rank == 1: io.create("/b", stripe_count=10, stripe_size=4096)
    if rank == 2: io.unlink("/b")
    if rank == 0: io.create("/b", stripe_count=2, stripe_size=4096)
`

func TestOracleOrdersAnUnlinkAfterAllThatPrecedesTheCreation(t *testing.T) {
	c := &testCase{script: racingUnlinkScript, contract: "strict", options: workload.Options{MetadataModel: "unordered", StorageModel: "unordered", SectorSize: 512, Seed: 581}}
	if err := c.judgeWithReference(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	if err := c.compareContractOracle(&coverage{counts: map[string]int{}}); err != nil {
		t.Error(err)
	}
}
