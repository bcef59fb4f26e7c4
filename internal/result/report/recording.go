package report

import (
	"cmp"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/step"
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
	// ReplacedTrace is the Trace of the earlier revision. It is retained, because clients and granted units may still read it.
	ReplacedTrace digest.Hash `json:"replaced_trace,omitzero"`
	// FirstDigest identifies the events of the first execution. IsInconsistent means that it differs between two revisions.
	FirstDigest    digest.Hash `json:"first_digest,omitzero"`
	IsInconsistent bool        `json:"is_inconsistent,omitempty"`
}

// mergeRecordings returns the one with an invalid script or else the later revision, with the output of either. a and b may be nil.
func mergeRecordings(a, b *Recording) *Recording {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	merged, replaced := *a, b
	if b.Trace.IsZero() || !a.Trace.IsZero() && b.Revision > a.Revision {
		merged, replaced = *b, a
	}
	if !merged.Trace.IsZero() && replaced.Revision < merged.Revision {
		merged.ReplacedTrace = replaced.Trace
	}
	if merged.Trace.IsZero() {
		merged.ReplacedTrace = cmp.Or(replaced.Trace, replaced.ReplacedTrace, merged.ReplacedTrace)
	}
	merged.Output, merged.IsInconsistent = cmp.Or(a.Output, b.Output), a.IsInconsistent || b.IsInconsistent
	if !a.FirstDigest.IsZero() && !b.FirstDigest.IsZero() && a.FirstDigest != b.FirstDigest {
		merged.IsInconsistent = true
	}
	return &merged
}

// ValidateRecording returns an error if the job has judged another first execution than its trace has.
func (s *Summary) ValidateRecording() error {
	if s.Recording != nil && s.Recording.IsInconsistent {
		return step.NewDisagreement("the target is not deterministic: two recordings of the script differ. Run `crashcut record`, and check its trace")
	}
	return nil
}

// HasInvalidScript reports whether the job has ended because its script cannot be recorded.
func (s *Summary) HasInvalidScript() bool { return s.Recording != nil && s.Recording.Trace.IsZero() }

// GetRecordedTrace returns the trace that the findings refer to, even if a later unit has found the script invalid, or zero.
func (s *Summary) GetRecordedTrace() digest.Hash {
	if s.Recording == nil {
		return digest.Hash{}
	}
	return cmp.Or(s.Recording.Trace, s.Recording.ReplacedTrace)
}

// GetCost returns the estimated work of a job that was submitted with submittedCost.
func (s *Summary) GetCost(submittedCost int64) int64 {
	if s.Recording == nil {
		return submittedCost
	}
	return s.Recording.Cost
}
