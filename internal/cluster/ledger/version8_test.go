package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

var failedSummary = report.Summary{Findings: report.Findings{{ID: "cause"}}}

// newInputSubmit returns the version 8 submission to the batch "night" of an input "save". All such inputs have one check.
func newInputSubmit(session string, path, content byte) Command {
	submission := api.Submission{Name: "save", Spec: job.Spec{Trace: digest.Hash{content}, Target: digest.Hash{1}}}
	request := api.SubmitRequest{Batch: "night", Session: session, Submissions: []api.Submission{submission}, EngineVersion: "5"}
	submit := &Submit{Developer: "ada", Request: request, Limits: Limits{99, 99, 99, 99}}
	submit.stored.Submissions = []storedSubmission{{storedInput{Path: digest.Hash{path}, Settings: digest.Hash{1}, CheckHash: "check"}}}
	return Command{Release: Release{Version: version8}, Submit: submit}
}

func newVersion8Ledger(t *testing.T) *testLedger {
	l := newTestLedger(t)
	l.isReplay = true
	return l
}

func (l *testLedger) submitInput(session string, path, content byte) string {
	return l.applyCommand(newInputSubmit(session, path, content)).Submitted[0].JobID
}

func (l *testLedger) finishJob(id string, summary report.Summary) string {
	l.applyCommand(Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: id}, Result: job.Result{Summary: summary}}})
	return id
}

// advanceHours applies an Aging with a retention of 10 hours.
func (l *testLedger) advanceHours(hourCount time.Duration) Command {
	command := Command{Aging: &Aging{Revision: l.Revision, Elapsed: hourCount * time.Hour, Retention: 10 * time.Hour}}
	l.applyCommand(command)
	return command
}

// requireBatch requires the current jobs of the batch "night". A batch without any must be unknown.
func (l *testLedger) requireBatch(expected ...string) {
	l.t.Helper()
	list, err := l.GetJobs(api.JobQuery{JobSelection: api.JobSelection{Batch: "night"}}, "ada")
	var actual []string
	for _, listed := range list.Jobs {
		if listed.ReplacedBy == "" {
			actual = append(actual, listed.Report.JobID)
		}
	}
	if !slices.Equal(actual, expected) || api.HasCode(err, api.NotFound) != (len(expected) == 0) {
		l.t.Fatalf("the current jobs are %v and the error is %v, expected %v", actual, err, expected)
	}
}

func TestResubmissionKeepsItsUnchangedSibling(t *testing.T) {
	for _, hasEarlierSibling := range []bool{false, true} {
		for _, order := range [][]byte{{1, 2}, {2, 1}} {
			l := newVersion8Ledger(t)
			l.finishJob(l.submitInput("first", 1, 1), failedSummary)
			if hasEarlierSibling {
				l.submitInput("first", 2, 9)
			}
			ids := map[byte]string{}
			for _, path := range order {
				ids[path] = l.submitInput("second", path, path)
			}
			l.requireBatch(ids[1], ids[2])
			l.requireBatch(ids[1], l.submitInput("third", 2, 3))
		}
	}
}

func TestLatestSubmissionWinsBeforeAnyJobRuns(t *testing.T) {
	l := newVersion8Ledger(t)
	first := l.submitInput("first", 1, 1)
	second := l.submitInput("second", 2, 2)
	l.requireBatch(second)
	l.submitInput("third", 1, 1)
	l.submitInput("second", 2, 2) // A delayed duplicate.
	l.finishJob(second, report.Summary{Configuration: report.Configuration{CheckHash: "check"}})
	l.requireBatch(first)
}

func TestOnlyCountedTimeExpiresJobs(t *testing.T) {
	l := newVersion8Ledger(t)
	id := l.submitInput("first", 1, 1)
	earlier := Command{Aging: &Aging{Revision: l.Revision, Elapsed: 99 * time.Hour, Retention: time.Hour}}
	l.finishJob(id, failedSummary)
	l.applyCommand(earlier)
	l.now = l.now.AddDate(10, 0, 0)
	l.applyCommand(l.advanceHours(9))
	l.requireBatch(id)
	l.submitInput("second", 1, 1)
	l.advanceHours(9)
	l.requireBatch(id)
	l.advanceHours(1)
	if l.requireBatch(); len(l.OpenView().GetCauses(api.CauseQuery{})) != 1 {
		t.Error("the history of the cause has expired with its job")
	}
}

