package mutants

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// compareCheckStatus returns an error unless `crashcut check` exits with expectedStatus.
func compareCheckStatus(t *testing.T, expectedStatus int, arguments ...string) error {
	t.Helper()
	arguments = append([]string{"check", "--quiet", "--parallelism", "2", "--skip-fix-tests"}, arguments...)
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), arguments...)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedStatus {
		return fmt.Errorf("the exit status is %d, expected %d: %.300s", command.ProcessState.ExitCode(), expectedStatus, output)
	}
	return nil
}

func TestCorrectBuildWithAPackageLevelCachePasses(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildChangedTarget(t,
		overlay.Edit{File: saveFile, New: "var hasListedRoot bool"},
		overlay.Edit{File: saveFile, Function: "prepareStep", Old: `directory := s.options.Directory`,
			New: `directory := s.options.Directory; if !hasListedRoot { hasListedRoot = true; _, _ = s.session.GetClient().ListPath("/") }`},
	)
	testutil.ExpectKnownBug(t, "executions do not get fresh package-level variables",
		compareCheckStatus(t, exitPassed, "--target", targetPath, writeWorkload(t, sharedStepScript)))
}

func TestErrorHandlerAfterALongPollIsJudged(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	scriptPath := writeWorkload(t, fmt.Sprintf(handlerScript, 2, `[io.exists("/out") for _ in range(1500)]; io.mkdir("/wrong")`))
	testutil.ExpectKnownBug(t, "the executions with a fault have no search of schedules and polls",
		compareCheckStatus(t, exitFailed, "--faults", "io-error", scriptPath))
}

func TestExitOfRecoveryIsAFinding(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildChangedTarget(t, overlay.Edit{
		File: recoveryFile, Function: "walkEntry", Old: `return local.Unlink(getEntryPath(directory, name))`, New: `syscall.Exit(1); return nil`,
	})
	testutil.ExpectKnownBug(t, "an exit of recovery ends the target's process",
		compareCheckStatus(t, exitFailed, "--target", targetPath, writeWorkload(t, sharedStepScript)))
}

func TestRestartWhoseSaveWaitsHasAVerdict(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath := buildWaitingTarget(t, `if err != nil { return err }; time.Sleep(time.Second)`)
	scriptPath := writeWorkload(t, `
def run(io, rank):
    io.checkpoint("/checkpoints", 1, "state")
def restart(io):
    io.attempt(io.checkpoint, "/checkpoints", 1, "state")
def check(io):
    if not io.exists("/checkpoints"):
        fail("restart has not saved a step")
`)
	testutil.ExpectKnownBug(t, "the lazy evaluator replays a Save on the real clock",
		compareCheckStatus(t, exitFailed, "--timeout", "20s", "--target", targetPath, scriptPath))
}
