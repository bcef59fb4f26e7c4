package scheduler

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	fleetStep      = 100 * time.Millisecond
	fleetLeafCount = 4
)

// fleet runs one-slot workers in virtual time. A job has a root and fleetLeafCount leaves, of which the first fails if its
// StateBudget is odd.
type fleet struct {
	*testLeader
	members []*fleetWorker
	// spec and attributes apply to the next submissions.
	spec       job.Spec
	attributes api.JobAttributes
	// getDuration returns the time that a unit takes on a healthy worker.
	getDuration func(api.Grant) time.Duration
	// runCount omits audits.
	runCount int
}

type fleetWorker struct {
	state    api.WorkerState
	slowdown time.Duration
	// modifyResult is nil in a correct worker.
	modifyResult func(*job.Result)
	grant        *api.Grant
	remaining    time.Duration
	isPolling    bool
}

func newFleet(t *testing.T, workerCount int) *fleet {
	f := &fleet{testLeader: newTestLeader(t), spec: job.Spec{Trace: digest.Hash{1}, Target: digest.Hash{2}}}
	f.getDuration = func(api.Grant) time.Duration { return fleetStep }
	for range workerCount {
		f.addWorker(fmt.Sprint("machine-", len(f.members)))
	}
	return f
}

func (f *fleet) addWorker(machine string) *fleetWorker {
	name := fmt.Sprint("worker-", len(f.members))
	w := &fleetWorker{state: api.WorkerState{Name: name, Address: fmt.Sprint(machine, ":", len(f.members)), CanBeWithheld: true}, slowdown: 1}
	w.state.EngineVersion = version.Engine
	f.members = append(f.members, w)
	_, err := f.Scheduler.RecordHeartbeat(w.state)
	f.requireNoError(err)
	return w
}

// submitJobs makes jobs that differ from all earlier ones.
func (f *fleet) submitJobs(jobCount int) {
	var specs []job.Spec
	for range jobCount {
		f.spec.Options.StateBudget++
		specs = append(specs, f.spec)
	}
	f.submitSpecs("night", specs...)
}

func (f *fleet) submitSpecs(batch string, specs ...job.Spec) []api.SubmitResult {
	request := api.SubmitRequest{Batch: batch, Session: f.session, JobAttributes: f.attributes, EngineVersion: version.Engine}
	for _, spec := range specs {
		request.Submissions = append(request.Submissions, api.Submission{Spec: spec})
	}
	limits := ledger.Limits{ActiveJobCount: 9999, DeveloperJobCount: 9999, PendingUnitCount: 9999, RetainedJobCount: 9999}
	return f.applyCommand(ledger.Command{Submit: &ledger.Submit{Developer: "ada", Request: request, Limits: limits, Build: digest.Hash{3}}}).Submitted
}

func computeFleetResult(spec job.Spec, unit job.Unit) (result job.Result) {
	one := report.NewCount(big.NewInt(1))
	switch {
	case len(unit.Payload) == 0:
		result.Summary.States.Total = report.NewCount(big.NewInt(fleetLeafCount))
		for index := range fleetLeafCount {
			result.Children = append(result.Children, job.Unit{Payload: []byte(strconv.Itoa(index))})
		}
	case string(unit.Payload) == "0" && spec.Options.StateBudget%2 == 1:
		result.Summary.States.Failed = one
		result.Summary.Findings = report.Findings{{ID: "finding", FailedStates: one}}
	default:
		result.Summary.States.Passed = one
	}
	return result
}

func hideFailures(result *job.Result) {
	if summary := &result.Summary; len(summary.Findings) > 0 {
		summary.States = report.States{Passed: summary.States.Failed}
		summary.Findings = nil
	}
}

func (w *fleetWorker) getState() api.WorkerState {
	state := w.state
	if w.grant != nil {
		state.Running = []api.UnitID{w.grant.ID}
	}
	return state
}

