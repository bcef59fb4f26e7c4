package lifecycle

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// This file judges a kill of the job alone, followed by the script's restart on the running servers and a power loss. No disk image
// holds what those servers know, so the pairs are evaluated on the contract graph of the execution, and a scenario with
// task.Scenario.FollowsJobKill reproduces the failing ones.

// otherKillLimit is the number of further kills that searchOtherKills tries for one assertion.
const otherKillLimit = 8

// searchJobKills judges the kills after which ranks restart, or all ranks if that is nil. hasPairLimit means that their pairs of
// crashes have exceeded a limit.
func (s *search) searchJobKills(ranks []int, hasPairLimit bool) {
	index := slices.IndexFunc(s.program.Scenarios, func(scenario task.Scenario) bool { return scenario.FollowsJobKill })
	if index < 0 || s.BuildClientPhases == nil || s.err != nil || s.hasUnexploredCrash {
		return
	}
	scenario, others := s.selectRanks(&s.program.Scenarios[index], nil), s.listOtherFindings()
	if len(others) > 0 && s.features == nil { // SearchSecondCrashes returns no rules.
		return
	}
	if len(others) > 0 && hasPairLimit { // The kills could only show that the finding needs no rule, and they cost as much as the pairs.
		s.requireWriteBack(others[0])
		return
	}
	runBudget := s.runBudget
	if hasPairLimit { // The execution cannot pass any more, so only easy failures are worth their cost.
		runBudget = max(1, cmp.Or(runBudget, explore.DefaultRunBudget)/unexploredBudgetDivisor)
	}
	evaluation, err := s.evaluateJobKills(ranks, runBudget)
	if err == nil && evaluation.HasDependentRanks {
		evaluation, err = s.evaluateJobKills(nil, runBudget)
	}
	if s.err = err; err != nil {
		return
	}
	defer func() { s.pairWork += evaluation.MeasureWork() }()
	s.result.RunCount += evaluation.RunCount
	var limits []task.LimitError
	if len(others) == 0 {
		limits = s.confirmJobKills(evaluation, scenario)
	} else if len(evaluation.Leaves) > 0 { // The cause of that finding usually explains these failures too.
		s.requireWriteBack(others[0])
	}
	if s.graph.Trace.Execution.HasContractVerdict() { // The job accounts for the limits on the graphs of its classes.
		return
	}
	for _, limit := range limits {
		s.addLimit(task.LimitError{Reason: "after a kill of the job and a power loss, " + limit.Reason, Source: limit.Source}, s.passing)
	}
}

// requireWriteBack adds the rule that excludes all kills of the job alone to those that accept found.
func (s *search) requireWriteBack(found report.Finding) {
	s.consequences = append(s.consequences, report.Finding{ID: found.ID, CauseID: found.CauseID, Assumptions: []string{assumption.WriteBackRule}})
}

// listOtherFindings returns the known findings of the application that need no kill of the job alone.
func (s *search) listOtherFindings() []report.Finding {
	return slices.DeleteFunc(slices.Concat(s.firstFindings, s.result.Findings), func(found report.Finding) bool {
		return found.Layer != string(task.Application) || found.FollowsJobKill()
	})
}

// confirmJobKills reproduces the failures of evaluation on real servers, and returns the reasons for which some pairs have no verdict.
func (s *search) confirmJobKills(evaluation *secondcrash.Evaluation, scenario *scenarioView) []task.LimitError {
	candidates, limits := evaluation.ListCandidates()
	isConfirmed, hasFailure := map[string]bool{}, map[string]bool{}
	reproduceKill := func(candidate secondcrash.Candidate) bool {
		kill := s.locateKill(evaluation.Graph, candidate.FirstCrash)
		key := fmt.Sprint(kill)
		if _, isSearched := hasFailure[key]; !isSearched {
			hasFailure[key] = s.searchPlacements(kill, scenario)
		}
		return hasFailure[key]
	}
	for _, candidate := range candidates {
		source := secondcrash.GetSource(&candidate.Failure)
		isConfirmed[source] = reproduceKill(candidate) || isConfirmed[source]
	}
	for _, candidate := range candidates {
		source := secondcrash.GetSource(&candidate.Failure)
		if !isConfirmed[source] && !searchOtherKills(evaluation, source, reproduceKill) {
			limits = append(limits, task.LimitError{Reason: unreproducedReason, Source: source})
		}
		isConfirmed[source] = true
	}
	return limits
}

