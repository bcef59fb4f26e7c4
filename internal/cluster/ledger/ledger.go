// Package ledger is the replicated state machine of the cluster: jobs, their pending units and their
// summaries, and the operators' decisions. It is deterministic, and does no I/O.
package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// formatVersion is the version of snapshots and of commands. The fields that an earlier version lacks
// decode as zero, so its log replays to the same state, and no later submission reuses its results.
const formatVersion, oldestFormatVersion = 8, 1

// version3 is the last version whose commands derive replacements, and resume all jobs of a batch or none.
const version3 = 3

// version5 is the last version whose commands add no siblingGroup.
const version5 = 5

// version6 is the last version whose Aging takes a job with report.SkippedScenarios for a passed one.
const version6 = 6

func checkFormatVersion(kind string, version int) error {
	if version < oldestFormatVersion || version > formatVersion {
		return fmt.Errorf("ledger %s has format version %d, expected %d to %d", kind, version, oldestFormatVersion, formatVersion)
	}
	return nil
}

// resultKey holds all inputs of a hermetic job's result.
type resultKey struct {
	spec  job.Spec
	build digest.Hash
}

// Job is the ledger's record of a job. Only the ledger modifies it.
type Job struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	Developer string `json:"developer"`
	Batch     string `json:"batch,omitempty"`
	// Session groups the jobs without a batch that were submitted together.
	Session     string    `json:"session,omitempty"`
	Spec        job.Spec  `json:"spec"`
	Cost        int64     `json:"cost"`
	SubmittedAt time.Time `json:"submitted_at"`
	FinishedAt  time.Time `json:"finished_at"`
	ReusedFrom  string    `json:"reused_from,omitempty"`
	Input       api.Input `json:"input,omitzero"`
	// SubmissionRevision is the log index of the submission that made the job the current one of its input, up to version3.
	SubmissionRevision uint64 `json:"submission_revision,omitempty"`
	// Submissions is empty until the second submission of the job; see listSubmissions. It is replaced, never modified.
	Submissions []pathSubmission `json:"submissions,omitempty"`
	// ReplacedBy is api.Job.ReplacedBy. That job may have expired.
	ReplacedBy string `json:"replaced_by,omitempty"`
	// EngineVersion is that of the request that created the job. It is empty up to version3.
	EngineVersion string `json:"engine_version,omitempty"`
	// Age is a lower bound of the time since the job became final or was last submitted.
	Age time.Duration `json:"age,omitempty"`
	// Build is the hash of the program that computed all committed units. It is zero if they come from
	// several builds, or if Spec is not hermetic.
	Build digest.Hash `json:"build,omitzero"`

	Status  report.Status  `json:"status"`
	Error   string         `json:"error,omitempty"`
	Summary report.Summary `json:"summary"`
	job.Tree
	// InlineBlobs has those blobs of the units that are on no storage node.
	InlineBlobs        api.InlineBlobs `json:"inline_blobs,omitempty"`
	CommittedUnitCount int64           `json:"committed_unit_count"`
	ResumeCount        int             `json:"resume_count,omitempty"`
	// Revision is the log index of the last change.
	Revision uint64 `json:"revision"`
}

// state is the content of a snapshot.
type state struct {
	Version  int    `json:"version"`
	Revision uint64 `json:"revision"`
	// Jobs is in order of submission.
	Jobs []*Job `json:"jobs"`
	// Revoked has the keys of api.RevokeRequest, and Draining has worker names.
	Revoked  map[string]bool `json:"revoked"`
	Draining map[string]bool `json:"draining"`
	// SiblingGroups is in order of their latest declaration.
	SiblingGroups []siblingGroup `json:"sibling_groups,omitempty"`
	// Declarations has the inputs without a job, and DeclarationKeys the keys of the latest requests that declared any.
	Declarations    []declaration `json:"declarations,omitempty"`
	DeclarationKeys []string      `json:"declaration_keys,omitempty"`
	// ControlKeys has the request keys of the latest Control commands.
	ControlKeys []string `json:"control_keys"`
	// AgingRevision is the log index of the latest Aging that had an effect.
	AgingRevision uint64 `json:"aging_revision,omitempty"`
	// Uptime is the sum of the counted times. CauseUptimes has the latest one at which a job had each cause, or none for 0.
	Uptime       time.Duration            `json:"uptime,omitempty"`
	CauseUptimes map[string]time.Duration `json:"cause_uptimes,omitempty"`
	// ExpiredCauses maps a finding ID to its history in the jobs past retention. It is replaced, never modified.
	ExpiredCauses map[string]api.CauseHistory `json:"expired_causes,omitempty"`
}

