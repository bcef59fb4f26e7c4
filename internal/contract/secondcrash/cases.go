package secondcrash

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// maxCaseSetCount bounds the evaluations that share the cases of one scope.
const maxCaseSetCount = 32

// CaseSet is some cases of the restart of Ranks. Each root of Conditions selects the first crashes of one.
type CaseSet struct {
	Ranks      []int
	Conditions guard.Exported
	// WorkLimit is its share of the limit of all cases, with as much again because their costs differ.
	WorkLimit explore.Work
}

// exploreCases is exploreScope for each case of s. If the middle one predicts much work, it defers them all.
func (e *Evaluation) exploreCases(s scope, cases []task.Condition) (used variableCounts, err error) {
	if e.workBudget > 0 {
		cases = slices.Concat(cases[len(cases)/2:], cases[:len(cases)/2])
	}
	earlier, earlierCrash := e.Result, *e.crash
	for index, current := range cases {
		if index == 1 && e.deferCases(s.ranks, cases, e.Work-earlier.Work) {
			e.Leaves, *e.crash = earlier.Leaves, earlierCrash
			return s.reserved, nil
		}
		s.selection, s.isCase = guard.Guard(current), true
		needed, err := e.exploreScope(s)
		used = variableCounts{max(used.steps, needed.steps), max(used.losses, needed.losses)}
		if err != nil || e.HasDependentRanks || used.exceedsCounts(e.crash.variableCounts) {
			return used, err
		}
	}
	return used, nil
}

// deferCases reports whether it has left cases, which take about caseWork each, to other evaluations. The cost of a case
// grows or falls with its position, so they take turns.
func (e *Evaluation) deferCases(ranks []int, cases []task.Condition, caseWork explore.Work) bool {
	predicted := caseWork * explore.Work(len(cases))
	if e.workBudget == 0 || predicted < 2*e.workBudget || predicted > e.workLimit {
		return false
	}
	sets := make([][]guard.Guard, min(int(predicted/e.workBudget), len(cases), maxCaseSetCount))
	for index, current := range cases {
		sets[index%len(sets)] = append(sets[index%len(sets)], guard.Guard(current))
	}
	for _, conditions := range sets {
		e.DeferredCases = append(e.DeferredCases, CaseSet{ranks, e.Table.Export(conditions), 2 * e.workLimit / explore.Work(len(sets))})
	}
	return true
}

// exploreCaseSet is exploreScope for the cases of s in set, unless that is nil.
func (e *Evaluation) exploreCaseSet(s scope, set *CaseSet) (variableCounts, error) {
	if set == nil {
		return e.exploreScope(s)
	}
	roots, err := e.Table.Import(set.Conditions)
	if err != nil {
		return variableCounts{}, err
	}
	cases := make([]task.Condition, len(roots))
	for index, root := range roots {
		cases[index] = task.Condition(root)
	}
	e.workBudget, e.workLimit = 0, min(e.workLimit, e.Work+set.WorkLimit)
	return e.exploreCases(s, cases)
}
