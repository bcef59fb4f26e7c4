package fault_test

import (
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/fault/history"
)

// forger edits a copy of a history that has no violation.
type forger struct {
	*testing.T
	history.History
}

func findElement[T any](t *testing.T, elements []T, isMatch func(T) bool) *T {
	t.Helper()
	index := slices.IndexFunc(elements, isMatch)
	if index < 0 {
		t.Fatalf("the history has no suitable %T", *new(T))
	}
	return &elements[index]
}

// getLastRead returns the read that began last among those that returned all jobs.
func (f *forger) getLastRead() *history.Read {
	slices.SortFunc(f.Reads, func(a, b history.Read) int { return b.Start.Compare(a.Start) })
	return findElement(f.T, f.Reads, func(read history.Read) bool { return read.Error == nil && len(read.Submissions) == 0 })
}

// getFailedJob returns the state of a complete job with a finding.
func (f *forger) getFailedJob() *api.Job {
	return findElement(f.T, f.States, func(state api.Job) bool {
		return state.Report.Status == report.Complete && len(state.Report.Findings) > 0
	})
}

// appendState makes a later read return an edited state of a job with a finding.
func (f *forger) appendState(edit func(*api.Job)) {
	state, read := *f.getFailedJob(), *f.getLastRead()
	state.Report.Findings = slices.Clone(state.Report.Findings)
	edit(&state)
	read.Revision, read.ChangedAfter, read.States = read.Revision+1000, 1, []int32{int32(len(f.States))}
	read.Start, read.End = read.End.Add(time.Hour), read.End.Add(2*time.Hour)
	f.States, f.Reads = append(f.States, state), append(f.Reads, read)
}

func (f *forger) getRefusal() *history.Submission {
	return findElement(f.T, f.Submissions, func(s history.Submission) bool { return s.Error != nil && s.Error.Code == api.Refused })
}

func (f *forger) getAcknowledgement() *history.Submission {
	return findElement(f.T, f.Submissions, func(s history.Submission) bool { return s.JobID != "" })
}

func (f *forger) getCommit() history.Execution {
	return *findElement(f.T, f.Executions, func(e history.Execution) bool { return e.Outcome == "committed" })
}

// addUpgrade records an upgrade to a program that gives the same results.
func (f *forger) addUpgrade(upgradedAt time.Time) {
	f.HasUpgrade, f.NextReferences, f.UpgradedAt = true, f.References, upgradedAt
}

var one = report.NewCount(big.NewInt(1))

