package report

import "strings"

// Verdict is the overall result of one job.
type Verdict string

// The verdicts. A job has the first that applies.
const (
	// VerdictError is that of a job with the status Error.
	VerdictError Verdict = "error"
	// VerdictFailed means that a finding is not an accepted risk.
	VerdictFailed Verdict = "failed"
	// VerdictUnknown means that the job is not complete, or has left states or scenarios without a verdict.
	VerdictUnknown Verdict = "unknown"
	// VerdictAccepted means that every finding is an accepted risk.
	VerdictAccepted Verdict = "accepted"
	// VerdictBounded means that all states pass in the schedules that Summary.DescribeBound states.
	VerdictBounded Verdict = "bounded"
	VerdictPassed  Verdict = "passed"
)

// ScheduleBound has in Text the schedules to which a search was limited, such as "up to 2 preemptions".
const ScheduleBound CoverageKind = "schedule_bound"

// UnsearchedSchedules is trace.UnsearchedSchedules.
const UnsearchedSchedules CoverageKind = "unsearched_schedules"

// GetVerdict returns r.Verdict, which a coordinator has computed. For the report of a local job, it computes the verdict.
func (r *Report) GetVerdict() Verdict {
	switch {
	case r.Verdict != "":
		return r.Verdict
	case r.Status == Error:
		return VerdictError
	case len(r.Findings) > 0 || !r.States.Failed.IsZero():
		return VerdictFailed
	case !r.IsFullyEvaluated():
		return VerdictUnknown
	case r.Coverage.HasKind(ScheduleBound):
		return VerdictBounded
	}
	return VerdictPassed
}

// IsFullyEvaluated reports whether the job is complete, and each of its states and scenarios has a verdict. A
// contribution without any finding is a failure of the search that the execution retained for it lacks.
func (r *Report) IsFullyEvaluated() bool {
	return r.Status == Complete && (len(r.Findings) > 0 || len(r.Contributions) == 0) &&
		r.States.Unexplorable.IsZero() && !r.Coverage.HasKind(UnsearchedSchedules) &&
		!r.Coverage.HasKind(SkippedScenarios) && !r.Coverage.HasKind(UncountedExecutions) && !r.Coverage.HasKind(OlderEngine)
}

// DescribeBound returns the texts of the ScheduleBound entries, or "" if the job covers all schedules.
func (s *Summary) DescribeBound() string {
	var texts []string
	for _, entry := range s.Coverage {
		if entry.Kind == ScheduleBound {
			texts = append(texts, entry.Text)
		}
	}
	return strings.Join(texts, ", ")
}

// HasLimits reports whether the job has ended without a verdict for some state.
func (r Report) HasLimits() bool {
	return r.Status.IsFinal() && (r.Status != Complete || len(r.Unexplorable) > 0 || r.GetVerdict() == VerdictUnknown)
}
