package mutants

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	workloadDirectory = "workloads"
	// libraryWorkload reaches recovery, the servers and the checkpoint library.
	libraryWorkload = workloadDirectory + "/checkpoints.star"
)

// shortMutants are those that -short runs.
var shortMutants = []string{"one-server-skips-fsync", "prune-before-commit", "hidden-size-cache"}

func TestEveryMutantApplies(t *testing.T) {
	moduleRoot, err := overlay.FindModuleRoot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	isNameUsed := map[string]bool{}
	for _, mutant := range ListMutants() {
		if _, err := overlay.ApplyEdits(moduleRoot, mutant.Edits); err != nil {
			t.Errorf("%s: %v", mutant.Name, err)
		}
		if isNameUsed[mutant.Name] {
			t.Errorf("two mutants have the name %s", mutant.Name)
		}
		isNameUsed[mutant.Name] = true
	}
}

func TestUnmodifiedBuildPasses(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, model := range []string{"ext4-ordered", "ext4-journal", "unordered", "ext4-writeback"} {
		runCheck(t, exitPassed, "--model", model, workloadDirectory, workloadDirectory+"/second")
	}
}

func TestMutants(t *testing.T) {
	t.Parallel()
	for _, mutant := range ListMutants() {
		if testing.Short() && !slices.Contains(shortMutants, mutant.Name) {
			continue
		}
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			targetPath := buildMutant(t, mutant.Name)
			flags := []string{"--target", targetPath, "--model", cmp.Or(mutant.Model, stripefs.DefaultModel)}
			flags = append(flags, mutant.Flags...)
			switch mutant.Expected {
			case FilesystemFinding, CheckpointFinding:
				checkFindings(t, mutant, targetPath, flags)
			case Unexplorable:
				checkUnexplorable(t, flags)
			case Incomplete:
				checkIncomplete(t, flags)
			case Rejected:
				checkRejection(t, flags)
			case Passed:
				runCheck(t, exitPassed, append(flags, filepath.Join(workloadDirectory, mutant.Workload))...)
			default:
				t.Fatalf("unknown result %q", mutant.Expected)
			}
		})
	}
}

// checkFindings requires the expected cause in every finding, and a witness that replays.
func checkFindings(t *testing.T, mutant Mutant, targetPath string, flags []string) {
	witnessDirectory := t.TempDir()
	hasRequiredOrdering := mutant.RequiredOrdering == ""
	for _, result := range runCheck(t, exitFailed, append(flags, "--witness-directory", witnessDirectory, filepath.Join(workloadDirectory, mutant.Workload))...) {
		if result.Status != report.Complete || len(result.Findings) > 1+mutant.ExtraFindingCount {
			t.Errorf("%s is %s with %d findings, expected complete with at most %d", result.Name, result.Status, len(result.Findings), 1+mutant.ExtraFindingCount)
		}
		for _, finding := range result.Findings {
			ordering := formatOrdering(finding.Orderings[0])
			if finding.Layer != string(mutant.Expected) || !mutant.HasExpectedCause(finding.Title, ordering) {
				t.Errorf("%s: layer %s, title %q and ordering %q, expected %s and %q",
					result.Name, finding.Layer, finding.Title, ordering, mutant.Expected, cmp.Or(mutant.Title, mutant.Ordering))
			}
			hasRequiredOrdering = hasRequiredOrdering || Mutant{Ordering: mutant.RequiredOrdering}.HasExpectedCause("", ordering)
			checkCrashedServers(t, mutant, finding)
			runCrashcut(t, exitFailed, "replay", "--target", targetPath, filepath.Join(witnessDirectory, result.Name+"."+finding.ID+".witness"))
		}
	}
	if !hasRequiredOrdering {
		t.Errorf("no finding has the ordering %q", mutant.RequiredOrdering)
	}
}

// checkCrashedServers relies on each mutant needing at most one lost operation.
func checkCrashedServers(t *testing.T, mutant Mutant, finding report.Finding) {
	servers := finding.CrashedServers
	if mutant.Title != "" && finding.Crash.Restart != nil && len(finding.Crash.Lost) > 0 && len(servers) <= 2 {
		return // Each of the two crashes may need its own.
	}
	switch {
	case len(servers) > 1, len(servers) > 0 && finding.Orderings[0].Kind == report.Atomicity && mutant.CrashedServer == "":
		t.Errorf("%q needs a power loss on %q, which is not minimal", finding.Title, servers)
	case mutant.CrashedServer != "" && !slices.Equal(servers, []string{mutant.CrashedServer}):
		t.Errorf("%q needs a power loss on %q, expected %s", finding.Title, servers, mutant.CrashedServer)
	}
}

func checkUnexplorable(t *testing.T, flags []string) {
	result := runCheck(t, exitUnknown, append(flags, workloadDirectory+"/data.star")...)[0]
	entries := slices.DeleteFunc(slices.Clone(result.Unexplorable), func(entry report.Unexplorable) bool {
		return strings.HasPrefix(entry.Source, "the remaining races were not judged") // It follows from the limit in recovery.
	})
	isElsewhere := func(entry report.Unexplorable) bool { return !strings.HasPrefix(entry.Source, recoveryFile) }
	if result.Status != report.Complete || len(entries) == 0 || slices.ContainsFunc(entries, isElsewhere) {
		t.Errorf("status %s and unexplorable states %+v, expected complete and only lines of %s", result.Status, result.Unexplorable, recoveryFile)
	}
	for _, entry := range result.Coverage {
		if strings.Contains(entry.Text, "--executions") {
			t.Errorf("the coverage has %q, but no further execution resolves a limit in recovery", entry.Text)
		}
	}
}

func checkIncomplete(t *testing.T, flags []string) {
	result := runCheck(t, exitUnknown, append(flags, "--unit-timeout", "1s", libraryWorkload)...)[0]
	if result.Status != report.Incomplete || result.States.Passed.String() != "0" {
		t.Errorf("status %s with %s passed states, expected incomplete with none", result.Status, result.States.Passed)
	}
}

func checkRejection(t *testing.T, flags []string) {
	for _, engine := range []string{"classes", "explicit"} {
		result := runCheck(t, exitError, append(flags, "--engine", engine, "--state-budget", "2000", libraryWorkload)...)[0]
		if result.Status != report.Error || !strings.Contains(result.Error, "deterministic") {
			t.Errorf("engine %s: status %s and error %q, expected an error that blames the target", engine, result.Status, result.Error)
		}
	}
}

// A file system that syncs more than its contract needs hides the bugs of programs, so stripefs must not.
func TestStripefsDoesNotHideAMissingDirectorySync(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const workload = workloadDirectory + "/special/missing_directory_sync.star"
	finding := requireOneFinding(t, workload)
	if ordering := formatOrdering(finding.Orderings[0]); finding.Layer != "application" || ordering != "durability rename/rename mark" {
		t.Errorf("layer %s and ordering %q, expected the application's rename to be lost", finding.Layer, ordering)
	}
	// No declared guarantee says that this build hides the failure.
	hidden := runCheck(t, exitUnknown, "--target", buildMutant(t, "every-fsync-flushes-names"), workload)[0]
	if len(hidden.Unexplorable) != 1 || !strings.Contains(hidden.Unexplorable[0].Source, finding.Message) {
		t.Errorf("the unexplorable states are %+v, expected one with %q", hidden.Unexplorable, finding.Message)
	}
}
