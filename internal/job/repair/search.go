// Package repair searches for the syncs and barriers that remove a finding from a workload script.
//
// The search is counterexample-guided. DiagnoseFinding turns each ordering of a finding into alternative
// insertions. The caller records and evaluates the script with a set of them, which is a Trial. The findings
// that remain add insertions until the finding is gone, and then each insertion that is not needed is deleted.
// The package does no I/O: FindAdvice is a function of the trials so far, and names the next one.
package repair

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/result/report"
)

// The logical limits of the search for one finding, in trials.
const (
	maximumGrowthCount = 12
	// maximumTrialCount limits the trials of a whole job. Past it, a working set is not minimized further.
	maximumTrialCount = 64
)

// The advice for a finding whose search ends without a working set.
const (
	exhaustedAdvice = "No set of syncs and barriers that was tried removes this finding. Untested: write the new content under " +
		"temporary names, sync it, and publish it with one rename or with a commit marker that the restart requires."
	inconclusiveNote = "Untested: with this change no state failed for this cause, but some states were unexplorable."
)

// Trial is the evaluation of the script with some insertions.
type Trial struct {
	Insertions Change
	// IsRejected is whether the script could not be recorded or evaluated, as with a barrier that only some ranks reach.
	IsRejected bool
	// IsPartial is whether some states were unexplorable.
	IsPartial bool
	Defects   []Defect
}

// search is the state of FindAdvice.
type search struct {
	trials []Trial
	target Defect
	// next is the first set of insertions whose trial was asked for and is missing.
	next Change
}

// FindAdvice returns the advice for the finding with the given ID, or else the insertions of the trial that must run
// next. trials[0] is that of the unchanged script. Both results are empty if the job has no trial left for the finding.
func FindAdvice(id string, trials []Trial) (advice report.Advice, next Change) {
	s := &search{trials: trials}
	s.target, _ = findDefect(trials[0], id)
	if advice = s.growChanges(); s.next != nil && len(trials) <= maximumTrialCount {
		return report.Advice{}, s.next
	}
	return advice, nil
}

func findDefect(trial Trial, id string) (Defect, bool) {
	if index := slices.IndexFunc(trial.Defects, func(defect Defect) bool { return defect.ID == id }); index >= 0 {
		return trial.Defects[index], true
	}
	return Defect{}, false
}

// findTrial returns the trial of changes. If it has not run, findTrial requests it and returns false.
func (s *search) findTrial(changes []Change) (Trial, bool) {
	insertions := script.SortInsertions(slices.Concat(changes...))
	if index := slices.IndexFunc(s.trials, func(trial Trial) bool { return slices.Equal(trial.Insertions, insertions) }); index >= 0 {
		return s.trials[index], true
	}
	if s.next == nil {
		s.next = insertions
	}
	return Trial{}, false
}

// listObstacles returns the defects of trial that are the target, are new, or have taken over one of its orderings.
func (s *search) listObstacles(trial Trial) []Defect {
	return slices.DeleteFunc(slices.Clone(trial.Defects), func(defect Defect) bool {
		original, isKnown := findDefect(s.trials[0], defect.ID)
		return defect.ID != s.target.ID && isKnown && !slices.ContainsFunc(defect.Orderings, func(ordering string) bool {
			return slices.Contains(s.target.Orderings, ordering) && !slices.Contains(original.Orderings, ordering)
		})
	})
}

// growChanges adds changes until no obstacle is left.
func (s *search) growChanges() report.Advice {
	var changes, rejected []Change
	current, isCautious := s.trials[0], false
	for range maximumGrowthCount {
		var requirements []Requirement
		for _, obstacle := range s.listObstacles(current) {
			if obstacle.Pattern != "" {
				return report.Advice{Fix: obstacle.Pattern}
			}
			requirements = append(requirements, obstacle.Requirements...)
		}
		added := selectChanges(requirements, slices.Concat(changes, rejected))
		if len(added) == 0 {
			break
		}
		if isCautious {
			added = added[:1]
		}
		trial, hasRun := s.findTrial(slices.Concat(changes, added))
		switch {
		case !hasRun && len(changes) == 0:
			return report.Advice{}
		case !hasRun:
			return report.Advice{Fix: exhaustedAdvice}
		case trial.IsRejected && len(added) > 1:
			isCautious = true
		case trial.IsRejected:
			rejected = append(rejected, added...)
		case len(s.listObstacles(trial)) == 0:
			return s.minimizeChanges(slices.Concat(changes, added), trial)
		default:
			changes, current = slices.Concat(changes, added), trial
		}
	}
	return report.Advice{Fix: exhaustedAdvice}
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

// minimizeChanges deletes each change without which the trial is as good as working, the trial of all changes.
func (s *search) minimizeChanges(changes []Change, working Trial) report.Advice {
	for index := 0; index < len(changes); {
		remaining := slices.Delete(slices.Clone(changes), index, index+1)
		trial, hasRun := s.findTrial(remaining)
		if hasRun && !trial.IsRejected && (!trial.IsPartial || working.IsPartial) && len(s.listObstacles(trial)) == 0 {
			changes, working = remaining, trial
		} else {
			index++
		}
	}
	advice := report.Advice{IsFixVerified: !working.IsPartial}
	var lines []string
	for _, insertion := range working.Insertions {
		lines, advice.FixEdits = append(lines, insertion.Description), append(advice.FixEdits, insertion.Edit)
	}
	if working.IsPartial {
		lines = append(lines, inconclusiveNote)
	}
	advice.Fix = strings.Join(lines, "\n")
	return advice
}
