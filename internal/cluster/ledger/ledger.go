// Package ledger is the replicated state machine of the cluster: jobs, their pending units and their
// summaries, and the operators' decisions. It is deterministic, and does no I/O.
package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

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
	api.JobAttributes
	version8Job
	// ReplacedBy is api.Job.ReplacedBy. That job may have expired.
	ReplacedBy string `json:"replaced_by,omitempty"`
	// EngineVersion is that of the request that created the job. It is empty up to version3.
	EngineVersion string `json:"engine_version,omitempty"`
	// IsObsolete means that the units belong to an earlier engine. Such a job stays final.
	IsObsolete bool `json:"is_obsolete,omitempty"`
	// Build is the hash of the program that computed all committed units. It is zero if they come from
	// several builds, or if Spec is not hermetic.
	Build digest.Hash `json:"build,omitzero"`

	// UnconfirmedWorkers has the sorted names of the workers with a committed result that no other had confirmed.
	UnconfirmedWorkers []string `json:"unconfirmed_workers,omitempty"`
	// IsRepudiated means that a committed result may be wrong. Such a job stays incomplete.
	IsRepudiated bool `json:"is_repudiated,omitempty"`

	// An Aging reads the next three fields of all jobs, so they are adjacent.

	// Revision is the log index of the last change.
	Revision uint64 `json:"revision"`
	// Age is a lower bound of the time since the job became final or was last submitted.
	Age     time.Duration  `json:"age,omitempty"`
	Status  report.Status  `json:"status"`
	Error   string         `json:"error,omitempty"`
	Summary report.Summary `json:"summary"`
	job.Tree
	// InlineBlobs has those blobs of the units that are on no storage node.
	InlineBlobs        api.InlineBlobs `json:"inline_blobs,omitempty"`
	CommittedUnitCount int64           `json:"committed_unit_count"`
	ResumeCount        int             `json:"resume_count,omitempty"`
}

// state is the content of a snapshot.
type state struct {
	Release
	Revision uint64 `json:"revision"`
	// Jobs is in order of submission.
	Jobs []*Job `json:"jobs"`
	// Revoked has the keys of api.RevokeRequest, and Draining has worker names.
	Revoked  map[string]bool `json:"revoked"`
	Draining map[string]bool `json:"draining"`
	// DefectiveWorkers maps the name of a worker to the Repudiation.Reason for which it is suspended.
	DefectiveWorkers map[string]string `json:"defective_workers,omitempty"`
	// Batches is in order of creation.
	Batches []*batch `json:"batches,omitempty"`
	// Workers has the live workers by name, and WorkerLosses the latest loss of each name, oldest first.
	Workers      map[string]api.Worker `json:"workers,omitempty"`
	WorkerLosses []WorkerLoss          `json:"worker_losses,omitempty"`
	version8State
	// ControlKeys has the request keys of the latest Control commands.
	ControlKeys []string `json:"control_keys"`
	// AgingRevision is the log index of the latest Aging that had an effect.
	AgingRevision uint64 `json:"aging_revision,omitempty"`
	// Uptime is the sum of the counted times. CauseUptimes has the latest one at which a job with each cause has expired, or none for 0.
	Uptime       time.Duration            `json:"uptime,omitempty"`
	CauseUptimes map[string]time.Duration `json:"cause_uptimes,omitempty"`
	// ExpiredCauses maps a finding ID to its history in the jobs past retention. It is replaced, never modified.
	ExpiredCauses map[string]api.CauseHistory `json:"expired_causes,omitempty"`
	// Leaderships has the latest ones that have committed a command, oldest first.
	Leaderships []leadership `json:"leaderships,omitempty"`
}

// Ledger is safe for concurrent readers, but not for a reader concurrent with Apply.
type Ledger struct {
	state
	views viewSet

	// The indexes are functions of state.
	jobsByID     map[string]*Job
	batchesByKey map[batchKey]*batch
	// jobsByBatch has the jobs of each batch, in the order of Jobs.
	jobsByBatch map[batchKey][]*Job
	// jobsBySubmission has the jobs of batches. Of several with one key it has the last in Jobs.
	jobsBySubmission map[submissionKey]*Job
	// jobVersions is empty after version8.
	jobVersions map[versionKey][]*Job
	// completeJobs has the jobs of each key whose result is known. The one with the least ID is first, which
	// does not depend on whether the index was built by commands or from a snapshot.
	completeJobs map[resultKey][]*Job
	// activeJobCounts counts the jobs that are not final, by developer.
	activeJobCounts  map[string]int
	activeJobCount   int
	pendingUnitCount int
}

// New returns an empty ledger, to which a log of any version can be applied.
func New() *Ledger {
	l := &Ledger{state: state{Revoked: map[string]bool{}, Draining: map[string]bool{}, Workers: map[string]api.Worker{}}}
	l.Version = version8
	l.DefectiveWorkers = map[string]string{}
	l.buildIndexes()
	return l
}

