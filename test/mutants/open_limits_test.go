package mutants

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

func TestNarrowFootprintHidesNoRaceOfSeveralPreemptions(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	scriptPath := writeWorkload(t, `
ranks = 2
def setup(io):
    io.mkdir("/in")
def run(io, rank):
    if rank == 1:
        for index in range(5):
            io.mkdir("/in/item%d" % index)
    elif [len(io.list_dir("/in")) for _ in range(3)] == [1, 1, 4]:
        io.mark("seen")
def check(io):
    if io.reached("seen") and not io.exists("/in/item3"):
        fail("the item is lost")
`)
	runCheck(t, exitFailed, "--skip-fix-tests", scriptPath)
	targetPath := buildChangedTarget(t,
		overlay.Edit{File: "stripefs/footprint.go", Old: `b.addAccess(instrument.UpdateAccess, directory.getVariable(listingVariable))`})
	runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, scriptPath)
}

func TestProductionServersAreJudgedWithAPausedRank(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `
ranks = 2
def setup(io):
    io.mkdir("/out")
def run(io, rank):
    if rank == 1:
        for index in range(8):
            io.mkdir("/out/part%%d" %% index)
    elif len(io.list_dir("/out")) == %d:
        io.fsync_dir("/out")
`
	targetPath := buildChangedTarget(t, overlay.Edit{
		File: "stripefs/client_network.go", Function: "newEnvelope", Old: `if in.Operation == opTrimChunk &&`,
		New: `if in.Operation == opSyncDirectory && in.ID != RootID { in.Operation = opList; envelope.message = encodeValue(in) }
			if in.Operation == opTrimChunk &&`,
	})
	runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, writeWorkload(t, fmt.Sprintf(source, 8)))
	runCheck(t, exitFailed, "--skip-fix-tests", "--target", targetPath, writeWorkload(t, fmt.Sprintf(source, 7)))
}

func TestRecordWhoseLastWriteNeverStartsPasses(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `
def encode_header(io, data):
    return bytes(str(io.sha256(data)) + " " * 100)[:100]
def setup(io):
    io.create("/record", stripe_count = 1)
def run(io, rank):
    file, data, write_size = io.open("/record"), io.pattern("record", 24 * 4096), %d * 4096
    record = encode_header(io, data) + data
    for offset in range(0, len(record), write_size):
        if io.attempt(io.write, file, offset, record[offset:offset + write_size]) != None:
            return
def check(io):
    record = io.read_file("/record")
    if record[:100] == encode_header(io, record[100:]) and record[100:] != io.pattern("record", 24 * 4096):
        fail("a torn record is accepted")
`
	runCheck(t, exitPassed, "--faults", "io-error", "--run-budget", "64", writeWorkload(t, fmt.Sprintf(source, 25)))
	testutil.ExpectKnownBug(t, "no call has the preimage of the stored checksum",
		compareCheckStatus(t, exitPassed, "--faults", "io-error", "--run-budget", "64", writeWorkload(t, fmt.Sprintf(source, 20))))
}

// TestMutants permits four findings for this mutant.
func TestSkippedRecoveryHasOneFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	result := runCheck(t, exitFailed, "--skip-fix-tests", "--target", buildMutant(t, "recovery-fast-path"), workloadDirectory+"/"+lifecycleFiles)[0]
	var violation error
	if len(result.Findings) != 1 {
		violation = fmt.Errorf("the job has %d findings, expected 1", len(result.Findings))
	}
	testutil.ExpectKnownBug(t, "a recovery that skips its repairs has a finding for each kind of damage", violation)
}
