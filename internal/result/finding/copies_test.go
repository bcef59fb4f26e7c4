package finding

import (
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestFilesListsTheCopiesOfDamagedRanks(t *testing.T) {
	readFiles := []string{"/work0", "/work1", "/work2"}
	for name, test := range map[string]struct{ sources, expected []string }{
		"one step":       {[]string{"/step1.part0", "/step1.part2"}, []string{"/work0", "/work2"}},
		"several steps":  {[]string{"/step1.part0", "/step1.part2", "/step2.part0", "/step2.part2"}, []string{"/work0", "/work2"}},
		"one rank":       {[]string{"/step1.part0", "/step2.part0"}, []string{"/work0"}},
		"steps from 0":   {[]string{"/step0.part0", "/step1.part0", "/step2.part0"}, []string{"/work0"}},
		"equal sequence": {[]string{"/step0.part0", "/step1.part0", "/step2.part2"}, []string{"/work0", "/work2"}},
	} {
		found := report.Finding{Files: test.sources, Comparison: &report.Comparison{ReadFiles: readFiles}}
		if actual := AddDamagedFiles(found, []string{"/work0"})[len(test.sources):]; !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the copies are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestFilesListsCopiesIfAStepHasTheNumberOfTheWitnessRank(t *testing.T) {
	found := report.Finding{Files: []string{"/step0.part0", "/step0.part1"}, Comparison: &report.Comparison{ReadFiles: []string{"/work0", "/work1"}}}
	var violation error
	if files := AddDamagedFiles(found, []string{"/work0"}); !slices.Contains(files, "/work1") {
		violation = fmt.Errorf("the files are %q, expected /work1 too", files)
	}
	testutil.ExpectKnownBug(t, "the witness does not show whether a copy has the number of the step or of the rank", violation)
}
