package report

import (
	"cmp"

	"lakemoor.example/crashcut/internal/base/digest"
)

// Recording is the result of a unit that has recorded the script of a job. It is immutable.
type Recording struct {
	// Trace is zero if the script has an error, which is then that of the job.
	Trace digest.Hash `json:"trace,omitzero"`
	// Cost replaces the estimate with which the job was submitted.
	Cost int64 `json:"cost,omitempty"`
	// Output is the end of what the script has printed.
	Output string `json:"output,omitempty"`
	// Revision is higher in a recording that replaces an earlier one of the job.
	Revision int `json:"revision,omitempty"`
}

// mergeRecordings returns the later revision, with the output of either. a and b may be nil.
func mergeRecordings(a, b *Recording) *Recording {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	merged := *a
	if b.Revision > a.Revision {
		merged = *b
	}
	merged.Output = cmp.Or(a.Output, b.Output)
	return &merged
}

// HasInvalidScript reports whether the job has ended because its script cannot be recorded.
func (s *Summary) HasInvalidScript() bool { return s.Recording != nil && s.Recording.Trace.IsZero() }

// GetCost returns the estimated work of a job that was submitted with submittedCost.
func (s *Summary) GetCost(submittedCost int64) int64 {
	if s.Recording == nil {
		return submittedCost
	}
	return s.Recording.Cost
}
