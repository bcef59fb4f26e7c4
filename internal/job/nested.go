package job

import (
	"cmp"

	"lakemoor.example/crashcut/internal/result/report"
)

// NestedJob is the sum of the results of a subtree that is a job of its own, such as the test of a fix.
type NestedJob struct {
	// Summary lacks the statistics, which count for the outer job.
	Summary report.Summary `json:"summary"`
	// Error is the least Result.Error with IsDisagreement, or else the least of all.
	Error string `json:"error,omitempty"`
}

func (n NestedJob) addResult(result Result) *NestedJob {
	n.Summary.Merge(result.Summary)
	if isDisagreement := IsDisagreement(result.Error); isDisagreement == IsDisagreement(n.Error) {
		n.Error = cmp.Or(min(n.Error, result.Error), n.Error, result.Error)
	} else if isDisagreement {
		n.Error = result.Error
	}
	return &n
}

// GetFinalError returns the error of a job that has all its results, or "" if it is complete.
func (n NestedJob) GetFinalError() string {
	if n.Error != "" {
		return n.Error
	}
	if err := cmp.Or(n.Summary.ValidateRecording(), n.Summary.States.Validate()); err != nil {
		return err.Error()
	}
	if len(n.Summary.Findings) == 0 {
		return n.Summary.DeferredError
	}
	return ""
}
