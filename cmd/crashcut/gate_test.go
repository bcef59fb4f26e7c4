package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/testutil"
)

// gateScript has four syncs, and omits those whose indexes are in its list. Its two files have one base name.
const gateScript = `omitted = [%s]
def setup(io):
    io.mkdir("/scratch")
    io.mkdir("/archive")
def run(io, rank):
    for index, directory in enumerate(["/scratch", "/archive"]):
        file = io.create(directory + "/state")
        io.write(file, 0, "data")
        if 2 * index not in omitted:
            io.fsync(file)
        io.close(file)
        if 2 * index + 1 not in omitted:
            io.fsync_dir(directory)
        io.mark("saved " + directory)
def check(io):
    for directory in ["/scratch", "/archive"]:
        if io.reached("saved " + directory) and io.read_file(directory + "/state") != b"data":
            fail("lost " + directory)
`

// getGateStatus returns the exit status of check on gateScript without the syncs in omitted.
func (w *workspace) getGateStatus(omitted string, flags ...string) (status int, stdout string) {
	w.writeFile("job.star", fmt.Sprintf(gateScript, omitted))
	command := w.newCommand(slices.Concat([]string{"check", "--skip-fix-tests", "job.star"}, flags)...)
	output, _ := command.Output() // The caller tests the status.
	return command.ProcessState.ExitCode(), string(output)
}

func TestGatePassesNoSecondBug(t *testing.T) {
	testutil.SkipLongTest(t)
	random := rand.New(rand.NewPCG(1, 2))
	for _, model := range persistence.GetModelNames() {
		// The second bug is in the other file, so the orderings of the first cannot prevent it.
		firstFile := random.IntN(2)
		first, second := fmt.Sprint(2*firstFile), fmt.Sprint(2*(1-firstFile)+random.IntN(2))
		t.Run(model, func(t *testing.T) {
			w := newWorkspace(t)
			status, baseline := w.getGateStatus(first, "--model", model, "--json")
			if status != 1 {
				t.Fatalf("the baseline has the status %d, expected 1", status)
			}
			w.writeFile("baseline.jsonl", baseline)
			w.writeRisks("--model", model, "job.star")
			gates := [][]string{
				{"--model", model, "--baseline", "baseline.jsonl", "--fail-on", "new"}, {"--model", model, "--accepted-risks", "risks.txt"},
			}
			secondStatus, _ := w.getGateStatus(second, "--model", model)
			for _, gate := range gates {
				if status, output := w.getGateStatus(first, append(gate, "--seed", "5")...); status != 0 {
					t.Errorf("the unchanged script has the status %d with %q, expected 0:\n%s", status, gate, output)
				}
				if status, output := w.getGateStatus(first+", "+second, gate...); status == 0 && secondStatus != 0 {
					t.Errorf("the script without the syncs %s and %s passes with %q:\n%s", first, second, gate, output)
				}
			}
		})
	}
}

// Where recovery discards the unsynced /first/state, every state with the mark fails at that file, and none shows the second bug.
func TestDiscardedAppendHidesNoSecondBug(t *testing.T) {
	const script = `omitted = [%s]
def setup(io):
    io.mkdir("/first")
    io.mkdir("/second")
def run(io, rank):
    for index, directory in enumerate(["/first", "/second"]):
        file = io.create(directory + "/state")
        io.write(file, 0, "data")
        if 2 * index not in omitted:
            io.fsync(file)
        if 2 * index + 1 not in omitted:
            io.fsync_dir(directory)
    io.mark("saved")
def check(io):
    if io.reached("saved") and not (io.holds("/first/state", 0, "data") and io.holds("/second/state", 0, "data")):
        fail("a state is lost")
`
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	for _, model := range []string{"posix", "ext4-writeback"} {
		w.writeFile("job.star", fmt.Sprintf(script, "0"))
		check := []string{"check", "job.star", "--skip-fix-tests", "--model", model}
		w.writeFile("baseline.jsonl", w.runCommand(1, append(check, "--json")...).stdout)
		w.writeRisks("--model", model, "job.star")
		// No sync has the index 9, and ext4 needs no sync of the directory after that of a new file.
		for second, expectedStatus := range map[string]int{"9": 0, "2": 1, "3": map[string]int{"posix": 1}[model]} {
			w.writeFile("job.star", fmt.Sprintf(script, second))
			w.runCommand(expectedStatus, check...)
			w.writeFile("job.star", fmt.Sprintf(script, "0, "+second))
			w.runCommand(expectedStatus, append(check, "--baseline", "baseline.jsonl", "--fail-on", "new")...)
			w.runCommand(expectedStatus, append(check, "--accepted-risks", "risks.txt")...)
		}
		w.writeFile("job.star", fmt.Sprintf(script, "0, 2"))
		w.runCommand(1, append(check, "--accepted-risks", "risks.txt", "--executions", "1")...)
	}
}

