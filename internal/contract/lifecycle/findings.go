package lifecycle

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// addFinding records a finding, and marks its layer as failed.
func (s *search) addFinding(found report.Finding) {
	finding.BindToWorkload(s.graph.Trace, &found)
	if s.hasFinding(found.ID) {
		return
	}
	s.result.Findings = append(s.result.Findings, found)
	s.setFailedLayer(task.Layer(found.Layer))
}

func (s *search) hasFinding(id string) bool {
	return slices.ContainsFunc(s.result.Findings, func(found report.Finding) bool { return found.ID == id })
}

// admitFailure reports whether found, a failure of scenario after crash, can be a finding of its own. One bug shows in many
// scenarios, so a failure of a built-in one only adds its assumptions to an earlier finding that may be the cause. If it is a
// second bug, the rules of the first then do not accept that finding.
func (s *search) admitFailure(crash persistence.Set, scenario *scenarioView, found report.Finding) bool {
	if !s.followsFinding(*scenario.Scenario) {
		if scenario.Layer.GetIndex() > s.layerLimit {
			limit := task.LimitError{Reason: "a restart fails, perhaps because of a finding in a lower layer", Source: scenario.Name}
			s.addLimit(limit, s.table.NewSingleton(crash))
		}
		return scenario.Layer.GetIndex() <= s.layerLimit
	}
	isCause := func(known report.Finding) bool { return finding.RepeatsCause(known, found) }
	if !scenario.HasWeakerContract && slices.ContainsFunc(s.firstFindings, isCause) || slices.ContainsFunc(s.result.Findings, isCause) {
		return false
	}
	known := slices.Concat(s.firstFindings, s.result.Findings)
	index := slices.IndexFunc(known, func(other report.Finding) bool { return task.Layer(other.Layer).GetIndex() == s.layerLimit })
	if index < 0 {
		return true
	}
	entry := report.CoverageEntry{Kind: report.SecondCrashes, Items: []string{scenario.Name}}
	if entry.Text = "restart scenarios that fail too, perhaps because of a finding"; slices.Contains(found.Assumptions, assumption.None) {
		entry.Kind = report.SkippedScenarios // No rule tells a baseline with this failure from one without it.
	}
	s.summary.AddCoverage(entry)
	s.consequences = append(s.consequences, report.Finding{ID: known[index].ID, CauseID: found.GetCauseID(), Assumptions: found.Assumptions})
	return false
}

// explainFailure returns the finding for the smallest crash near crash that evaluate rejects with the
// damage of failure. defaultSite is the code at fault unless the failure names it.
func (s *search) explainFailure(
	crash persistence.Set, failure task.Failure, defaultSite trace.Site, evaluate func(persistence.Set) []task.Failure,
) report.Finding {
	isSame := func(other task.Failure) bool { return other.Damage == failure.Damage && other.Site == failure.Site }
	witness, cause := finding.Explain(
		s.graph,
		crash,
		func(other persistence.Set) bool { return slices.ContainsFunc(evaluate(other), isSame) },
	)
	failures := evaluate(witness)
	if index := slices.IndexFunc(failures, isSame); index >= 0 {
		failure = failures[index]
	}
	failure.Site = cmp.Or(failure.Site, defaultSite)
	found := finding.Build(s.graph, failure, witness, []finding.Cause{cause})
	finding.AttributeToSite(&found, failure)
	return found
}

// addScenarioFinding reports a scenario that fails without a second crash.
func (s *search) addScenarioFinding(crash persistence.Set, scenario *scenarioView, failure task.Failure) {
	found := report.Finding{Assumptions: []string{assumption.None}}
	site := cmp.Or(failure.Site, recorder.GetFunctionSite(scenario.Run))
	finding.AttributeToSite(&found, task.Failure{Layer: failure.Layer, Damage: failure.Damage, Site: site})
	if !s.admitFailure(crash, scenario, found) {
		return
	}
	found = s.explainFailure(crash, failure, site, func(crash persistence.Set) []task.Failure {
		_, result := s.recordRestart(crash, s.builder.Build(crash).GetDisks(), scenario)
		return result.Failures
	})
	found.Crash.Restart = &report.Restart{Scenario: scenario.Name}
	s.addFinding(found)
}