func TestExpiryNeverMakesABatchPass(t *testing.T) {
	l := newVersion8Ledger(t)
	replaced := l.submitInput("first", 1, 1)
	failed := l.finishJob(l.submitInput("second", 1, 2), failedSummary)
	unrelated := newInputSubmit("second", 2, 3)
	unrelated.Submit.stored.Submissions[0].Input.CheckHash = "other"
	passed := l.applyCommand(unrelated).Submitted[0].JobID
	l.advanceHours(9)
	l.finishJob(passed, report.Summary{})
	l.advanceHours(9)
	l.requireBatch(failed, passed)
	l.finishJob(replaced, report.Summary{})
	l.advanceHours(9)
	l.requireBatch(failed)
	l.advanceHours(1)
	l.requireBatch()
}

func TestReplacedJobStaysReplacedAfterItsReplacementExpires(t *testing.T) {
	l := newVersion8Ledger(t)
	l.submitInput("first", 1, 1)
	l.finishJob(l.submitInput("second", 1, 2), report.Summary{})
	l.advanceHours(10)
	l.requireBatch()
}

func TestVersion3KeepsItsReplacements(t *testing.T) {
	l := newVersion8Ledger(t)
	var ids []string
	for path := range byte(2) {
		command := newInputSubmit(fmt.Sprint(path), path, path)
		command.Version, command.Submit.stored.Submissions[0].Input.CheckHash = version3, ""
		ids = append(ids, l.Apply(l.Revision+1, command).Submitted[0].JobID)
	}
	l.requireBatch(ids...)
	for _, id := range ids {
		result := job.Result{Summary: report.Summary{Configuration: report.Configuration{CheckHash: "check"}}}
		l.Apply(l.Revision+1, Command{Release: Release{Version: version3}, Complete: &api.CompleteRequest{ID: api.UnitID{JobID: id}, Result: result}})
	}
	l.requireBatch(ids[1])
	l.Version, l.Jobs[0].ReplacedBy = version3, ""
	l.Ledger = requireValue(Restore(codec.MustMarshal(l.state)))
	l.requireBatch(ids[1])
}

func TestBatchBeyondTheAdmissionLimitIsResumedInParts(t *testing.T) {
	l := newVersion8Ledger(t)
	ids := []string{l.submitInput("first", 0, 9)}
	for path := range byte(testLimits.DeveloperJobCount + 1) {
		ids = append(ids, l.submitInput("second", path, path))
	}
	_ = l.controlJob("ada", "cancel", report.Cancelled, ids...)
	requireCode(t, l.controlJob("ada", "by ID", report.Running, ids...), api.Invalid)
	request := api.ControlRequest{JobSelection: api.JobSelection{Batch: "night"}, RequestKey: "resume"}
	resume := Command{Control: &Control{Request: request, Status: report.Running, Developer: "ada", Limits: testLimits}}
	requireCode(t, l.applyCommand(resume).Error, api.Refused)
	l.requireJob(l.finishJob(ids[1], report.Summary{}), report.Complete, "0")
	if err := l.applyCommand(resume).Error; err != nil {
		t.Fatal(err)
	}
	l.requireJob(ids[len(ids)-1], report.Running, "0")
	l.requireJob(ids[0], report.Cancelled, "0")
}

func TestCauseThatSpansAnUpgradeIsListedOnce(t *testing.T) {
	l := newVersion8Ledger(t)
	l.finishJob(l.submitInput("first", 1, 1), report.Summary{Findings: report.Findings{
		{ID: "former", Files: []string{"a"}}, {ID: "new", CauseID: "site", FormerID: "former", Files: []string{"b"}}, {ID: "other", CauseID: "other"},
	}})
	l.Jobs[0].EngineVersion, l.isReplay = "", false
	l.applyCommand(Command{})
	findings := requireValue(l.GetJobs(api.JobQuery{}, "ada")).Jobs[0].Report.Findings
	if len(findings) != 2 || findings[0].ID != "former" || !slices.Equal(findings[0].Files, []string{"a", "b"}) {
		t.Errorf("the findings are %+v, expected former with both files, and other", findings)
	}
}

