package render

import (
	"math/big"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestBoundedJobStatesItsBound(t *testing.T) {
	count := report.NewCount(big.NewInt(8))
	bounded := report.Report{Name: "queue", Status: report.Complete}
	bounded.States = report.States{Total: count, Passed: count}
	bounded.AddCoverage(report.CoverageEntry{Kind: trace.ScheduleBound, Text: "up to 2 preemptions"})
	for _, requiresComplete := range []bool{false, true} {
		batch := Batch{Reports: []report.Report{bounded}, Gate: Gate{RequiresComplete: requiresComplete}}
		var text, junit strings.Builder
		const expected = "BOUNDED queue: all 8 crash states pass; up to 2 preemptions\n"
		if err := WriteText(&text, batch, false); err != nil || !strings.HasPrefix(text.String(), expected) {
			t.Errorf("the text is %q with the error %v, expected the prefix %q", &text, err, expected)
		}
		if err := WriteJUnit(&junit, batch); err != nil || strings.Contains(junit.String(), "<error ") != requiresComplete {
			t.Errorf("with RequiresComplete %t, the error is %v and the XML is\n%s", requiresComplete, err, &junit)
		}
	}
	bounded.States.Unexplorable = count
	if actual := bounded.GetVerdict(); actual != report.VerdictUnknown {
		t.Errorf("the verdict with unexplorable states is %q, expected unknown", actual)
	}
}
