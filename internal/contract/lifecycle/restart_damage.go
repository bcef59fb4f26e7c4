package lifecycle

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// selectRestartChanges returns those of files that the script's restart changes in the image of crash.
func selectRestartChanges(builder *image.Builder, crash persistence.Set, program task.Program, hasExecuted func(int32) bool, files []string) []string {
	oracle := listApplicationPhases(program.Oracle)
	restartIndex := slices.IndexFunc(oracle, func(phase task.Phase) bool { return phase.Layer == task.Application })
	checkIndex := slices.IndexFunc(oracle, func(phase task.Phase) bool { return phase.HashFiles != nil })
	if len(files) == 0 || checkIndex <= restartIndex {
		return nil
	}
	hashFiles := func(phaseCount int) (result map[string]string) {
		earlier := task.Program{Recovery: program.Recovery, Oracle: oracle[:phaseCount]}
		readFiles(builder.Build(crash), earlier, oracle[checkIndex], hasExecuted, func(_ task.Context, digests map[string]string) { result = digests })
		return result
	}
	before, after := hashFiles(restartIndex), hashFiles(checkIndex)
	return slices.DeleteFunc(slices.Clone(files), func(file string) bool { return before[file] == after[file] })
}

// addRestartDamage adds the assumptions for the files that the script's restart damages in the witnesses of first crashes.
func (s *search) addRestartDamage(findings []report.Finding) {
	for _, found := range findings {
		if s.err != nil || found.Comparison == nil || found.Crash == nil || s.findScriptRestart() == nil {
			continue
		}
		var result protocol.ReplayResult
		witness, err := s.graph.DecodeCrash(*found.Crash)
		if err == nil {
			result, err = replayWitness(s.graph, s.builder, protocol.ReplayRequest{Set: witness, References: found.Comparison.References}, s.program, nil)
		}
		s.err = cmp.Or(s.err, err)
		changed := selectRestartChanges(s.builder, witness, s.program, newCutPredicate(s.graph, witness), result.DamagedFiles)
		if assumptions := finding.AddRestartDamage(s.graph.Trace, found, result.DamagedFiles, changed); len(assumptions) > len(found.Assumptions) {
			s.result.Damage = append(s.result.Damage, report.Finding{ID: found.ID, Assumptions: assumptions})
		}
	}
}
