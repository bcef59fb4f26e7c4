// Package history holds what the clients of a cluster sent and received during a run, and checks that
// record against the promises in docs/testing.md. It shares no logic with the service.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

const formatVersion = 1

// History is the record of one run. Its lists are in no particular order.
type History struct {
	Version int `json:"version"`
	// ActiveJobLimit is the coordinators' --maximum-active-jobs, or 0 if it is unknown.
	ActiveJobLimit int `json:"active_job_limit"`
	// Retention is the coordinators' --retention, or 0 if it outlasts the run.
	Retention time.Duration `json:"retention,omitempty"`
	// References maps the name of a workload to its result from an undisturbed "crashcut check".
	References map[string]Result `json:"references"`
	// HasUpgrade means that References is from an earlier release than some of the results.
	HasUpgrade bool `json:"has_upgrade,omitempty"`
	// UpgradedAt is the time at which the nodes of the earlier release were killed, or zero.
	UpgradedAt time.Time `json:"upgraded_at,omitzero"`
	// NextReferences is References from the program that the upgrade installs, with the same traces and its own target.
	NextReferences map[string]Result `json:"next_references,omitempty"`
	// IsFinished means that the run has waited for its jobs and has asked for their reports.
	IsFinished bool `json:"is_finished"`

	Submissions   []Submission   `json:"submissions"`
	Interruptions []Interruption `json:"interruptions"`
	// States has each distinct state of a job that a Read returned.
	States []api.Job `json:"states"`
	Reads  []Read    `json:"reads"`
	// Reports has the output of "crashcut submit --json" and "crashcut report --json".
	Reports     []Result     `json:"reports"`
	Replays     []Replay     `json:"replays"`
	Downloads   []Download   `json:"downloads"`
	Revocations []Revocation `json:"revocations"`

	Faults     []Fault     `json:"faults"`
	Executions []Execution `json:"executions"`
	// Exits has the processes that ended without a fault that explains it.
	Exits []Exit `json:"exits"`
}

// Interval lasts from the start of a call to its return.
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Result is one line of --json output, with the bytes that must be the same on every run.
type Result struct {
	Name     string          `json:"name"`
	JobID    string          `json:"job_id"`
	Status   report.Status   `json:"status"`
	States   json.RawMessage `json:"states"`
	Findings json.RawMessage `json:"findings"`
	// Statistics is not compared.
	Statistics report.Statistics `json:"statistics"`
}

// Submission is an upload and a submission of one job, with the client's retries.
type Submission struct {
	Interval
	Developer string `json:"developer"`
	// Name is unique in a run, except that a repetition under the same batch has the same one.
	Name string `json:"name"`
	// Workload is a key of History.References, unless HasFaultyTarget is set.
	Workload        string `json:"workload"`
	HasFaultyTarget bool   `json:"has_faulty_target,omitempty"`
	// IsFairnessProbe means that the developer had no other unfinished job, and that no grant or leader
	// was lost between the first grant after this submission and the job's own.
	IsFairnessProbe bool `json:"is_fairness_probe,omitempty"`
	// HasEarlierRelease means that the target is from before an upgrade.
	HasEarlierRelease bool `json:"has_earlier_release,omitempty"`
	// IsScript means that a worker records the trace. This program's client library submits it, so upgraded nodes admit any target.
	IsScript bool `json:"is_script,omitempty"`
	// JobID is empty unless the service acknowledged the job.
	JobID string     `json:"job_id,omitempty"`
	Error *api.Error `json:"error,omitempty"`
}

// Interruption is a "crashcut cancel" of one job, or a "crashcut resume" with the retries after its refusals.
// It is recorded before the command starts, and again with End once the command has returned.
type Interruption struct {
	Interval
	JobID    string `json:"job_id"`
	IsResume bool   `json:"is_resume,omitempty"`
	// Error is empty if the service acknowledged the request.
	Error string `json:"error,omitempty"`
}

