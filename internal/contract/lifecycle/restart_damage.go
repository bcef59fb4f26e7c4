package lifecycle

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// restartFailedDamage is the task.Failure.Damage of an error in the restart function of a script.
const restartFailedDamage = "restart failed"

// selectRestartChanges returns those of files that the script's restart changes in the image of crash, and the directories
// that it creates or removes there and that fail the check in the image of reference, which may be nil.
func selectRestartChanges(
	builder *image.Builder, crash, reference persistence.Set, program task.Program, getCut func(persistence.Set) func(int32) bool, files []string,
) (changed, directories []string) {
	oracle := listApplicationPhases(program.Oracle)
	restartIndex := slices.IndexFunc(oracle, func(phase task.Phase) bool { return phase.Layer == task.Application })
	checkIndex := slices.IndexFunc(oracle, func(phase task.Phase) bool { return phase.HashFiles != nil })
	if len(files) == 0 && reference == nil || checkIndex <= restartIndex {
		return nil, nil
	}
	useFiles := func(state persistence.Set, phaseCount int, function func(task.Context, map[string]string)) {
		readFiles(builder.Build(state), task.Program{Recovery: program.Recovery, Oracle: oracle[:phaseCount]}, oracle[checkIndex], getCut(state), function)
	}
	var before, after map[string]string
	useFiles(crash, restartIndex, func(_ task.Context, digests map[string]string) { before = digests })
	useFiles(crash, checkIndex, func(damaged task.Context, digests map[string]string) {
		after = digests
		candidates := slices.DeleteFunc(listDifferingPaths(before, after), func(key string) bool { return !isDirectoryPath(key) })
		if len(candidates) == 0 || reference == nil {
			return
		}
		useFiles(reference, checkIndex, func(intact task.Context, expected map[string]string) {
			directories = selectRequiredDirectories(candidates, after, expected, func(paths []string) bool {
				return oracle[checkIndex].CheckMixedFiles(intact, damaged, paths)
			})
		})
	})
	return slices.DeleteFunc(slices.Clone(files), func(file string) bool { return before[file] == after[file] }), directories
}

// listDifferingPaths returns the sorted keys whose digests differ between first and second.
func listDifferingPaths(first, second map[string]string) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(first)), maps.Keys(second))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return first[key] == second[key] })
}

// selectRequiredDirectories is finding.SelectRequiredFiles for the directories candidates, each with all paths below it.
func selectRequiredDirectories(candidates []string, actual, expected map[string]string, fails func(paths []string) bool) []string {
	actualCandidates, expectedCandidates, differing := map[string]string{}, map[string]string{}, listDifferingPaths(actual, expected)
	for _, key := range candidates {
		actualCandidates[path.Clean(key)], expectedCandidates[path.Clean(key)] = actual[key], expected[key]
	}
	return finding.SelectRequiredFiles(actualCandidates, expectedCandidates, func(directories []string) bool {
		var paths []string
		for _, key := range differing {
			if slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(key, directory+"/") }) {
				paths = append(paths, path.Clean(key))
			}
		}
		return fails(paths)
	})
}

// damageSearch compares the failing crashes of one trace with passing ones, to find the files that the restart after them damages.
type damageSearch struct {
	graph   *persistence.Graph
	builder *image.Builder
	program task.Program
	// passing and failing are guards of table.
	table            *guard.Table
	passing, failing guard.Guard
	// hasExecuted is secondTrace.hasExecuted, or nil for the first crashes.
	hasExecuted func(int32) bool
	// owner receives the assumptions and the error.
	owner *search
}

