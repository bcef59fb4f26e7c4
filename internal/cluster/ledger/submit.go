package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	jobIDLength = 16
	// The retry times of refusals: a queue drains in seconds, while retention frees records slowly.
	queueRetryDelay     = 10 * time.Second
	retentionRetryDelay = time.Hour
)

// Limits is the admission policy. It travels in each command, so that replicas with different flags
// still agree.
type Limits struct {
	// ActiveJobCount and DeveloperJobCount limit the queued and running jobs, in all and per developer.
	ActiveJobCount    int `json:"active_job_count"`
	DeveloperJobCount int `json:"developer_job_count"`
	// PendingUnitCount is the backlog of units at which no further job is admitted.
	PendingUnitCount int `json:"pending_unit_count"`
	// RetainedJobCount limits all jobs, the final ones included.
	RetainedJobCount int `json:"retained_job_count"`
}

// Submit creates jobs.
type Submit struct {
	Developer string            `json:"developer"`
	Request   api.SubmitRequest `json:"request"`
	Limits    Limits            `json:"limits"`
	// Build is the hash of the leader's program. Only the results of that build are reused.
	Build digest.Hash `json:"build,omitzero"`
	// Rejections has the leader's objections, such as a missing blob or a full disk, by index of
	// submission. They do not apply to a job that exists.
	Rejections map[int]*api.Error `json:"rejections,omitempty"`
	// Recomputations has the indexes of the submissions that may reuse no result, because a blob of that is not durable.
	Recomputations []int `json:"recomputations,omitempty"`
	// DamagedJobIDs has the existing jobs that name a lost blob. Their submissions make new ones. It needs engine version 7.
	DamagedJobIDs map[string]bool `json:"damaged_job_ids,omitempty"`

	// stored is set by DecodeCommand up to version8.
	stored version8Request
}

// getJobID derives the ID from what makes two submissions the same, so that a repetition finds the job.
func (s Submit) getJobID(index int) string {
	submission, scope := s.Request.Submissions[index], []any{s.Request.Batch}
	if s.Request.Batch == "" {
		scope = []any{s.Request.RequestKey, index}
	}
	identity, err := codec.Marshal([]any{s.Developer, scope, submission.Name, submission.Spec})
	if err != nil {
		panic(err) // These types always have an encoding.
	}
	return digest.HashBytes(identity).String()[:jobIDLength]
}

// deriveNextID returns the ID of the job that takes the place of a damaged or repeated one.
func deriveNextID(id string) string {
	return digest.HashBytes([]byte("damaged " + id)).String()[:jobIDLength]
}

// submissionKey has what makes two submissions to a batch the same.
type submissionKey struct {
	batchKey
	jobName string
	spec    job.Spec
}

func (j *Job) getSubmissionKey() submissionKey { return submissionKey{j.getBatchKey(), j.Name, j.Spec} }

// findLatestID returns the ID of the latest job of a submission, or that of its first one if it has none.
func (l *Ledger) findLatestID(submit Submit, index int) string {
	id, submission := submit.getJobID(index), submit.Request.Submissions[index]
	// Retention can remove the jobs through which deriveNextID leads to the latest.
	latest := l.jobsBySubmission[submissionKey{batchKey{submit.Developer, submit.Request.Batch}, submission.Name, submission.Spec}]
	if latest != nil && l.Includes(Release{EngineVersion: "9"}) {
		id = latest.ID
	}
	for l.jobsByID[deriveNextID(id)] != nil {
		id = deriveNextID(id)
	}
	return id
}

// ListExistingBlobs returns, by ID, the blobs of the final jobs that the submissions of request would find.
func (l *Ledger) ListExistingBlobs(developer string, request api.SubmitRequest) map[string][]digest.Hash {
	submit, blobs := Submit{Developer: developer, Request: request}, map[string][]digest.Hash{}
	for index := range request.Submissions {
		if record := l.jobsByID[l.findLatestID(submit, index)]; record != nil && record.Status.IsFinal() {
			blobs[record.ID] = record.listOutputBlobs()
		}
	}
	return blobs
}

// needsSuccessor reports whether request makes a new job although it equals j, which may be nil. A retry has the same session.
func (j *Job) needsSuccessor(request api.SubmitRequest) bool {
	return j != nil && j.Session != request.Session && (j.IsRepudiated || request.PreventsReuse())
}

