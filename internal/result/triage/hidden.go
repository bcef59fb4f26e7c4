package triage

import (
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// explainHiding returns how the findings of current keep the search from reaching finding, or "" if they do not.
func explainHiding(finding report.Finding, current report.Summary) string {
	if finding.Crash != nil && finding.Crash.Restart != nil && finding.Crash.Restart.Scenario != "" {
		scenario := finding.Crash.Restart.Scenario
		if slices.Contains(current.Coverage.ListItems(report.SkippedScenarios), scenario) {
			return "the scenario " + scenario + " was not fully searched"
		}
		// Second crashes follow only the first crashes that pass.
		for _, other := range current.Findings {
			if task.Layer(other.Layer).GetIndex() <= task.Layer(finding.Layer).GetIndex() {
				return "the finding " + other.ID + " can hide it, because its states are not crashed again"
			}
		}
	}
	if finding.Layer != string(task.Application) {
		return ""
	}
	hidingIDs := current.Coverage.ListItems(report.HidingFindings)
	isHiding := func(id string) bool { return slices.Contains(hidingIDs, id) }
	for _, other := range current.Findings {
		sharesFile := slices.ContainsFunc(other.Files, func(file string) bool { return slices.Contains(finding.Files, file) })
		if isHiding(other.ID) || slices.ContainsFunc(other.OtherIDs, isHiding) || sharesFile {
			return "the check stops at the finding " + other.ID + ", which can hide it"
		}
	}
	return ""
}
