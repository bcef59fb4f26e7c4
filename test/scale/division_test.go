package scale

import (
	"encoding/json"
	"errors"
	"fmt"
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

// encodeFindings returns the findings of recorded as JSON, and the number of parts that workBudget gives.
func encodeFindings(t *testing.T, recorded *trace.Trace, workBudget explore.Work) (findings string, partCount int) {
	t.Helper()
	table := guard.NewTable(testutil.RequireValue(persistence.Build(recorded))(t))
	buildProgram := func() task.Program { return testutil.RequireValue(oracle.BuildProgram(recorded, ""))(t) }
	result, partCount := exploretest.ExploreParts(t, table, buildProgram, explore.Options{WorkBudget: workBudget})
	for _, category := range explain.Explain(table, result).Categories {
		// A report has the texts of the witness's replay instead.
		category.Finding.Message, category.Finding.Expected, category.Finding.Recovered = "", "", ""
		findings += string(testutil.RequireValue(json.Marshal(category.Finding))(t))
	}
	return findings, partCount
}

// compareDivisions returns an error for each broken form of patterns whose findings depend on the division.
func compareDivisions(t *testing.T, patterns ...string) (err error) {
	t.Helper()
	parameters := night.Parameters{Ranks: 3, Steps: 2, Writes: 2, TransferSize: 5000, StripeCount: 2, StripeSize: 4096, Label: "a"}
	for _, form := range testutil.RequireValue(night.GenerateForms(parameters))(t) {
		if form.Parameters.Bug == "" || !slices.Contains(patterns, form.Pattern) {
			continue
		}
		recorded := recordSource(t, form.Script, workload.Options{})
		expected, _ := encodeFindings(t, recorded, 0)
		if actual, partCount := encodeFindings(t, recorded, 1_000_000); actual != expected {
			err = errors.Join(err, fmt.Errorf("%s in %d parts has the findings %s, expected %s", form.Name, partCount, actual, expected))
		}
	}
	return err
}

func TestFindingsDoNotDependOnTheDivision(t *testing.T) {
	if err := compareDivisions(t, "append_log", "manifest_checksums", "rollback_journal", "download_resume"); err != nil {
		t.Error(err)
	}
}

func TestDamagedFilesOfARuleDoNotDependOnTheDivision(t *testing.T) {
	testutil.ExpectKnownBug(t, "another division can change the files of a rule", compareDivisions(t, "index_rebuild"))
}
