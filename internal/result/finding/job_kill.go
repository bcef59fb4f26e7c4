package finding

import "lakemoor.example/crashcut/internal/result/report"

// The beginning of the title of a failure that needs a kill of the job alone, and its advice.
const (
	JobKillTitlePrefix = "power loss after a kill of the job and a restart: "
	JobKillFix         = "Call `io.syncfs()` at the start of `restart`, or sync each file and directory that it reads before it acts on them."
)

// DescribeJobKill turns found, a finding of the trace that has a killed job and its restart, into one of that job.
func DescribeJobKill(found *report.Finding) {
	found.Title = JobKillTitlePrefix + found.Title
	found.Fix = JobKillFix
}