// addRestartDamage adds the assumptions for the paths that the script's restart changes or damages after the failing first crashes.
// For the damage, it compares the witnesses of findings, and one crash for each change that restart makes after any of them,
// with the latest failing crash that follows it, in which the check can require further files.
func (s *search) addRestartDamage(findings []report.Finding) {
	acceptable := slices.DeleteFunc(slices.Clone(findings), func(found report.Finding) bool {
		return found.Layer != string(task.Application) || len(found.Assumptions) == 0 || slices.Contains(found.Assumptions, assumption.None)
	})
	if len(acceptable) == 0 || s.findScriptRestart() == nil || s.err != nil {
		return
	}
	compared := slices.DeleteFunc(slices.Clone(acceptable), func(found report.Finding) bool {
		return found.Crash == nil || found.Comparison == nil && found.Damage != restartFailedDamage
	})
	d := &damageSearch{graph: s.graph, builder: s.builder, program: s.program, table: s.table, passing: s.passing, failing: s.passing.Not(), owner: s}
	for _, found := range compared {
		witness, err := s.graph.DecodeCrash(*found.Crash)
		if s.err = cmp.Or(s.err, err); s.err != nil {
			return
		}
		if found.Comparison == nil {
			d.compareWithLaterCrash(witness, []report.Finding{found})
		} else {
			d.compareCrashFiles(witness, found.Comparison.References, []report.Finding{found})
		}
	}
	// A finding of a lower layer explains any failure of the check in its states.
	hasLowerFinding := slices.ContainsFunc(findings, func(found report.Finding) bool { return found.Layer != string(task.Application) })
	if hasLowerFinding && s.graph.Trace.Execution.HasContractVerdict() {
		return
	}
	changes := d.evaluateChanges(d.failing)
	if changes == nil {
		return
	}
	if s.addRestartChanges(changes, acceptable); !hasLowerFinding && len(compared) > 0 {
		d.compareChanges(changes, compared)
	}
}

// addSecondRestartDamage is addRestartDamage for the second crashes. For each change that the last restart makes in a failing
// pair, it reproduces the first crash of such a pair, and the latest one that fails with the same second crash.
func (s *search) addSecondRestartDamage(scenario *scenarioView, evaluation *secondcrash.Evaluation) {
	if s.features == nil || len(s.result.Damage) == 0 || slices.Contains(s.listRestartRules(), assumption.None) {
		return
	}
	var crashes []persistence.Set
	for _, pair := range evaluation.ListChangingPairs(listFailingGuards(evaluation)) {
		failing, err := s.table.Import(pair.FirstCrashes)
		if s.err = cmp.Or(s.err, err); s.err != nil {
			return
		}
		first := damageSearch{graph: s.graph, table: s.table, passing: failing[0].Not()}
		crashes = appendDistinctCrashes(crashes, pair.FirstCrash, first.findLaterFailingCrash(pair.FirstCrash))
	}
	for _, crash := range crashes {
		views := []*scenarioView{scenario}
		for index := 0; index < len(views) && s.err == nil; index++ {
			second, _ := s.recordRestart(crash, s.builder.Build(crash).GetDisks(), views[index])
			if second == nil || s.compareSecondCrashes(second) {
				break
			} else if index == 0 {
				views = append(views, second.listPlacements()...)
			}
		}
	}
}

// compareSecondCrashes adds the assumptions for the damage of the restart after the failing crashes of second, and reports
// whether there are any. It adds no finding.
func (s *search) compareSecondCrashes(second *secondTrace) (hasFailure bool) {
	if s.err = second.buildGraph(); s.err != nil {
		return false
	}
	categories, _, err := second.findFailures(s.runBudget)
	program, programErr := second.buildProgramOfAllRanks(s.findScriptRestart())
	if s.err = cmp.Or(err, programErr); s.err != nil {
		return false
	}
	var findings []report.Finding
	for _, category := range categories {
		if category.Finding != nil && category.Finding.Layer == string(task.Application) {
			found := *category.Finding
			if finding.BindToWorkload(s.graph.Trace, &found); !s.hasFinding(found.ID) {
				found.ID = s.result.Damage[0].ID
			}
			findings = append(findings, found)
		}
	}
	if len(findings) == 0 {
		return false
	}
	d := &damageSearch{
		graph: second.graph, builder: image.NewBuilder(second.graph), program: program, hasExecuted: second.hasExecuted, owner: s,
		table: second.table, passing: second.table.And(second.started, second.failing.Not()), failing: second.table.And(second.started, second.failing),
	}
	if changes := d.evaluateChanges(d.failing); changes != nil {
		d.compareChanges(changes, findings)
	}
	return true
}

