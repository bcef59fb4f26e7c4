package web

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/sdk/task"
)

// viewBuilder converts jobs to what the page shows. assets/types.d.ts describes the JSON forms of its views.
type viewBuilder struct {
	batch render.Batch
	// histories maps a finding ID to its history. A file has none.
	histories map[string]*api.CauseHistory
	// isFile selects the key of a job's view: its index in a file, where IDs can repeat, and otherwise its ID.
	isFile bool
}

// batchView is the page of a set of jobs.
type batchView struct {
	// Name and Developer are empty unless all jobs have the same.
	Name        string    `json:"name"`
	Developer   string    `json:"developer"`
	SubmittedAt time.Time `json:"submitted_at,omitzero"`
	// Revision is api.JobList.Revision.
	Revision       uint64             `json:"revision"`
	EarlierBatches []api.JobSelection `json:"earlier_batches"`
	BaselineName   string             `json:"baseline_name"`
	Labels         []string           `json:"labels"`
	Causes         []causeView        `json:"causes"`
	Jobs           []jobRow           `json:"jobs"`
}

type causeView struct {
	triage.Cause
	Tags []string `json:"tags"`
	// Location distinguishes causes with one title. It is that of Links[0].
	Location string            `json:"location"`
	History  *api.CauseHistory `json:"history"`
	// Links has one finding of each current job with the cause. The first is the finding that the view describes.
	Links []findingLink `json:"links"`
}

type findingLink struct {
	JobKey    string `json:"job"`
	JobName   string `json:"name"`
	FindingID string `json:"finding"`
}

// jobState is a job's report.Verdict if it is complete or has stopped with a failure, and otherwise its report.Status.
type jobState string

const (
	// unexplorableState replaces report.VerdictUnknown, which has only this cause in a complete job.
	unexplorableState jobState = "unexplorable"
	replacedState     jobState = "replaced"
)

type jobRow struct {
	Key     string   `json:"key"`
	ID      string   `json:"id"`
	Name    string   `json:"name"`
	Path    string   `json:"path,omitempty"`
	State   jobState `json:"state"`
	Summary string   `json:"summary"`
	// Progress is the fraction of the states that have been processed.
	Progress   float64  `json:"progress"`
	FindingIDs []string `json:"finding_ids"`
	CauseIDs   []string `json:"cause_ids"`
	// Changes has the marks of the causes that the job has, or had in the earlier batch.
	Changes []triage.Change `json:"changes"`
	// Limits says why a final job, or any job in a file, has states without a verdict. It is empty if it has none.
	Limits []string `json:"limits"`
}

func (b viewBuilder) getJobState(current api.Job) jobState {
	switch verdict := b.batch.Risks.GetVerdict(current.Report); {
	case current.ReplacedBy != "" && !b.isFile:
		return replacedState
	case verdict == report.VerdictFailed && (b.isFile || current.IsFinal()):
		return jobState(verdict)
	case current.Report.Status != report.Complete:
		return jobState(current.Report.Status)
	case verdict == report.VerdictUnknown:
		return unexplorableState
	default:
		return jobState(verdict)
	}
}

func (b viewBuilder) listLimits(jobReport report.Report) (limits []string) {
	if !jobReport.Status.IsFinal() {
		if b.isFile {
			return []string{string(jobReport.Status) + " when this report was written"}
		}
		return nil
	}
	if jobReport.Status != report.Complete {
		limits = append(limits, string(jobReport.Status)+": "+cmp.Or(jobReport.Error, "'crashcut resume' continues the job"))
	}
	for _, entry := range jobReport.Unexplorable {
		limits = append(limits, "unexplorable: "+render.DescribeUnexplorable(entry))
	}
	if len(limits) == 0 && jobReport.HasLimits() {
		limits = []string{"the job's coverage says what was not judged"}
	}
	return limits
}

func (b viewBuilder) newJobRow(index int, current api.Job) jobRow {
	jobReport := current.Report
	row := jobRow{
		Key: jobReport.JobID, ID: jobReport.JobID, Name: jobReport.Name, State: b.getJobState(current), Summary: render.DescribeJob(jobReport),
		Progress: render.GetFraction(jobReport.GetProgress()), Limits: b.listLimits(jobReport), Path: current.Path,
	}
	if b.isFile {
		row.Key = strconv.Itoa(index)
	}
	for _, finding := range jobReport.Findings {
		row.FindingIDs, row.CauseIDs = append(row.FindingIDs, finding.ID), append(row.CauseIDs, finding.GetCauseID())
	}
	if row.State != replacedState {
		row.Changes = b.batch.ListChanges(row.Name)
	}
	return row
}

func (b viewBuilder) newBatchView(jobs []api.Job) (view batchView) {
	view.BaselineName, view.Labels = b.batch.BaselineName, b.batch.ListLabels()
	var currentKeys []string // The keys of b.batch.Reports.
	hasJob := false
	for index, current := range jobs {
		isRejected := current.Report.JobID == ""
		if index == 0 || !isRejected && !hasJob {
			view.Name, view.Developer, view.SubmittedAt = current.Batch, current.Developer, current.SubmittedAt
		} else if !isRejected && (current.Batch != view.Name || current.Developer != view.Developer) {
			view.Name, view.Developer = "", ""
		}
		if hasJob = hasJob || !isRejected; !isRejected && current.SubmittedAt.Before(view.SubmittedAt) {
			view.SubmittedAt = current.SubmittedAt
		}
		row := b.newJobRow(index, current)
		view.Jobs = append(view.Jobs, row)
		if row.State != replacedState {
			currentKeys = append(currentKeys, row.Key)
		}
	}
	for _, cause := range b.batch.Causes {
		converted := causeView{
			Cause: cause, Tags: b.batch.GetCauseTags(cause), Location: describeLocation(*cause.Occurrences[0].Finding),
			History: b.histories[cause.CauseID],
		}
		isLinked := map[int]bool{}
		for _, entry := range cause.Occurrences {
			if !cause.IsEarlier && !isLinked[entry.JobIndex] {
				isLinked[entry.JobIndex] = true
				converted.Links = append(converted.Links, findingLink{currentKeys[entry.JobIndex], entry.JobName, entry.Finding.ID})
			}
		}
		view.Causes = append(view.Causes, converted)
	}
	return view
}

// describeLocation returns the calls of a finding's first ordering, with their source lines in the layer at fault.
func describeLocation(finding report.Finding) string {
	if len(finding.Orderings) == 0 {
		return ""
	}
	var sides []string
	for _, operation := range []report.Operation{finding.Orderings[0].First, finding.Orderings[0].Second} {
		if finding.Layer == string(task.Filesystem) && operation.DiskCall != "" {
			sides = append(sides, operation.Call+": "+render.FormatCall(operation.DiskCall, "", operation.DiskSource))
		} else {
			sides = append(sides, render.FormatCall(operation.Call, operation.Path, operation.Source))
		}
	}
	return strings.Join(sides, " → ")
}
