package history

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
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
			UpgradedAt:     time.Unix(100, 0),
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

func TestJobOfTheNextReleaseMayHaveOnlyAnnouncedIDs(t *testing.T) {
	const first, second = "aaaaaaa00001", "aaaaaaa00002"
	for _, test := range []struct {
		layer, firstID, secondID string
		isValid                  bool
	}{
		{"application", first, second, true},
		{"application", "aaaaaaa00009", "aaaaaaa00008", true},
		{"application", "bbbbbbb00001", second, false},
		{"application", second, first, false},
		{"application", "aaaaaaa00009", "aaaaaaa00009", false},
		{"filesystem", "aaaaaaa00009", second, false},
	} {
		newResult := func(firstID, secondID string) Result {
			return Result{JobID: "job", Findings: encodeJSON([]report.Finding{
				{ID: firstID, CauseID: "a", Layer: test.layer, Files: []string{"/a"}},
				{ID: secondID, CauseID: "b", Layer: test.layer, Files: []string{"/b"}},
			})}
		}
		actual := newResult(test.firstID, test.secondID)
		violations := Check(History{
			HasUpgrade:     true,
			UpgradedAt:     time.Unix(100, 0),
			References:     map[string]Result{"w": newResult(first, second)},
			NextReferences: map[string]Result{"w": actual},
			Submissions:    []Submission{{Interval: Interval{Start: time.Unix(200, 0)}, Name: "name", JobID: "job", Workload: "w"}},
			Reports:        []Result{actual},
		})
		if (len(violations) == 0) != test.isValid {
			t.Errorf("%+v: the violations are %v", test, violations)
		}
	}
}

func TestJobOfTheNextReleaseHasExactlyTheAddedFiles(t *testing.T) {
	const listed = "classes-s0-029-lightning-unlink_first-2-sector512"
	added := addedFiles[listed]
	newResult := func(files ...string) Result {
		return Result{JobID: "job", Findings: encodeJSON([]report.Finding{{ID: "aaaaaaa00001", CauseID: "a", Layer: "application", Files: files}})}
	}
	for _, test := range []struct {
		workload string
		files    []string
		isValid  bool
	}{
		{listed, []string{"/a", added[0], added[1]}, true},
		{listed, []string{"/a", added[0], added[1], "/z"}, false},
		{listed, []string{"/a"}, false},
		{listed, added, false},
		{"other", []string{"/a", added[0], added[1]}, false},
	} {
		actual := newResult(test.files...)
		violations := Check(History{
			HasUpgrade:     true,
			UpgradedAt:     time.Unix(100, 0),
			References:     map[string]Result{test.workload: newResult("/a")},
			NextReferences: map[string]Result{test.workload: actual},
			Submissions:    []Submission{{Interval: Interval{Start: time.Unix(200, 0)}, Name: "name", JobID: "job", Workload: test.workload}},
			Reports:        []Result{actual},
		})
		if (len(violations) == 0) != test.isValid {
			t.Errorf("%+v: the violations are %v", test, violations)
		}
	}
}

func hasViolation(h History, promise Promise) bool {
	return slices.ContainsFunc(Check(h), func(violation Violation) bool { return violation.Promise == promise })
}

func TestJobThatTheUpgradeEndsHasAPartOfItsResult(t *testing.T) {
	newCount := func(value int64) report.Count { return report.NewCount(big.NewInt(value)) }
	newReport := func() report.Report {
		result := report.Report{JobID: "job", Name: "name", Status: report.Incomplete, Error: "rebuild the target"}
		result.States = report.States{Total: newCount(9), Passed: newCount(5), Failed: newCount(4)}
		result.Findings = report.Findings{{ID: "a", CauseID: "a", Layer: "application", Files: []string{"/a"}, FailedStates: newCount(4)}}
		return result
	}
	for name, edit := range map[string]func(*report.Report){
		"part":          func(r *report.Report) { r.States.Passed, r.States.Failed, r.Findings = newCount(1), newCount(0), nil },
		"passed states": func(r *report.Report) { r.States.Passed, r.States.Failed, r.Findings = newCount(6), newCount(0), nil },
		"failed states": func(r *report.Report) { r.States.Passed, r.States.Failed = newCount(0), newCount(5) },
		"total":         func(r *report.Report) { r.States.Total = newCount(10) },
		"ID":            func(r *report.Report) { r.Findings[0].ID = "b" },
		"files":         func(r *report.Report) { r.Findings[0].Files = []string{"/b"} },
	} {
		actual, expected := newReport(), newReport()
		edit(&actual)
		isViolated := hasViolation(History{
			HasUpgrade: true, UpgradedAt: time.Unix(100, 0),
			References: map[string]Result{
				"w": {Status: report.Complete, States: encodeJSON(expected.States), Findings: encodeJSON(expected.Findings)},
			},
			Submissions: []Submission{{Name: "name", JobID: "job", Workload: "w", HasEarlierRelease: true}},
			States:      []api.Job{{Report: actual}},
			Reads:       []Read{{Interval: Interval{Start: time.Unix(200, 0), End: time.Unix(201, 0)}, States: []int32{0}}},
		}, Determinism)
		if isViolated != (name != "part") {
			t.Errorf("%s: the result of the check of determinism is %t", name, !isViolated)
		}
	}
}

func TestUpgradedNodesMakeNoJobForARequestThatTheyReject(t *testing.T) {
	for submittedAt, isViolated := range map[int64]bool{99: false, 101: true} {
		actual := hasViolation(History{
			HasUpgrade: true, UpgradedAt: time.Unix(100, 0),
			Submissions: []Submission{{
				Interval: Interval{Start: time.Unix(98, 0), End: time.Unix(102, 0)}, Name: "name", HasEarlierRelease: true,
				Error: api.NewError(api.Forbidden, "install the later release"),
			}},
			States: []api.Job{{Report: report.Report{JobID: "job", Name: "name"}, SubmittedAt: time.Unix(submittedAt, 0)}},
		}, ExplicitRefusal)
		if actual != isViolated {
			t.Errorf("a job submitted at %d s is a violation: %t, expected %t", submittedAt, actual, isViolated)
		}
	}
}
