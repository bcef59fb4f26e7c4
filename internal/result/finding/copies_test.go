package finding

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

func TestFilesListsTheCopiesOnWhichTheAssertionFails(t *testing.T) {
	failures := []task.Failure{
		{File: "/work1", Message: "a.star:9: fail"}, {File: "/work0", Message: "a.star:9: fail"}, {File: "/work2", Message: "a.star:90: fail"},
	}
	found := report.Finding{Files: []string{"/step1"}, Comparison: &report.Comparison{ReadFiles: ListReadFiles(failures[0], failures)}}
	for damaged, expected := range map[string][]string{"/work1": {"/step1", "/work0", "/work1"}, "/sum": {"/step1", "/sum"}} {
		if actual := AddDamagedFiles(found, []string{damaged}); !slices.Equal(actual, expected) {
			t.Errorf("with damage to %s, the files are %q, expected %q", damaged, actual, expected)
		}
	}
}
