package job

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestLongTextsAreTruncatedOnceAndSourceIsKept(t *testing.T) {
	long := "start" + strings.Repeat("é", MaximumTextBytes) + "end"
	result := Result{Error: long, Advice: map[string]report.Advice{"id": {Fix: long, FixEdits: []report.SourceEdit{{Text: long}}}}}
	result.Summary.Findings = report.Findings{{Message: long, Files: []string{long}}}
	result.Join = &Unit{Nested: &NestedJob{Error: long}}
	limited := result.ApplyLimits().ApplyLimits()
	found := limited.Summary.Findings[0]
	for index, text := range []string{limited.Error, limited.Advice["id"].Fix, found.Message, found.Files[0], limited.Join.Nested.Error} {
		if text != TruncateText(long) || len(text) > MaximumTextBytes || !strings.HasPrefix(text, "start") || !strings.HasSuffix(text, "end") {
			t.Errorf("text %d has %d bytes, expected the start and the end within %d", index, len(text), MaximumTextBytes)
		}
	}
	if limited.Advice["id"].FixEdits[0].Text != long {
		t.Error("an edit of the source was truncated")
	}
}

func TestDeepOrLargeResultBecomesAnError(t *testing.T) {
	var subtrees []Subtree
	for range ResultLimits.Depth / 2 {
		subtrees = []Subtree{{Subtrees: subtrees}}
	}
	large := report.Summary{Findings: report.Findings{{Files: slices.Repeat([]string{strings.Repeat("x", 1024)}, MaximumSummaryBytes/1024)}}}
	for expected, result := range map[string]Result{"nested level 24": {Subtrees: subtrees}, "limit is 8388608": {Summary: large}} {
		if limited := result.ApplyLimits(); !strings.Contains(limited.Error, expected) || len(limited.Subtrees)+len(limited.Summary.Findings) > 0 {
			t.Errorf("the error is %q, expected only one with %q", limited.Error, expected)
		}
	}
}
