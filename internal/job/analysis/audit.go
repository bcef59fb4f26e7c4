package analysis

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/task"
)

// sample is a (cut, state) pair with the verdict of its whole image.
type sample struct {
	Pair    persistence.Set
	Verdict protocol.ReplayResult
}

func (u *classUnit) startAuditor() (err error) {
	if u.auditor == nil {
		u.auditor, err = u.startTarget(protocol.Auditor)
	}
	return err
}

// prepareAuditor is startAuditor for a request. A witness, which replays in real directories, gets a process without earlier units.
func (u *classUnit) prepareAuditor(request protocol.ReplayRequest) (err error) {
	if request.Directory == "" || u.auditor != nil && !u.auditor.IsReused() {
		return u.startAuditor()
	}
	u.closeAuditor()
	u.auditor, err = u.startTarget(protocol.Witness)
	return err
}

func (u *classUnit) replayImage(request protocol.ReplayRequest) (protocol.ReplayResult, error) {
	if u.replayWithChecker != nil {
		return u.replayWithChecker(request)
	}
	if err := u.prepareAuditor(request); err != nil {
		return protocol.ReplayResult{}, err
	}
	u.summary.Statistics.ReplayCount++
	return u.auditor.Replay(request)
}

func (u *classUnit) closeAuditor() {
	if u.auditor != nil {
		u.closeTarget(u.auditor)
		u.auditor = nil
	}
}

// replaySamples replays each pair in memory.
func (u *classUnit) replaySamples(pairs []persistence.Set) ([]sample, error) {
	var samples []sample
	for _, pair := range pairs {
		verdict, err := u.replayImage(protocol.ReplayRequest{Set: pair})
		if err != nil {
			return nil, err
		}
		// One failure and one limit say as much to the audit as thousands.
		verdict.Failures, verdict.Limits = verdict.Failures[:min(1, len(verdict.Failures))], verdict.Limits[:min(1, len(verdict.Limits))]
		samples = append(samples, sample{pair, verdict})
	}
	return samples, nil
}

func (u *classUnit) replayOnDisk(request protocol.ReplayRequest) (protocol.ReplayResult, error) {
	return protocol.ReplayInScratch(u.environment.GetScratchDirectory(), func(directory string) (protocol.ReplayResult, error) {
		request.Directory = directory
		return u.replayImage(request)
	})
}

// causePrecision is the coverage entry for causes that rest on witnesses which may not be minimal.
const causePrecision report.CoverageKind = "cause_precision"

// explainClasses groups classes by cause.
func (u *classUnit) explainClasses(table *guard.Table, classes explore.Result, samples []sample) (*explain.Explanation, error) {
	var failingSamples []explain.FailingSample
	for _, s := range samples {
		if len(s.Verdict.Failures) > 0 {
			failingSamples = append(failingSamples, explain.FailingSample{Pair: s.Pair, Failure: s.Verdict.Failures[0]})
		}
	}
	explanation, err := explain.BuildExplanation(table, classes, failingSamples, func(pair persistence.Set) ([]task.Failure, error) {
		if u.judgeWithChecker != nil {
			return u.judgeWithChecker(pair)
		}
		result, err := u.replayImage(protocol.ReplayRequest{Set: pair})
		return result.Failures, err
	})
	if err != nil {
		return nil, err
	}
	if explanation.IsOverReplayBudget {
		u.summary.AddCoverage(report.CoverageEntry{
			Kind: causePrecision, Text: "an ordering may be imprecise: its witness lies among unexplorable states and was not fully shrunk",
		})
	}
	return explanation, u.rejectScriptError(explanation)
}

// rejectScriptError returns a *protocol.TargetError if the first execution raises an interpreter error without a crash.
func (u *classUnit) rejectScriptError(explanation *explain.Explanation) error {
	if u.graph.Trace.Execution.Index > 0 || len(explanation.ListFindings()) == 0 {
		return nil
	}
	uncrashed, omitsRecovery := finding.GetUncrashedState(u.graph)
	if fails, _ := explanation.PredictVerdict(uncrashed); !fails {
		return nil
	}
	verdict, err := u.replayImage(protocol.ReplayRequest{Set: uncrashed, OmitsRecovery: omitsRecovery})
	if message := finding.DescribeScriptError(verdict.Failures); message != "" && verdict.HasOmittedRecovery == omitsRecovery {
		return &protocol.TargetError{Message: message}
	}
	return err
}

