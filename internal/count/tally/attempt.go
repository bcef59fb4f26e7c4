package tally

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
)

// attemptTask tries to finish the counts of the categories in one unit. No method suits all traces, and one that does
// rarely needs a second. So a job first tries the most likely one, then the others side by side, and only then splits its counts.
type attemptTask struct {
	// IsFirst is whether the unit selects its own method, and starts the other attempts if that fails.
	IsFirst bool              `json:"first,omitempty"`
	Method  statespace.Method `json:"method,omitempty"`
	// CountedTerms is the number of terms of the categories that have their counts.
	CountedTerms int `json:"counted_terms,omitempty"`
	// Budget is the work of the unit and its descendants.
	Budget int64 `json:"budget"`
}

var attemptMethods = []statespace.Method{statespace.SearchPoset, statespace.SearchFactors, statespace.CompileDiagram}

// listUncounted returns the numbers of terms above countedTerms at which a category ends.
func (l *layout) listUncounted(countedTerms int) []int {
	return slices.DeleteFunc(slices.Compact(slices.Clone(l.TermEnds)), func(termCount int) bool { return termCount <= countedTerms })
}

func (u *unitRun) runAttempt(t *tallier, task attemptTask, classesHash digest.Hash) (err error) {
	var output progress
	switch {
	case task.IsFirst:
		output.StartedLayout = &t.layout
		u.startAttempts(t, task, classesHash, &output)
	case task.Method == statespace.SearchPoset:
		err = u.startBatch(t, task, &output)
	default:
		u.tryMethod(t, &task, task.Method, u.policy.attemptWork, &output)
	}
	if err != nil {
		return err
	}
	output.Spent = u.workBudget.Work
	return u.storeProgress(output)
}

// startAttempts tries the most likely method, and adds a child for each other one if that fails.
func (u *unitRun) startAttempts(t *tallier, task attemptTask, classesHash digest.Hash, output *progress) {
	likely := t.space.SelectMethod()
	if likely != statespace.SearchPoset {
		u.tryMethod(t, &task, statespace.SearchPoset, u.policy.inlineWork, output)
	}
	if likely != statespace.SearchFactors && t.HasCostlyGuards {
		u.tryMethod(t, &task, statespace.SearchFactors, u.policy.attemptWork, output)
	}
	u.tryMethod(t, &task, likely, u.policy.getFirstAttemptWork(likely), output)
	task.IsFirst, task.Budget = false, task.Budget-u.workBudget.Work
	if task.CountedTerms == t.getTermCount() || task.Budget <= 0 || t.HasCostlyGuards {
		return
	}
	task.Budget /= int64(len(attemptMethods) - 1)
	for _, task.Method = range attemptMethods {
		if task.Method != likely || likely == statespace.SearchPoset { // Its unit also splits the count.
			u.addClassesUnit(payload{Attempt: &task, Classes: classesHash})
		}
	}
}

// tryMethod adds the counts that method finishes within workLimit to output, and advances task past them.
func (u *unitRun) tryMethod(t *tallier, task *attemptTask, method statespace.Method, workLimit int64, output *progress) {
	if method == statespace.SearchFactors && !t.HasCostlyGuards {
		workLimit = max(workLimit, workLimit*int64(t.space.GetModuleCount())/factorModuleCount)
	}
	u.workBudget.Limit = max(1, min(task.Budget, u.workBudget.Work+workLimit))
	for _, termCount := range t.listUncounted(task.CountedTerms) {
		count := t.space.CountByMethod(statespace.Selection{TermCount: termCount}, method, &u.workBudget)
		if count == nil {
			return
		}
		output.Solutions, task.CountedTerms = append(output.Solutions, newSolution(termCount, count)), termCount
	}
}

// startBatch counts for a slice, and leaves the parts of the rest to the join unit.
func (u *unitRun) startBatch(t *tallier, task attemptTask, output *progress) (err error) {
	batch := t.newBatch(task.CountedTerms)
	u.workBudget.Limit = max(1, min(task.Budget, u.policy.sliceWork*4/3))
	output.Equations = batch.Count(&u.workBudget)
	output.Waiting, err = u.storeSplit(splitBatch(batch, maxChildCount, u.policy, &u.workBudget, &output.Equations))
	for index := range output.Waiting {
		output.Waiting[index].ChildCount = secondChildCount
	}
	return err
}
