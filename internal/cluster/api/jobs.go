package api

import (
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// The methods that developers call.
var (
	Submit      = Method[SubmitRequest, SubmitResponse]{Name: "submit", ElementLimit: MaximumManifestSize}
	Remove      = Method[RemoveRequest, Empty]{Name: "remove"}
	GetJobs     = Method[JobQuery, JobList]{Name: "get-jobs"}
	ListBatches = Method[Empty, []Batch]{Name: "list-batches"}
	Cancel      = Method[ControlRequest, JobList]{Name: "cancel"}
	Stop        = Method[ControlRequest, JobList]{Name: "stop"}
	Resume      = Method[ControlRequest, JobList]{Name: "resume"}
)

// Limits of one request.
const (
	MaximumSubmissionCount = 4096
	// MaximumManifestSize replaces MaximumSubmissionCount with a batch, and also bounds SubmitRequest.Entries.
	MaximumManifestSize = 50_000
	MaximumNameLength   = 1024
	// MaximumPathLength bounds Entry.Path.
	MaximumPathLength = 4096
	MaximumWait       = 30 * time.Second
)

// SubmitRequest submits jobs whose blobs have been uploaded. With a Batch it is a manifest, which sets
// all its entries in one commit.
type SubmitRequest struct {
	// Batch makes the request idempotent by developer, batch, name and spec.
	Batch string `json:"batch,omitempty"`
	// RequestKey takes the role of an empty Batch, so that a retry makes no second job.
	RequestKey string `json:"request_key"`
	// Session takes the role of an empty Batch in scheduling: a developer's share is split evenly among
	// their batches and sessions.
	Session     string       `json:"session,omitempty"`
	Submissions []Submission `json:"submissions"`
	JobAttributes
	// IsPreliminary starts the jobs and leaves the entries of Batch unchanged. A later manifest names these jobs.
	IsPreliminary bool `json:"is_preliminary,omitempty"`
	// Entries has the arguments and files of the manifest that make no job.
	Entries []Entry `json:"entries,omitempty"`
	// EngineVersion is the client's version.Engine. Only workers with that engine run the jobs.
	EngineVersion string `json:"engine_version,omitempty"`
}

// JobAttributes are set by the submission that creates a job. They affect neither its ID nor its result.
type JobAttributes struct {
	// Label is the developer's name of the build.
	Label string `json:"label,omitempty"`
	// IsInteractive selects the scheduling class that preempts at once, for up to half of the slots.
	IsInteractive bool `json:"is_interactive,omitempty"`
	// VerifiesResults commits each result only after a second evaluation, whatever the trust in its worker.
	VerifiesResults bool `json:"verifies_results,omitempty"`
	// DisablesReuse keeps the job from taking the result, or any table entry, of another.
	DisablesReuse bool `json:"disables_reuse,omitempty"`
}

// PreventsReuse reports whether the job must compute all that it reports.
func (a JobAttributes) PreventsReuse() bool { return a.VerifiesResults || a.DisablesReuse }

// Entry is an input of a batch. Path and Settings are its key, and only an entry with an equal key replaces it.
type Entry struct {
	// Path is absolute, or relative to --root.
	Path string `json:"path"`
	// Settings is the hash of the flags that select the states and their verdicts, such as the seed and the models.
	Settings digest.Hash `json:"settings,omitzero"`
	// DeclaredSettings is Settings without the contract, by which a ledger of version 8 identifies a rejected input.
	DeclaredSettings digest.Hash `json:"declared_settings,omitzero"`
	// Error says why the input has no job. It is empty for a directory or a module, which needs none.
	Error string `json:"error,omitempty"`
	// IsSuperseded removes the job of an entry without an error, because its input now has a job under other Settings.
	IsSuperseded bool `json:"is_superseded,omitempty"`
}

// RemoveRequest removes the entries of the caller's Batch whose Path or job ID is in Selectors.
type RemoveRequest struct {
	Batch     string   `json:"batch"`
	Selectors []string `json:"selectors"`
	// WorkingDirectory resolves a selector that is neither a job ID nor the Path of an entry.
	WorkingDirectory string `json:"working_directory"`
	RequestKey       string `json:"request_key"`
}

// The values of Job.ReplacedBy that are no job IDs.
const (
	Removed  = "removed"  // The job's entry has no job any more.
	Unlisted = "unlisted" // No manifest has named the job yet; see SubmitRequest.IsPreliminary.
)

// Submission is one job to create.
type Submission struct {
	Name string   `json:"name"`
	Spec job.Spec `json:"spec"`
	// Cost estimates the work in any unit that is the same for all jobs, such as bytes of trace.
	// A developer's most costly jobs start first.
	Cost int64 `json:"cost"`
	// Entry is zero if the job neither replaces another one nor can be replaced.
	Entry Entry `json:"entry,omitzero"`
}

// SubmitResponse has one result per submission, in order.
type SubmitResponse struct {
	Results []SubmitResult `json:"results"`
}

// SubmitResult has either the ID of a durable job or the reason why there is none.
type SubmitResult struct {
	JobID string `json:"job_id,omitempty"`
	// IsExisting means that an earlier session has submitted the job under the same batch name.
	IsExisting bool `json:"is_existing,omitempty"`
	// Error has the code Refused, MissingBlob or Invalid.
	Error *Error `json:"error,omitempty"`
}

// JobSelection names jobs: those in JobIDs, followed by those of Batch. If both are empty it names all
// of the developer's jobs, which only GetJobs accepts.
type JobSelection struct {
	JobIDs []string `json:"job_ids,omitempty"`
	Batch  string   `json:"batch,omitempty"`
	// Developer owns Batch. The default is the caller; AllDevelopers matches every owner.
	Developer string `json:"developer,omitempty"`
}

// AllDevelopers is the wildcard for JobSelection.Developer.
const AllDevelopers = "*"

// ControlRequest cancels, stops or resumes jobs.
type ControlRequest struct {
	JobSelection
	// RequestKey keeps a delayed duplicate of the request from undoing a later request.
	RequestKey string `json:"request_key"`
	// Reason becomes the Report.Error of a stopped job.
	Reason string `json:"reason,omitempty"`
}

// JobQuery reads jobs. An unknown job ID or batch is a NotFound error.
type JobQuery struct {
	JobSelection
	// Name, unless empty, omits the jobs that have neither this name nor this ID.
	Name string `json:"name,omitempty"`
	// ChangedAfter omits the jobs that have not changed since the JobList with this Revision.
	ChangedAfter uint64 `json:"changed_after,omitempty"`
	// Wait is how long the coordinator holds back an empty answer, at most MaximumWait.
	Wait time.Duration `json:"wait,omitempty"`
	// ProgressWait is how long it also holds back the changes of JobIDs while none of those has become final.
	ProgressWait time.Duration `json:"progress_wait,omitempty"`
	// IncludesCosts sets Job.Cost.
	IncludesCosts bool `json:"includes_costs,omitempty"`
	// AcceptsReplacedBatch selects a batch even if all its jobs are replaced, removed or unlisted. Such a batch has no verdict.
	AcceptsReplacedBatch bool `json:"accepts_replaced_batch,omitempty"`
	// OmitFindings leaves Report.Findings empty. Job.FindingCount is still set.
	OmitFindings bool `json:"omit_findings,omitempty"`
	// IsPaged limits the answer to a query that SelectsAllJobs. PageStart is empty, or the previous JobList.NextPageStart.
	IsPaged   bool   `json:"is_paged,omitempty"`
	PageStart string `json:"page_start,omitempty"`
}

// SelectsAllJobs reports whether the selection names neither a job nor a batch.
func (s JobSelection) SelectsAllJobs() bool { return len(s.JobIDs) == 0 && s.Batch == "" }

// CollectPages answers query with the pages that getPage returns. The list has the revision of the first, and each job is
// at least that recent.
func CollectPages(query JobQuery, getPage func(JobQuery) (JobList, error)) (JobList, error) {
	query.IsPaged = true
	list, err := getPage(query)
	for err == nil && list.NextPageStart != "" {
		next := query
		next.PageStart = list.NextPageStart
		next.Wait = 0
		var page JobList
		if page, err = getPage(next); HasCode(err, NotFound) { // Retention has removed the start of the page.
			list, err = getPage(query)
			continue
		}
		list.Jobs = append(list.Jobs, page.Jobs...)
		list.NextPageStart = page.NextPageStart
	}
	return list, err
}

// JobList is a linearizable view of some jobs.
type JobList struct {
	// Revision is the ledger's log index. It is comparable between coordinators.
	Revision uint64 `json:"revision"`
	Jobs     []Job  `json:"jobs"`
	// NextPageStart is empty unless JobQuery.IsPaged has omitted jobs.
	NextPageStart string `json:"next_page_start,omitempty"`
	// Rejections has the entries of the selected batch whose latest manifest has made no job. Such a batch does not pass.
	Rejections []Entry `json:"rejections,omitempty"`
	// HasNewManifest is whether the selected batch has had a manifest or a removal after JobQuery.ChangedAfter.
	HasNewManifest bool `json:"has_new_manifest,omitempty"`
}

// Job is the committed state of a job.
type Job struct {
	Report      report.Report `json:"report"`
	Spec        job.Spec      `json:"spec"`
	Developer   string        `json:"developer"`
	Batch       string        `json:"batch,omitempty"`
	SubmittedAt time.Time     `json:"submitted_at"`
	// Path is that of the job's entry. It is set only in the answer to a query for its batch.
	Path string `json:"path,omitempty"`
	// ReplacedBy is the ID of the later submission of the same input to the same batch, if there is one.
	ReplacedBy string `json:"replaced_by,omitempty"`
	// FinishedAt is zero until the status is final.
	FinishedAt         time.Time `json:"finished_at,omitzero"`
	FindingCount       int       `json:"finding_count"`
	CommittedUnitCount int64     `json:"committed_unit_count"`
	PendingUnitCount   int       `json:"pending_unit_count"`
	// Cost is Submission.Cost, or that of the recorded trace.
	Cost int64 `json:"cost"`
}

// NewRejectedJob returns what stands for an input without a job in a list of jobs.
func NewRejectedJob(name, message string) Job {
	return Job{Report: report.Report{Name: name, Status: report.Error, Error: message}}
}

// IsFinal reports whether the job changes no further unless it is resumed.
func (j Job) IsFinal() bool { return j.Report.Status.IsFinal() }

// Batch summarizes the jobs that one developer submitted under one batch name. The jobs without a
// batch are listed under the empty name. Replaced jobs are not counted, and rejected inputs count as errors.
type Batch struct {
	Name        string                `json:"name"`
	Developer   string                `json:"developer"`
	SubmittedAt time.Time             `json:"submitted_at"`
	JobCounts   map[report.Status]int `json:"job_counts"`
	// FailedJobCount is the number of jobs with a finding.
	FailedJobCount int `json:"failed_job_count"`
	// LimitedJobCount is the number of rejected inputs, and of jobs for which report.Report.HasLimits holds.
	LimitedJobCount int `json:"limited_job_count,omitempty"`
	// VerdictCounts has the number of complete jobs with each verdict.
	VerdictCounts map[report.Verdict]int `json:"verdict_counts,omitempty"`
	// Label is that of the latest job.
	Label string `json:"label,omitempty"`
}