// shrinkingCost is the Runner.explorationCost after which shrinkFirstCrash makes no further attempt.
const shrinkingCost = 200_000

// listIdleStops returns the cuts before and after the whole workload, without a loss.
func listIdleStops(graph *persistence.Graph) []persistence.Set {
	return []persistence.Set{graph.NewSet(), buildFinalCrashes(graph)[0]}
}

// hasOneCrash reports whether the first crash only stops idle servers, and leaves nothing that the second can lose.
func (s *secondTrace) hasOneCrash() bool {
	graph := s.runner.graph
	return !s.scenario.IsScriptRestart && !s.scenario.KillsServers &&
		slices.ContainsFunc(listIdleStops(graph), func(stop persistence.Set) bool { return slices.Equal(stop, s.firstCrash) }) &&
		!slices.Contains(findVolatileServers(graph, s.firstCrash, s.recovery), true)
}

// getTitlePrefix returns what must precede the crash of found, a finding of second.
func (s *search) getTitlePrefix(second *secondTrace, found report.Finding) string {
	stage := "after a restart: "
	if cut := found.Crash.Cut; cut[len(cut)-1] <= second.graph.Order.GetPosition(second.startedEvent) {
		stage = "during recovery or start-up: "
	}
	if second.scenario.StartsOnEmptyDisks {
		return ""
	}
	if !second.hasOneCrash() {
		return "second crash " + stage
	}
	// The restart is no part of the cause if the scenario also fails as the first use of the system.
	firstUse := *second.scenario.Scenario
	firstUse.StartsOnEmptyDisks = true
	isSame := func(other explain.Category) bool { return other.Finding != nil && other.Finding.Title == found.Title }
	if _, categories := s.exploreRestart(s.graph.NewSet(), s.selectRanks(&firstUse, nil)); slices.ContainsFunc(categories, isSame) {
		return ""
	}
	return stage
}

// exploreRestart returns the failures of the second crashes of scenario after crash, or none if it cannot be recorded.
func (s *search) exploreRestart(crash persistence.Set, scenario *scenarioView) (second *secondTrace, categories []explain.Category) {
	if second, _ = s.recordRestart(crash, s.builder.Build(crash).GetDisks(), scenario); second != nil && second.buildGraph() == nil {
		categories, _, _ = second.findFailures(s.runBudget)
	}
	return second, categories
}

// shrinkFirstCrash replaces the first crash by a stop of idle servers, or else the power loss of each server by a kill, if a second
// crash still fails.
func (s *search) shrinkFirstCrash(second *secondTrace, found report.Finding) (*secondTrace, report.Finding) {
	// A lower layer has one finding, whose ID may change with the first crash.
	isSame := func(other explain.Category) bool {
		return other.Finding != nil && other.Finding.Layer == found.Layer &&
			(!second.scenario.IsScriptRestart || other.Finding.ID == found.ID)
	}
	replaceCrash := func(crash persistence.Set) bool {
		other, categories := s.exploreRestart(crash, second.scenario)
		index := slices.IndexFunc(categories, isSame)
		if index >= 0 {
			second, found = other, *categories[index].Finding
		}
		return index >= 0
	}
	if !second.scenario.IsScriptRestart && slices.ContainsFunc(listIdleStops(s.graph), func(stop persistence.Set) bool {
		return s.table.Evaluate(s.passing, stop) && (slices.Equal(stop, second.firstCrash) || replaceCrash(stop))
	}) {
		return second, found
	}
	// Each attempt explores a second trace, so the first tries all servers at once.
	costLimit := s.explorationCost + shrinkingCost
	for server := int32(trace.None); int(server) < len(s.graph.Trace.Servers) && s.explorationCost < costLimit; server++ {
		crash := s.graph.EncodeCrash(second.firstCrash)
		lostCount := len(crash.Lost)
		crash.Lost = slices.DeleteFunc(
			crash.Lost,
			func(lost report.LostRange) bool {
				return server == trace.None || s.graph.Trace.Events[lost.Event].Process == server
			},
		)
		if set, err := s.graph.DecodeCrash(crash); len(crash.Lost) < lostCount && err == nil {
			replaceCrash(set)
		}
	}
	return second, found
}

