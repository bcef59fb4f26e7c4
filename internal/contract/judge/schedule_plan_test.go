package judge

import (
	"testing"

	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestSearchThatEndsAfterAFindingProvesNoAbsence(t *testing.T) {
	plan := SchedulePlan{Search: schedule.NewSearch(0)}
	if messages := plan.listErrors(); len(messages) != 1 {
		t.Errorf("the errors without a finding are %q, expected that of the run budget", messages)
	}
	plan.Knowledge.Causes = []confirm.Cause{{}}
	if messages := plan.listErrors(); len(messages) > 0 {
		t.Errorf("the errors after a finding are %q, expected none", messages)
	}
	result := report.Report{Status: report.Complete}
	result.AddCoverage(finding.ListScheduleCoverage(trace.Execution{Coverage: plan.describeCoverage()})...)
	if result.IsFullyEvaluated() || triage.HasAllFindings(result) {
		t.Errorf("a report with the coverage %+v can be accepted, or show that a finding is fixed", result.Coverage)
	}
}

func TestCostlyRoundEndsNearTheBudget(t *testing.T) {
	const runBudget = 1000
	plan := SchedulePlan{Search: schedule.NewSearch(0), RunBudget: runBudget, Work: 800 * searchWorkPerRun, TaskCount: 7, HasStorageFailure: true}
	if plan.refillQueue(); len(plan.Queue) != 2 {
		t.Errorf("the round has %d tasks of 100 runs each, expected 2 for the remaining 200", len(plan.Queue))
	}
}

func TestSearchContinuesAfterAFindingUntilItCoversOnePreemption(t *testing.T) {
	const runBudget = 1000
	for _, isFixTrial := range []bool{false, true} {
		plan := SchedulePlan{Search: schedule.NewSearch(0), RunBudget: runBudget, IsFixTrial: isFixTrial, Work: (runBudget + 1) * searchWorkPerRun}
		plan.Knowledge.Causes = []confirm.Cause{{}}
		if plan.refillQueue(); (len(plan.Queue) == 0) != isFixTrial {
			t.Errorf("with isFixTrial = %t, the queue has %d tasks past the run budget", isFixTrial, len(plan.Queue))
		}
	}
}
