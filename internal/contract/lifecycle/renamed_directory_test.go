package lifecycle

import (
	"fmt"
	"testing"
)

// renamedDirectorySource takes the number in the name of the file that a rank writes, and the rank whose restart lacks a sync.
const renamedDirectorySource = `ranks = 2
def setup(io):
    io.mkdir("/stage")
def run(io, rank):
    file = io.create("/stage/part" + str(%s))
    io.barrier()
    if rank == 0:
        io.fsync_dir("/stage")
        io.rename("/stage", "/final")
        io.fsync_dir("/")
    for writer in range(ranks):
        io.barrier()
        for step in range(3 if rank == writer else 0):
            io.write(file, step, "x")
            io.fsync(file)
def restart(io, rank):
    part, temporary, copy = [prefix + str(rank) for prefix in ("/final/part", "/temporary", "/copy")]
    if io.exists(part) and io.size(part) == 2 and not io.exists(copy):
        file = io.create(temporary)
        io.write(file, 0, "done")
        if rank != %d:
            io.fsync(file)
        io.rename(temporary, copy)
def check(io):
    for rank in range(ranks):
        if io.exists("/copy" + str(rank)):
            io.expect("/copy" + str(rank), 0, "done")
`

func TestDirectoryRenameThatChangesOwnersDisablesRankGroups(t *testing.T) {
	for _, number := range []string{"rank", "1 - rank"} {
		for faultyRank := range 2 {
			if !searchAndReplay(t, fmt.Sprintf(renamedDirectorySource, number, faultyRank), number == "rank") {
				t.Errorf("number = %q, faultyRank = %d: expected a finding", number, faultyRank)
			}
		}
	}
}
