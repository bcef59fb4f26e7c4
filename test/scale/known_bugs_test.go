package scale

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/exploretest"
	"lakemoor.example/crashcut/test/testutil"
)

func recordSource(t *testing.T, source string, options workload.Options) *trace.Trace {
	t.Helper()
	files := trace.Workload{Main: "w.star", Files: map[string][]byte{"w.star": []byte(source)}}
	script := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
	return testutil.RequireValue(workload.Record(t.Context(), script, options))(t)
}

// encodeFindings returns the findings of recorded as JSON, and the number of parts that workBudget gives.
func encodeFindings(t *testing.T, recorded *trace.Trace, workBudget explore.Work) (findings string, partCount int) {
	t.Helper()
	table := guard.NewTable(testutil.RequireValue(persistence.Build(recorded))(t))
	buildProgram := func() task.Program { return testutil.RequireValue(oracle.BuildProgram(recorded, ""))(t) }
	result, partCount := exploretest.ExploreParts(t, table, buildProgram, explore.Options{WorkBudget: workBudget})
	for _, category := range explain.Explain(table, result).Categories {
		findings += string(testutil.RequireValue(json.Marshal(category.Finding))(t))
	}
	return findings, partCount
}

func TestFindingsDoNotDependOnTheDivision(t *testing.T) {
	parameters := night.Parameters{Ranks: 3, Steps: 2, Writes: 2, TransferSize: 5000, StripeCount: 2, StripeSize: 4096, Label: "a"}
	var violation error
	for _, form := range testutil.RequireValue(night.GenerateForms(parameters))(t) {
		if form.Parameters.Bug == "" || !slices.Contains([]string{"append_log", "manifest_checksums", "rollback_journal"}, form.Pattern) {
			continue
		}
		recorded := recordSource(t, form.Script, workload.Options{})
		expected, _ := encodeFindings(t, recorded, 0)
		if actual, partCount := encodeFindings(t, recorded, 1_000_000); actual != expected {
			violation = fmt.Errorf("%s in %d parts has the findings %s, expected %s", form.Name, partCount, actual, expected)
		}
	}
	testutil.ExpectKnownBug(t, "another division of a job can change a witness, its orderings or a cause_id", violation)
}

const renamingSource = `
def run(io, rank):
    for step in range(%d):
        path = "/temporary" + str(step)
        io.close(io.create(path, stripe_count = 1))
        io.rename(path, "/status")
`

func TestGraphOfUnsyncedRenamesNeedsLinearAllocation(t *testing.T) {
	measureBytesPerRename := func(renameCount uint64) uint64 {
		recorded := recordSource(t, fmt.Sprintf(renamingSource, renameCount), workload.Options{MetadataModel: "unordered", StorageModel: "unordered"})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testutil.RequireValue(persistence.Build(recorded))(t)
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / renameCount
	}
	if small, large := measureBytesPerRename(400), measureBytesPerRename(2400); large > 2*small {
		t.Errorf("2,400 renames allocate %d bytes each, and 400 renames %d", large, small)
	}
}
