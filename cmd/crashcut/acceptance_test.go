package main

import (
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

const syncedWriteFunction = `
def write_synced(io, path, data):
    file = io.create(path, stripe_count = 1)
    io.write(file, 0, data)
    io.fsync(file)
    io.fsync_dir("/")
`

// pointerScript announces each step before its preview exists.
const pointerScript = syncedWriteFunction + `
lead = 0
def run(io, rank):
    for step in range(3):
        write_synced(io, "/state.%d" % step, "state")
        write_synced(io, "/latest.tmp", str(min(2, step + lead)))
        io.rename("/latest.tmp", "/latest")
        write_synced(io, "/preview.%d" % step, "preview")
def check(io):
    if io.exists("/latest"):
        step = int(str(io.read_file("/latest")))
        io.expect("/preview.%d" % step, 0, "preview")
        io.expect("/state.%d" % step, 0, "state")
`

// barrierScript waits for the states of all ranks, but not for their previews.
const barrierScript = syncedWriteFunction + `
ranks = 2
def run(io, rank):
    write_synced(io, "/state.%d" % rank, "state")
    io.barrier()
    write_synced(io, "/preview.%d" % rank, "preview")
    if rank == 0:
        io.close(io.create("/COMMIT"))
def check(io):
    for rank in range(ranks if io.exists("/COMMIT") else 0):
        io.expect("/preview.%d" % rank, 0, "preview")
        io.expect("/state.%d" % rank, 0, "state")
`

// stoppingPointerScript ends its check at the missing preview.
var stoppingPointerScript = strings.NewReplacer(`io.expect("/preview`, `io.exists("/preview`, `step, 0, "preview")`, `step) or fail("none")`).
	Replace(pointerScript)

// writeRisks writes to risks.txt the rules of all findings of the job that "check" runs with arguments.
func (w *workspace) writeRisks(arguments ...string) {
	w.Helper()
	directory, rules := w.TempDir(), ""
	w.runCommand(1, append([]string{"check", "--skip-fix-tests", "--witness-directory", directory}, arguments...)...)
	paths, err := filepath.Glob(filepath.Join(directory, "*.witness"))
	w.requireSuccess(err)
	for _, path := range paths {
		rules += w.runCommand(0, "accept", path).stdout
	}
	w.writeFile("risks.txt", rules)
}

func TestAcceptedEarlyCallCoversNoFurtherDamage(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, test := range map[string]struct{ source, old, replacement string }{
		"pointer one step early": {pointerScript, "lead = 0", "lead = 1"},
		"behind a fail":          {stoppingPointerScript, "lead = 0", "lead = 1"},
		"deleted barrier":        {barrierScript, "io.barrier()", "pass"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("a.star", test.source)
			w.writeRisks("a.star")
			w.runCommand(0, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt", "--seed", "7")
			w.writeFile("a.star", strings.Replace(test.source, test.old, test.replacement, 1))
			result := w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt")
			w.requireSubstrings(result.stdout, "no rule assumes")
			w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt", "--engine", "explicit")
		})
	}
}

func TestAcceptedMissingSyncOfOneStepCoversNoOtherStep(t *testing.T) {
	testutil.SkipLongTest(t)
	const source = `def run(io, rank):
    for step in range(3):
        file = io.create("/restart.%d" % step, stripe_count = 1)
        io.fsync_dir("/")
        io.write(file, 0, "data")
        if step > 0:
            io.fsync(file)
        io.mark("saved %d" % step)
def check(io):
    for step in range(3):
        if io.reached("saved %d" % step):
            io.expect("/restart.%d" % step, 0, "data")
`
	w := newWorkspace(t)
	w.writeFile("a.star", source)
	w.writeRisks("a.star")
	w.runCommand(0, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt", "--seed", "7")
	for _, condition := range []string{"step > 1", "False"} {
		w.writeFile("a.star", strings.Replace(source, "step > 0", condition, 1))
		w.requireSubstrings(w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt").stdout, "no rule assumes")
	}
}

func TestAcceptedMissingSyncOfOneRankCoversNoOtherRank(t *testing.T) {
	testutil.SkipLongTest(t)
	const source = `ranks = 2
def run(io, rank):
    file = io.create("/part.%d" % rank, stripe_count = 1)
    io.fsync_dir("/")
    io.write(file, 0, "data")
    if rank > 0:
        io.fsync(file)
    io.barrier()
    if rank == 0:
        io.mark("saved")
def check(io):
    for rank in range(ranks if io.reached("saved") else 0):
        io.expect("/part.%d" % rank, 0, "data")
`
	w := newWorkspace(t)
	w.writeFile("a.star", source)
	w.writeRisks("a.star")
	w.runCommand(0, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt")
	w.writeFile("a.star", strings.Replace(source, "rank > 0", "False", 1))
	w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt")
}

// damagedLogScript can damage its log in run or in restart. Its check requires /model only between two marks.
const damagedLogScript = `
def setup(io):
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def save_log(io):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
    io.create("/finished")
def run(io, rank):
    FIRST_CALL
    io.mark("begun")
    io.mark("ended")
def restart(io):
    if io.read_file("/log") not in (b"old", b"new"):
        DAMAGE
    elif io.exists("/dirty") and not io.exists("/finished"):
        save_log(io)
def check(io):
    is_required = io.reached("begun") and not io.reached("ended")
    for is_valid in (io.read_file("/log") in (b"old", b"new"), not is_required or io.exists("/model")):
        if not is_valid:
            fail("damaged")
`

func TestRulesNameEachChangeOfRestartInFailingStates(t *testing.T) {
	testutil.SkipLongTest(t)
	for _, firstCall := range []string{"save_log(io)", `io.create("/dirty")`} {
		t.Run(firstCall, func(t *testing.T) {
			w := newWorkspace(t)
			writeScript := func(damage string) {
				w.writeFile("job.star", strings.NewReplacer("FIRST_CALL", firstCall, "DAMAGE", damage).Replace(damagedLogScript))
			}
			check := []string{"check", "--skip-fix-tests", "--seed", "5", "--accepted-risks", "risks.txt", "job.star"}
			writeScript("pass")
			w.writeRisks("job.star")
			writeScript(`io.fsync_dir("/")`)
			w.runCommand(0, check...)
			for _, damage := range []string{`io.rename("/model", "/old") if io.exists("/finished") else None`, `io.unlink("/model")`} {
				writeScript(damage)
				if output := w.runCommand(1, check...).stdout; !strings.Contains(output, "file /model may be") {
					t.Errorf("with %s and %s, the report asks for no rule for /model:\n%s", firstCall, damage, output)
				}
			}
			w.writeRisks("job.star")
			w.runCommand(0, check...)
		})
	}
}
