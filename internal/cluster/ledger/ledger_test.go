package ledger

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

var testLimits = Limits{ActiveJobCount: 4, DeveloperJobCount: 3, PendingUnitCount: 10, RetainedJobCount: 8}

// testLedger applies each command to two ledgers, of which one is restored from a snapshot first, and
// requires that they stay equal.
type testLedger struct {
	*Ledger
	t   *testing.T
	now time.Time
	// isReplay gives the commands version 8.
	isReplay bool
}

func newTestLedger(t *testing.T) *testLedger { return &testLedger{New(), t, time.Unix(1e9, 0), false} }

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func (l *testLedger) applyCommand(command Command) Effect {
	l.t.Helper()
	l.now = l.now.Add(time.Second)
	data, encodeEarlierState := requireValue(command.Encode(l.now)), l.Capture()
	decodeCommand := func() Command {
		if l.isReplay {
			command.Version, command.Time = version8, l.now.UTC()
			return command
		}
		return requireValue(DecodeCommand(data))
	}
	effect := l.Apply(l.Revision+1, decodeCommand())
	restored := requireValue(Restore(requireValue(encodeEarlierState())))
	restored.Apply(l.Revision, decodeCommand())
	if !bytes.Equal(requireValue(l.Capture()()), requireValue(restored.Capture()())) {
		l.t.Fatalf("a restored ledger differs after %+v", command)
	}
	return effect
}

func (l *testLedger) submitJob(developer, batch string, trace byte) api.SubmitResult {
	request := api.SubmitRequest{
		Batch:       batch,
		RequestKey:  fmt.Sprint(l.Revision),
		Submissions: []api.Submission{{Name: "name", Spec: job.Spec{Trace: digest.Hash{trace}}}},
	}
	return l.applyCommand(Command{Submit: &Submit{Developer: developer, Request: request, Limits: testLimits}}).Submitted[0]
}

func (l *testLedger) commitUnit(jobID, path string, total, passed int64, children ...job.Unit) bool {
	states := report.States{Total: report.NewCount(big.NewInt(total)), Passed: report.NewCount(big.NewInt(passed))}
	request := &api.CompleteRequest{
		ID:     api.UnitID{JobID: jobID, Path: path},
		Result: job.Result{Summary: report.Summary{States: states}, Children: children},
	}
	return l.applyCommand(Command{Complete: request}).Committed != nil
}

func (l *testLedger) controlJob(developer, key string, status report.Status, jobIDs ...string) *api.Error {
	request := api.ControlRequest{JobSelection: api.JobSelection{JobIDs: jobIDs}, RequestKey: key}
	return l.applyCommand(
		Command{
			Control: &Control{Request: request, Status: status, Developer: developer, IsOperator: developer == "operator", Limits: testLimits},
		},
	).Error
}

func (l *testLedger) requireJob(id string, status report.Status, passed string) {
	l.t.Helper()
	if record := l.jobsByID[id]; record.Status != status || record.Summary.States.Passed.String() != passed {
		l.t.Fatalf("job has status %s and %s passed states, expected %s and %s", record.Status, record.Summary.States.Passed, status, passed)
	}
}

func requireCode(t *testing.T, err *api.Error, code api.Code) {
	t.Helper()
	if err == nil || err.Code != code || code == api.Refused && err.RetryAfter <= 0 {
		t.Fatalf("error is %#v, expected the code %s", err, code)
	}
}

func TestUnitCountsOnce(t *testing.T) {
	l := newTestLedger(t)
	id := l.submitJob("ada", "", 1).JobID
	applied := []bool{
		l.commitUnit(id, "/0", 0, 4), l.commitUnit(id, "", 10, 1, job.Unit{}, job.Unit{}), l.commitUnit(id, "/0", 0, 4),
		l.commitUnit(id, "", 10, 1, job.Unit{}, job.Unit{}), l.commitUnit(id, "/0", 0, 4), l.commitUnit("unknown", "", 1, 1),
	}
	if expected := []bool{false, true, true, false, false, false}; !slices.Equal(applied, expected) {
		t.Fatalf("applied is %v, expected %v", applied, expected)
	}
	l.requireJob(id, report.Running, "5")
	l.commitUnit(id, "/1", 0, 5)
	l.requireJob(id, report.Complete, "10")
}

