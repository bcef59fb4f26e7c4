package api

import (
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

// GetCauses returns the histories of finding IDs, the most recently seen first.
var GetCauses = Method[CauseQuery, []CauseHistory]{Name: "get-causes"}

// CauseQuery selects finding IDs. An ID that was never seen has no history.
type CauseQuery struct {
	// IDs is empty to select all. The ID of a finding selects its cause in the retained jobs that have that finding.
	IDs []string `json:"ids,omitempty"`
	// ListsOccurrences fills CauseHistory.Occurrences.
	ListsOccurrences bool `json:"lists_occurrences,omitempty"`
}

// CauseHistory is one cause ID across the jobs of all developers, including those past retention.
type CauseHistory struct {
	ID       string     `json:"id"`
	Layer    string     `json:"layer"`
	Title    string     `json:"title"`
	First    Occurrence `json:"first"`
	Last     Occurrence `json:"last"`
	JobCount int        `json:"job_count"`
	// Occurrences has the retained jobs with the finding, in order of submission.
	Occurrences []Occurrence `json:"occurrences,omitempty"`
}

// Occurrence is a job that has a finding.
type Occurrence struct {
	JobID       string      `json:"job_id"`
	JobName     string      `json:"job_name"`
	Developer   string      `json:"developer"`
	Batch       string      `json:"batch"`
	Target      digest.Hash `json:"target,omitzero"`
	Label       string      `json:"label,omitempty"`
	SubmittedAt time.Time   `json:"submitted_at"`
	// IsExpired means that the job is past retention.
	IsExpired bool `json:"is_expired,omitempty"`
}