// Restore decodes the result of Capture.
func Restore(snapshot []byte) (*Ledger, error) {
	l := &Ledger{state: state{Workers: map[string]api.Worker{}, DefectiveWorkers: map[string]string{}}}
	if err := codec.Unmarshal(snapshot, &l.state); err != nil {
		return nil, fmt.Errorf("decode ledger snapshot: %w", err)
	}
	if err := l.checkSupport("snapshot"); err != nil {
		return nil, err
	}
	l.buildIndexes()
	l.migrateState(version8) // The log may continue with commands of any version from that of the snapshot.
	return l, nil
}

// Capture returns a function that encodes the present state. It may run concurrently with Apply.
func (l *Ledger) Capture() func() ([]byte, error) { return l.OpenView().encodeState }

func (v *View) encodeState() ([]byte, error) {
	snapshot := struct {
		state
		Jobs []cbor.RawMessage `json:"jobs"`
	}{state: v.state}
	for record := range v.iterateJobs {
		encoded, err := codec.Marshal(record)
		if err != nil {
			return nil, err
		}
		snapshot.Jobs = append(snapshot.Jobs, encoded)
	}
	return codec.Marshal(snapshot)
}

func (l *Ledger) buildIndexes() {
	l.jobsByID, l.completeJobs, l.activeJobCounts = map[string]*Job{}, map[resultKey][]*Job{}, map[string]int{}
	l.jobVersions, l.activeJobCount, l.pendingUnitCount = map[versionKey][]*Job{}, 0, 0
	l.jobsBySubmission = map[submissionKey]*Job{}
	l.jobsByBatch = map[batchKey][]*Job{}
	for _, record := range l.Jobs {
		l.indexNewJob(record)
	}
	l.batchesByKey = map[batchKey]*batch{}
	for _, b := range l.Batches {
		l.batchesByKey[batchKey{b.Developer, b.Name}] = b
	}
}

func (l *Ledger) indexNewJob(record *Job) {
	l.jobsByID[record.ID] = record
	if record.Batch != "" {
		l.jobsBySubmission[record.getSubmissionKey()] = record
		l.jobsByBatch[record.getBatchKey()] = append(l.jobsByBatch[record.getBatchKey()], record)
	}
	l.indexJobVersion(record)
	l.indexJob(record, +1)
}

// unindexJobs follows the removal of final jobs from Jobs.
func (l *Ledger) unindexJobs(removed []*Job) {
	if l.Version <= version8 {
		l.buildIndexes()
		return
	}
	staleResults, staleBatches := map[resultKey]bool{}, map[batchKey]bool{}
	for _, record := range removed {
		delete(l.jobsByID, record.ID)
		delete(l.jobsBySubmission, record.getSubmissionKey())
		staleBatches[record.getBatchKey()] = true
		staleResults[resultKey{record.Spec, record.Build}] = true
	}
	for key := range staleBatches {
		remaining := slices.DeleteFunc(l.jobsByBatch[key], func(record *Job) bool { return l.jobsByID[record.ID] != record })
		l.jobsByBatch[key] = remaining
		if len(remaining) == 0 {
			delete(l.jobsByBatch, key)
		}
		for _, record := range remaining {
			l.jobsBySubmission[record.getSubmissionKey()] = record
		}
	}
	l.unindexResults(staleResults)
}

// unindexResults removes the jobs from completeJobs that have had one of keys, and are now gone or no longer complete.
func (l *Ledger) unindexResults(keys map[resultKey]bool) {
	for key := range keys {
		records := l.completeJobs[key]
		delete(l.completeJobs, key)
		for _, record := range records {
			if l.jobsByID[record.ID] == record && record.Status == report.Complete {
				l.indexJob(record, +1)
			}
		}
	}
}

// findResult returns the job whose result one with key would reuse, or nil.
func (l *Ledger) findResult(key resultKey) *Job {
	if records := l.completeJobs[key]; len(records) > 0 {
		return records[0]
	}
	return nil
}

// indexJob adds the job to the indexes that depend on its status and its pending units, or with a sign
// of -1 removes it. Only unindexResults removes a complete job.
func (l *Ledger) indexJob(record *Job, sign int) {
	key := resultKey{record.Spec, record.Build}
	if !record.Status.IsFinal() {
		l.activeJobCounts[record.Developer] += sign
		l.activeJobCount += sign
		l.pendingUnitCount += sign * len(record.Pending)
	} else if sign > 0 && record.Status == report.Complete {
		l.completeJobs[key] = append(l.completeJobs[key], record)
		records := l.completeJobs[key]
		if last := len(records) - 1; record.ID < records[0].ID {
			records[0], records[last] = records[last], records[0]
		}
	}
}

// modifyJob runs change, and keeps the indexes, the revision and the finishing time consistent with it.
func (l *Ledger) modifyJob(record *Job, now time.Time, change func()) {
	l.views.saveJobs(record)
	l.indexJob(record, -1)
	change()
	record.Revision, record.FinishedAt, record.Age = l.Revision, time.Time{}, 0
	if record.Status.IsFinal() {
		record.FinishedAt = now
	}
	l.indexJob(record, +1)
}