// verifyExplanation adds the findings of the life cycle to explanation, confirms all findings, and audits the classes.
func (u *classUnit) verifyExplanation(explanation *explain.Explanation, samples []sample) error {
	a := u.newAudit(explanation)
	if err := a.auditProjection(); err != nil {
		return err
	}
	searched, err := u.searchLifecycle(explanation)
	if err != nil {
		return err
	}
	if err := u.addLifecycleResult(explanation, searched); err != nil {
		return err
	}
	if err := u.confirmFindings(explanation.Categories); err != nil {
		return err
	}
	return a.auditVerdicts(samples, wholeShard)
}

// explanationAudit compares an explanation with replays. Only a whole image can fail it, with a *protocol.TargetError.
type explanationAudit struct {
	*classUnit
	explanation *explain.Explanation
	selector    *audit.Selector
	// limitDisagreement describes the last sample that has become unexplorable, for a unit that cannot change the counts.
	limitDisagreement error
}

func (u *classUnit) newAudit(explanation *explain.Explanation) *explanationAudit {
	return &explanationAudit{classUnit: u, explanation: explanation, selector: audit.NewSelector(u.graph)}
}

// auditProjection must precede addLifecycleResult.
func (a *explanationAudit) auditProjection() error {
	if a.spec.Options.SkipCounting {
		return nil
	}
	if pair := a.explanation.FindWrongProjection(a.selector); pair != nil {
		return step.NewDisagreement(
			"audit failed: the state of %s would be counted with the wrong verdict; %s", a.describeCrash(pair), engineDefectAdvice)
	}
	return nil
}

// auditVerdicts compares samples and the boundary samples in part with their classes. The first part also runs auditApplication.
func (a *explanationAudit) auditVerdicts(samples []sample, part shard) error {
	if a.isExplicitJob() {
		return nil
	}
	var pairs []persistence.Set
	for index, pair := range a.explanation.ListBoundarySamples() {
		if index%part.Count == part.Index {
			pairs = append(pairs, pair)
		}
	}
	boundarySamples, err := a.replaySamples(pairs)
	if err != nil {
		return err
	}
	if err := a.compareSamples(slices.Concat(samples, boundarySamples)); err != nil || part.Index > 0 {
		return err
	}
	return a.auditApplication()
}

// confirmFindings replays every witness in real directories, and adds the findings that it confirms to the summary.
// A disagreement is a *protocol.TargetError.
func (u *classUnit) confirmFindings(categories []explain.Category) error {
	var disagreement error
	for _, category := range categories {
		isConfirmed := func(found report.Finding) bool { return found.ID == category.Finding.ID }
		if category.Finding == nil || slices.ContainsFunc(u.summary.Findings, isConfirmed) {
			continue
		}
		confirmed := *category.Finding
		confirmed.Comparison = nil
		// The finding of a fix trial is not published, and can only reject a fix.
		if u.spec.Options.SkipCounting && (!u.isExplicitJob() || !isRestartFinding(confirmed)) {
			u.summary.Findings = append(u.summary.Findings, confirmed)
			continue
		}
		verdict, err := u.replayOnDisk(protocol.ReplayRequest{
			Set: category.Witness, Restart: confirmed.Crash.Restart, References: category.Finding.Comparison.GetReferences(),
		})
		if err != nil {
			return err
		}
		confirmed.Files = finding.AddDamagedFiles(u.graph.Trace, *category.Finding, verdict.DamagedFiles)
		if failure := findFailure(verdict.Failures, confirmed); failure != nil {
			finding.ApplyReplayedFailure(&confirmed, *failure)
			u.summary.Findings = append(u.summary.Findings, confirmed)
		} else {
			disagreement = u.describeDisagreement(category.Witness, fmt.Sprintf("fails with %q", confirmed.Message), verdict)
		}
	}
	return disagreement
}

// compareSamples returns an error for the first sample whose verdict differs from that of its class.
// A sample that passes in its class, and exceeds a limit as a whole image, becomes unexplorable.
func (a *explanationAudit) compareSamples(samples []sample) error {
	for _, s := range samples {
		switch fails, isExplored := a.explanation.PredictVerdict(s.Pair); {
		case !isExplored:
		case !fails && len(s.Verdict.Failures) > 0 && !a.isReportedSample(s.Verdict.Failures[0]):
			if isExplained, err := a.blameRestartCalls(s); err != nil || !isExplained {
				return cmp.Or(err, a.describeDisagreement(s.Pair, "passes", s.Verdict))
			}
		case !fails && len(s.Verdict.Limits) > 0:
			table := guard.NewTable(a.graph)
			if err := a.explanation.AddLimits(s.Verdict.Limits[:1], table.Export([]guard.Guard{table.NewSingleton(s.Pair)})); err != nil {
				return err
			}
			a.limitDisagreement = a.describeDisagreement(s.Pair, "passes", s.Verdict)
		case fails && len(s.Verdict.Failures)+len(s.Verdict.Limits) == 0:
			return a.describeDisagreement(s.Pair, fmt.Sprintf("fails with %q", a.findMessage(s.Pair)), s.Verdict)
		}
	}
	return nil
}

