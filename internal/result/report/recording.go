package report

import "lakemoor.example/crashcut/internal/base/digest"

// Recording is the result of the first unit of a job that was submitted as a script. It is immutable.
type Recording struct {
	// Trace is zero if the script has an error, which is then that of the job.
	Trace digest.Hash `json:"trace,omitzero"`
	// Cost replaces the estimate with which the job was submitted.
	Cost int64 `json:"cost,omitempty"`
	// Output is the end of what the script has printed.
	Output string `json:"output,omitempty"`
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
