package mutants

import (
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestSuiteSavesAScriptAndAWitnessThatFail(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	// The first bug shows after one crash, and the second only after a restart.
	for _, name := range []string{"one-server-skips-fsync", "chunk-existence-cached"} {
		targetPath, directory := buildMutant(t, name), t.TempDir()
		result := runCheck(t, exitFailed, "--suite", suite.Quick, "--target", targetPath, "--fail-fast", "--witness-directory", directory)[0]
		if processed, total := result.GetProgress(); processed.IsZero() || processed.ToInt().Cmp(total.ToInt()) >= 0 {
			t.Errorf("a suite that stopped early has the progress %s of %s", processed, total)
		}
		found := result.Findings[0]
		prefix := filepath.Join(directory, result.Name+"."+found.ID)
		runCrashcut(t, exitFailed, "replay", "--target", targetPath, prefix+".witness")
		command, _, _ := strings.Cut(found.Workload.Script, "\n")
		arguments := append(strings.Fields(strings.TrimPrefix(command, "# crashcut check")), prefix+".star")
		runCheck(t, exitFailed, append(arguments, "--target", targetPath)...)
		runCheck(t, exitPassed, arguments...)
	}
}

func TestSuiteUsesTheGivenModels(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	result := runCheck(t, exitFailed, "--suite", suite.Quick, "--target", buildMutant(t, "orphan-chunks-kept"), "--fail-fast",
		"--model", "btrfs", "--storage-model", "posix")[0]
	if script := result.Findings[0].Workload.Script; !strings.Contains(script, "--metadata-model btrfs --storage-model posix") {
		t.Errorf("the workload has other models:\n%s", script)
	}
}

// It is not parallel, because the recorder can take the timers of another test's process pool for those of a server.
func TestSamplesOfEverySuiteFamilyCanBeRecorded(t *testing.T) {
	testutil.SkipLongTest(t)
	families := testutil.RequireValue(suite.GetSuite(suite.Full))(t)
	for _, family := range families {
		stride := family.Count / 4
		if family.Name == "neutral" { // Each of its calls is refused in another way.
			stride = 1
		}
		for index := family.Start; index < family.Start+family.Count; index += stride {
			generated := families.GetWorkload(index)
			if _, err := (workload.Options{}).RecordSource(t.Context(), generated.GetSource(), generated.ListServers()); err != nil {
				t.Errorf("%v\n%s", err, generated.Script)
			}
		}
	}
}