func TestRuleForAnEmptyMarkSelectsNoOther(t *testing.T) {
	const script = `def run(io, rank):
    io.mkdir("/a")
    io.mark(%[1]q)
def check(io):
    if io.reached(%[1]q) and not io.exists("/a"):
        fail("lost")
`
	w := newWorkspace(t)
	w.writeFile("job.star", fmt.Sprintf(script, ""))
	w.writeRisks("job.star")
	w.runCommand(0, "check", "job.star", "--accepted-risks", "risks.txt")
	w.writeFile("job.star", fmt.Sprintf(script, "saved"))
	w.runCommand(1, "check", "job.star", "--accepted-risks", "risks.txt")
}

func TestOtherLoadAliasIsAnotherCheck(t *testing.T) {
	const script = `load("checks.star", selected = %q, other = %q)
def run(io, rank):
    io.mkdir("/a")
    %s
    io.mark("saved")
def check(io):
    [selected, other][0](io)
`
	w := newWorkspace(t)
	w.writeFile("checks.star", "def strict(io):\n    if io.reached('saved') and not io.exists('/a'): fail('lost')\ndef lax(io):\n    io.reached('saved')\n")
	w.writeFile("job.star", fmt.Sprintf(script, "strict", "lax", "io.barrier()"))
	w.writeFile("baseline.jsonl", w.runCommand(1, "check", "job.star", "--json").stdout)
	w.writeFile("job.star", fmt.Sprintf(script, "lax", "strict", "io.barrier()\n    io.barrier()"))
	w.requireText(w.runCommand(0, "check", "job.star", "--baseline", "baseline.jsonl", "--json").stdout, `"absent"`)
}

func TestGateNamesAMissingJob(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("a.star", "def run(io, rank): io.mkdir('/a')")
	w.writeFile("b.star", "def run(io, rank): io.mkdir('/b')")
	w.writeFile("baseline.jsonl", w.runCommand(0, "check", "a.star", "b.star", "--json").stdout)
	const expected = "this job of the baseline is missing"
	w.requireText(w.runCommand(3, "check", "a.star", "--baseline", "baseline.jsonl", "--fail-on", "new", "--junit", "out.xml").stderr, "b: "+expected)
	w.requireText(w.readFile("out.xml"), `errors="1"`, expected)
	w.runCommand(0, "check", "a.star", "--baseline", "baseline.jsonl")
}

func TestFailedCommandLeavesNoEarlierJUnitResults(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("a.star", "def run(io, rank): io.mkdir('/a')")
	w.runCommand(0, "check", "a.star", "--junit", "out.xml")
	w.runCommand(2, "check", "a.star", "--junit", "out.xml", "--baseline", "missing.jsonl")
	w.requireText(w.readFile("out.xml"), `errors="1"`, "the command has ended without its reports")
}

func TestDetachedSubmitRefusesTheGate(t *testing.T) {
	w := newWorkspace(t)
	w.requireText(w.runCommand(2, "submit", "in", "--detach", "--fail-on", "latent").stderr, "detach", "fail-on")
}
