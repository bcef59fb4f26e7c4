package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// Promise names a row of the table in docs/testing.md.
type Promise string

// The promises.
const (
	Durability      Promise = "durability"
	NoRepeatedWork  Promise = "no-repeated-work"
	ExactlyOnce     Promise = "exactly-once"
	Determinism     Promise = "determinism"
	Witnesses       Promise = "witnesses"
	NoRetraction    Promise = "no-retraction"
	Monotonicity    Promise = "monotonicity"
	Linearizability Promise = "linearizability"
	ExplicitRefusal Promise = "explicit-refusal"
	Idempotence     Promise = "idempotence"
	Isolation       Promise = "isolation"
	Authorization   Promise = "authorization"
	Recovery        Promise = "recovery"
	Resumption      Promise = "resumption"
	Retention       Promise = "retention"
	Fairness        Promise = "fairness"
)

// Promises lists every Promise.
var Promises = []Promise{Durability, NoRepeatedWork, ExactlyOnce, Determinism, Witnesses, NoRetraction, Monotonicity,
	Linearizability, ExplicitRefusal, Idempotence, Isolation, Authorization, Recovery, Resumption, Retention, Fairness}

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise
	Message string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Promise, v.Message) }

// maximumViolationCount bounds the violations that Check returns for one promise.
const maximumViolationCount = 5

// maximumTransferDuration bounds Fault.TransferDuration.
const maximumTransferDuration = 5 * time.Second

type checker struct {
	History
	violations []Violation
	counts     map[Promise]int
	// acknowledged has the earliest acknowledgement of each job, by ID.
	acknowledged map[string]Submission
	// latest has the state of each job at the highest revision that was read, by ID.
	latest map[string]api.Job
	// refusals has a refusal of each submission that got one, by name.
	refusals map[string]*api.Error
	// interruptions has the elements of Interruptions, by job ID.
	interruptions map[string][]Interruption
	// lifetimes is empty unless History.Retention is set.
	lifetimes map[string]*lifetime
	// isCompleteBeforeUpgrade has the IDs of the jobs that only the previous release has evaluated.
	isCompleteBeforeUpgrade map[string]bool
}

