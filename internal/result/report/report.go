// Package report holds the result of a job and the rule by which partial results add up.
package report

import (
	"fmt"
	"strings"
)

// Status is the state of a job.
type Status string

// The job states. All but Queued and Running are final.
const (
	Queued     Status = "queued"
	Running    Status = "running"
	Complete   Status = "complete"
	Incomplete Status = "incomplete"
	Cancelled  Status = "cancelled"
	Error      Status = "error"
)

// Report is what clients see of one job.
type Report struct {
	Name   string `json:"name"`
	JobID  string `json:"job_id"`
	Status Status `json:"status"`
	// Verdict is empty in the report of a local job until that is printed; see GetVerdict.
	Verdict Verdict `json:"verdict,omitempty"`
	// Error is the cause of the status Error or Incomplete.
	Error string `json:"error,omitempty"`
	// ReusedFrom is the ID of the earlier job whose result this job has.
	ReusedFrom string `json:"reused_from,omitempty"`
	Summary
}

// Summary is the result of a set of work units. Merge is commutative and associative, so the final
// summary does not depend on the order in which units finish.
type Summary struct {
	States States `json:"states"`
	// Findings is sorted by ID.
	Findings Findings `json:"findings"`
	ContractSummary
	// Unexplorable is sorted by reason and source.
	Unexplorable  []Unexplorable `json:"unexplorable,omitempty"`
	Configuration Configuration  `json:"configuration"`
	// Coverage says what was bounded, sampled or assumed.
	Coverage Coverage `json:"coverage"`
	// DeferredError is the least error that did not stop the job. Without a finding, it is the job's error in the end.
	DeferredError string `json:"deferred_error,omitempty"`
	// Recording is nil unless the job was submitted as a script. Printed reports omit it.
	Recording *Recording `json:"recording,omitempty"`
	// Artifacts maps a name to the hexadecimal hash of a blob that is kept with the job.
	Artifacts  map[string]string `json:"artifacts,omitempty"`
	Statistics Statistics        `json:"statistics"`
}

// States counts crash states. In a complete job, Total is the sum of the others.
type States struct {
	Total        Count `json:"total"`
	Passed       Count `json:"passed"`
	Failed       Count `json:"failed"`
	Unexplorable Count `json:"unexplorable"`
}

// Finding is one cause of failed states.
type Finding struct {
	// ID identifies one mistake in one program.
	ID string `json:"id"`
	// CauseID identifies the code site of the mistake, whatever the paths. Batches are grouped by it.
	CauseID string `json:"cause_id,omitempty"`
	// FormerID and Engine4ID occur only in the stored reports of engine versions 4 and 5.
	FormerID     string `json:"former_id,omitempty"`
	Engine4ID    string `json:"engine4_id,omitempty"`
	Layer        string `json:"layer"`
	Title        string `json:"title"`
	FailedStates Count  `json:"failed_states"`
	// Files is sorted.
	Files          []string   `json:"files"`
	CrashedServers []string   `json:"crashed_servers"`
	Orderings      []Ordering `json:"orderings"`
	// Assumptions is sorted, and merges to the union. With all their edges, no crash of a covered schedule has the
	// finding. It is empty in the reports of engine version 5 and earlier.
	Assumptions []string `json:"assumptions,omitempty"`
	// Damage and Message are the oracle's description of the witness's failure.
	Damage  string `json:"damage"`
	Message string `json:"message"`
	// Expected and Recovered describe the damaged content, where the oracle compared any.
	Expected  string `json:"expected,omitempty"`
	Recovered string `json:"recovered,omitempty"`
	// OtherIDs has the sorted IDs that later executions of the job have derived for the same cause.
	OtherIDs []string `json:"other_ids,omitempty"`
	// Schedule says how the witness's execution differs from the first, in which the finding then does not occur.
	Schedule string `json:"schedule,omitempty"`
	// Fault describes what has happened in the witness's execution before the crash, while the job continued.
	Fault string `json:"fault,omitempty"`
	// MissingSynchronization names calls of the witness that nothing orders.
	MissingSynchronization string `json:"missing_synchronization,omitempty"`
	Advice
	// Workload is set in the findings of a suite.
	Workload *GeneratedWorkload `json:"workload,omitempty"`
	// Crash is the witness. It is nil in a partial result that only adds to FailedStates or Files.
	Crash *Crash `json:"crash,omitempty"`
	// SiteID is the ID without paths, in the process that builds a finding of a script with a restart function.
	SiteID string `json:"-"`
	// Comparison is nil once the witness is confirmed.
	Comparison *Comparison `json:"-" cbor:"comparison,omitempty"`
}

// Comparison says how to find the damaged files in the image of a witness.
type Comparison struct {
	// References are the nearest crashes without the cause, in the trace of the last crash of the witness. The check runs on
	// the files of the first. A file is intact if it is as in any of them.
	References []Crash
	// ReadFiles are those that the check has read last before the witness's assertion fails: first in the witness, then in any state.
	ReadFiles []string
}

// GetReferences returns nil for a nil Comparison.
func (c *Comparison) GetReferences() []Crash {
	if c == nil {
		return nil
	}
	return c.References
}

// Crash identifies one cut and one crash state of a trace.
type Crash struct {
	// Execution is the index of the execution in the job's trace file.
	Execution int `json:"execution,omitempty"`
	// Cut is the number of executed events of each process.
	Cut []int32 `json:"cut"`
	// Lost lists the micro-operations that were executed but did not persist.
	Lost []LostRange `json:"lost"`
	// Restart, if not nil, is what must follow the crash for it to fail. It is immutable.
	Restart *Restart `json:"restart,omitempty"`
}

