package lifecycle

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// This file judges the second crashes of a script's restart. Package secondcrash evaluates all pairs of crashes.
// Real servers only reproduce its failures, and audit a few of its passes.

const (
	// auditedCrashLimit is the number of first crashes per group of ranks after which the audit restarts real servers.
	auditedCrashLimit = 2
	// unexploredBudgetDivisor reduces the run budget of a job that cannot pass, and whose pairs would reach the same limit.
	unexploredBudgetDivisor = 64
	// failingGroupBudgetDivisor reduces it for each group of ranks of a further execution whose first crashes fail. Its pairs
	// can only add a finding to a job that has one, and the groups together would otherwise take many times the job's budget for that.
	failingGroupBudgetDivisor = 4
	// damagedFilesCost is the Runner.explorationCost after which addDamagedFiles makes no further attempt.
	damagedFilesCost = 2_000_000
	// secondCrashPrefix precedes the task.LimitError.Reason of a limit that follows the first crash.
	secondCrashPrefix = "after a second crash, "
	// unreproducedReason is that of a failure that no real execution has shown.
	unreproducedReason = "the contract permits a failure that the servers did not reproduce"
)

func (r *Runner) findScriptRestart() *task.Scenario {
	if index := slices.IndexFunc(r.program.Scenarios, isScriptRestart); index >= 0 {
		return &r.program.Scenarios[index]
	}
	return nil
}

func isScriptRestart(scenario task.Scenario) bool { return scenario.IsScriptRestart }

// SearchSecondCrashes returns the findings of the second crashes of the script's restart, after the first crashes that pass,
// and their work. It considers only ranks, unless that is nil.
// One finding can break several assertions. So an element without a crash, with the layer, damage and message, follows for each.
func (r *Runner) SearchSecondCrashes(ranks []int, runBudget int64) ([]report.Finding, explore.Work, error) {
	s := r.newSearch(runBudget)
	program := task.Program{Recovery: r.program.Recovery, Oracle: listApplicationPhases(r.program.Oracle)}
	explored, err := explore.FindClasses(s.table, program, explore.Options{RunBudget: runBudget, SkipsLossSearch: true})
	for _, leaf := range explored.Leaves {
		if leaf.Failure != nil && s.table.NewSolver().Solve(leaf.Guard, pointSolverBudget, nil) != guard.Unsatisfiable {
			s.passing = s.table.And(s.passing, leaf.Guard.Not())
		}
	}
	if scenario := s.findScriptRestart(); err == nil && scenario != nil {
		groups := [][]int{ranks}
		if ranks == nil {
			groups = s.listRankGroups()
		}
		s.searchRankGroups(scenario, groups)
	}
	summary := report.Summary{}
	summary.Merge(report.Summary{Findings: slices.Concat(s.result.Findings, s.result.Damage)})
	findings := summary.Findings
	for _, failure := range s.secondFailures {
		if len(s.result.Findings) > 0 {
			findings = append(findings, failure)
		}
	}
	return findings, explored.Work + s.pairWork + workPerCost*s.explorationCost, cmp.Or(err, s.err)
}

// listBrokenAssertions returns a failure for each line of the script at which some crash fails in leaves.
func listBrokenAssertions(table *guard.Table, leaves []explore.Leaf) (failures []task.Failure) {
	isListed := map[string]bool{}
	for _, leaf := range leaves {
		if leaf.Failure == nil || leaf.Failure.Layer != task.Application {
			continue
		}
		source := secondcrash.GetSource(leaf.Failure)
		if !isListed[source] && table.NewSolver().Solve(leaf.Guard, classSolverBudget, nil) == guard.Satisfiable {
			isListed[source], failures = true, append(failures, *leaf.Failure)
		}
	}
	return failures
}