func (l *Ledger) submitJobs(submit Submit, now time.Time, version int) (effect Effect) {
	request := submit.Request
	effect.Submitted = make([]api.SubmitResult, len(request.Submissions))
	isCreated := make([]bool, len(request.Submissions))
	for index, submission := range request.Submissions {
		id := l.findLatestID(submit, index)
		if submit.DamagedJobIDs[id] || l.jobsByID[id].needsSuccessor(request) {
			id = deriveNextID(id)
		}
		rejection, existing := submit.Rejections[index], l.jobsByID[id]
		if existing != nil {
			rejection, effect.Submitted[index].IsExisting = nil, existing.Session != request.Session
			if existing.Spec != submission.Spec || existing.Developer != submit.Developer {
				rejection = api.NewError(api.Invalid, "job ID %s of %q collides with another job; use another batch name", id, submission.Name)
			} else if version > version3 {
				l.views.saveJobs(existing)
				existing.Revision, existing.Age = l.Revision, 0
			}
		} else if rejection == nil {
			record := &Job{
				ID: id, Name: submission.Name, Developer: submit.Developer, Batch: request.Batch, Session: request.Session,
				Spec: submission.Spec, Cost: submission.Cost, SubmittedAt: now, Revision: l.Revision,
				JobAttributes: request.JobAttributes,
			}
			if request.IsPreliminary {
				record.ReplacedBy = api.Unlisted
			}
			if version > version3 {
				record.EngineVersion = request.EngineVersion
			}
			source := l.findResult(resultKey{record.Spec, submit.Build})
			if slices.Contains(submit.Recomputations, index) || request.PreventsReuse() {
				source = nil
			}
			rejection = l.addJob(record, source, submit.Limits)
			isCreated[index] = rejection == nil
			if rejection == nil && !record.Status.IsFinal() {
				effect.Activated = append(effect.Activated, record)
			}
		}
		effect.Submitted[index].Error = rejection
		if rejection == nil {
			effect.Submitted[index].JobID = id
		}
	}
	if version <= version8 {
		l.replaySubmit(submit, effect.Submitted, isCreated, version)
	} else if request.Batch != "" && !request.IsPreliminary {
		l.applyManifest(submit, effect.Submitted, now)
	}
	return effect
}

// ListReusedBlobs returns the blobs of the result that a new job with spec would reuse, if any.
func (l *Ledger) ListReusedBlobs(spec job.Spec, build digest.Hash) []digest.Hash {
	if source := l.findResult(resultKey{spec, build}); source != nil {
		return source.Summary.ListBlobs()
	}
	return nil
}

// addJob adds a new job, or returns the refusal. If source is not nil, the job has its result and is complete at once.
func (l *Ledger) addJob(record, source *Job, limits Limits) *api.Error {
	if len(l.Jobs) >= limits.RetainedJobCount {
		return newRefusal(retentionRetryDelay, "the service retains %d jobs, limit is %d", len(l.Jobs), limits.RetainedJobCount)
	}
	if source != nil {
		record.Status, record.FinishedAt, record.ReusedFrom = report.Complete, record.SubmittedAt, cmp.Or(source.ReusedFrom, source.ID)
		record.Summary, record.Build = source.Summary, source.Build
		record.UnconfirmedWorkers = source.UnconfirmedWorkers
		record.Summary.Statistics = report.Statistics{}
	} else {
		if refusal := l.admitWork(record.Developer, 1, limits); refusal != nil {
			return refusal
		}
		record.Status, record.Tree = report.Queued, job.NewTree()
	}
	l.Jobs = append(l.Jobs, record)
	l.indexNewJob(record)
	return nil
}

// admitWork returns the reason why developer may not have jobCount more active jobs, or nil.
func (l *Ledger) admitWork(developer string, jobCount int, limits Limits) *api.Error {
	switch {
	case l.activeJobCounts[developer]+jobCount > limits.DeveloperJobCount:
		return newRefusal(queueRetryDelay, "developer %q has %d unfinished jobs, limit is %d", developer,
			l.activeJobCounts[developer], limits.DeveloperJobCount)
	case l.activeJobCount+jobCount > limits.ActiveJobCount:
		return newRefusal(queueRetryDelay, "the service has %d unfinished jobs, limit is %d", l.activeJobCount, limits.ActiveJobCount)
	case l.pendingUnitCount >= limits.PendingUnitCount:
		return newRefusal(queueRetryDelay, "the service has %d pending work units, limit is %d", l.pendingUnitCount, limits.PendingUnitCount)
	}
	return nil
}

func newRefusal(retryAfter time.Duration, format string, arguments ...any) *api.Error {
	return &api.Error{Code: api.Refused, Message: fmt.Sprintf(format, arguments...), RetryAfter: retryAfter}
}