// Check returns the first violations of each promise. It accepts the history of a run in progress.
func Check(h History) []Violation {
	c := &checker{History: h, counts: map[Promise]int{}, acknowledged: map[string]Submission{}, latest: map[string]api.Job{},
		refusals: map[string]*api.Error{}, interruptions: h.groupInterruptions()}
	c.checkSubmissions()
	c.findLifetimes()
	c.checkReads()
	c.checkRealTimeOrder()
	c.checkProgress()
	c.checkStates()
	c.checkReports()
	c.checkReplays()
	c.checkExecutions()
	c.checkRecovery()
	c.checkInterruptions()
	c.checkFairness()
	return c.violations
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	if c.counts[promise]++; c.counts[promise] <= maximumViolationCount {
		c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

// isRevoked reports whether a call of developer began after the revocation was acknowledged.
func (c *checker) isRevoked(developer string, call Interval) bool {
	for _, revocation := range c.Revocations {
		if revocation.Developer == developer && revocation.End.Before(call.Start) {
			return true
		}
	}
	return false
}

func (c *checker) checkSubmissions() {
	jobIDsByName := map[string]string{}
	claimName := func(name, jobID string) {
		if known := jobIDsByName[name]; known != "" && known != jobID {
			c.addViolation(Idempotence, "submission %s has the jobs %s and %s", name, known, jobID)
		}
		jobIDsByName[name] = jobID
	}
	for _, submission := range c.Submissions {
		switch failure, isRevoked := submission.Error, c.isRevoked(submission.Developer, submission.Interval); {
		case isRevoked && (failure == nil || failure.Code != api.Forbidden):
			c.addViolation(Authorization, "submission %s of a revoked developer was not forbidden: %v", submission.Name, failure)
		case isRevoked:
			c.refusals[submission.Name] = failure
		case submission.JobID != "":
			claimName(submission.Name, submission.JobID)
			if known, isKnown := c.acknowledged[submission.JobID]; !isKnown || submission.End.Before(known.End) {
				c.acknowledged[submission.JobID] = submission
			}
		case c.isRejectedByUpgrade(submission):
			if !c.wasCommittedByEarlierNodes(submission) {
				c.refusals[submission.Name] = failure
			}
		case failure == nil || failure.Code != api.Refused || failure.Message == "" || failure.RetryAfter <= 0:
			c.addViolation(ExplicitRefusal, "submission %s got neither a job nor a refusal with a reason and a retry time: %v",
				submission.Name, failure)
		default:
			c.refusals[submission.Name] = failure
		}
	}
	for _, state := range c.States {
		name := state.Report.Name
		claimName(name, state.Report.JobID)
		if _, isAcknowledged := c.acknowledged[state.Report.JobID]; !isAcknowledged && c.refusals[name] != nil {
			c.addViolation(ExplicitRefusal, "job %s exists, but its submission was refused: %v", name, c.refusals[name])
		}
	}
}

// checkReports compares the final results with those of the undisturbed run.
func (c *checker) checkReports() {
	if c.HasUpgrade {
		c.checkUpgrade()
	}
	compare := func(source string, actual Result) {
		submission, isAcknowledged := c.acknowledged[actual.JobID]
		switch expected := c.getReference(submission); {
		case !isAcknowledged || submission.HasFaultyTarget:
		case c.isEndedByUpgrade(submission, actual.Status):
			if !isPartialResult(actual, expected) {
				c.addViolation(Determinism, "%s of job %s, which the upgrade has ended, has %.400s and %.2000s, expected a part of %.400s and %.2000s",
					source, submission.Name, actual.States, actual.Findings, expected.States, expected.Findings)
			}
		case actual.Status != expected.Status:
			c.addViolation(Determinism, "%s of job %s has the status %q, expected %q; error: %q",
				source, submission.Name, actual.Status, expected.Status, c.latest[actual.JobID].Report.Error)
		case c.HasUpgrade && strings.HasPrefix(submission.Workload, "classes-") && !bytes.Equal(actual.States, expected.States) && differsOnlyInBudget(actual, expected):
		case !bytes.Equal(actual.States, expected.States):
			c.addViolation(Determinism, "%s of job %s has the states %.400s, expected %.400s", source, submission.Name, actual.States,
				expected.States)
		case !bytes.Equal(c.selectStableFields(actual.JobID, actual.Findings, hasFormerIDs(actual.Findings)),
			c.selectStableFields(actual.JobID, expected.Findings, hasFormerIDs(actual.Findings))):
			c.addViolation(Determinism, "%s of job %s has the findings %.2000s, expected %.2000s", source, submission.Name,
				actual.Findings, expected.Findings)
		}
	}
	isReported := map[string]bool{}
	for _, result := range c.Reports {
		isReported[result.JobID] = true
		compare("the report", result)
	}
	for jobID, submission := range c.acknowledged {
		state := c.latest[jobID]
		// checkInterruptions accepts the status cancelled only between a cancellation and its resumption.
		isSuspended := state.Report.Status == report.Cancelled && len(c.interruptions[jobID]) > 0
		if state.Report.Status != "" && state.IsFinal() && !isSuspended {
			findings := state.Report.Findings
			compare("a read",
				Result{JobID: jobID, Status: state.Report.Status, States: encodeJSON(state.Report.States), Findings: encodeJSON(findings)})
		}
		switch {
		case submission.HasFaultyTarget && (state.Report.Status == report.Complete || !state.Report.States.Passed.IsZero()):
			c.addViolation(Isolation, "job %s has a target that never answers, but is %s with %s passed states", submission.Name,
				state.Report.Status, state.Report.States.Passed)
		case !c.IsFinished || c.hasExpired(jobID):
		case state.Report.Status == "" || !state.IsFinal() || isSuspended || !isReported[jobID]:
			c.addViolation(Durability, "acknowledged job %s has no final report; its last status is %q", submission.Name, state.Report.Status)
		case submission.HasFaultyTarget && state.Report.Error == "":
			c.addViolation(Isolation, "job %s is %s without a cause", submission.Name, state.Report.Status)
		}
	}
	for _, download := range c.Downloads {
		if download.Error != "" {
			c.addViolation(Durability, "blob %s: %s", download.Blob, download.Error)
		}
	}
}

// GetKey identifies the witness.
func (r Replay) GetKey() string {
	return r.Workload + " " + r.Finding.ID + " " + string(encodeJSON(r.Finding.Crash))
}

// checkReplays requires that each witness that was ever visible has been replayed, and has reproduced.
func (c *checker) checkReplays() {
	isReplayed := map[string]bool{}
	for _, replay := range c.Replays {
		if isReplayed[replay.GetKey()] = true; replay.Error != "" {
			c.addViolation(Witnesses, "finding %s of %s did not reproduce: %s", replay.Finding.ID, replay.Workload, replay.Error)
		}
	}
	for _, witness := range c.ListWitnesses() {
		if c.IsFinished && !isReplayed[witness.GetKey()] {
			c.addViolation(Witnesses, "a witness of the finding %s of %s was not replayed", witness.Finding.ID, witness.Workload)
		}
	}
}

// ListWitnesses returns each distinct witness in States, also those that a simpler one has replaced.
func (h *History) ListWitnesses() (witnesses []Replay) {
	workloads, isListed := map[string]string{}, map[string]bool{}
	for _, submission := range h.Submissions {
		workloads[submission.Name] = submission.Workload
	}
	for _, state := range h.States {
		for _, finding := range state.Report.Findings {
			if workload := workloads[state.Report.Name]; workload != "" && finding.Crash != nil {
				if witness := (Replay{Workload: workload, Finding: finding}); !isListed[witness.GetKey()] {
					isListed[witness.GetKey()], witnesses = true, append(witnesses, witness)
				}
			}
		}
	}
	return witnesses
}

// checkExecutions permits two executions of a unit only if they overlap or the first had no result.
func (c *checker) checkExecutions() {
	commitTimes, committers := c.GetCommitTimes(), map[string]string{}
	for _, execution := range c.Executions {
		if c.mayExistTwice(getJobID(execution.Unit)) {
			continue
		}
		if committedAt, isCommitted := commitTimes[execution.Unit]; isCommitted && execution.RequestedAt.After(committedAt) {
			c.addViolation(NoRepeatedWork, "%s was granted unit %s for a request made %s after the unit's commit",
				execution.Worker, execution.Unit, execution.RequestedAt.Sub(committedAt))
		}
		if execution.Outcome == committedOutcome {
			if other := committers[execution.Unit]; other != "" {
				c.addViolation(ExactlyOnce, "unit %s was committed by %s and by %s", execution.Unit, other, execution.Worker)
			}
			committers[execution.Unit] = execution.Worker
		}
	}
}

func (c *checker) checkRecovery() {
	for _, fault := range c.Faults {
		if fault.Error != "" {
			c.addViolation(Recovery, "fault %s: %s", fault.Name, fault.Error)
		}
		if fault.TransferDuration > maximumTransferDuration {
			c.addViolation(Recovery, "fault %s: the leadership was transferred after %s, limit is %s", fault.Name, fault.TransferDuration,
				maximumTransferDuration)
		}
	}
	for _, exit := range c.Exits {
		c.addViolation(Recovery, "%s ended by itself: %s", exit.Node, exit.Cause)
	}
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // Reports hold only strings and finite numbers.
	}
	return encoded
}
