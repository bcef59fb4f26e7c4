package web

import (
	"math/big"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/browser"
)

func TestInvalidInputLeavesTheNameOfItsBatch(t *testing.T) {
	source := newTestSource(t)
	source.addJobs(1, 2, report.Complete, report.Summary{})
	for index := range len(source.jobs) + 1 {
		view := viewBuilder{isFile: true}.newBatchView(slices.Insert(slices.Clone(source.jobs), index, api.NewRejectedJob("a.star", "invalid")))
		if view.Name != "day 1" || view.Developer != "ada" || !view.SubmittedAt.Equal(source.jobs[0].SubmittedAt) {
			t.Errorf("with an invalid input at the index %d, the batch is %q of %q at %v", index, view.Name, view.Developer, view.SubmittedAt)
		}
	}
}

func TestRowOfAnEndedJobHasItsLimitsAndNoShare(t *testing.T) {
	count := report.NewCount(big.NewInt(5))
	passed := report.Summary{States: report.States{Total: count, Passed: count}}
	skipped := report.Summary{States: passed.States, Coverage: report.Coverage{{Kind: report.SkippedScenarios}}}
	limited := report.Summary{Findings: newFindings("first"), Unexplorable: []report.Unexplorable{{Reason: "run budget", States: count}}}
	for _, status := range []report.Status{report.Complete, report.Cancelled, report.Error} {
		for index, summary := range []report.Summary{passed, skipped, limited} {
			jobReport := report.Report{Status: status, Summary: summary}
			row := viewBuilder{}.newJobRow(0, api.Job{Report: jobReport})
			// The list of batches counts the jobs for which HasLimits holds.
			if len(row.Limits) > 0 != jobReport.HasLimits() || status != report.Complete && strings.Contains(row.Summary, "100%") {
				t.Errorf("summary %d with the status %s has the limits %q and the text %q", index, status, row.Limits, row.Summary)
			}
		}
	}
}

func TestPageSelectsAndLabelsFindings(t *testing.T) {
	b, source := browser.Start(t), newTestSource(t)
	for _, id := range []string{"first", "second", "third"} {
		findings := newFindings(id)
		findings[0].CauseID = "site"
		source.addJobs(1, 1, report.Complete, report.Summary{Findings: findings})
	}
	source.addJobs(1, 1, report.Complete, report.Summary{})
	source.addJobs(2, 1, report.Complete, report.Summary{Findings: newFindings(strings.Split("abcdefghijklmnopqrstuvwxyz", "")...)})
	server := httptest.NewServer(NewHandler(source))
	defer server.Close()
	b.OpenPage(server.URL)
	b.ClickText("day 1")
	b.EnterText("Filter by name", "first")
	b.WaitForText("3 of 4 jobs")
	b.EnterText("Go to", "#job=004&finding=z")
	b.WaitForText("damage of z")
	b.WaitUntil("scrollY > 0 && (top => top > -1 && top < innerHeight)(document.querySelector('.finding').getBoundingClientRect().top)")
	for ordering, expected := range map[string]string{
		"{kind: 'atomicity', is_content_wrong: true, first: {}, second: {}}": "content",
		"{kind: 'order', first: {}, second: {}}":                             "race",
		"{kind: 'order', first: {server: 's0'}, second: {}}":                 "order",
	} {
		if actual := b.EvaluateText("getOrderingKind(%s, {crash: {}})", ordering); actual != expected {
			t.Errorf("the arrow of %s has the kind %s, expected %s", ordering, actual, expected)
		}
	}
}
