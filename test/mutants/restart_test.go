package mutants

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

const journalExample = "../../examples/restart_journal.star"

func TestRestartFunctionRunsBeforeCheck(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	runCheck(t, exitPassed, journalExample)
	source := readFile(t, journalExample)
	withoutRedo := strings.Replace(source, `if not io.exists("/journal"):`, "if True:", 1)
	if found := runCheck(t, exitFailed, writeWorkload(t, withoutRedo))[0].Findings[0]; found.Damage != "check failed" ||
		found.Crash.Restart != nil {
		t.Errorf("the finding is %+v, expected a failed check after one crash", found)
	}
	failing := strings.Replace(source, `if not io.exists("/journal"):`, "if False:", 1)
	if found := runCheck(t, exitFailed, writeWorkload(t, failing))[0].Findings[0]; !strings.Contains(
		found.Message,
		"workload.star:27: unlink /journal",
	) {
		t.Errorf("the message is %q, expected the line of restart that fails", found.Message)
	}
}

func TestSecondCrashInterruptsRestartFunction(t *testing.T) {
	t.Parallel()
	unsynced := strings.Replace(readFile(t, journalExample), "io.fsync(state)", "pass", 1)
	found := requireOneFinding(t, writeWorkload(t, unsynced))
	first, second := found.Orderings[0].First.Source, found.Orderings[0].Second.Source
	if found.Layer != "application" || found.Crash.Restart.Crash == nil || first != "workload.star:25" || second != "workload.star:27" {
		t.Errorf("the finding is %+v, expected a second crash that keeps the unlink of restart and loses its write", found)
	}
}

func TestWitnessOfTwoCrashesReplays(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	targetPath, directory := buildMutant(t, "intent-removed-first"), t.TempDir()
	found := requireOneFinding(
		t,
		"--target",
		targetPath,
		"--witness-directory",
		directory,
		filepath.Join(workloadDirectory, lifecycleFiles),
	)
	witnessPath, imageDirectory := filepath.Join(directory, "files."+found.ID+".witness"), filepath.Join(directory, "image")
	runCrashcut(t, exitFailed, "replay", "--target", targetPath, "--output-directory", imageDirectory, witnessPath)
	if _, err := os.Stat(filepath.Join(imageDirectory, "recovered/second-crash/metadata0/format")); err != nil {
		t.Error(err)
	}
	// The corrected recovery records another second trace, all of whose crashes pass.
	runCrashcut(t, exitPassed, "replay", "--target", filepath.Join(binaryDirectory, "stripefs"), witnessPath)
}