// evaluateChanges returns the changes of restart after the crashes of condition, or nil after an error.
func (d *damageSearch) evaluateChanges(condition guard.Guard) *secondcrash.Evaluation {
	domain := explore.Domain{Condition: condition, HasExecuted: d.hasExecuted}
	changes, err := secondcrash.EvaluateChanges(d.graph.Trace, d.table, d.program, domain, d.owner.runBudget)
	if d.owner.err = cmp.Or(d.owner.err, err); d.owner.err != nil {
		return nil
	}
	return changes
}

// compareChanges compares an early and a late crash for each of changes, which are those after the failing crashes.
// It also compares a crash for each change that restart omits there, although it makes it after a passing crash.
func (d *damageSearch) compareChanges(changes *secondcrash.Evaluation, findings []report.Finding) {
	crashes := changes.ListChangingCrashes()
	for _, crash := range slices.Clone(crashes) {
		crashes = appendDistinctCrashes(crashes, d.findLaterFailingCrash(crash))
	}
	for _, crash := range crashes {
		d.compareWithLaterCrash(crash, findings)
	}
	if repairs := d.evaluateChanges(d.passing); repairs != nil {
		for _, skipped := range changes.ListSkippedChanges(d.graph.Trace, repairs) {
			d.compareWithLaterCrash(skipped.Crash, findings, skipped.Paths...)
		}
	}
}

func appendDistinctCrashes(crashes []persistence.Set, added ...persistence.Set) []persistence.Set {
	for _, crash := range added {
		if !slices.ContainsFunc(crashes, func(other persistence.Set) bool { return slices.Equal(other, crash) }) {
			crashes = append(crashes, crash)
		}
	}
	return crashes
}

// addRestartChanges adds an assumption for each path that restart changes after a failing first crash, to the one of findings
// whose assertion fails there. If that is unknown, it adds it to all.
func (s *search) addRestartChanges(changes *secondcrash.Evaluation, findings []report.Finding) {
	crashes := changes.ListPathCrashes(guard.True, finding.NewRulePatternFunction(s.graph.Trace))
	for _, pattern := range slices.Sorted(maps.Keys(crashes)) {
		affected := findings
		if crash := crashes[pattern]; crash != nil && len(findings) > 1 {
			result, err := replayWitness(s.graph, s.builder, protocol.ReplayRequest{Set: crash}, s.program, nil)
			s.err = cmp.Or(s.err, err)
			if found, _, isFound := matchFailure(result.Failures, findings); isFound {
				affected = []report.Finding{found}
			}
		}
		for _, found := range affected {
			s.result.Damage = append(s.result.Damage, report.Finding{ID: found.ID, Assumptions: finding.FormatRestartChanges(pattern)})
		}
	}
}

// matchFailure returns the first of failures that has the damage of one of findings, and that finding. It prefers one with the same line.
func matchFailure(failures []task.Failure, findings []report.Finding) (_ report.Finding, _ task.Failure, isFound bool) {
	for _, failure := range failures {
		equal := slices.DeleteFunc(slices.Clone(findings), func(found report.Finding) bool { return found.Damage != failure.Damage })
		if source, _, _ := strings.Cut(failure.Message, " "); len(equal) > 0 {
			return equal[max(0, slices.IndexFunc(equal, func(other report.Finding) bool { return strings.HasPrefix(other.Message, source) }))], failure, true
		}
	}
	return report.Finding{}, task.Failure{}, false
}

// compareWithLaterCrash calls compareCrashFiles with the result of findLaterPassingCrash, if there is one.
func (d *damageSearch) compareWithLaterCrash(crash persistence.Set, findings []report.Finding, unrepaired ...string) {
	if reference := d.findLaterPassingCrash(crash); reference != nil && d.owner.err == nil {
		d.compareCrashFiles(crash, []report.Crash{d.graph.EncodeCrash(reference)}, findings, unrepaired...)
	}
}

// extensionAttemptLimit bounds the sets of events, and those of persist nodes, that findLaterFailingCrash tries to add.
const extensionAttemptLimit = 128