// attributeToRecovery names the recovery's change to the file of the cause, if the scenario passes on disks
// that read the same but have no history. The calls of the scenario then only expose what that change has left.
func (s *search) attributeToRecovery(second *secondTrace, found *report.Finding) {
	first := found.Orderings[0].First
	index := slices.IndexFunc(second.recovery, func(call recorder.DiskCall) bool {
		return !call.Event.Op.IsSync() && call.Event.Path == first.DiskPath && s.graph.Trace.Servers[call.Event.Process].Name == first.Server
	})
	if index < 0 || first.Event <= second.startedEvent {
		return
	}
	other, _ := s.recordRestart(second.firstCrash, s.builder.Build(second.firstCrash).GetDisks(), second.scenario)
	if other == nil {
		return
	}
	other.recovered = s.builder.Build(second.firstCrash)
	if traceRecovery(other.recovered.GetDisks(), s.program.Recover); other.buildGraph() != nil {
		return
	}
	if category, err := other.findFailure(); err == nil && category.Finding == nil && category.Limit == nil {
		change := second.recovery[index]
		finding.AttributeToSite(found, task.Failure{Layer: task.Layer(found.Layer), Damage: found.Damage, Site: change.Site})
		found.Fix += fmt.Sprintf(" Its %s of %s leaves content that a later crash exposes.", change.Event.Op, change.Event.Path)
	}
}

// addSecondCrashFinding reports found, a finding of the second trace, as one of the first.
func (s *search) addSecondCrashFinding(second *secondTrace, found report.Finding) {
	if second.scenario.FollowsJobKill {
		s.addJobKillFinding(second, found)
		return
	}
	finding.BindToWorkload(s.graph.Trace, &found)
	if !s.admitFailure(second.firstCrash, second.scenario, found) {
		return
	}
	if second.scenario.IsScriptRestart {
		files, assumptions := s.compareWitnessFiles(second, found)
		damage, added := report.Summary{Findings: s.result.Damage}, assumption.NewRules(s.listRestartRules()...).ListMissing(assumptions)
		damage.Merge(report.Summary{Findings: report.Findings{{ID: found.ID, Files: files, Assumptions: added}}})
		s.result.Damage = damage.Findings
	}
	if s.hasFinding(found.ID) {
		return
	}
	if !second.scenario.IsScriptRestart || second.explorationCost <= shrinkingCost/2 {
		second, found = s.shrinkFirstCrash(second, found)
	}
	s.attributeToRecovery(second, &found)
	crash := s.graph.EncodeCrash(second.firstCrash)
	crash.Restart = &report.Restart{
		Scenario: second.scenario.Name, Ranks: second.scenario.ranks, Crash: found.Crash, TraceDigest: second.getDigest(),
		IsOnlyCrash: second.hasOneCrash(),
	}
	found.Title, found.Crash = s.getTitlePrefix(second, found)+found.Title, &crash
	for index := range found.Orderings {
		// Event indexes refer to the first trace.
		found.Orderings[index].First.Event, found.Orderings[index].Second.Event = trace.None, trace.None
	}
	crashedServers := slices.Concat(found.CrashedServers, finding.ListCrashedServers(s.graph.Trace, crash))
	found.CrashedServers = slices.Compact(slices.Sorted(slices.Values(crashedServers)))
	s.addFinding(found)
}
