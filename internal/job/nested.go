package job

import (
	"cmp"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

// NestedJob is the sum of the results of a subtree that is a job of its own, such as the test of a fix.
type NestedJob struct {
	// Summary lacks the statistics, which count for the outer job.
	Summary report.Summary `json:"summary"`
	// Error is the least Result.Error of those with the highest ErrorCode, so that a disagreement takes precedence.
	Error     string           `json:"error,omitempty"`
	ErrorCode step.FailureCode `json:"error_code,omitempty"`
}

func (n NestedJob) addResult(result Result) *NestedJob {
	n.Summary.Merge(result.Summary)
	if result.Error != "" && (n.Error == "" || result.ErrorCode > n.ErrorCode || result.ErrorCode == n.ErrorCode && result.Error < n.Error) {
		n.Error = result.Error
		n.ErrorCode = result.ErrorCode
	}
	return &n
}

// GetFailure returns the error of a job that has all its results. Its message is empty if the job is complete.
func (n NestedJob) GetFailure() step.Failure {
	if n.Error != "" {
		return step.Failure{Message: n.Error, Code: n.ErrorCode}
	}
	if err := cmp.Or(n.Summary.ValidateRecording(), n.Summary.States.Validate()); err != nil {
		return *step.NewFailure(err)
	}
	if len(n.Summary.Findings) == 0 {
		return step.Failure{Message: n.Summary.DeferredError}
	}
	return step.Failure{}
}
