package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// submitVersion submits the job "restart" to the batch "night" in a new session, and completes it.
func (l *testLedger) submitVersion(trace byte, input api.Entry, summary report.Summary) string {
	submission := api.Submission{Name: "restart", Spec: job.Spec{Trace: digest.Hash{trace}, Target: digest.Hash{trace}}, Entry: input}
	request := api.SubmitRequest{Batch: "night", Session: fmt.Sprint(l.Revision), Submissions: []api.Submission{submission}}
	id := l.applyCommand(Command{Submit: &Submit{Developer: "ada", Request: request, Limits: testLimits}}).Submitted[0].JobID
	l.applyCommand(Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: id}, Result: job.Result{Summary: summary}}})
	return id
}

func (l *testLedger) requireCurrentJobs(expected ...string) {
	l.t.Helper()
	var actual []string
	for _, listed := range requireValue(l.GetJobs(api.JobQuery{}, "ada")).Jobs {
		if listed.ReplacedBy == "" {
			actual = append(actual, listed.Report.JobID)
		}
	}
	if count := l.OpenView().ListBatches()[0].JobCounts[report.Complete]; !slices.Equal(actual, expected) || count != len(expected) {
		l.t.Fatalf("the batch counts %d jobs, and lists %v as current; expected %v", count, actual, expected)
	}
}

func TestOnlyTheSameInputReplacesAJob(t *testing.T) {
	l := newTestLedger(t)
	input := api.Entry{Path: "/1", Settings: digest.Hash{1}}
	checked := report.Summary{Configuration: report.Configuration{CheckHash: "check"}}
	first := l.submitVersion(1, input, checked)
	l.requireCurrentJobs(l.submitVersion(2, input, report.Summary{}))
	l.submitVersion(1, input, checked)
	l.requireCurrentJobs(first)
	otherSeed := l.submitVersion(3, api.Entry{Path: input.Path, Settings: digest.Hash{2}}, checked)
	unrelated := l.submitVersion(4, api.Entry{Path: "/2", Settings: input.Settings}, report.Summary{})
	l.requireCurrentJobs(first, otherSeed, unrelated)
	l.requireCurrentJobs(first, otherSeed, unrelated, l.submitVersion(5, api.Entry{Path: "/3", Settings: input.Settings}, checked))
}

func TestHistoryOfACauseOutlastsItsJobs(t *testing.T) {
	l := newTestLedger(t)
	failed := report.Summary{Findings: report.Findings{{ID: "cause", Title: "title"}}}
	first := l.submitVersion(1, api.Entry{}, failed)
	l.applyCommand(Command{Expire: new(l.now.Add(time.Second))})
	l.submitVersion(2, api.Entry{}, report.Summary{Findings: report.Findings{{ID: "other"}}})
	last := l.submitVersion(3, api.Entry{}, failed)
	histories := l.OpenView().GetCauses(api.CauseQuery{IDs: []string{"cause", "absent"}, ListsOccurrences: true})
	if h := histories[0]; len(histories) != 1 || h.JobCount != 2 || h.First.JobID != first || h.First.Target != (digest.Hash{1}) ||
		!h.First.IsExpired || h.Last.JobID != last || !slices.Equal(h.Occurrences, []api.Occurrence{h.Last}) {
		t.Errorf("the histories are %+v, expected one from job %s to job %s", histories, first, last)
	}
	if l.applyCommand(Command{Expire: new(l.now.Add(causeRetention))}); len(l.OpenView().GetCauses(api.CauseQuery{})) != 0 {
		t.Error("a history outlasted its retention")
	}
}
