package mutants

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// handlerScript takes the number of ranks, and the handler of a failed mkdir on rank 0.
const handlerScript = `
ranks = %d
def run(io, rank):
    if rank == 0 and io.attempt(io.mkdir, "/out") != None:
        %s
def check(io):
    if io.exists("/wrong"):
        fail("the handler has reached its end")
`

func TestErrorHandlersAreJudged(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for name, test := range map[string]struct {
		rankCount, status int
		handler, bound    string
	}{
		"long loop of reads":  {1, exitFailed, `[io.exists("/out") for _ in range(1500)]; io.mkdir("/wrong")`, ""},
		"long loop of syncs":  {2, exitFailed, `[io.fsync_dir("/") for _ in range(1500)]; io.mkdir("/wrong")`, "error handlers"},
		"closed handle":       {1, exitFailed, `file = io.create("/log"); io.close(file); io.write(file, 0, "a")`, ""},
		"unknown layout":      {1, exitFailed, `io.checkpoint("/spare", 1, "a", layout="striped")`, ""},
		"correct handler":     {1, exitPassed, `io.create("/spare")`, ""},
		"handler that races":  {2, exitPassed, `io.mkdir("/spare")`, "error handlers"},
		"poll that is killed": {2, exitPassed, `[io.exists("/out") for _ in range(1500)]; io.mkdir("/wrong")`, "a poll"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scriptPath := writeWorkload(t, fmt.Sprintf(handlerScript, test.rankCount, test.handler))
			bound := runCheck(t, test.status, "--faults", "io-error", "--fail-fast", "--skip-fix-tests", scriptPath)[0].DescribeBound()
			if test.status == exitPassed && (!strings.Contains(bound, test.bound) || test.bound == "" && bound != "") {
				t.Errorf("the bound is %q, expected %q", bound, test.bound)
			}
		})
	}
}

func TestErrorHandlerRunsAfterTheOtherRanks(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// The handler of rank 0 is short, so it precedes the test of rank 1 in the schedule of any seed.
	const source = `
ranks = 2
def setup(io):
    io.mkdir("/in")
    io.write(io.create("/in/file"), 0, "input")
def run(io, rank):
    has_failed = rank == 0 and io.attempt(CALL) != None
    io.barrier()
    if has_failed:
        io.mkdir("/error")
        io.mark("failed")
    if rank == 1:
        for index in range(5):
            io.mkdir("/work%d" % index)
        if not io.exists("/error"):
            io.mark("committed")
def check(io):
    if io.reached("failed") and io.reached("committed"):
        fail("the job has committed after an error")
`
	for _, call := range []string{`io.mkdir, "/out"`, `io.list_dir, "/in"`, `io.size, "/in/file"`} {
		scriptPath := writeWorkload(t, strings.Replace(source, "CALL", call, 1))
		if found := runCheck(t, exitFailed, "--faults", "io-error", "--skip-fix-tests", scriptPath)[0].Findings[0]; !strings.Contains(found.Message, "after an error") {
			t.Errorf("the finding with %s is %+v, expected that of the check", call, found)
		}
	}
}

func TestErrorHandlerIsPreempted(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// Both ranks take over only if one tests between the test and the claim of the other. The padding excludes that by chance.
	const source = `
ranks = 2
def setup(io):
    io.mkdir("/claims")
def take_over(io, rank):
    for index in range(6 * rank):
        io.mkdir("/padding%d" % index)
    if CLAIM:
        io.mkdir("/claims/%d" % rank)
def run(io, rank):
    has_failed = rank == 0 and io.attempt(io.mkdir, "/out") != None
    io.barrier()
    if has_failed or rank == 1:
        take_over(io, rank) if rank == 1 else HANDLER
def check(io):
    if io.exists("/claims/0") and io.exists("/claims/1"):
        fail("two ranks have taken over")
`
	for _, test := range []struct {
		claim, handler string
		status         int
	}{
		{`not io.list_dir("/claims")`, `io.list_dir("/claims") or io.mkdir("/claims/0")`, exitFailed},
		{`not io.attempt(io.mkdir, "/lock")`, `io.attempt(io.mkdir, "/lock") or io.mkdir("/claims/0")`, exitPassed},
	} {
		scriptPath := writeWorkload(t, strings.NewReplacer("CLAIM", test.claim, "HANDLER", test.handler).Replace(source))
		runCheck(t, test.status, "--faults", "io-error", "--skip-fix-tests", scriptPath)
	}
}

func TestPollByARefusedCallIsEnded(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, call := range []string{`io.fsync_dir, "/out"`, `io.mkdir, "/out/own"`} {
		scriptPath := writeWorkload(t, fmt.Sprintf(`
ranks = 2
def run(io, rank):
    if rank == 1:
        io.mkdir("/out")
    while rank == 0 and io.attempt(%s) != None:
        pass
`, call))
		if bound := runCheck(t, exitPassed, "--faults", "io-error", scriptPath)[0].DescribeBound(); !strings.Contains(bound, "a poll") {
			t.Errorf("the bound with %s is %q, expected an ended poll", call, bound)
		}
	}
}
