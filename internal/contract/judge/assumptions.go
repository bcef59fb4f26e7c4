package judge

import (
	"encoding/json"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// A cause covers every call at its lines, whereas an accepted risk names paths and offsets. So the assumptions of the
// recorded executions are completed until they exclude the failures of all classes. See journal/ordering-assumptions.md.

func getAssertion(found report.Finding) confirm.Assertion {
	assertion := confirm.GetAssertion(task.Failure{Layer: task.Layer(found.Layer), Damage: found.Damage, Message: found.Message})
	assertion.IsSecondCrash = found.Crash == nil || found.Crash.Restart != nil
	assertion.IsJobKill = slices.Contains(found.Assumptions, assumption.WriteBackRule)
	return assertion
}

// ListAssumptions implements confirm.Servers.
func (e *evaluation) ListAssumptions() (texts []string) {
	for _, found := range e.getKnowledge().Findings {
		texts = append(texts, found.Assumptions...)
	}
	return texts
}

// addFindings adds those findings of a recorded execution that have a new ID or need a new assumption.
func (e *evaluation) addFindings(findings []report.Finding) {
	known := e.getKnowledge()
	for _, found := range findings {
		// The job reports a mistake that run and restart share as one finding.
		if index := slices.IndexFunc(known.Findings, func(other report.Finding) bool { return other.CauseID == found.CauseID }); index >= 0 &&
			getAssertion(found).IsSecondCrash && !getAssertion(known.Findings[index]).IsSecondCrash {
			found.ID = known.Findings[index].ID
		}
		isCovering := func(other report.Finding) bool {
			return other.ID == found.ID && (slices.Contains(other.Assumptions, assumption.None) ||
				assumption.NewRules(e.ListAssumptions()...).ImpliesAll(found.Assumptions))
		}
		if found.Crash != nil && !slices.ContainsFunc(known.Findings, isCovering) {
			known.Findings = append(known.Findings, found)
		}
	}
}

// addErrorAssumption adds the order that prevents a rank's error in the class to the finding with the same cause, whose
// execution may have that error on another path.
func (e *evaluation) addErrorAssumption() {
	text := finding.DescribeErrorOrder(e.class.Trace)
	if text == "" {
		return
	}
	cause, _ := findErrorCause(e.class.Trace)
	for _, known := range e.readKnowledge().ErrorFindings {
		if known.Cause == cause {
			e.Contributions = append(e.Contributions, report.Contribution{FindingID: known.ID, Assumptions: []string{text}})
		}
	}
}

// completeAssumptions adds the contribution without which the assumptions would leave a failure of suspect.
func (e *evaluation) completeAssumptions(confirmer *confirm.Confirmer, suspect confirm.Suspect) {
	if suspect.IsJobKill {
		return // assumption.WriteBackRule excludes all its failures.
	}
	if len(e.ListAssumptions()) == 0 || e.isFixTrial() || e.getKnowledge().rejectsAllRules() {
		return // The job has no finding of the program, or no rules accept it.
	}
	proof := confirmer.CompleteAssumptions(suspect)
	if e.hasSeveralRanks() && !slices.Contains(proof.Assumptions, assumption.None) {
		proof.Assumptions = append(proof.Assumptions, assumption.ListConsequences(append(e.ListAssumptions(), proof.Assumptions...))...)
	}
	if !slices.Contains(proof.Assumptions, assumption.None) {
		proof.Assumptions = append(proof.Assumptions, e.listRestartChanges(confirmer, suspect)...)
	}
	if len(proof.Assumptions) == 0 {
		return
	}
	countMatches := func(found report.Finding) (count int) {
		if slices.ContainsFunc(found.Orderings, func(o report.Ordering) bool { return slices.Contains(proof.Sources, o.First.Source) }) {
			count += 2
		}
		if getAssertion(found) == suspect.Assertion {
			count++
		}
		return count
	}
	nearest := slices.MaxFunc(e.getKnowledge().Findings, func(a, b report.Finding) int { return countMatches(a) - countMatches(b) })
	added := report.Contribution{FindingID: nearest.ID, Assumptions: proof.Assumptions}
	for _, failure := range proof.Failures {
		if failure.File != "" && nearest.Comparison == nil { // After a restart, the check may reject an intact file.
			added.Files = append(added.Files, failure.File)
		}
	}
	if e.Contributions = append(e.Contributions, added); slices.Contains(proof.Assumptions, assumption.None) {
		nearest.Assumptions = proof.Assumptions // No later item needs to complete them.
		e.getKnowledge().Findings = append(e.getKnowledge().Findings, nearest)
	}
}

// listRestartChanges returns the assumptions for the paths that the last restart changes in the crashes or pairs of suspect.
func (e *evaluation) listRestartChanges(confirmer *confirm.Confirmer, suspect confirm.Suspect) []string {
	if suspect.Layer != task.Application || !finding.HasRestart(e.class.Trace) {
		return nil
	}
	changes, failing := suspect.Pairs, confirmer.TestUnrefuted(suspect)
	if !suspect.IsSecondCrash {
		phases, _ := e.buildPhases(e.graph)
		var err error
		domain := explore.Domain{Condition: e.graph.Table.Or(suspect.Guards...)}
		changes, err = secondcrash.EvaluateChanges(e.class.Trace, e.graph.Table, task.Program{Oracle: phases}, domain, e.getRunBudget())
		if err != nil {
			return finding.FormatRestartChanges(secondcrash.AnyPath)
		}
		e.EvaluationWork += changes.Work
	}
	return finding.FormatRestartChanges(slices.Collect(maps.Keys(changes.ListPathCrashes(failing, finding.NewRulePatternFunction(e.class.Trace))))...)
}

// encodeSummary returns the trace.ContractSummary, unless it is empty. It repeats the assumptions of the recorded
// executions, because the proof rests on them and the job may derive others.
func (p *SchedulePlan) encodeSummary() []trace.ScheduleCoverage {
	summary, recorded := p.Summary, report.Summary{}
	for _, found := range p.Knowledge.Findings {
		if p.LacksGraph && finding.IsDiscardedWrite(found) { // Only the contract graph has the states in which that write survives.
			found.Assumptions = []string{assumption.None}
		}
		recorded.Contributions = append(recorded.Contributions, report.Contribution{FindingID: found.ID, Assumptions: found.Assumptions})
	}
	if summary.Merge(recorded); len(summary.Contributions)+len(summary.LatentFindings) == 0 {
		return nil
	}
	encoded, _ := json.Marshal(summary.ContractSummary) // It holds only strings.
	return []trace.ScheduleCoverage{{Kind: trace.ContractSummary, Text: string(encoded)}}
}
