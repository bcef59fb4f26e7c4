package analysis

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// searchLifecycle adds the findings of restarts and second crashes to explanation, for the audit to confirm.
// It reports whether the recovery entry point fails where the phases pass, which explains such samples.
func (u *classUnit) searchLifecycle(explanation *explain.Explanation, samples []sample) (isEntryPointFaulty bool, err error) {
	if u.spec.Target.IsZero() && u.graph.Trace.HasCheckerProgram() {
		return false, nil
	}
	request := protocol.LifecycleRequest{RunBudget: u.spec.Options.RunBudget, Rejected: explanation.ExportRejected()}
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
		return false, nil
	}
	for _, s := range samples {
		if fails, _ := explanation.PredictVerdict(s.Pair); !fails && len(s.Verdict.Failures)+len(s.Verdict.Limits) > 0 {
			request.FailedSamples = append(request.FailedSamples, s.Pair)
		}
	}
	if err := u.startAuditor(); err != nil {
		return false, err
	}
	var result protocol.LifecycleResult
	if u.knownLifecycle != nil {
		result = *u.knownLifecycle
	} else if result, err = u.auditor.SearchLifecycle(request); err != nil {
		return false, err
	}
	u.summary.AddCoverage(result.Coverage...)
	u.summary.Statistics.RunCount += result.RunCount
	if err := explanation.AddLimits(result.Limits, result.LimitGuards); err != nil {
		return false, &protocol.TargetError{Message: err.Error()}
	}
	for _, found := range result.Findings {
		if slices.ContainsFunc(request.Findings, func(known report.Finding) bool { return known.ID == found.ID }) {
			continue
		}
		if found.Crash == nil || len(found.Orderings) == 0 {
			return false, &protocol.TargetError{Message: fmt.Sprintf("the target returned the finding %q without a witness or an ordering", found.ID)}
		}
		witness, err := u.graph.DecodeCrash(*found.Crash)
		if err == nil {
			err = explanation.AddWitnessFinding(&found, witness)
		}
		if err != nil {
			return false, &protocol.TargetError{Message: err.Error()}
		}
		isEntryPointFaulty = isEntryPointFaulty || found.Crash.Restart == nil
	}
	return isEntryPointFaulty, nil
}
