package mutants

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

func getTriagePath(name string) string { return "testdata/triage/" + name + ".star" }

// writeVariant writes the workload called name with the replacements made, and returns its path.
func writeVariant(t *testing.T, name string, replacements ...string) string {
	return writeWorkload(t, strings.NewReplacer(replacements...).Replace(readFile(t, getTriagePath(name))))
}

func writeRisks(t *testing.T, found report.Finding) string {
	const suffix = " 2999-01-01 accepted\n"
	return writeTemporaryFile(t, strings.Join(found.Assumptions, suffix)+suffix)
}

func TestVerifiedFixRepeatsNoSideEffect(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const lambda = `open_temporary = lambda: io.create("/config.tmp")`
	for _, replacements := range [][]string{
		nil,
		{lambda, `files = [io.create("/config.tmp")] * 2`, "open_temporary()", "files.pop()"},
		{lambda, `files = [io.create("/config.tmp")] * 2`, "open_temporary()", "take(files)", "def check", "def take(x): return x.pop()\ndef check"},
	} {
		found := requireOneFinding(t, writeVariant(t, "fix_truncates_file", replacements...))
		if !found.IsFixVerified || len(found.FixEdits) != 1 || !strings.Contains(found.FixEdits[0].Text, `io.fsync(io.open("/config.tmp"))`) {
			t.Errorf("%q: advice %+v, expected a verified fsync of the reopened file", replacements, found.Advice)
		}
	}
}

func TestFilesOmitTheIntactFileThatWasReadLast(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, engine := range []string{"classes", "explicit"} {
		if found := requireOneFinding(t, getTriagePath("last_read_file"), "--engine", engine); !slices.Equal(found.Files, []string{"/run/out"}) {
			t.Errorf("engine %s: files %q, expected /run/out", engine, found.Files)
		}
	}
}

func TestCausePairsRelatedCalls(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for name, prefix := range map[string]string{
		"bookkeeper_journal_mark": "/bookie0/ledger1", "sw4_station_series": "/run/station0.x", "overlapping_updates": "/run/a",
	} {
		hasMatch := false
		for _, found := range runCheck(t, exitFailed, getTriagePath(name), "--skip-fix-tests")[0].Findings {
			for _, ordering := range found.Orderings {
				first, second := ordering.First.Path, ordering.Second.Path
				if ordering.Kind != report.Atomicity || strings.Contains(first, "checkpoint") {
					continue
				}
				if hasMatch = true; !strings.HasPrefix(second, first[:len(prefix)]) {
					t.Errorf("%s: the cause pairs %s with %s", name, first, second)
				}
			}
			if slices.Contains(found.Files, "/run/cycle.2000.checkpoint") {
				t.Errorf("%s: the files %q include one that the run does not change", name, found.Files)
			}
		}
		if !hasMatch {
			t.Errorf("%s: no atomicity was found", name)
		}
	}
}

func TestAcceptanceCoversNoOtherMistakeOfAnApplication(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	accepted := requireOneFinding(t, getTriagePath("shared_id_access_time"))
	risksPath := writeRisks(t, accepted)
	runCheck(t, exitPassed, getTriagePath("shared_id_access_time"), "--seed", "5", "--accepted-risks", risksPath)
	for _, replacements := range [][]string{{`0, "access time"`, `8192, "payment"`}, {"done", "committed"}, {"/db", "/db2"}} {
		runCheck(t, exitFailed, writeVariant(t, "shared_id_access_time", replacements...), "--accepted-risks", risksPath)
	}
	for _, name := range []string{"shared_id_numbered_files", "independent_expectations"} {
		if findings := runCheck(t, exitFailed, getTriagePath(name))[0].Findings; len(findings) != 2 || slices.Equal(findings[0].Files, findings[1].Files) {
			t.Errorf("%s: findings %+v, expected one for each of two files", name, findings)
		}
	}
}

// Both builds lose the same disk call: one skips the sync of small writes, and the other that of large ones.
func TestAcceptanceCoversNoOtherBugAtOneDiskCall(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = "def run(io, rank):\n    file = io.create('/f', stripe_count = 1)\n    io.fsync_dir('/')\n" +
		"    io.write(file, 0, io.pattern('f', SIZE))\n    io.fsync(file)\n"
	var findings []report.Finding
	for size, condition := range map[string]string{"100": "offset > 4096", "8192": "offset <= 4096"} {
		const statement = "offset += int64(len(unit))"
		targetPath := filepath.Join(t.TempDir(), "stripefs")
		edits := []overlay.Edit{{File: "stripefs/storage.go", Function: "writeChunk", Old: statement, New: statement + "\nstate.isDirty = " + condition}}
		if err := (Mutant{Edits: edits}).BuildTarget(t.Context(), targetPath); err != nil {
			t.Fatal(err)
		}
		findings = append(findings, requireOneFinding(t, writeWorkload(t, strings.Replace(source, "SIZE", size, 1)), "--target", targetPath))
	}
	if a, b := findings[0], findings[1]; a.ID == b.ID || a.CauseID != b.CauseID {
		t.Errorf("IDs %s and %s with the causes %s and %s, expected two IDs and one cause", a.ID, b.ID, a.CauseID, b.CauseID)
	}
	for index, found := range findings {
		if other := findings[1-index].Assumptions; assumption.NewRules(found.Assumptions...).ImpliesAll(other) {
			t.Errorf("the rules %q imply %q", found.Assumptions, other)
		}
	}
}

func TestCauseUnderAnotherDirectoryNameIsNew(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	baseline := runCheck(t, exitFailed, getTriagePath("clock_monday"))[0]
	encoded, err := json.Marshal(baseline)
	if err != nil {
		t.Fatal(err)
	}
	var current struct {
		Changes  map[string]string
		Findings []report.Finding
	}
	output := runCrashcut(t, exitFailed, "check", "--json", getTriagePath("clock_tuesday"), "--baseline", writeTemporaryFile(t, string(encoded)))
	if err := json.Unmarshal([]byte(output), &current); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(slices.Collect(maps.Values(current.Changes)), []string{"new"}) || current.Changes[baseline.Findings[0].ID] != "" ||
		current.Findings[0].CauseID != baseline.Findings[0].CauseID {
		t.Errorf("changes %v, expected one new finding with the cause of %s and another ID", current.Changes, baseline.Findings[0].ID)
	}
}
