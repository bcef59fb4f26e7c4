package lifecycle

import (
	"cmp"
	"errors"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// maskedBudgetDivisor reduces the run budget past a failure, where a check may parse data that it has just rejected.
	maskedBudgetDivisor = 64
	// maximumMaskedRounds limits the explorations past failures. Each skips those that the earlier ones have found.
	maximumMaskedRounds = 8
	// With the default run budget, a round may take maskedWork, and maskedWorkPerNode for each node of the graph.
	maskedWork, maskedWorkPerNode = 2 * explore.DefaultWorkBudget, 20_000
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
	program = task.Program{Recovery: r.program.Recovery}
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
		earlierSources := slices.Clone(m.skippedSources)
		pending = slices.DeleteFunc(pending, func(found report.Finding) bool { return !m.skipFailures(found, earlierSources) })
		if len(pending) == 0 || s.err != nil {
			return
		}
		if m.program, s.err = s.buildContinuedProgram(m.skippedSources); s.err != nil {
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

// runProgram returns the failures of m.program on the image of crash. The Source of a failure that stops nothing is empty.
func (m *maskedSearch) runProgram(crash persistence.Set) (failures []task.StopError) {
	disks, oracle := m.builder.Build(crash).GetDisks(), slices.Clone(m.program.Oracle)
	task.RunProgram(task.Program{Recovery: m.program.Recovery}, disks, nil)
	for index, phase := range oracle {
		oracle[index].Run = func(context task.Context, key string) error {
			err := phase.Run(context, key)
			if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
				stop, _ := errors.AsType[task.StopError](err)
				failures = append(failures, task.StopError{Failure: failure, Source: stop.Source})
			}
			return err
		}
	}
	task.RunProgram(task.Program{Oracle: oracle}, disks, newCutPredicate(m.graph, crash))
	return failures
}

// skipFailures adds the lines at which m.program stops on the witness of found to m.skippedSources, and reports whether one
// of them is not among earlierSources, which m.program skips already.
func (m *maskedSearch) skipFailures(found report.Finding, earlierSources []string) (continues bool) {
	witness, err := m.graph.DecodeCrash(*found.Crash)
	if m.err = cmp.Or(m.err, err); m.err != nil {
		return false
	}
	for _, failure := range m.runProgram(witness) {
		m.failedFiles[finding.GetPathPattern(failure.File)] = true
		switch index, isSkipped := slices.BinarySearch(m.skippedSources, failure.Source); {
		case failure.Source == "":
		case slices.Contains(earlierSources, failure.Source): // An error has no result to continue with.
			m.addHidingFinding(found)
		case isSkipped:
			continues = true
		default:
			m.skippedSources, continues = slices.Insert(m.skippedSources, index, failure.Source), true
		}
	}
	return continues
}

// exploreContinuedCheck returns the findings of m.program, and adds those that share no faulty call with a known one.
// The others are further consequences of a known finding, and get its ID.
func (m *maskedSearch) exploreContinuedCheck() (revealed []report.Finding, isComplete bool) {
	options := explore.Options{RunBudget: max(m.runBudget, explore.DefaultRunBudget) / maskedBudgetDivisor, SkipsLossSearch: true}
	options.EndsPhaseAtLimit = true // Otherwise a loop over a rejected count reaches the step limit in every task.
	budgetFactor := min(max(m.runBudget/explore.DefaultRunBudget, 1), 1<<20)
	options.WorkLimit = budgetFactor * (maskedWork + maskedWorkPerNode*explore.Work(m.graph.GetNodeCount()))
	classes, err := explore.FindClasses(m.table, m.program, options)
	if errors.Is(err, explore.ErrWorkLimit) {
		classes.Leaves = append(classes.Leaves, explore.Leaf{Limit: &task.LimitError{Reason: err.Error()}})
		err = nil
	}
	if m.err, m.result.RunCount = err, m.result.RunCount+classes.RunCount; err != nil {
		return nil, false
	}
	leaves := classes.Leaves
	// The failures of other files are explained apart, because their witnesses could shrink to those of a known finding.
	for _, isFailedFile := range []bool{false, true} {
		classes.Leaves = slices.DeleteFunc(slices.Clone(leaves), func(leaf explore.Leaf) bool {
			return leaf.Limit != nil ||
				leaf.Failure.Layer == task.Application && m.failedFiles[finding.GetPathPattern(leaf.Failure.File)] != isFailedFile
		})
		for _, found := range explain.FindCauses(m.table, classes) {
			if found.Layer != string(task.Application) {
				continue
			}
			if index := slices.IndexFunc(m.known, func(known report.Finding) bool { return m.isConsequence(found, known) }); index >= 0 {
				found.ID = m.known[index].ID
				m.result.Damage = append(m.result.Damage, report.Finding{ID: found.ID, Assumptions: found.Assumptions})
			} else {
				found.Crash.Restart = &report.Restart{SkippedSources: slices.Clone(m.skippedSources)}
				m.known, m.result.Findings = append(slices.Clip(m.known), found), append(m.result.Findings, found)
			}
			revealed = append(revealed, found)
		}
	}
	return revealed, !slices.ContainsFunc(leaves, func(leaf explore.Leaf) bool { return leaf.Limit != nil })
}

// isConsequence reports whether found has the call at fault of known. One line of a shared function can write unrelated files.
func (m *maskedSearch) isConsequence(found, known report.Finding) bool {
	first := found.Orderings[0].First
	return known.ID == found.ID || slices.ContainsFunc(known.Orderings, func(ordering report.Ordering) bool {
		return finding.AreCopies(m.graph.Trace, ordering.First, first)
	})
}