// blameRestartCalls reports whether the build breaks a contract after a restart, or makes the script's restart fail. The classes run
// that on a model that keeps the contracts, so a whole image can then fail where its class passes. It adds the finding if the job
// lacks one.
func (a *explanationAudit) blameRestartCalls(s sample) (isExplained bool, err error) {
	isOfBuild := func(found report.Finding) bool {
		return isRestartFinding(found) && (found.Layer != string(task.Application) ||
			found.Crash.Restart.Crash == nil && found.Damage == s.Verdict.Failures[0].Damage)
	}
	if s.Verdict.Failures[0].Layer != task.Application || a.replayWithChecker != nil {
		return false, nil
	}
	if isExplained = slices.ContainsFunc(a.summary.Findings, isOfBuild); isExplained || a.isAuditUnit {
		return isExplained, nil
	}
	if err := a.startAuditor(); err != nil {
		return false, err
	}
	searched, err := a.auditor.SearchLifecycle(protocol.LifecycleRequest{ScriptCallCrash: s.Pair, RunBudget: a.spec.Options.RunBudget})
	if err == nil {
		err = a.addLifecycleResult(a.explanation, searched)
	}
	if err == nil {
		err = a.confirmFindings(a.explanation.Categories)
	}
	return slices.ContainsFunc(a.summary.Findings, isOfBuild), err
}

// findMessage returns the message of the finding that has the state of pair.
func (a *explanationAudit) findMessage(pair persistence.Set) string {
	if index, findings := a.selector.FindCategory(a.explanation.Guards, pair), a.explanation.ListFindings(); index < len(findings) {
		return findings[index].Message
	}
	return "the failure of an earlier replay"
}

// isReportedSample reports whether failure is one that the classes only sample, and a finding has its damage.
func (u *classUnit) isReportedSample(failure task.Failure) bool {
	return failure.IsSampled &&
		slices.ContainsFunc(u.summary.Findings, func(found report.Finding) bool { return found.Damage == failure.Damage })
}

// findFailure returns the failure that best confirms expected, or nil if none is in its layer.
// Recovery stops at its first failure, so the damage can differ where two of its tasks fail.
func findFailure(failures []task.Failure, expected report.Finding) *task.Failure {
	for _, matches := range []func(task.Failure) bool{
		func(failure task.Failure) bool {
			return failure.Damage == expected.Damage && failure.Message == expected.Message
		},
		func(failure task.Failure) bool { return failure.Damage == expected.Damage },
		func(failure task.Failure) bool { return string(failure.Layer) == expected.Layer },
	} {
		if index := slices.IndexFunc(failures, matches); index >= 0 {
			return &failures[index]
		}
	}
	return nil
}

func (u *classUnit) describeDisagreement(set persistence.Set, predicted string, verdict protocol.ReplayResult) error {
	replayed := "passes"
	if len(verdict.Failures) > 0 {
		replayed = fmt.Sprintf("fails with %q", verdict.Failures[0].Message)
	} else if len(verdict.Limits) > 0 {
		replayed = fmt.Sprintf("exceeds the limit %q", verdict.Limits[0].Reason)
	}
	return step.NewDisagreement(
		"audit failed: %s %s in its class, but %s as a whole image; "+
			"the target is nondeterministic or keeps state in memory between runs, or %s",
		u.describeCrash(set), predicted, replayed, engineDefectAdvice)
}

// engineDefectAdvice ends the message of every failed audit.
const engineDefectAdvice = "the class engine has a defect, which --engine explicit avoids"

func (u *classUnit) describeCrash(pair persistence.Set) string {
	crash := u.graph.EncodeCrash(pair)
	return fmt.Sprintf("the crash with the cut %v and %d lost ranges", crash.Cut, len(crash.Lost))
}

// convertDisagreement ends the job if err is a failed audit or detected nondeterminism, and otherwise returns its arguments.
func convertDisagreement(result job.Result, err error) (job.Result, error) {
	if step.GetFailureCode(err) == step.Disagreement {
		return job.NewErrorResult(result.Summary, err), nil
	}
	return result, err
}
