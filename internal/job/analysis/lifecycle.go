package analysis

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// searchLifecycle returns the findings of restarts and second crashes, which are not confirmed yet.
func (u *classUnit) searchLifecycle(explanation *explain.Explanation) (result protocol.LifecycleResult, err error) {
	if u.spec.Target.IsZero() && u.graph.Trace.HasCheckerProgram() {
		return result, nil
	}
	request := protocol.LifecycleRequest{RunBudget: u.spec.Options.RunBudget, Rejected: explanation.ExportRejected(), MaySplit: true}
	for _, category := range explanation.Categories {
		if category.Finding == nil {
			continue
		}
		request.Findings = append(request.Findings, *category.Finding)
		if layer := task.Layer(category.Finding.Layer); request.FailedLayer == "" || layer.GetIndex() < request.FailedLayer.GetIndex() {
			request.FailedLayer = layer
		}
	}
	if u.spec.Target.IsZero() && len(request.Findings) == 0 {
		return result, nil
	}
	if passing := u.passingLifecycle; passing != nil {
		if request.Progress = passing.Progress; len(explanation.Categories) == 0 && !passing.IsDeferred {
			u.knownLifecycle = cmp.Or(u.knownLifecycle, passing)
		}
	}
	return u.requestLifecycle(request)
}

// sendLifecycleRequest needs a started auditor.
func (u *classUnit) sendLifecycleRequest(request protocol.LifecycleRequest) (protocol.LifecycleResult, error) {
	request.IsOracleValid, request.IsRecordingBuild = u.spec.Options.SkipCounting, u.graph.Trace.Target == u.spec.Target.String()
	request.HasOnlyScriptRestart = u.spec.Options.SkipBuiltinScenarios
	if request.Part != nil || request.Progress.HasPassedScenarios || u.graph.Trace.Execution.Index > 0 {
		return u.auditor.SearchLifecycle(request)
	}
	passed := loadPassedScenarios(u.ctx, u.spec, u.environment)
	request.PassedScenarios = passed.known
	result, err := u.auditor.SearchLifecycle(request)
	passed.takeAdded(&result.PassedScenarios)
	return result, err
}

// requestLifecycle returns the result of request. It keeps its coverage and its parts in u.
func (u *classUnit) requestLifecycle(request protocol.LifecycleRequest) (result protocol.LifecycleResult, err error) {
	if u.knownLifecycle != nil {
		result = *u.knownLifecycle
	} else if err = u.startAuditor(); err != nil {
		return result, err
	} else if result, err = u.sendLifecycleRequest(request); err != nil {
		return result, err
	}
	u.summary.AddCoverage(result.Coverage...)
	u.summary.Statistics.RunCount += result.RunCount
	u.lifecycleParts = result.Parts
	return result, nil
}

// addLifecycleResult adds the limits of result to explanation, and the findings that it does not have yet.
func (u *classUnit) addLifecycleResult(explanation *explain.Explanation, result protocol.LifecycleResult) error {
	if err := explanation.AddLimits(result.Limits, result.LimitGuards); err != nil {
		return &protocol.TargetError{Message: err.Error()}
	}
	if u.isExplicitJob() && (len(result.Limits) > 0 || result.OmitsUnexploredCrashes) {
		u.summary.Merge(summarizeLimits(explanation).Summary)
	}
	for _, found := range result.Findings {
		// A restart that calls the faulty code of run for the same files repeats its mistake.
		isRepetition := isRestartFinding(found) && found.Layer == string(task.Application)
		known := explanation.ListFindings()
		if index := slices.IndexFunc(known, func(other report.Finding) bool {
			isFurther := func(file string) bool { return !slices.Contains(other.Files, file) }
			return other.ID == found.ID || isRepetition && other.CauseID == found.CauseID && !isRestartFinding(other) &&
				!slices.ContainsFunc(found.Files, isFurther)
		}); index >= 0 {
			u.extendFinding(explanation, found.GetContribution(known[index].ID))
			continue
		}
		if found.Crash == nil || len(found.Orderings) == 0 {
			return &protocol.TargetError{Message: fmt.Sprintf("the target returned the finding %q without a witness or an ordering", found.ID)}
		}
		witness, err := u.graph.DecodeCrash(*found.Crash)
		if err == nil {
			err = explanation.AddWitnessFinding(&found, witness)
		}
		if err != nil {
			return &protocol.TargetError{Message: err.Error()}
		}
		const text = "findings of restarts, which count only the state of their witness"
		u.summary.AddCoverage(report.CoverageEntry{Kind: report.SecondCrashes, Text: text, Items: []string{found.ID}})
	}
	for _, damage := range result.Damage {
		u.extendFinding(explanation, damage)
	}
	return nil
}

// extendFinding adds the files and assumptions of added to the finding with its ID, whether or not it is confirmed.
func (u *classUnit) extendFinding(explanation *explain.Explanation, added report.Finding) {
	addTo := func(found *report.Finding) {
		if found != nil && found.ID == added.ID {
			found.Files = slices.Compact(slices.Sorted(slices.Values(slices.Concat(found.Files, added.Files))))
			found.Assumptions = slices.Compact(slices.Sorted(slices.Values(slices.Concat(found.Assumptions, added.Assumptions))))
		}
	}
	for _, category := range explanation.Categories {
		addTo(category.Finding)
	}
	for index := range u.summary.Findings {
		addTo(&u.summary.Findings[index])
	}
}
