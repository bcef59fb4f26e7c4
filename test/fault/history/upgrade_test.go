package history

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestOnlyApplicationFilesOfAJobThatSpansTheUpgradeMayDiffer(t *testing.T) {
	upgradedAt := time.Unix(100, 0)
	for _, test := range []struct {
		layer             string
		files             []string
		submissionSeconds int64
		expected          bool
	}{
		{"application", []string{"/a", "/b"}, 99, true},
		{"application", []string{"/b"}, 99, true},
		{"application", []string{"/a", "/b"}, 101, false},
		{"application", []string{"/a", "/c"}, 99, false},
		{"application", nil, 99, false},
		{"recovery", []string{"/a", "/b"}, 99, false},
	} {
		newResult := func(files ...string) Result {
			return Result{Findings: encodeJSON([]report.Finding{{ID: "id", CauseID: "cause", Layer: test.layer, Files: files}})}
		}
		c := checker{History: History{
			Faults:     []Fault{{Name: "upgrade", WorkerDeaths: []Death{{Time: upgradedAt}}}},
			References: map[string]Result{"w": newResult("/a")}, NextReferences: map[string]Result{"w": newResult("/b")},
		}}
		if actual := c.differsOnlyInReleaseFiles(newResult(test.files...), "w", time.Unix(test.submissionSeconds, 0)); actual != test.expected {
			t.Errorf("differsOnlyInReleaseFiles is %t for %+v", actual, test)
		}
	}
}
