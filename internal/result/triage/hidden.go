package triage

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

func sharesPathPattern(a, b report.Finding) bool {
	patterns := map[string]bool{}
	for _, file := range a.Files {
		patterns[finding.GetPathPattern(file)] = true
	}
	return slices.ContainsFunc(b.Files, func(file string) bool { return patterns[finding.GetPathPattern(file)] })
}

// hasOtherAssertion reports whether a and b, which come from one check at different lines, are known to fail at different assertions.
func hasOtherAssertion(a report.Finding, ofA report.Configuration, b report.Finding, ofB report.Configuration) bool {
	sourceOfA, _, _ := strings.Cut(a.Message, ": ")
	sourceOfB, _, _ := strings.Cut(b.Message, ": ")
	index := slices.Index(ofA.AssertionSources, sourceOfA)
	return index >= 0 && index < len(ofB.AssertionSources) && slices.Contains(ofB.AssertionSources, sourceOfB) && ofB.AssertionSources[index] != sourceOfB
}

// explainHiding returns how the findings of current keep the search from reaching finding, or "" if they do not.
// earlier is the result that had finding.
func explainHiding(finding report.Finding, earlier report.Summary, current report.Summary) string {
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
	// Only the class engine continues past a failure, only in a script, and only to the files of other path patterns.
	canContinue := current.Configuration.Engine == classEngine && !current.Configuration.HasCheckerProgram
	for _, other := range current.Findings {
		// The search skips an assertion for all files. A finding that earlier has too has not hidden this one there.
		isSkipped := !isKnownFrom(other, current.Configuration, earlier) &&
			!hasOtherAssertion(finding, earlier.Configuration, other, current.Configuration)
		if isHiding(other.ID) || slices.ContainsFunc(other.OtherIDs, isHiding) || sharesPathPattern(finding, other) || isSkipped || !canContinue {
			return "the check stops at the finding " + other.ID + ", which can hide it"
		}
	}
	return ""
}