var forgeries = []struct {
	name     string
	expected history.Promise
	forge    func(*forger)
}{
	{"job absent from a listing", history.Durability, func(f *forger) { f.getLastRead().States = f.getLastRead().States[1:] }},
	{"job not found", history.Durability, func(f *forger) { f.getLastRead().Error = &api.Error{Code: api.NotFound} }},
	{"job without a report", history.Durability, func(f *forger) { f.Reports = nil }},
	{"blob lost", history.Durability, func(f *forger) { f.Downloads[0].Error = "not found" }},
	{"commit forgotten", history.NoRepeatedWork, func(f *forger) { f.appendState(func(j *api.Job) { j.CommittedUnitCount-- }) }},
	{"committed unit granted", history.NoRepeatedWork, func(f *forger) {
		commit := f.getCommit()
		f.Executions = append(f.Executions, history.Execution{Unit: commit.Unit, RequestedAt: commit.End.Add(time.Millisecond)})
	}},
	{"unit committed twice", history.ExactlyOnce, func(f *forger) { f.Executions = append(f.Executions, f.getCommit()) }},
	{"state counted twice", history.ExactlyOnce, func(f *forger) { s := &f.getFailedJob().Report.States; s.Passed = s.Passed.Add(one) }},
	{"state without a verdict", history.ExactlyOnce, func(f *forger) { s := &f.getFailedJob().Report.States; s.Total = s.Total.Add(one) }},
	{"state in two findings", history.ExactlyOnce, func(f *forger) {
		finding := &f.getFailedJob().Report.Findings[0]
		finding.FailedStates = finding.FailedStates.Add(one)
	}},
	{"other states", history.Determinism, func(f *forger) { f.Reports[0].States = append(f.Reports[0].States, ' ') }},
	{"other findings", history.Determinism, func(f *forger) { f.getFailedJob().Report.Findings[0].Title += "." }},
	{
		"other finding layer after an upgrade",
		history.Determinism,
		func(f *forger) { f.HasUpgrade, f.getFailedJob().Report.Findings[0].Layer = true, "other" },
	},
	{"other finding ID of a job before an upgrade", history.Determinism, func(f *forger) {
		f.addUpgrade(time.Now())
		f.getFailedJob().Report.Findings[0].ID = "other"
	}},
	{"other finding ID of a job after an upgrade", history.Determinism, func(f *forger) {
		f.addUpgrade(time.Unix(1, 0))
		f.getFailedJob().Report.Findings[0].ID = "other"
	}},
	{"other verdict after an upgrade", history.Determinism, func(f *forger) {
		counts := &findElement(f.T, f.States, func(state api.Job) bool {
			return state.Report.Status == report.Complete && state.Report.States.Unexplorable.IsZero() && state.Report.States.Failed.IsZero()
		}).Report.States
		f.HasUpgrade, counts.Passed, counts.Failed = true, counts.Failed, counts.Passed
	}},
	{"current release is rejected after an upgrade", history.ExplicitRefusal, func(f *forger) {
		f.addUpgrade(time.Unix(1, 0))
		f.Submissions = append(f.Submissions,
			history.Submission{Interval: history.Interval{End: time.Now()}, Name: "other", Error: api.NewError(api.Invalid, "rebuild")})
	}},
	{"other status", history.Determinism, func(f *forger) { f.getFailedJob().Report.Status = report.Incomplete }},
	{"finding without a witness", history.Witnesses, func(f *forger) { f.getFailedJob().Report.Findings[0].Crash = nil }},
	{"witness passes", history.Witnesses, func(f *forger) { f.Replays[0].Error = "exit status 0" }},
	{"witness not replayed", history.Witnesses, func(f *forger) { f.Replays = f.Replays[1:] }},
	{"finding removed", history.NoRetraction, func(f *forger) { f.appendState(func(j *api.Job) { j.Report.Findings = nil }) }},
	{"finding shrinks", history.NoRetraction, func(f *forger) {
		f.appendState(func(j *api.Job) { j.Report.Findings[0].FailedStates = report.Count{} })
	}},
	{"final job runs again", history.Monotonicity, func(f *forger) { f.appendState(func(j *api.Job) { j.Report.Status = report.Running }) }},
	{"count falls", history.Monotonicity, func(f *forger) {
		state := findElement(f.T, f.States, func(state api.Job) bool { return !state.IsFinal() })
		state.Report.States.Passed = report.NewCount(new(big.Int).Lsh(big.NewInt(1), 1<<16))
	}},
	{
		"stale read",
		history.Linearizability,
		func(f *forger) { read := f.getLastRead(); read.Revision, read.States, read.ChangedAfter = 1, nil, 1 },
	},
	{"two states at one revision", history.Linearizability, func(f *forger) {
		f.appendState(func(*api.Job) {})
		f.Reads[len(f.Reads)-1].Revision -= 1000
	}},
	{"submission dropped", history.ExplicitRefusal, func(f *forger) { f.getRefusal().Error = nil }},
	{"refusal without a retry time", history.ExplicitRefusal, func(f *forger) { f.getRefusal().Error.RetryAfter = 0 }},
	{"refused job exists", history.ExplicitRefusal, func(f *forger) {
		name := f.getRefusal().Name
		f.appendState(func(j *api.Job) { j.Report.Name, j.Report.JobID = name, "other" })
	}},
	{"limit exceeded", history.ExplicitRefusal, func(f *forger) { f.ActiveJobLimit = 1 }},
	{"second job", history.Idempotence, func(f *forger) { f.appendState(func(j *api.Job) { j.Report.JobID = "other" }) }},
	{"faulty target passes", history.Isolation, func(f *forger) { f.getAcknowledgement().HasFaultyTarget = true }},
	{"revoked developer reads", history.Authorization, func(f *forger) { f.getLastRead().Developer = f.Revocations[0].Developer }},
	{"revoked developer submits", history.Authorization, func(f *forger) {
		f.Revocations = append(f.Revocations, history.Revocation{Developer: f.getAcknowledgement().Developer})
	}},
	{"refused job exists before its repetition", history.ExplicitRefusal, func(f *forger) {
		admission := f.getAcknowledgement()
		refusal := *f.getRefusal()
		refusal.Name, admission.Start = admission.Name, f.getLastRead().End.Add(time.Second)
		f.Submissions = append(f.Submissions, refusal)
	}},
	{"job cancelled by itself", history.Resumption, func(f *forger) { f.Interruptions = nil }},
	{"cancellation ignored", history.Resumption, func(f *forger) {
		f.Interruptions = slices.DeleteFunc(f.Interruptions, func(i history.Interruption) bool { return i.IsResume })
		f.appendState(func(j *api.Job) { j.Report.JobID, j.Report.Status = f.Interruptions[0].JobID, report.Running })
	}},
	{"resumption ignored", history.Resumption, func(f *forger) {
		f.appendState(func(j *api.Job) { j.Report.JobID, j.Report.Status = f.Interruptions[0].JobID, report.Cancelled })
	}},
	{"resumption fails", history.Resumption, func(f *forger) { f.Interruptions[len(f.Interruptions)-1].Error = "exit status 5" }},
	{"resumed job starts over", history.NoRepeatedWork, func(f *forger) {
		cancelled := findElement(f.T, f.States, func(j api.Job) bool { return j.Report.Status == report.Cancelled && j.CommittedUnitCount > 0 })
		cancelled.CommittedUnitCount += 1000
	}},
	{"job expires early", history.Durability, func(f *forger) { f.Retention, f.getLastRead().States = time.Hour, nil }},
	{"expired job returns", history.Retention, func(f *forger) {
		f.Retention = time.Hour
		f.appendState(func(*api.Job) {})
		listing := f.Reads[len(f.Reads)-1]
		listing.Revision, listing.ChangedAfter, listing.States = listing.Revision-1, 0, nil
		f.Reads = append(f.Reads, listing)
	}},
	{"probe waits behind the flood", history.Fairness, func(f *forger) {
		probe := findElement(f.T, f.Submissions, func(s history.Submission) bool { return s.IsFairnessProbe && s.JobID != "" })
		for index := range f.Executions {
			if execution := &f.Executions[index]; strings.HasPrefix(execution.Unit, probe.JobID) {
				execution.RequestedAt = execution.RequestedAt.Add(time.Hour)
			}
		}
	}},
	{"no recovery", history.Recovery, func(f *forger) { f.Faults[0].Error = "timeout" }},
	{"slow transfer", history.Recovery, func(f *forger) { f.Faults[0].TransferDuration = 6 * time.Second }},
	{"node panics", history.Recovery, func(f *forger) { f.Exits = append(f.Exits, history.Exit{Cause: "panic"}) }},
}

