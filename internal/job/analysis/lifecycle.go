package analysis

import (
	"fmt"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
)

// searchLifecycle adds the findings of restarts and second crashes to explanation, for the audit to confirm.
// It reports whether the recovery entry point fails where the phases pass, which explains such samples.
func (u *classUnit) searchLifecycle(explanation *explain.Explanation, samples []sample) (isEntryPointFaulty bool, err error) {
	if u.spec.Target.IsZero() {
		return false, nil
	}
	var request protocol.LifecycleRequest
	for _, category := range explanation.Categories {
		if category.Finding == nil {
			continue
		}
		if layer := task.Layer(category.Finding.Layer); request.FailedLayer == "" || layer.GetIndex() < request.FailedLayer.GetIndex() {
			request.FailedLayer = layer
		}
	}
	for _, s := range samples {
		if fails, _ := explanation.PredictVerdict(s.Pair); !fails && len(s.Verdict.Failures) > 0 {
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
	for _, found := range result.Findings {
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
