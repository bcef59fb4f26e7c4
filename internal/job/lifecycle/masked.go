package lifecycle

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// maskedBudgetDivisor reduces the run budget past a failure, where a check may parse data that it has just rejected.
	maskedBudgetDivisor = 64
	// maximumMaskedRounds limits the explorations past failures. Each skips those that the earlier ones have found.
	maximumMaskedRounds = 4
)

// maskedSearch looks for failures of the application's check that occur only in states where it stops at an earlier one.
type maskedSearch struct {
	*search
	known []report.Finding
	// skippedSources are the sorted lines at which the witnesses of known stop, and program continues past them.
	skippedSources []string
	program        task.Program
	// failedFiles holds the path patterns of the files that the failures of these witnesses name.
	failedFiles map[string]bool
}

// buildContinuedProgram returns the program whose check continues past the failures at skippedSources.
func (r *Runner) buildContinuedProgram(skippedSources []string) (program task.Program, err error) {
	if r.program.BuildContinuedOracle == nil {
		return program, errors.New("the target cannot continue the check of this trace past a failure")
	}
	program = task.Program{Recovery: r.program.Recovery, Recover: r.program.Recover}
	program.Oracle, err = r.program.BuildContinuedOracle(skippedSources)
	return program, err
}

// searchMaskedFailures adds the findings that those of the first crashes hide.
func (s *search) searchMaskedFailures(known []report.Finding) {
	// A finding of a lower layer explains any failure of the check in its states.
	isLower := func(found report.Finding) bool { return found.Layer != string(task.Application) }
	if len(known) == 0 || slices.ContainsFunc(known, isLower) || s.program.BuildContinuedOracle == nil || s.err != nil {
		return
	}
	m := &maskedSearch{search: s, known: known, failedFiles: map[string]bool{}}
	m.program, s.err = s.buildContinuedProgram(nil)
	pending := slices.Clone(known)
	for round := 0; len(pending) > 0 && s.err == nil; round++ {
		pending = slices.DeleteFunc(pending, func(found report.Finding) bool { return !m.skipFailures(found) })
		if len(pending) == 0 || s.err != nil {
			return
		}
		var revealed []report.Finding
		isComplete := false
		if round < maximumMaskedRounds {
			revealed, isComplete = m.exploreContinuedCheck()
		}
		for index := 0; !isComplete && index < len(pending); index++ {
			m.addHidingFinding(pending[index])
		}
		pending = revealed
	}
}

func (m *maskedSearch) addHidingFinding(found report.Finding) {
	m.summary.AddCoverage(report.CoverageEntry{
		Kind: report.HidingFindings, Text: "findings past which the check was not evaluated, so that they can hide others",
		Items: []string{found.ID},
	})
}

// witnessRuns accumulates the runs of the oracle on one crash, each of which skips more failures.
type witnessRuns struct {
	crash  persistence.Set
	isRead map[localPath]bool
	// hasPassed holds the initial tasks of independent phases that have passed with all that they spawn. They would run as before.
	hasPassed map[initialTask]bool
}

// initialTask identifies an element of task.Phase.Keys in all continued programs. keyIndex is -1 for a spawned task.
type initialTask struct{ phaseIndex, keyIndex int }

// runProgram returns the failures of m.program on the image of runs.crash. The Source of a failure that stops nothing is empty.
func (m *maskedSearch) runProgram(runs witnessRuns) (failures []task.StopError) {
	program, disks := m.program, m.builder.Build(runs.crash).GetDisks()
	task.RunProgram(task.Program{Recovery: program.Recovery}, disks, nil)
	for server, local := range disks {
		disks[server] = &disk.Observed{Inner: local, Observe: func(call disk.Call) { runs.isRead[localPath{int32(server), call.Path}] = true }}
	}
	oracle, hasPassed, hasOtherError := slices.Clone(program.Oracle), map[initialTask]bool{}, false
	for index, phase := range oracle {
		keyNumbers := map[string]int{}
		for keyIndex, key := range phase.Keys {
			keyNumbers[key] = keyIndex + 1
		}
		oracle[index].Run = func(context task.Context, key string) error {
			current := initialTask{index, keyNumbers[key] - 1}
			if runs.hasPassed[current] {
				return nil
			}
			err := phase.Run(context, key)
			if phase.IsIndependent && current.keyIndex >= 0 {
				hasPassed[current] = err == nil
			} else if err != nil {
				hasOtherError = true
			}
			if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
				stop, _ := errors.AsType[task.StopError](err)
				failures = append(failures, task.StopError{Failure: failure, Source: stop.Source})
			}
			return err
		}
	}
	task.RunProgram(task.Program{Oracle: oracle}, disks, newCutPredicate(m.graph, runs.crash))
	if !hasOtherError {
		maps.Copy(runs.hasPassed, hasPassed)
	}
	return failures
}