// findLaterFailingCrash adds events to crash, and then persist nodes from the last one on, as long as it does not pass.
func (d *damageSearch) findLaterFailingCrash(crash persistence.Set) persistence.Set {
	var attemptCount int
	var addNodes func(nodes []persistence.Node)
	addNodes = func(nodes []persistence.Node) {
		if attemptCount++; attemptCount > extensionAttemptLimit {
			return
		}
		extended := slices.Clone(crash)
		for _, node := range nodes {
			extended.Add(node)
		}
		if d.graph.CloseDownward(extended); !d.table.Evaluate(d.passing, extended) {
			crash = extended
		} else if len(nodes) > 1 {
			addNodes(nodes[:len(nodes)/2])
			addNodes(nodes[len(nodes)/2:])
		}
	}
	for _, isPersist := range []bool{false, true} {
		var nodes []persistence.Node
		for node := range persistence.Node(d.graph.GetNodeCount()) {
			isExecuted := crash.Contains(d.graph.GetEventNode(d.graph.GetEvent(node)))
			if !crash.Contains(node) && d.graph.IsPersist(node) == isPersist && isExecuted == isPersist {
				nodes = append(nodes, node)
			}
		}
		if attemptCount = 0; isPersist {
			slices.Reverse(nodes)
		}
		addNodes(nodes)
	}
	return crash
}

// findLaterPassingCrash returns nil, or the first passing crash that loses nothing of crash and then has the next events.
func (d *damageSearch) findLaterPassingCrash(crash persistence.Set) persistence.Set {
	later := slices.Clone(crash)
	addEvent := func(event int32) {
		later.Add(d.graph.GetEventNode(event))
		for node, end := d.graph.GetPersistNodes(event); node < end; node++ {
			later.Add(node)
		}
	}
	var pending []int32
	for event := range int32(len(d.graph.Trace.Events)) {
		if crash.Contains(d.graph.GetEventNode(event)) {
			addEvent(event)
		} else {
			pending = append(pending, event)
		}
	}
	for d.graph.CloseDownward(later); !d.table.Evaluate(d.passing, later); pending = pending[1:] {
		if len(pending) == 0 {
			return nil
		}
		addEvent(pending[0])
	}
	return later
}

// compareCrashFiles adds the assumptions for the damage of restart after crash to the one of findings with the same assertion.
// The paths in unrepaired count as changed by restart.
func (d *damageSearch) compareCrashFiles(crash persistence.Set, references []report.Crash, findings []report.Finding, unrepaired ...string) {
	result, err := replayWitness(d.graph, d.builder, protocol.ReplayRequest{Set: crash, References: references}, d.program, d.hasExecuted)
	d.owner.err = cmp.Or(d.owner.err, err)
	// Any other failure names its file and does not stop the check.
	found, failure, isFound := matchFailure(result.Failures, findings)
	if !isFound {
		return
	}
	found.Comparison = cmp.Or(found.Comparison, &report.Comparison{}) // The check has read no file if restart has failed.
	readFiles := found.Comparison.ReadFiles
	if index := slices.Index(readFiles, failure.File); index > 0 {
		found.Comparison = &report.Comparison{ReadFiles: slices.Concat(readFiles[index:], readFiles[:index])}
	}
	var reference persistence.Set
	if len(references) > 0 {
		reference, err = d.graph.DecodeCrash(references[0])
		d.owner.err = cmp.Or(d.owner.err, err)
	}
	getCut := newCutFunction(d.graph, d.hasExecuted)
	changed, directories := selectRestartChanges(d.builder, crash, reference, d.program, getCut, result.DamagedFiles)
	changed = append(changed, slices.DeleteFunc(slices.Clone(unrepaired), func(file string) bool { return !slices.Contains(result.DamagedFiles, file) })...)
	assumptions := finding.AddRestartDamage(d.owner.graph.Trace, found, slices.Concat(result.DamagedFiles, directories), slices.Concat(changed, directories))
	if assumptions = slices.DeleteFunc(slices.Clone(assumptions), func(text string) bool { return slices.Contains(found.Assumptions, text) }); len(assumptions) > 0 {
		d.owner.result.Damage = append(d.owner.result.Damage, report.Finding{ID: found.ID, Assumptions: assumptions})
	}
}
