package finding

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

func TestFilesListsTheCopiesOnWhichTheAssertionFails(t *testing.T) {
	failures := []task.Failure{
		{File: "/work1", Message: "a.star:9: fail"}, {File: "/work0", Message: "a.star:9: fail"}, {File: "/work2", Message: "a.star:90: fail"},
	}
	found := report.Finding{Files: []string{"/step1"}, Comparison: &report.Comparison{ReadFiles: ListReadFiles(failures[0], failures)}}
	for damaged, expected := range map[string][]string{"/work1": {"/step1", "/work0", "/work1"}, "/sum": {"/step1", "/sum"}} {
		if actual := AddDamagedFiles(&trace.Trace{}, found, []string{damaged}); !slices.Equal(actual, expected) {
			t.Errorf("with damage to %s, the files are %q, expected %q", damaged, actual, expected)
		}
	}
}

func TestDamagedFileStandsForThoseOfTheOtherFailingRanks(t *testing.T) {
	recorded := &trace.Trace{}
	for _, file := range []string{"/r0/a", "/r0/b", "/r0/log", "/r1/a", "/r1/b", "/r1/log", "/r2/a", "/r2/b"} {
		recorded.Calls = append(recorded.Calls, trace.Call{Name: "create", Path: file})
	}
	found := report.Finding{Comparison: &report.Comparison{ReadFiles: []string{"/r0/a", "/r0/a", "/r1/a"}}}
	expected := []string{"/r0/a", "/r0/b", "/r1/a", "/r1/b"}
	if actual := AddDamagedFiles(recorded, found, []string{"/r0/a", "/r0/b"}); !slices.Equal(actual, expected) {
		t.Errorf("the files are %q, expected %q", actual, expected)
	}
}
