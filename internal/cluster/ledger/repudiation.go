package ledger

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// Repudiation declares committed results wrong: all unconfirmed ones of WorkerName, which is suspended, or else one of JobID.
// Each affected job becomes incomplete with its counts and findings, and a new job evaluates it again.
type Repudiation struct {
	WorkerName string `json:"worker_name,omitempty"`
	JobID      string `json:"job_id,omitempty"`
	Reason     string `json:"reason"`
}

// HasApplied reports whether repudiation would change nothing.
func (l *Ledger) HasApplied(repudiation Repudiation) bool {
	if repudiation.WorkerName != "" {
		return l.DefectiveWorkers[repudiation.WorkerName] != ""
	}
	record := l.jobsByID[repudiation.JobID]
	return record == nil || record.IsRepudiated
}

// recordCommitter follows the commit of request. UnconfirmedWorkers is replaced on each change, because clones share it.
func (j *Job) recordCommitter(request *api.CompleteRequest) {
	if index, isKnown := slices.BinarySearch(j.UnconfirmedWorkers, request.WorkerName); !isKnown && request.ConfirmedBy == "" {
		j.UnconfirmedWorkers = slices.Insert(slices.Clip(j.UnconfirmedWorkers), index, request.WorkerName)
	}
}

func (l *Ledger) repudiateResults(repudiation Repudiation, now time.Time) (effect Effect) {
	if l.HasApplied(repudiation) {
		return effect
	}
	isAffected := func(record *Job) bool { return slices.Contains(record.UnconfirmedWorkers, repudiation.WorkerName) }
	if repudiation.WorkerName == "" {
		isAffected = func(record *Job) bool {
			return record.ID == repudiation.JobID || record.ReusedFrom == repudiation.JobID
		}
	} else {
		l.DefectiveWorkers[repudiation.WorkerName] = repudiation.Reason
	}
	staleResults := map[resultKey]bool{}
	for _, record := range l.Jobs { // The range ends before the added jobs.
		if record.IsRepudiated || !isAffected(record) {
			continue
		}
		if !record.Status.IsFinal() {
			effect.Finished = append(effect.Finished, record)
		}
		staleResults[resultKey{record.Spec, record.Build}] = true
		remedy := "submit the job again"
		if successorID := deriveNextID(record.ID); record.isWorthRepeating() && l.jobsByID[successorID] == nil && !l.HasRetired(record.EngineVersion) {
			successor := record.newSuccessor(successorID, now, l.Revision)
			successor.VerifiesResults = true
			l.addSuccessor(record, successor)
			effect.Activated = append(effect.Activated, successor)
			remedy = "job " + successorID + " evaluates it again"
		}
		l.modifyJob(record, now, func() {
			record.Status = report.Incomplete
			record.Error = repudiation.Reason + "; " + remedy
			record.IsRepudiated = true
			record.Tree = job.Tree{}
			record.InlineBlobs = nil
			record.Build = digest.Hash{}
		})
	}
	l.unindexResults(staleResults)
	return effect
}

// isWorthRepeating reports whether a developer still expects the job's result.
func (j *Job) isWorthRepeating() bool {
	return j.Status != report.Cancelled && (j.ReplacedBy == "" || j.ReplacedBy == api.Unlisted && !j.Status.IsFinal())
}

// newSuccessor returns a queued job with the submission of j.
func (j *Job) newSuccessor(id string, now time.Time, revision uint64) *Job {
	return &Job{
		ID: id, Name: j.Name, Developer: j.Developer, Batch: j.Batch, Session: j.Session, Spec: j.Spec,
		Cost: j.Cost, SubmittedAt: now, ReplacedBy: j.ReplacedBy, EngineVersion: j.EngineVersion,
		Status: report.Queued, Tree: job.NewTree(), Revision: revision, JobAttributes: j.JobAttributes,
	}
}

// addSuccessor adds a job that takes the entries of record. Admission does not apply, because record ends.
func (l *Ledger) addSuccessor(record, successor *Job) {
	l.Jobs = append(l.Jobs, successor)
	l.indexNewJob(successor)
	if b := l.batchesByKey[record.getBatchKey()]; b != nil {
		b.unshareMaps()
		l.views.saveJobs(record)
		for key, current := range b.Entries {
			if current.JobID == record.ID {
				current.JobID = successor.ID
				record.ReplacedBy = successor.ID
				b.Entries[key] = current
			}
		}
	}
}