// Read is one query of jobs.
type Read struct {
	Interval
	Developer string `json:"developer"`
	// Coordinator is empty if the client chose the coordinator.
	Coordinator string `json:"coordinator,omitempty"`
	// Submissions has the indexes of the acknowledged submissions whose jobs the query named. If it
	// is empty, the query was for all jobs.
	Submissions  []int32 `json:"submissions,omitempty"`
	ChangedAfter uint64  `json:"changed_after,omitempty"`

	Revision uint64 `json:"revision"`
	// States has indexes of History.States.
	States []int32    `json:"states,omitempty"`
	Error  *api.Error `json:"error,omitempty"`
}

// Replay is the outcome of replaying one witness of a finding.
type Replay struct {
	Workload string         `json:"workload"`
	Finding  report.Finding `json:"finding"`
	// Error is empty if the failure reproduced.
	Error string `json:"error,omitempty"`
}

// Download is the outcome of reading a blob of an acknowledged job.
type Download struct {
	Blob string `json:"blob"`
	// Error is empty if the content had the expected hash.
	Error string `json:"error,omitempty"`
}

// Revocation is an acknowledged revocation of a developer's credentials.
type Revocation struct {
	Interval
	Developer string `json:"developer"`
}

// Fault lasts from an injection until the cluster has recovered.
type Fault struct {
	Interval
	Name string `json:"name"`
	// LeaderLostAt is the time at which the fault removed the leader and left a quorum, if it did.
	LeaderLostAt time.Time `json:"leader_lost_at,omitzero"`
	// TransferDuration is the time from LeaderLostAt until a leader that still has a quorum has a successor.
	TransferDuration time.Duration `json:"transfer_duration,omitempty"`
	WorkerDeaths     []Death       `json:"worker_deaths,omitempty"`
	// GrantDelay is how long the unit that the fault has kept from running waited for a worker.
	GrantDelay time.Duration `json:"grant_delay,omitempty"`
	// Error says how the cluster failed to make progress or to recover.
	Error string `json:"error,omitempty"`
}

// Death is the killing of a worker.
type Death struct {
	Worker string    `json:"worker"`
	Time   time.Time `json:"time"`
}

// Execution is one run of a unit, from a worker's log. It starts when the grant arrives.
type Execution struct {
	Interval
	Worker string `json:"worker"`
	// Unit is the ID of a job followed by the path of one of its units.
	Unit        string    `json:"unit"`
	RequestedAt time.Time `json:"requested_at"`
	// Outcome is that of crashcut_worker_unit_seconds. It is empty if the worker died first.
	Outcome string `json:"outcome,omitempty"`
	// Kind is the result of job.Unit.DescribeKind. It is empty if Outcome is.
	Kind string `json:"kind,omitempty"`
	// Seconds is the duration without the wait for the commit.
	Seconds float64 `json:"seconds"`
}

// Exit is the end of a node's process.
type Exit struct {
	Node  string `json:"node"`
	Cause string `json:"cause"`
}

// HasFaultyTarget reports whether a job, or the job of a unit, was submitted with a faulty target.
func (h *History) HasFaultyTarget(id string) bool {
	jobID := getJobID(id)
	return slices.ContainsFunc(h.Submissions, func(s Submission) bool { return s.HasFaultyTarget && s.JobID == jobID })
}

func getJobID(unit string) string {
	jobID, _, _ := strings.Cut(unit, "/")
	return jobID
}

// WriteFile stores the history as compressed JSON.
func (h History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	h.Version = formatVersion
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// ReadFile reads a file that WriteFile wrote.
func ReadFile(path string) (h History, err error) {
	file, err := os.Open(path)
	if err != nil {
		return h, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(&h)
	}
	if err == nil && h.Version != formatVersion {
		err = fmt.Errorf("format version is %d, expected %d", h.Version, formatVersion)
	}
	if err != nil {
		return h, fmt.Errorf("history %s: %w", path, err)
	}
	return h, nil
}