// searchScriptRestart judges each group of ranks, or leaves that to parts.
func (s *search) searchScriptRestart(request protocol.LifecycleRequest) {
	scenario, execution := s.findScriptRestart(), s.graph.Trace.Execution
	isCovered := request.IsRecordingBuild && execution.HasCoveredPairs()
	if scenario == nil || s.err != nil || isCovered && s.isFurtherExecution() {
		return
	}
	s.result.OmitsUnexploredCrashes = s.hasUnexploredCrash
	switch groups := s.listRankGroups(); {
	case isCovered:
		s.auditRestart(s.selectRanks(scenario, groups[0]))
		s.addCoverage("second crashes of restart, on the contract graph", 0, "")
	case s.maySplit && len(groups) > 1:
		s.WithdrawGuarantees()
		part := protocol.LifecyclePart{Rejected: request.Rejected, LayerLimit: s.layerLimit, Guarantees: s.graph.Trace.System.Guarantees}
		for _, part.RankGroup = range groups {
			s.result.Parts = append(s.result.Parts, part)
		}
	default:
		s.searchRankGroups(scenario, groups)
	}
}

func (s *search) listRankGroups() [][]int {
	if s.result.Progress.HasDependentRanks {
		return [][]int{nil}
	}
	groups, work := secondcrash.ListIndependentGroups(s.graph.Trace, s.table, func() task.Program { return s.program }, s.passing, s.runBudget)
	s.pairWork += work
	return groups
}

// searchRankGroups judges groups, or all ranks together if one depends on another.
func (s *search) searchRankGroups(scenario *task.Scenario, groups [][]int) {
	for _, ranks := range groups {
		if s.searchRankGroup(scenario, ranks); s.err != nil {
			return
		} else if s.result.HasDependentRanks {
			s.result.HasDependentRanks = false
			s.searchRankGroup(scenario, nil)
			return
		}
	}
}

// largeExecutionSize is the number of events and written pages from which auditRestart tries no further first crashes.
const largeExecutionSize = 10_000

// isLargeExecution does not depend on the job's division, because the audited crashes add assumptions to its findings.
func isLargeExecution(t *trace.Trace) bool {
	size := len(t.Events)
	for index := range t.Events {
		size += len(t.Events[index].Data) / trace.PageSize
	}
	return size >= largeExecutionSize
}

// auditRestart explores the second crashes on real servers after a few first ones. Of a small
// execution, it selects those after which restart makes new calls.
func (s *search) auditRestart(scenario *scenarioView) {
	eighths, isMade, auditedCount := []int{8, 4, 6, 2, 7, 5, 3, 1}, map[trace.Site]bool{}, 0
	isLarge := isLargeExecution(s.graph.Trace)
	if isLarge {
		eighths = eighths[:auditedCrashLimit]
	}
	for _, eighth := range eighths {
		crash := buildFinalCrashes(s.graph)[0]
		if eighth < 8 {
			crash = s.graph.NewSet()
			for event := range int32(len(s.graph.Trace.Events) * eighth / 8) {
				crash.Add(s.graph.GetEventNode(event))
			}
			s.graph.CloseDownward(crash)
		}
		if auditedCount < auditedCrashLimit && s.table.Evaluate(s.passing, crash) && (isLarge || s.addChangingSites(isMade, crash, scenario)) {
			s.restartAfter(crash, scenario)
			auditedCount++
		}
	}
}

// addChangingSites adds the sites of the calls that change a disk in the restart after crash, and reports whether one is
// new or the restart fails.
func (s *search) addChangingSites(isMade map[trace.Site]bool, crash persistence.Set, scenario *scenarioView) bool {
	second, _ := s.recordRestart(crash, s.builder.Build(crash).GetDisks(), scenario)
	if second == nil {
		return true
	}
	t, count := second.recorded, len(isMade)
	for _, event := range t.Events {
		if event.Call != trace.None && event.Op.IsDiskCall() && !event.Op.IsSync() && t.Calls[event.Call].Site != trace.None {
			isMade[t.Sites[t.Calls[event.Call].Site]] = true
		}
	}
	return len(isMade) > count
}