// testForgedHistories breaks each promise in a recorded history, and requires that the checker says so.
func testForgedHistories(t *testing.T, recorded history.History) {
	path := filepath.Join(t.TempDir(), "history.json.gz")
	// Failed reads are most of the file.
	recorded.Reads = slices.DeleteFunc(slices.Clone(recorded.Reads), func(read history.Read) bool { return read.Error != nil })
	if err := recorded.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	readCopy := func(t *testing.T) history.History {
		h, err := history.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return h
	}
	requireNoViolations(t, readCopy(t))
	untested := slices.Clone(history.Promises)
	for _, forgery := range forgeries {
		untested = slices.DeleteFunc(untested, func(promise history.Promise) bool { return promise == forgery.expected })
		t.Run(forgery.name, func(t *testing.T) {
			f := &forger{t, readCopy(t)}
			forgery.forge(f)
			requireViolation(t, f.History, forgery.expected)
		})
	}
	if len(untested) > 0 {
		t.Errorf("no forgery breaks %v", untested)
	}
}

func requireViolation(t *testing.T, h history.History, expected ...history.Promise) {
	t.Helper()
	violations := history.Check(h)
	index := slices.IndexFunc(violations, func(v history.Violation) bool { return slices.Contains(expected, v.Promise) })
	if index < 0 {
		t.Fatalf("the violations are %.300v, expected one of %s", violations, expected)
	}
	t.Logf("%.300v", violations[index])
}
