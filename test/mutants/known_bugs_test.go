package mutants

import (
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	exampleDirectory  = "../../examples"
	knownBugDirectory = exampleDirectory + "/known-bugs"
)

func TestReportedBugs(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, test := range []struct {
		directory string
		// killOrdering is the cause in reported.star, unless that needs a power loss too.
		killOrdering, powerLossOrdering string
	}{
		{"mpas-1424", "atomicity create/setxattr write/setxattr", "order write/write create/setxattr"},
		{"zarr-3411", "atomicity create/setxattr write/setxattr", "order write/write rename/rename"},
		{"lightning-1150", "atomicity unlink/unlink write/setxattr", "order write/write unlink/unlink"},
		{"auto-fox-231", "atomicity write/write write/setxattr", "order write/write write/write"},
		{"minio-10734", "atomicity rename/setxattr rename/setxattr", "order write/write rename/setxattr"},
		{"juicefs-250", "", "order write/write rename/rename"},
	} {
		t.Run(test.directory, func(t *testing.T) {
			t.Parallel()
			getPath := func(form string) string { return filepath.Join(knownBugDirectory, test.directory, form+".star") }
			requireCause := func(form, expectedOrdering string, expectedServerCount int) {
				finding := requireOneFinding(t, getPath(form))
				testutil.CheckDamagedFiles(t, form, report.Findings{finding}, "")
				if ordering := formatOrdering(finding.Orderings[0]); finding.Layer != "application" || ordering != expectedOrdering || len(finding.CrashedServers) != expectedServerCount {
					t.Errorf("%s: layer %s, ordering %q and crashed servers %q, expected application, %q and %d servers",
						form, finding.Layer, ordering, finding.CrashedServers, expectedOrdering, expectedServerCount)
				}
			}
			unsynced, fixed := "reported", "upstream"
			if test.killOrdering != "" {
				requireCause("reported", test.killOrdering, 0)
				unsynced, fixed = "upstream", "durable"
			}
			requireCause(unsynced, test.powerLossOrdering, 1)
			for _, model := range []string{"ext4-ordered", "unordered"} {
				runCheck(t, exitPassed, "--model", model, getPath(fixed))
			}
		})
	}
}

func TestParaCrashOrderings(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, test := range []struct {
		name, workload, ordering string
		// An ordering is missing either from a mutant, or from stripefs under the causal contract.
		mutant, fixedWorkload string
	}{
		{"append before rename", "replace_via_rename", "order write/write rename/rename", "", "replace_via_rename_fixed"},
		{"rename before chunk unlink", "replace_via_rename", "order rename/rename rename/unlink", "chunks-deleted-at-replace", ""},
		{"link with unlink", "create_and_rename", "atomicity rename/setxattr rename/unlink", "intents-dropped", ""},
		{"rename before link", "rename_directory", "order rename/rename create/setxattr", "", "rename_directory_fixed"},
		{"append before overwrite", "write_ahead_log", "order write/write write/write", "", "write_ahead_log_fixed"},
		{"link before overwrite", "write_ahead_log", "order create/setxattr write/write", "", "write_ahead_log_fixed"},
		{"overwrite before unlink", "write_ahead_log_synced_log", "order write/write unlink/unlink", "", "write_ahead_log_fixed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			getPath := func(workload string) string { return filepath.Join(knownBugDirectory, "paracrash", workload+".star") }
			runCheck(t, exitPassed, getPath(test.workload))
			flags := []string{"--contract", "causal"}
			if test.mutant != "" {
				flags = []string{"--target", buildMutant(t, test.mutant)}
			} else {
				runCheck(t, exitPassed, append(flags, getPath(test.fixedWorkload))...)
			}
			var orderings []string
			for _, finding := range runCheck(t, exitFailed, append(flags, getPath(test.workload))...)[0].Findings {
				orderings = append(orderings, finding.Layer+" "+formatOrdering(finding.Orderings[0]))
			}
			if expected := "filesystem " + test.ordering; !slices.Contains(orderings, expected) {
				t.Errorf("orderings %q, expected %q among them", orderings, expected)
			}
		})
	}
}
