// Package repair searches for the syncs and barriers that remove a finding from a workload script.
//
// The search is counterexample-guided. DiagnoseFinding turns each ordering of a finding into alternative
// insertions. The caller records and evaluates the script with a set of them, which is a Trial. The findings
// that remain add insertions until the finding is gone, and then each insertion that is not needed is deleted.
// The package does no I/O: FindAdvice is a function of the trials so far, and names the next ones.
package repair

import (
	"fmt"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	// maximumGrowthCount limits the trials that add changes for one finding.
	maximumGrowthCount = 12
	// maximumTrialCount limits the trials of a whole job. Past it, a working set is not minimized further.
	maximumTrialCount = 64
)

// The advice for a finding whose search ends without a working set.
const (
	unsuccessfulNote = "No tested sync helped. "
	exhaustedAdvice  = unsuccessfulNote + "Make the restart recover from the crash of " +
		"the witness, or write the new content under temporary names, sync it, and publish it with one rename or with a commit marker."
	exhaustedRaceAdvice = "No tested barrier helped. The failure needs no crash. Order the racing calls, or handle the error."
	revealedFindingNote = "With this change the finding was gone, but another one appeared: %s."
	inconclusiveNote    = "With this change no state failed for this cause, but some states were unexplorable."
)

const missingMarksNote = "The check asks for labels, but the script marks none, which is an error once no state fails: " +
	"add the io.mark calls, or remove the io.reached calls."

// Request describes a Trial.
type Request struct {
	Insertions Change
	// HasOneExecution restricts the trial to the first execution, so that it proves only the presence of a defect.
	HasOneExecution bool
	// TestsOnlyApplication is that of trace.Workload. It is the same for all trials of a job.
	TestsOnlyApplication bool
}

func (r Request) isEqual(other Request) bool {
	return r.HasOneExecution == other.HasOneExecution && slices.Equal(r.Insertions, other.Insertions)
}

// Trial is the evaluation of the script with some insertions.
type Trial struct {
	Request
	// IsRejected is whether the script could not be recorded or evaluated, as with a barrier that only some ranks reach,
	// or whether the insertions change what it writes.
	IsRejected bool
	// IsPartial is whether some states were unexplorable.
	IsPartial bool
	// LacksMarks is whether the check asks for labels although the script marks none.
	LacksMarks bool
	Defects    []Defect
}

// search is the state of FindAdvice.
type search struct {
	trials []Trial
	// targets are the defects of the unchanged script that the current changes must remove.
	targets []Defect
	// next holds the trials that were asked for and are missing.
	next []Request
}

// solution is a set of changes with the trial in which they work. If there is none, failure is the advice or is empty.
type solution struct {
	changes []Change
	trial   Trial
	failure string
	// reservation, unless empty, says why the trial does not verify the changes.
	reservation string
}

// FindAdvice returns the advice for the findings with the given IDs, or else the trials that must run next.
// trials[0] is that of the unchanged script. A finding gets no advice if the job has no trial left for it.
//
// The search continues past a missing trial with its likeliest result, so that most jobs need one round of trials.
func FindAdvice(ids []string, trials []Trial) (advice map[string]report.Advice, next []Request) {
	s, advice := &search{trials: trials}, map[string]report.Advice{}
	var repaired []Defect
	var union Requirement
	for _, id := range ids {
		target, _ := findDefect(trials[0], id)
		s.targets = []Defect{target}
		found := s.minimizeChanges(s.growChanges(nil, trials[0]))
		if found.changes != nil || found.failure != "" {
			advice[id] = found.formatAdvice()
		}
		if found.changes != nil {
			repaired, union = append(repaired, target), append(union, slices.DeleteFunc(found.changes, union.containsChange)...)
		}
	}
	// A further mistake may fail only states that fail for two findings already, and so appear only without both.
	if s.targets = repaired; len(repaired) > 1 {
		if trial, hasRun := s.findTrial(union, false); hasRun && len(s.listObstacles(trial)) > 0 {
			if found := s.minimizeChanges(s.growChanges(union, trial)); found.changes != nil {
				for _, defect := range repaired {
					advice[defect.ID] = found.formatAdvice()
				}
			} else {
				// The trial of one fix has missed a finding that remains, because the check stopped at another finding.
				for _, defect := range repaired {
					if _, remains := findDefect(trial, defect.ID); remains {
						advice[defect.ID] = report.Advice{Fix: found.failure}
					}
				}
			}
		}
	}
	for id, given := range advice {
		if target, _ := findDefect(trials[0], id); target.NeedsNoCrash && given.Fix == exhaustedAdvice {
			advice[id] = report.Advice{Fix: exhaustedRaceAdvice}
		}
	}
	if s.next != nil && len(trials) <= maximumTrialCount {
		return nil, s.next
	}
	return advice, nil
}

// findDefect ignores the suffix of id, which an inserted barrier or a sync in restart changes.
func findDefect(trial Trial, id string) (Defect, bool) {
	if index := slices.IndexFunc(trial.Defects, func(defect Defect) bool { return report.IsSameSite(defect.ID, id) }); index >= 0 {
		return trial.Defects[index], true
	}
	return Defect{}, false
}

// findTrial returns the trial of changes. If it has not run, findTrial requests it and returns false.
// A complete trial also answers a request with hasOneExecution.
func (s *search) findTrial(changes []Change, hasOneExecution bool) (Trial, bool) {
	complete := Request{Insertions: sourcetext.SortInsertions(slices.Concat(changes...))}
	request := Request{Insertions: complete.Insertions, HasOneExecution: hasOneExecution}
	for _, sufficient := range []Request{complete, request} {
		if index := slices.IndexFunc(s.trials, func(trial Trial) bool { return trial.isEqual(sufficient) }); index >= 0 {
			return s.trials[index], true
		}
	}
	if !slices.ContainsFunc(s.next, complete.isEqual) {
		s.next = append(slices.DeleteFunc(s.next, Request{Insertions: complete.Insertions, HasOneExecution: true}.isEqual), request)
	}
	return Trial{}, false
}

