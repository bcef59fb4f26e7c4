package lifecycle

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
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

// compareWitnessFiles returns the files and assumptions of found, a finding of second, with those that only its image shows.
// The job compares the images of one witness per finding, which has the damage of one rank.
func (s *search) compareWitnessFiles(second *secondTrace, found report.Finding) (files, assumptions []string) {
	isKnown := func(known report.Finding) bool {
		return known.ID == found.ID && !slices.ContainsFunc(found.Files, func(file string) bool { return !slices.Contains(known.Files, file) })
	}
	if s.features == nil || found.Comparison == nil || slices.ContainsFunc(s.result.Damage, isKnown) {
		return found.Files, found.Assumptions
	}
	witness, decodeErr := second.graph.DecodeCrash(*found.Crash)
	program, err := second.buildProgramOfAllRanks(s.findScriptRestart())
	if s.err = cmp.Or(s.err, decodeErr, err); s.err != nil {
		return found.Files, found.Assumptions
	}
	builder, request := image.NewBuilder(second.graph), protocol.ReplayRequest{Set: witness, References: found.Comparison.References}
	result, err := replayWitness(second.graph, builder, request, program, second.hasExecuted)
	s.err = err
	getCut := func(persistence.Set) func(int32) bool { return second.hasExecuted }
	changed, _ := selectRestartChanges(builder, witness, nil, program, getCut, result.DamagedFiles)
	return finding.AddDamagedFiles(second.graph.Trace, found, result.DamagedFiles),
		finding.AddRestartDamage(s.graph.Trace, found, result.DamagedFiles, changed)
}