// Ledger is safe for concurrent readers, but not for a reader concurrent with Apply.
type Ledger struct {
	state

	// The indexes are functions of state.
	jobsByID    map[string]*Job
	jobVersions map[versionKey][]*Job
	// completeJobs has a job for each key whose result is known. Of several it has the least ID, which
	// does not depend on whether the index was built by commands or from a snapshot.
	completeJobs map[resultKey]*Job
	// activeJobCounts counts the jobs that are not final, by developer.
	activeJobCounts  map[string]int
	activeJobCount   int
	pendingUnitCount int
}

// New returns an empty ledger.
func New() *Ledger {
	l := &Ledger{state: state{Version: formatVersion, Revoked: map[string]bool{}, Draining: map[string]bool{}}}
	l.buildIndexes()
	return l
}

// Restore decodes the result of Capture.
func Restore(snapshot []byte) (*Ledger, error) {
	l := &Ledger{}
	if err := codec.Unmarshal(snapshot, &l.state); err != nil {
		return nil, fmt.Errorf("decode ledger snapshot: %w", err)
	}
	if err := checkFormatVersion("snapshot", l.Version); err != nil {
		return nil, err
	}
	if l.buildIndexes(); l.Version <= version3 {
		l.deriveReplacements(l.Jobs)
	}
	l.Version = formatVersion
	return l, nil
}

// Capture returns a function that encodes the present state. It may run concurrently with Apply.
func (l *Ledger) Capture() func() ([]byte, error) {
	captured := l.state
	captured.Revoked, captured.Draining = maps.Clone(l.Revoked), maps.Clone(l.Draining)
	captured.ControlKeys, captured.SiblingGroups = slices.Clone(l.ControlKeys), slices.Clone(l.SiblingGroups)
	captured.Declarations, captured.DeclarationKeys = slices.Clone(l.Declarations), slices.Clone(l.DeclarationKeys)
	captured.Jobs = make([]*Job, len(l.Jobs))
	for index, record := range l.Jobs {
		clone := *record // Summary.Merge copies on write.
		clone.Tree, clone.InlineBlobs = record.Clone(), maps.Clone(record.InlineBlobs)
		captured.Jobs[index] = &clone
	}
	return func() ([]byte, error) { return codec.Marshal(captured) }
}

func (l *Ledger) buildIndexes() {
	l.jobsByID, l.completeJobs, l.activeJobCounts = map[string]*Job{}, map[resultKey]*Job{}, map[string]int{}
	l.jobVersions, l.activeJobCount, l.pendingUnitCount = map[versionKey][]*Job{}, 0, 0
	for _, record := range l.Jobs {
		l.indexNewJob(record)
	}
}

func (l *Ledger) indexNewJob(record *Job) {
	l.jobsByID[record.ID] = record
	if key := record.getVersionKey(); record.isReplaceable() {
		l.jobVersions[key] = append(l.jobVersions[key], record)
	}
	l.indexJob(record, +1)
}

// indexJob adds the job to the indexes that depend on its status and its pending units, or with a sign
// of -1 removes it. A complete job never changes, so it is never removed.
func (l *Ledger) indexJob(record *Job, sign int) {
	key := resultKey{record.Spec, record.Build}
	if !record.Status.IsFinal() {
		l.activeJobCounts[record.Developer] += sign
		l.activeJobCount += sign
		l.pendingUnitCount += sign * len(record.Pending)
	} else if known := l.completeJobs[key]; record.Status == report.Complete && (known == nil || record.ID < known.ID) {
		l.completeJobs[key] = record
	}
}

// modifyJob runs change, and keeps the indexes, the revision and the finishing time consistent with it.
func (l *Ledger) modifyJob(record *Job, now time.Time, change func()) {
	l.indexJob(record, -1)
	change()
	record.Revision, record.FinishedAt, record.Age = l.Revision, time.Time{}, 0
	if record.Status.IsFinal() {
		record.FinishedAt = now
	}
	l.indexJob(record, +1)
}