// searchOtherKills reports whether reproduceKill succeeds for one of a few classes of the kills that break the assertion at source.
func searchOtherKills(evaluation *secondcrash.Evaluation, source string, reproduceKill func(secondcrash.Candidate) bool) bool {
	attemptCount := 0
	for candidate := range evaluation.IterateFirstCrashClasses(source) {
		if reproduceKill(candidate) {
			return true
		}
		attemptCount++
		if attemptCount == otherKillLimit {
			break
		}
	}
	return false
}

func (s *search) evaluateJobKills(ranks []int, runBudget int64) (*secondcrash.Evaluation, error) {
	var edges []graph.Edge
	if ranks == nil { // The ranks of a group do not observe each other.
		edges = graph.ListObservedEdges(trace.Indexed{Trace: s.graph.Trace, Order: s.graph.Order})
	}
	buildPhases := func(g *graph.Graph) []task.Phase {
		phases, _ := s.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem())
		return phases
	}
	options := explore.Options{RunBudget: runBudget, Ranks: ranks}
	return secondcrash.EvaluateJobKills(s.graph.Trace, edges, buildPhases, guard.Exported{}, nil, options)
}

// locateKill returns the earliest crash of the execution that loses nothing, and has the calls that have returned in cut, a crash of contract.
func (r *Runner) locateKill(contract *graph.Graph, cut persistence.Set) persistence.Set {
	var ends []persistence.Node
	for index, call := range contract.Trace.Calls {
		if call.End == trace.None {
			continue
		}
		// A mark takes effect between the two events of its call.
		if cut.Contains(contract.GetEventNode(call.End)) || call.Name == "mark" && cut.Contains(contract.GetEventNode(call.Begin)+1) {
			ends = append(ends, r.graph.GetEventNode(r.graph.Trace.Calls[index].End))
		}
	}
	return buildCrash(r.graph, ends, nil)
}

// locateJobKill sets the events from which a second crash can happen. The trace of the scenario needs no composition.
func (s *secondTrace) locateJobKill() *trace.Trace {
	isKill := func(event trace.Event) bool { return event.Op == trace.Mark && event.Name == task.JobKillLabel }
	s.beginEvent = int32(slices.IndexFunc(s.recorded.Events, isKill))
	s.startedEvent = s.beginEvent
	return s.recorded
}

// keepVolatileFailures restricts leaves to the crashes that pass both without the changes of restart and without a loss from before the
// kill. The others have findings of their own.
func (s *secondTrace) keepVolatileFailures(table *guard.Table, leaves []explore.Leaf) {
	var failing []guard.Guard
	for _, leaf := range leaves {
		if leaf.Failure != nil {
			failing = append(failing, leaf.Guard)
		}
	}
	kill := s.graph.GetEventNode(s.beginEvent)
	fixNodes := func(areBeforeKill bool, value guard.Guard) guard.Guard {
		return table.NewSubstitution(func(node persistence.Node) guard.Guard {
			if node != kill && node < kill == areBeforeKill {
				return value
			}
			return table.NewLiteral(node)
		})(table.Or(failing...))
	}
	hasOtherCause := table.Or(fixNodes(true, guard.True), fixNodes(false, guard.False))
	for index := range leaves {
		leaves[index].Guard = table.And(leaves[index].Guard, hasOtherCause.Not())
	}
}

// addJobKillFinding is addSecondCrashFinding for a scenario with task.Scenario.FollowsJobKill.
func (s *search) addJobKillFinding(second *secondTrace, found report.Finding) {
	if !s.admitFailure(second.firstCrash, second.scenario, found) {
		return
	}
	finding.DescribeJobKill(&found)
	crash := s.graph.EncodeCrash(second.firstCrash)
	crash.Restart = &report.Restart{Scenario: second.scenario.Name, Crash: found.Crash, TraceDigest: second.getDigest(), FollowsJobKill: true}
	found.Crash = &crash
	found.Assumptions = []string{assumption.WriteBackRule}
	for index := range found.Orderings { // Event indexes refer to the first trace.
		found.Orderings[index].First.Event = trace.None
		found.Orderings[index].Second.Event = trace.None
	}
	s.addFinding(found)
}