func TestBatchOfTheFirstReleaseDoesNotExpireInPart(t *testing.T) {
	l := newVersion8Ledger(t)
	failed, queued := l.finishJob(l.submitJob("ada", "night", 1).JobID, failedSummary), l.submitJob("ada", "night", 2).JobID
	l.advanceHours(10)
	l.requireBatch(failed, queued)
}

func TestJobOfEqualInputsIsReplacedOnlyAtAllItsPaths(t *testing.T) {
	for _, order := range [][]byte{{1, 2}, {2, 1}} {
		for _, repeatsUnchangedInput := range []bool{false, true} {
			l := newVersion8Ledger(t)
			l.submitInput("first", 1, 1)
			failed := l.finishJob(l.submitInput("first", 2, 1), failedSummary)
			l.Ledger = requireValue(Restore(requireValue(l.Capture()())))
			if repeatsUnchangedInput {
				l.submitInput("second", order[1], 1)
			}
			fixed := l.submitInput("second", order[0], 2)
			l.submitInput("first", order[0], 1) // A delayed duplicate.
			l.requireBatch(failed, fixed)
			l.requireBatch(l.submitInput("third", order[1], 2))
			l.requireBatch(l.submitInput("fourth", order[1], 1), fixed)
		}
	}
}

func TestMovedInputIsReplacedAtItsNewPath(t *testing.T) {
	l := newVersion8Ledger(t)
	for path := range byte(40) {
		l.submitInput(fmt.Sprint(path), path, 1)
	}
	l.requireBatch(l.submitInput("last", 39, 2))
}

func TestPassedJobStaysAsLongAsItsSibling(t *testing.T) {
	l := newVersion8Ledger(t)
	failed, passed := l.finishJob(l.submitInput("first", 1, 1), failedSummary), l.finishJob(l.submitInput("first", 2, 2), report.Summary{})
	queued := l.submitJob("ada", "night", 3).JobID
	l.advanceHours(10)
	l.submitInput("second", 2, 2)
	l.requireBatch(failed, passed, queued)
	l.finishJob(queued, report.Summary{})
	l.advanceHours(10)
	l.requireBatch()
}

func TestOnlyAPassedJobExpiresBeforeItsBatch(t *testing.T) {
	for _, kind := range []report.CoverageKind{report.SecondCrashes, report.SkippedScenarios, report.OlderEngine} {
		l, summary := newVersion8Ledger(t), report.Summary{}
		summary.AddCoverage(report.CoverageEntry{Kind: kind})
		finished, queued := l.finishJob(l.submitInput("first", 1, 1), summary), l.submitJob("ada", "night", 2).JobID
		conclusion := triage.Risks{}.GetVerdict(requireValue(l.GetJobs(api.JobQuery{}, "ada")).Jobs[0].Report)
		if l.advanceHours(10); conclusion == report.VerdictPassed {
			l.requireBatch(queued)
		} else {
			l.requireBatch(finished, queued)
		}
	}
}

// The blobs of such a job may have been collected, so a replay of the log must not bring it back.
func TestVersion6ExpiresAJobWithSkippedScenarios(t *testing.T) {
	l, summary := newVersion8Ledger(t), report.Summary{}
	summary.AddCoverage(report.CoverageEntry{Kind: report.SkippedScenarios})
	l.finishJob(l.submitInput("first", 1, 1), summary)
	queued := l.submitJob("ada", "night", 2).JobID
	l.Apply(l.Revision+1, Command{Release: Release{Version: version6}, Aging: &Aging{Revision: l.Revision, Elapsed: time.Hour, Retention: time.Hour}})
	l.requireBatch(queued)
}
