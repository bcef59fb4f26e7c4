package history

import (
	"math/big"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestOnlyTheWitnessOfAJobThatSpansTheUpgradeMayDiffer(t *testing.T) {
	newResult := func(edit func([]report.Finding)) Result {
		findings := []report.Finding{
			{ID: "a", CauseID: "a", Layer: "application", Files: []string{"/a"}, FailedStates: report.NewCount(big.NewInt(1))},
			{ID: "b", CauseID: "b", Layer: "application", Files: []string{"/b"}, FailedStates: report.NewCount(big.NewInt(2))},
		}
		edit(findings)
		return Result{JobID: "job", Findings: encodeJSON(findings)}
	}
	replaceFiles := func(f []report.Finding) { f[0].Files = []string{"/next"} }
	for name, edit := range map[string]func([]report.Finding){
		"witness":                   func(f []report.Finding) { f[0].Crash = &report.Crash{Execution: 1} },
		"ID":                        func(f []report.Finding) { f[1].ID = "c" },
		"layer":                     func(f []report.Finding) { f[0].Layer = "filesystem" },
		"states of another finding": func(f []report.Finding) { f[0].FailedStates, f[1].FailedStates = f[1].FailedStates, f[0].FailedStates },
		"files of another finding":  func(f []report.Finding) { f[0].Files, f[1].Files = f[1].Files, f[0].Files },
		"files of both releases":    func(f []report.Finding) { f[0].Files = []string{"/a", "/next"} },
		"files of the next release": replaceFiles,
	} {
		violations := Check(History{
			HasUpgrade:     true,
			Faults:         []Fault{{Name: "upgrade", WorkerDeaths: []Death{{Time: time.Unix(100, 0)}}}},
			References:     map[string]Result{"w": newResult(func([]report.Finding) {})},
			NextReferences: map[string]Result{"w": newResult(replaceFiles)},
			Submissions:    []Submission{{Name: "name", JobID: "job", Workload: "w"}},
			Reports:        []Result{newResult(edit)},
		})
		if (len(violations) == 0) != (name == "witness") {
			t.Errorf("%s: the violations are %v", name, violations)
		}
	}
}
