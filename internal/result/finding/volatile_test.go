package finding

import (
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/assumption"
)

func TestStablePatternsMatchOnlyOtherRuns(t *testing.T) {
	for _, test := range []struct {
		earlier, current string
		isImplied        bool
	}{
		{GetStablePath("/run/000120"), GetStablePath("/run/000240"), true},
		{GetStablePath("/run/000120"), GetStablePath("/run/manifest"), false},
		{GetStablePath("/run/2027-01-10"), GetStablePath("/run/db"), false},
		{GetStablePath("/run/000120"), "/run/*", false},
		{"/run/*", GetStablePath("/run/000120"), true},
		{GetStablePath("/job.10000"), GetStablePath("/job.9999"), true},
		{GetStablePath("/s_3fa9c1d2"), GetStablePath("/s_12345678"), true},
		{GetStablePath("/0f8fad5b-d9cb-469f-a165-70867728950e"), GetStablePath("/7c9e6679-7425-40de-944b-e07fc1f90ae7"), true},
		{GetStablePath("/s.2027-01-10T06:06:35Z"), GetStablePath("/s.2027-02-11T17:07:41Z"), true},
		{GetStablePath("/s.2027-01-10_06-06-35.nc"), GetStablePath("/s.2027-01-10_06-07-41.nc"), true},
		{GetStablePath("/s_2027_01_10_06_06_35"), GetStablePath("/s_2027_01_11_07_07_41"), true},
		{GetStablePath("/20270110-06.06_a"), GetStablePath("/20270110-07.41_a"), true},
		{GetStablePath("/s.06:06:35"), GetStablePath("/s.17:07:41"), true},
		{GetStablePath("/s.2027-01-10_06-06-35"), "/s.2027-01-11_07-07-41", true},
		{GetStablePath("/s.2027-01-10_06-06-35_01"), GetStablePath("/s.2027-01-10_06-06-35_02"), false},
		{GetStablePath("/s.2027-01-10_01"), GetStablePath("/s.2027-01-10_02"), false},
		{GetStablePath("/s.2027-01-10_01-0003"), GetStablePath("/s.2027-01-10_02-0003"), false},
		{GetStablePath("/block.01-02-03"), GetStablePath("/block.01-02-04"), false},
		{GetStablePath("/3f2a9c1e_7b4d9be0_state"), GetStablePath("/9be04d7a_a1c33f2a_state"), true},
		{GetStablePath("/3f2a9c1e_state"), GetStablePath("/3f2a9c1e_index"), false},
		{GetStablePath("/3f2a9c1e_state"), GetStablePath("/previous_state"), false},
		{getStableLabel("saved 3f2a9c1e_state"), getStableLabel("saved 9be04d7a_state"), true},
		{getStableLabel("saved in 12 ms"), getStableLabel("saved in 1.5 ms"), true},
		{getStableLabel("saved step 1"), getStableLabel("saved step 2"), false},
	} {
		formatRule := func(pattern string) string { return "write " + strconv.Quote(pattern) + " is atomic" }
		if actual := assumption.NewRules(formatRule(test.earlier)).ImpliesAll([]string{formatRule(test.current)}); actual != test.isImplied {
			t.Errorf("%q implies %q: %v, expected %v", test.earlier, test.current, actual, test.isImplied)
		}
	}
}

func TestRulesHaveTheWholeOutputOfAMark(t *testing.T) {
	for _, length := range []int{80, 5000} {
		prefix := strings.Repeat("x", length)
		getPattern := func(suffix string) string { return getStableLabel(getMarkText(prefix[:80], []byte(prefix+suffix))) }
		if getPattern(" written\n") == getPattern(" committed\n") {
			t.Errorf("two lines with %d equal bytes have one pattern", length)
		}
		if first, second := getPattern(" written in 3 ms\n"), getPattern(" written in 14 ms\n"); first != second || len(first) > labelLengthLimit {
			t.Errorf("two durations after %d bytes give the patterns %q and %q, expected one short pattern", length, first, second)
		}
	}
	if text := getMarkText("saved", nil); text != "saved" {
		t.Errorf("the text of a mark without output is %q, expected its label", text)
	}
}