func (s *search) searchPart(part *protocol.LifecyclePart) {
	if len(part.MaskingFindings) > 0 {
		s.searchMaskedFailures(part.MaskingFindings)
	} else if scenario := s.findScriptRestart(); scenario != nil {
		s.layerLimit, s.graph.Trace.System.Guarantees, s.WithdrawGuarantees = part.LayerLimit, part.Guarantees, func() {}
		s.searchRankGroup(scenario, append([]int(nil), part.RankGroup...))
	} else {
		s.err = fmt.Errorf("the request names the restart of the ranks %v, but the trace's script has no restart", part.RankGroup)
	}
}

// searchRankGroup judges the pairs of crashes of ranks, or of all ranks if that is nil.
func (s *search) searchRankGroup(scenario *task.Scenario, ranks []int) {
	s.WithdrawGuarantees()
	var evaluation *secondcrash.Evaluation
	options, passing := explore.Options{RunBudget: s.runBudget, Ranks: ranks}, s.table.Export([]guard.Guard{s.passing})
	if s.hasUnexploredCrash {
		options.RunBudget = max(1, cmp.Or(s.runBudget, explore.DefaultRunBudget)/unexploredBudgetDivisor)
	} else if s.isFurtherExecution() && ranks != nil && s.layerLimit < task.LayerCount {
		options.RunBudget = max(1, cmp.Or(s.runBudget, explore.DefaultRunBudget)/failingGroupBudgetDivisor)
	}
	if evaluation, s.err = secondcrash.EvaluateExecution(s.graph, s.program, passing, options); s.err != nil {
		return
	}
	defer func() { s.pairWork += evaluation.MeasureWork() }()
	s.result.RunCount, s.hasPreimages = s.result.RunCount+evaluation.RunCount, true
	if s.result.HasDependentRanks = evaluation.HasDependentRanks; evaluation.HasDependentRanks {
		return
	}
	s.summary.AddCoverage(explore.ConvertCoverage(evaluation.Coverage)...)
	candidates, limits := evaluation.ListCandidates()
	defer s.searchJobKills(ranks, len(limits) > 0)
	for _, limit := range limits {
		if s.hasUnexploredCrash {
			limit = task.LimitError{Reason: "the first crashes are not all explored", Source: scenario.Name}
		}
		s.addLimit(task.LimitError{Reason: secondCrashPrefix + limit.Reason, Source: limit.Source}, s.passing)
	}
	if len(limits) == 0 {
		s.addCoverage("all second crashes of restart, after every first crash that passes", 0, "")
	}
	view := s.selectRanks(scenario, ranks)
	if s.confirmCandidates(view, evaluation, candidates); len(candidates) > 0 {
		s.addDamagedFiles(view, evaluation)
		s.addFileCopies(view, evaluation)
		s.completeAssumptions(evaluation)
		s.addSecondRestartDamage(view, evaluation)
		return
	}
	// After a limit, a sample gives no pass, but may show a failure.
	if len(limits) > 0 || !s.isFurtherExecution() && (ranks == nil || ranks[0] == 0) {
		s.auditRestart(view)
	}
}

// confirmCandidates reproduces candidates on real servers. An assertion that none of them breaks there may need
// another execution. It leaves a limit unless the job decides that on the contract graph.
func (s *search) confirmCandidates(scenario *scenarioView, evaluation *secondcrash.Evaluation, candidates []secondcrash.Candidate) {
	isConfirmed, hasFailure := map[string]bool{}, map[string]bool{}
	// The solver's first crashes are early. A witness after the last one shows the damage to all files.
	if last := buildFinalCrashes(s.graph)[0]; len(candidates) > 0 && s.table.Evaluate(s.passing, last) {
		s.restartAfter(last, scenario)
	}
	for _, candidate := range candidates {
		key := fmt.Sprint(candidate.FirstCrash)
		if _, isSearched := hasFailure[key]; !isSearched {
			hasFailure[key] = s.searchPlacements(candidate.FirstCrash, scenario)
		}
		if hasFailure[key] {
			isConfirmed[secondcrash.GetSource(&candidate.Failure)] = true
		}
	}
	for _, candidate := range candidates {
		if source := secondcrash.GetSource(&candidate.Failure); !isConfirmed[source] && s.err == nil {
			isConfirmed[source] = s.searchOtherFirstCrashes(candidate, scenario)
		}
	}
	isSearched := map[string]bool{}
	for _, candidate := range candidates {
		if source := secondcrash.GetSource(&candidate.Failure); !isConfirmed[source] && !isSearched[source] && s.err == nil {
			isSearched[source], isConfirmed[source] = true, s.searchFirstCrashClasses(evaluation, source, scenario)
		}
	}
	if s.graph.Trace.Execution.HasContractVerdict() {
		return
	}
	for _, candidate := range candidates {
		if source := secondcrash.GetSource(&candidate.Failure); !isConfirmed[source] && s.err == nil {
			var classes []guard.Guard
			classes, s.err = s.table.Import(candidate.FirstCrashes)
			s.addLimit(task.LimitError{Reason: secondCrashPrefix + unreproducedReason, Source: source}, s.table.Or(classes...))
		}
	}
}

