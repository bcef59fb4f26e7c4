package lifecycle

import (
	"cmp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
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

// addRestartDamage adds the assumptions for the files that the script's restart damages after the failing first crashes.
// It compares the witnesses of findings, and one crash for each change that restart makes after any of them.
func (s *search) addRestartDamage(findings []report.Finding) {
	compared := slices.DeleteFunc(slices.Clone(findings), func(found report.Finding) bool { return found.Comparison == nil || found.Crash == nil })
	if len(compared) == 0 || s.findScriptRestart() == nil || s.err != nil {
		return
	}
	for _, found := range compared {
		witness, err := s.graph.DecodeCrash(*found.Crash)
		if s.err = cmp.Or(s.err, err); s.err != nil {
			return
		}
		s.compareCrashFiles(witness, found.Comparison.References, []report.Finding{found})
	}
	if slices.ContainsFunc(findings, func(found report.Finding) bool { return found.Layer != string(task.Application) }) {
		return // A finding of a lower layer explains any failure of the check in its states.
	}
	crashes, err := secondcrash.ListChangingCrashes(s.graph, s.program, s.table.Export([]guard.Guard{s.passing.Not()}))
	s.err = cmp.Or(s.err, err)
	for _, crash := range crashes {
		if reference := s.findLaterPassingCrash(crash); reference != nil && s.err == nil {
			s.compareCrashFiles(crash, []report.Crash{s.graph.EncodeCrash(reference)}, compared)
		}
	}
}

// findLaterPassingCrash returns nil, or the first passing crash that loses nothing of crash and then has the next events.
func (s *search) findLaterPassingCrash(crash persistence.Set) persistence.Set {
	later := slices.Clone(crash)
	addEvent := func(event int32) {
		later.Add(s.graph.GetEventNode(event))
		for node, end := s.graph.GetPersistNodes(event); node < end; node++ {
			later.Add(node)
		}
	}
	var pending []int32
	for event := range int32(len(s.graph.Trace.Events)) {
		if crash.Contains(s.graph.GetEventNode(event)) {
			addEvent(event)
		} else {
			pending = append(pending, event)
		}
	}
	for s.graph.CloseDownward(later); !s.table.Evaluate(s.passing, later); pending = pending[1:] {
		if len(pending) == 0 {
			return nil
		}
		addEvent(pending[0])
	}
	return later
}

// compareCrashFiles adds the assumptions for the damage of restart after crash to the one of findings with the same assertion.
func (s *search) compareCrashFiles(crash persistence.Set, references []report.Crash, findings []report.Finding) {
	result, err := replayWitness(s.graph, s.builder, protocol.ReplayRequest{Set: crash, References: references}, s.program, nil)
	s.err = cmp.Or(s.err, err)
	// Any other failure names its file and does not stop the check.
	index := slices.IndexFunc(result.Failures, func(failure task.Failure) bool { return failure.Damage == findings[0].Damage })
	if index < 0 {
		return
	}
	failure := result.Failures[index]
	source, _, _ := strings.Cut(failure.Message, " ")
	found := findings[max(0, slices.IndexFunc(findings, func(other report.Finding) bool { return strings.HasPrefix(other.Message, source) }))]
	readFiles := found.Comparison.ReadFiles
	if index := slices.Index(readFiles, failure.File); index > 0 {
		found.Comparison = &report.Comparison{ReadFiles: slices.Concat(readFiles[index:], readFiles[:index])}
	}
	changed := selectRestartChanges(s.builder, crash, s.program, newCutPredicate(s.graph, crash), result.DamagedFiles)
	if assumptions := finding.AddRestartDamage(s.graph.Trace, found, result.DamagedFiles, changed); len(assumptions) > len(found.Assumptions) {
		s.result.Damage = append(s.result.Damage, report.Finding{ID: found.ID, Assumptions: assumptions})
	}
}