// listObstacles returns the defects of trial that are a target, are new, or have taken over an ordering of a target.
func (s *search) listObstacles(trial Trial) []Defect {
	return slices.DeleteFunc(slices.Clone(trial.Defects), func(defect Defect) bool {
		original, isKnown := findDefect(s.trials[0], defect.ID)
		return isKnown && !slices.ContainsFunc(s.targets, func(target Defect) bool {
			return report.IsSameSite(defect.ID, target.ID) || slices.ContainsFunc(defect.Orderings, func(ordering string) bool {
				return slices.Contains(target.Orderings, ordering) && !slices.Contains(original.Orderings, ordering)
			})
		})
	})
}

// growChanges adds to changes, whose trial is current, until no obstacle is left.
func (s *search) growChanges(changes []Change, current Trial) solution {
	var rejected []Change
	addsSingleChanges := false // After a rejected trial, one change is added at a time, to tell which one is invalid.
	for range maximumGrowthCount {
		var requirements []Requirement
		for _, obstacle := range s.listObstacles(current) {
			if obstacle.Pattern != "" {
				if len(changes) == 0 {
					return solution{failure: obstacle.Pattern}
				}
				return solution{failure: unsuccessfulNote + obstacle.Pattern}
			}
			requirements = append(requirements, obstacle.Requirements...)
		}
		added := selectChanges(requirements, slices.Concat(changes, rejected))
		if len(added) == 0 {
			return s.concludeGrowth(changes, current, len(rejected))
		}
		if addsSingleChanges {
			added = added[:1]
		}
		trial, hasRun := s.findTrial(slices.Concat(changes, added), false)
		switch {
		case !hasRun && len(s.trials) <= maximumTrialCount:
			return solution{changes: slices.Concat(changes, added)}
		case !hasRun && len(changes) == 0:
			return solution{}
		case !hasRun:
			return solution{failure: exhaustedAdvice}
		case trial.IsRejected && len(added) > 1:
			addsSingleChanges = true
		case trial.IsRejected:
			rejected = append(rejected, added...)
		case len(s.listObstacles(trial)) == 0:
			return solution{changes: slices.Concat(changes, added), trial: trial}
		default:
			changes, current = slices.Concat(changes, added), trial
		}
	}
	return solution{failure: exhaustedAdvice}
}

// concludeGrowth returns the solution for changes, whose trial has obstacles for which no change is left.
func (s *search) concludeGrowth(changes []Change, trial Trial, rejectedCount int) solution {
	if len(changes)+rejectedCount == 0 {
		return solution{} // Nothing was tried, so the untested advice stands.
	}
	obstacles := s.listObstacles(trial)
	// A defect without orderings is of another layer or of a second crash, and so is not a target under a new ID.
	if len(changes) == 0 || slices.ContainsFunc(obstacles, func(defect Defect) bool {
		_, isKnown := findDefect(s.trials[0], defect.ID)
		return isKnown || len(defect.Orderings) > 0
	}) {
		return solution{failure: exhaustedAdvice}
	}
	return solution{changes: changes, trial: trial, reservation: fmt.Sprintf(revealedFindingNote, obstacles[0].Title)}
}

// selectChanges covers requirements greedily, without the excluded changes.
func selectChanges(requirements []Requirement, excluded Requirement) (selected []Change) {
	for {
		var best Change
		bestCount := 0
		for _, change := range slices.Concat(requirements...) {
			count := 0
			for _, requirement := range requirements {
				if requirement.containsChange(change) {
					count++
				}
			}
			if count > bestCount && !excluded.containsChange(change) {
				best, bestCount = change, count
			}
		}
		if best == nil {
			return selected
		}
		selected = append(selected, best)
		requirements = slices.DeleteFunc(requirements, func(requirement Requirement) bool { return requirement.containsChange(best) })
	}
}

// minimizeChanges deletes each change without which the trial is as good.
func (s *search) minimizeChanges(best solution) solution {
	for index := 0; index < len(best.changes) && best.reservation == ""; {
		remaining := slices.Delete(slices.Clone(best.changes), index, index+1)
		isAsGood := func(trial Trial) bool {
			return !trial.IsRejected && (!trial.IsPartial || best.trial.IsPartial) && len(s.listObstacles(trial)) == 0
		}
		trial, hasRun := s.findTrial(remaining, true)
		if hasRun && isAsGood(trial) {
			trial, hasRun = s.findTrial(remaining, false)
		}
		if hasRun && isAsGood(trial) {
			best = solution{changes: remaining, trial: trial}
		} else {
			index++
		}
	}
	return best
}

func (s solution) formatAdvice() report.Advice {
	if s.changes == nil {
		return report.Advice{Fix: s.failure}
	}
	advice := report.Advice{IsFixVerified: !s.trial.IsPartial && !s.trial.LacksMarks && s.reservation == ""}
	var lines []string
	for _, insertion := range s.trial.Insertions {
		lines, advice.FixEdits = append(lines, insertion.Description), append(advice.FixEdits, insertion.Edit)
	}
	if s.reservation != "" {
		lines = append(lines, s.reservation)
	}
	if s.trial.IsPartial {
		lines = append(lines, inconclusiveNote)
	}
	if s.trial.LacksMarks {
		lines = append(lines, missingMarksNote)
	}
	advice.Fix = strings.Join(lines, "\n")
	return advice
}
