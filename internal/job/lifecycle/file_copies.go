package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/result/report"
)

// addFileCopies reproduces the pairs that the rules of the findings leave, while restart changes a file that a finding
// lacks and that differs only in numbers from one of its files. The same mistake in another rank may need another first crash.
func (s *search) addFileCopies(scenario *scenarioView, evaluation *secondcrash.Evaluation) {
	if t := s.graph.Trace; s.features == nil || scenario.ranks != nil || len(t.Processes) <= len(t.Servers)+1 {
		return
	}
	copies := map[string][]string{}
	for _, path := range slices.Compact(slices.Sorted(slices.Values(evaluation.ListChangedPaths()))) {
		copies[numbered.GetShape(path)] = append(copies[numbered.GetShape(path)], path)
	}
	lacksCopy := func(found report.Finding) bool {
		return slices.ContainsFunc(found.Files, func(file string) bool {
			return slices.ContainsFunc(copies[numbered.GetShape(file)], func(path string) bool { return !slices.Contains(found.Files, path) })
		})
	}
	for ruleCount, costLimit := 0, s.explorationCost+damagedFilesCost; slices.ContainsFunc(s.result.Damage, lacksCopy); {
		rules, stepCount := s.listRestartRules(), evaluation.Table.GetSolverStepCount()
		if len(rules) == ruleCount || s.explorationCost > costLimit {
			return
		}
		ruleCount = len(rules)
		if crash, answer := evaluation.FindFirstCrash(evaluation.TestRemainder(rules)); answer == guard.Satisfiable {
			s.restartAfter(crash, scenario)
		}
		s.explorationCost += (evaluation.Table.GetSolverStepCount() - stepCount) / solverStepsPerCost
	}
}