// Restart is a recovery from a crash and the use of the recovered system, which form a second trace.
type Restart struct {
	// Scenario is the target's name for the use.
	Scenario string `json:"scenario"`
	// Ranks, unless empty, are the only ranks that have begun to restart at the second crash.
	Ranks []int `json:"ranks,omitempty"`
	// Crash is a crash of the second trace, or nil if the scenario fails without one.
	Crash *Crash `json:"crash,omitempty"`
	// IsOnlyCrash means that the first crash, which precedes the scenario, only stops idle servers.
	IsOnlyCrash bool `json:"is_only_crash,omitempty"`
	// FollowsJobKill means that the first crash kills only the job, so the scenario follows no recovery.
	FollowsJobKill bool `json:"follows_job_kill,omitempty"`
	// TraceDigest identifies the second trace if Crash is set. Another build may record another one.
	TraceDigest string `json:"trace_digest,omitempty"`
	// SkippedSources, unless empty, replaces the scenario. The check must continue past its failures at these lines.
	SkippedSources []string `json:"skipped_sources,omitempty"`
}

// LostRange is Count consecutive micro-operations of one event, starting at its First.
type LostRange struct {
	Event int32 `json:"event"`
	First int32 `json:"first"`
	Count int32 `json:"count"`
}

// OrderingKind is the type of a missing constraint between two operations.
type OrderingKind string

// The ordering kinds.
const (
	Order      OrderingKind = "order"      // First must persist before Second.
	Atomicity  OrderingKind = "atomicity"  // Both must persist, or neither.
	Durability OrderingKind = "durability" // First must persist before Second returns.
)

// Ordering is a constraint whose absence permits a failure.
type Ordering struct {
	Kind   OrderingKind `json:"kind"`
	First  Operation    `json:"first"`
	Second Operation    `json:"second"`
	// IsContentWrong means that no constraint is missing: First leaves a file in a state that the check rejects after Second.
	IsContentWrong bool `json:"is_content_wrong,omitempty"`
	// Crash is a failing crash that shows the ordering, and CrashedServers lose power in it. Both are
	// nil if the finding's witness shows the ordering.
	Crash          *Crash   `json:"crash,omitempty"`
	CrashedServers []string `json:"crashed_servers,omitempty"`
}

// Operation is one side of an ordering.
type Operation struct {
	// Call, Path, Function and Source describe the client call.
	Call     string `json:"call"`
	Path     string `json:"path,omitempty"`
	Function string `json:"function,omitempty"`
	Source   string `json:"source"`
	// Structure is what the call changes in an HDF5 or netCDF file: Length bytes at Offset, or for a truncate its size.
	Structure string `json:"structure,omitempty"`
	Offset    int64  `json:"offset,omitempty"`
	Length    int64  `json:"length,omitempty"`
	// Server, DiskCall, DiskPath and DiskSource describe the disk call, if the side has one.
	Server     string `json:"server,omitempty"`
	DiskCall   string `json:"disk_call,omitempty"`
	DiskPath   string `json:"disk_path,omitempty"`
	DiskSource string `json:"disk_source,omitempty"`
	// Event is the index of the event in the trace.
	Event int32 `json:"event"`
}

// Unexplorable counts the states that were left without a verdict for one reason.
type Unexplorable struct {
	Reason string `json:"reason"`
	Source string `json:"source"`
	States Count  `json:"states"`
}

// TallyBudgetReason is the Reason of states whose verdicts are determined, but were not counted.
const TallyBudgetReason = "tally budget"

// MayHideFindings reports whether the states may fail for a cause that no finding names.
func (u Unexplorable) MayHideFindings() bool { return u.Reason != TallyBudgetReason }

// NamesRunBudget reports whether Reason or Source says that --run-budget is the limit.
func (u Unexplorable) NamesRunBudget() bool {
	return strings.Contains(u.Reason, "(run budget)") || strings.HasPrefix(u.Source, "--run-budget")
}

// Statistics measures work. Unlike the rest of a summary, it may differ between reruns.
type Statistics struct {
	// ReplayCount is the number of whole images that were recovered and judged.
	ReplayCount int64 `json:"replay_count"`
	// RunCount is the number of task executions on lazy disks.
	RunCount        int64   `json:"run_count"`
	SubproblemCount int64   `json:"subproblem_count"`
	UnitCount       int64   `json:"unit_count"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	// FixTrialCount is the number of changed workloads that were evaluated to test fixes.
	FixTrialCount int64 `json:"fix_trial_count,omitempty"`
	// SuiteWorkloadCount is the size of the job's suite, and EvaluatedWorkloadCount the part of it that has verdicts.
	SuiteWorkloadCount     int64 `json:"suite_workload_count,omitempty"`
	EvaluatedWorkloadCount int64 `json:"evaluated_workload_count,omitempty"`
	// ReusedUnitCount is the number of units whose result was read from a cache directory.
	ReusedUnitCount int64 `json:"reused_unit_count,omitempty"`
}

// DescribeStructure returns Structure with its position.
func (o Operation) DescribeStructure() string {
	if o.Length == 0 {
		return fmt.Sprintf("%s at offset %d", o.Structure, o.Offset)
	}
	return fmt.Sprintf("%s (%d bytes at offset %d)", o.Structure, o.Length, o.Offset)
}