func (f *fleet) finishUnit(w *fleetWorker) {
	grant := *w.grant
	request := api.CompleteRequest{
		WorkerName: w.state.Name, ID: grant.ID, Result: computeFleetResult(grant.Spec, grant.Unit), Build: digest.Hash{3},
		CanBeWithheld: true, BatchWork: grant.BatchWork, Kind: grant.Unit.DescribeKind(),
	}
	if w.modifyResult != nil {
		w.modifyResult(&request.Result)
	}
	request.ResultHash = api.HashResult(request.Result)
	if f.Scheduler.JudgeResult(&request) {
		f.applyCommand(ledger.Command{Complete: &request})
	}
	w.grant = nil
}

func (f *fleet) advanceStep() {
	for _, w := range f.members {
		w.remaining -= fleetStep
		if w.grant != nil && w.remaining <= 0 {
			f.finishUnit(w)
		}
	}
	for _, w := range f.members {
		response, err := f.Scheduler.RecordHeartbeat(w.getState())
		f.requireNoError(err)
		if w.grant != nil && slices.Contains(response.Obsolete, w.grant.ID) {
			w.grant = nil
		}
		if w.grant != nil || w.isPolling {
			continue
		}
		w.isPolling = true
		_, err = f.Scheduler.RequestUnits(api.LeaseRequest{Worker: w.getState(), UnitCount: 1}, func(response api.LeaseResponse) {
			w.isPolling = false
			for _, grant := range response.Grants {
				w.grant = &grant
				w.remaining = f.getDuration(grant) * w.slowdown
				if !grant.IsAudit {
					f.runCount++
				}
			}
		})
		f.requireNoError(err)
	}
	for _, command := range f.Scheduler.AdvanceClock(fleetStep) {
		f.applyCommand(command)
	}
}

func (f *fleet) runFor(duration time.Duration) {
	for range duration / fleetStep {
		f.advanceStep()
	}
}

// finishJobs returns the time until no job is active.
func (f *fleet) finishJobs() (elapsed time.Duration) {
	f.t.Helper()
	for ; len(f.Scheduler.jobs) > 0; elapsed += fleetStep {
		if elapsed > time.Hour {
			f.t.Fatalf("%d jobs are active after %s", len(f.Scheduler.jobs), elapsed)
		}
		f.advanceStep()
	}
	return elapsed
}

// countWrongJobs counts the jobs that are not replaced, and are incomplete or have a wrong report.
func (f *fleet) countWrongJobs() (count int) {
	for _, record := range f.Ledger.Jobs {
		expected, _, _ := job.RunUnits(func(unit job.Unit) (job.Result, error) { return computeFleetResult(record.Spec, unit), nil })
		if record.ReplacedBy == "" && (record.Status != report.Complete || fmt.Sprint(record.Summary.States) != fmt.Sprint(expected.States) ||
			len(record.Summary.Findings) != len(expected.Findings)) {
			count++
		}
	}
	return count
}

// requireOutcome requires right reports, and that exactly the named workers are suspended.
func (f *fleet) requireOutcome(suspendedNames ...string) {
	f.t.Helper()
	if count := f.countWrongJobs(); count > 0 {
		f.t.Errorf("%d of %d jobs are wrong or incomplete", count, len(f.Ledger.Jobs))
	}
	for _, view := range f.Scheduler.ListWorkers() {
		if (view.State == api.WorkerSuspended) != slices.Contains(suspendedNames, view.Name) {
			f.t.Errorf("worker %s is %s, expected the suspended workers %v; fault: %s", view.Name, view.State, suspendedNames, cmp.Or(view.Fault, "none"))
		}
	}
}

// earnTrust runs jobs until all workers are trusted.
func (f *fleet) earnTrust() {
	f.t.Helper()
	f.submitJobs(10 * len(f.members))
	f.finishJobs()
	f.runFor(time.Second)
	for _, view := range f.Scheduler.ListWorkers() {
		if !view.IsTrusted {
			f.t.Fatalf("worker %s has not earned trust", view.Name)
		}
	}
	f.runCount = 0
}