// skipFailures makes m.program continue past the failures of the witness of found, and reports whether it then reads other files.
func (m *maskedSearch) skipFailures(found report.Finding) (readsMore bool) {
	witness, err := m.graph.DecodeCrash(*found.Crash)
	if m.err = cmp.Or(m.err, err); m.err != nil {
		return false
	}
	runs := witnessRuns{witness, map[localPath]bool{}, map[initialTask]bool{}}
	failures := m.runProgram(runs)
	initialReadCount := len(runs.isRead)
	for {
		skippedCount, isStopped := len(m.skippedSources), false
		for _, failure := range failures {
			m.failedFiles[finding.GetPathPattern(failure.File)] = true
			isStopped = isStopped || failure.Source != ""
			if index, isSkipped := slices.BinarySearch(m.skippedSources, failure.Source); failure.Source != "" && !isSkipped {
				m.skippedSources = slices.Insert(m.skippedSources, index, failure.Source)
			}
		}
		if len(m.skippedSources) == skippedCount {
			if isStopped { // An error has no result to continue with.
				m.addHidingFinding(found)
			}
			return len(runs.isRead) > initialReadCount
		}
		if m.program, m.err = m.buildContinuedProgram(m.skippedSources); m.err != nil {
			return false
		}
		failures = m.runProgram(runs)
		// A failure of another file may have another cause, so the exploration must see it.
		failures = slices.DeleteFunc(failures, func(failure task.StopError) bool { return !m.failedFiles[finding.GetPathPattern(failure.File)] })
	}
}

// exploreContinuedCheck adds and returns the findings of m.program that share no file and no faulty call with a known one.
// The others are taken to be further consequences of the skipped failures.
func (m *maskedSearch) exploreContinuedCheck() (revealed []report.Finding, isComplete bool) {
	options := explore.Options{RunBudget: max(1, cmp.Or(m.runBudget, explore.DefaultRunBudget)/maskedBudgetDivisor), SkipsLossSearch: true}
	classes, err := explore.FindClasses(m.table, m.program, options)
	if m.err, m.result.RunCount = err, m.result.RunCount+classes.RunCount; err != nil {
		return nil, false
	}
	isComplete = !slices.ContainsFunc(classes.Leaves, func(leaf explore.Leaf) bool { return leaf.Limit != nil })
	classes.Leaves = slices.DeleteFunc(classes.Leaves, func(leaf explore.Leaf) bool {
		return leaf.Limit != nil || leaf.Failure.Layer == task.Application && m.failedFiles[finding.GetPathPattern(leaf.Failure.File)]
	})
	for _, category := range explain.Explain(m.table, classes).Categories {
		found := category.Finding
		if found == nil || found.Layer != string(task.Application) || slices.ContainsFunc(m.known, func(known report.Finding) bool {
			return known.ID == found.ID || slices.ContainsFunc(known.Orderings, func(ordering report.Ordering) bool {
				return ordering.First.Source == found.Orderings[0].First.Source
			})
		}) {
			continue
		}
		found.Crash.Restart = &report.Restart{SkippedSources: slices.Clone(m.skippedSources)}
		m.known, revealed = append(slices.Clip(m.known), *found), append(revealed, *found)
		m.result.Findings = append(m.result.Findings, *found)
	}
	return revealed, isComplete
}