func TestUnjudgedStatesAreNotComplete(t *testing.T) {
	l := newTestLedger(t)
	id := l.submitJob("ada", "", 1).JobID
	l.commitUnit(id, "", 10, 9)
	l.requireJob(id, report.Error, "9")
	l.requireJob(l.submitJob("ada", "", 1).JobID, report.Queued, "0")
}

func TestSubmissionIsIdempotentAndReusesResults(t *testing.T) {
	l := newTestLedger(t)
	id := l.submitJob("ada", "night", 1).JobID
	if repeated := l.submitJob("ada", "night", 1).JobID; repeated != id || len(l.Jobs) != 1 {
		t.Fatalf("a repeated submission made the job %s beside %s", repeated, id)
	}
	l.commitUnit(id, "", 3, 3)
	for _, other := range []string{l.submitJob("bob", "night", 1).JobID, l.submitJob("ada", "day", 1).JobID, l.submitJob("ada", "", 1).JobID} {
		if l.requireJob(other, report.Complete, "3"); other == id || l.jobsByID[other].ReusedFrom == "" {
			t.Fatalf("job %s is not a new job that reuses %s", other, id)
		}
	}
	l.requireJob(l.submitJob("ada", "night", 2).JobID, report.Queued, "0")
}

func TestAdmissionLimits(t *testing.T) {
	l := newTestLedger(t)
	first := l.submitJob("ada", "night", 1).JobID
	second := l.submitJob("ada", "night", 2).JobID
	l.submitJob("ada", "night", 3)
	requireCode(t, l.submitJob("ada", "night", 4).Error, api.Refused)
	if repeated := l.submitJob("ada", "night", 1); repeated.JobID != first {
		t.Fatalf("the retry of an accepted job gave %+v", repeated)
	}
	l.requireJob(l.submitJob("bob", "night", 4).JobID, report.Queued, "0")
	requireCode(t, l.submitJob("bob", "night", 5).Error, api.Refused)

	l.commitUnit(first, "", 1, 1)
	l.commitUnit(second, "", 8, 0, make([]job.Unit, 8)...)
	requireCode(t, l.submitJob("bob", "night", 5).Error, api.Refused)
	for range testLimits.RetainedJobCount - len(l.Jobs) {
		l.requireJob(l.submitJob("bob", "", 1).JobID, report.Complete, "1")
	}
	requireCode(t, l.submitJob("bob", "", 1).Error, api.Refused)
}

func TestCancelAndResume(t *testing.T) {
	l := newTestLedger(t)
	id, other := l.submitJob("ada", "", 1).JobID, l.submitJob("bob", "", 2).JobID
	l.commitUnit(id, "", 3, 1, job.Unit{})
	requireCode(t, l.controlJob("ada", "0", report.Cancelled, id, other), api.Forbidden)
	requireCode(t, l.controlJob("ada", "0", report.Cancelled, id, "unknown"), api.NotFound)
	l.requireJob(id, report.Running, "1")

	_ = l.controlJob("ada", "1", report.Cancelled, id, id)
	l.commitUnit(id, "/0", 0, 2)
	l.requireJob(id, report.Cancelled, "1")
	_ = l.controlJob("operator", "2", report.Running, id)
	// Neither a late duplicate of the cancellation nor a failure from before it stops the job again.
	_ = l.controlJob("ada", "1", report.Cancelled, id)
	l.applyCommand(Command{Abandon: &Abandon{ID: api.UnitID{JobID: id, Path: "/0"}}})
	l.commitUnit(id, "/0", 0, 2)
	_ = l.controlJob("ada", "3", report.Cancelled, id)
	l.requireJob(id, report.Complete, "3")
}