// addDamagedFiles reproduces a pair for each file that a failure names, and no finding does yet. It affects no verdict,
// so SearchSecondCrashes, which has no features, omits it.
func (s *search) addDamagedFiles(scenario *scenarioView, evaluation *secondcrash.Evaluation) {
	isTried, costLimit := map[string]bool{"": true}, s.explorationCost+damagedFilesCost
	if len(s.result.Damage) == 0 || s.features == nil {
		return
	}
	for _, leaf := range evaluation.Leaves {
		hasFile := func(found report.Finding) bool { return slices.Contains(found.Files, leaf.Failure.File) }
		if leaf.Failure == nil || isTried[leaf.Failure.File] || slices.ContainsFunc(s.result.Damage, hasFile) {
			continue
		}
		if isTried[leaf.Failure.File] = true; s.explorationCost > costLimit {
			return
		}
		stepCount := evaluation.Table.GetSolverStepCount()
		if crash, answer := evaluation.FindFirstCrash(leaf.Guard); answer == guard.Satisfiable {
			s.restartAfter(crash, scenario)
		}
		s.explorationCost += (evaluation.Table.GetSolverStepCount() - stepCount) / solverStepsPerCost
	}
}

// listRestartRules returns the assumptions of the second crashes that have failed on real servers.
func (s *search) listRestartRules() (texts []string) {
	for _, found := range s.result.Damage {
		texts = append(texts, found.Assumptions...)
	}
	return texts
}

// completeAssumptions adds the rules for the paths that the second restart changes in the failing pairs, and those for
// the pairs that were not reproduced, unless the contract graph gives them.
func (s *search) completeAssumptions(evaluation *secondcrash.Evaluation) {
	if len(s.result.Damage) == 0 || s.features == nil {
		return
	}
	first, failing := &s.result.Damage[0], listFailingGuards(evaluation)
	if !s.graph.Trace.Execution.HasContractVerdict() {
		first.Assumptions = append(evaluation.CompleteRules(failing, guard.True, s.listRestartRules()), first.Assumptions...)
	}
	if len(first.Assumptions) > 0 && !slices.Contains(first.Assumptions, assumption.None) {
		crashes := evaluation.ListPathCrashes(evaluation.Table.Or(failing...), finding.NewRulePatternFunction(s.graph.Trace))
		first.Assumptions = slices.Concat(first.Assumptions, finding.FormatRestartChanges(slices.Collect(maps.Keys(crashes))...))
	}
}

func listFailingGuards(evaluation *secondcrash.Evaluation) (failing []guard.Guard) {
	for _, leaf := range evaluation.Leaves {
		if leaf.Failure != nil {
			failing = append(failing, leaf.Guard)
		}
	}
	return failing
}

// searchPlacements restarts after crash in each placement of what the restart creates, and reports whether a second crash fails.
func (s *search) searchPlacements(crash persistence.Set, scenario *scenarioView) bool {
	second, hasFailure := s.restartAfter(crash, scenario)
	if second == nil {
		return hasFailure
	}
	for _, placed := range second.listPlacements() {
		_, failsThere := s.restartAfter(crash, placed)
		hasFailure = hasFailure || failsThere
	}
	return hasFailure
}
