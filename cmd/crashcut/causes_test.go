package main

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// The expected causes and files are model-labelled.
func TestCauseAndFilesAgreeWithTheReplay(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, expected := range map[string]struct{ firstCall, file string }{
		"short_state":    {"write /state.1", "/state.1"},
		"racing_unlink":  {"unlink /chunk", "/chunk"},
		"repeated_mkdir": {"mkdir /step", "/step"},
		"checksum_list":  {"write /state.0", "/state.0"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("job.star", string(testutil.RequireValue(os.ReadFile("testdata/causes/"+name+".star"))(t)))
			result := w.runCommand(1, "check", "job.star", "--json", "--witness-directory", "witnesses")
			findings := w.parseReports(result.stdout, 1)[0].Findings
			first := findings[0].Orderings[0].First
			if len(findings) != 1 || first.Call+" "+first.Path != expected.firstCall || !slices.Equal(findings[0].Files, []string{expected.file}) {
				t.Errorf("the findings are %+v, expected one with %+v", findings, expected)
			}
			replay := w.runCommand(1, "replay", w.findWitness("witnesses")).stdout
			for _, match := range regexp.MustCompile(`Files? +(.*)`).FindAllStringSubmatch(replay, -1) {
				if match[1] != expected.file {
					t.Errorf("the replay names %s, expected %s", match[1], expected.file)
				}
			}
		})
	}
}
