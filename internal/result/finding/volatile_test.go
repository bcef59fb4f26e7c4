package finding

import (
	"strconv"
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
		{getStableLabel("saved in 12 ms"), getStableLabel("saved in 1.5 ms"), true},
		{getStableLabel("saved step 1"), getStableLabel("saved step 2"), false},
	} {
		formatRule := func(pattern string) string { return "write " + strconv.Quote(pattern) + " is atomic" }
		if actual := assumption.NewRules(formatRule(test.earlier)).ImpliesAll([]string{formatRule(test.current)}); actual != test.isImplied {
			t.Errorf("%q implies %q: %v, expected %v", test.earlier, test.current, actual, test.isImplied)
		}
	}
}