func TestResumeIsSubjectToAdmission(t *testing.T) {
	l := newTestLedger(t)
	stopped := []string{l.submitJob("ada", "", 1).JobID, l.submitJob("bob", "", 2).JobID}
	_ = l.controlJob("operator", "1", report.Incomplete, stopped...)
	for trace := range byte(3) {
		l.submitJob("eve", "", 3+trace)
	}
	requireCode(t, l.controlJob("operator", "2", report.Running, stopped...), api.Refused)
	l.requireJob(stopped[0], report.Incomplete, "0")
}

func TestRetentionKeepsBlobsOfRetainedJobs(t *testing.T) {
	l := newTestLedger(t)
	expired, running, cancelled := l.submitJob("ada", "", 1).JobID, l.submitJob("ada", "", 2).JobID, l.submitJob("ada", "", 3).JobID
	l.commitUnit(expired, "", 1, 1)
	source := l.submitJob("ada", "", 4).JobID
	artifacts := report.Summary{Artifacts: map[string]string{"classes": digest.Hash{5}.String()}}
	l.applyCommand(Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: source}, Result: job.Result{Summary: artifacts}}})
	l.commitUnit(cancelled, "", 1, 0, job.Unit{Blobs: []digest.Hash{{6}}})
	limit := l.now
	l.submitJob("bob", "", 4)
	_ = l.controlJob("ada", "1", report.Cancelled, cancelled)

	l.applyCommand(Command{Expire: &limit})
	if l.jobsByID[expired] != nil || l.jobsByID[source] != nil || l.jobsByID[running] == nil || len(l.Jobs) != 3 {
		t.Fatalf("the retained jobs are %v", l.jobsByID)
	}
	live := slices.SortedFunc(slices.Values(l.OpenView().ListLiveBlobs()), func(a, b digest.Hash) int { return bytes.Compare(a[:], b[:]) })
	if expected := []digest.Hash{{2}, {3}, {4}, {5}, {6}}; !slices.Equal(live, expected) {
		t.Fatalf("live blobs are %v, expected %v", live, expected)
	}
}

func TestQueries(t *testing.T) {
	l := newTestLedger(t)
	first := l.submitJob("ada", "night", 1).JobID
	l.submitJob("ada", "night", 2)
	l.submitJob("bob", "night", 3)
	revision := l.Revision
	l.commitUnit(first, "", 1, 1)
	for index, test := range []struct {
		query    api.JobQuery
		jobCount int
	}{
		{api.JobQuery{JobSelection: api.JobSelection{Batch: "night"}}, 2},
		{api.JobQuery{JobSelection: api.JobSelection{Batch: "night", JobIDs: []string{first}}}, 2},
		{api.JobQuery{JobSelection: api.JobSelection{Developer: "bob"}}, 1},
		{api.JobQuery{JobSelection: api.JobSelection{Developer: api.AllDevelopers}}, 3},
		{api.JobQuery{ChangedAfter: revision}, 1},
	} {
		if list := requireValue(l.GetJobs(test.query, "ada")); len(list.Jobs) != test.jobCount {
			t.Errorf("query %d has %d jobs, expected %d", index, len(list.Jobs), test.jobCount)
		}
	}
	if _, err := l.GetJobs(api.JobQuery{JobSelection: api.JobSelection{Batch: "day"}}, "ada"); !api.HasCode(err, api.NotFound) {
		t.Errorf("an unknown batch gave the error %v", err)
	}
	if batches := l.OpenView().ListBatches(); len(batches) != 2 || batches[1].JobCounts[report.Complete] != 1 ||
		batches[1].JobCounts[report.Queued] != 1 {
		t.Errorf("batches are %+v", batches)
	}
}

func TestOtherFormatVersionsAreRejected(t *testing.T) {
	data := requireValue(codec.Marshal(map[string]int{"version": formatVersion + 1}))
	if _, err := Restore(data); err == nil {
		t.Error("the snapshot was accepted")
	}
	if _, err := DecodeCommand(data); err == nil {
		t.Error("the command was accepted")
	}
}
