package tally

import (
	"bytes"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
)

// countTask is a range of a stored statespace.Batch. It needs neither the trace nor the classes.
type countTask struct {
	Batch digest.Hash `json:"batch"`
	First int         `json:"first,omitempty"`
	End   int         `json:"end"`
	// Budget is the work of the unit and its descendants. It is noLimit for a part of the total.
	Budget int64 `json:"budget,omitempty"`
	// Allowance is the work that a part of the total and its descendants may spend before the join unit decides again.
	// Unlike Budget, it has no influence on how they split.
	Allowance int64 `json:"allowance,omitempty"`
	// ChildCount, if not 0, is the number of tasks that the unit leaves to the join unit, after it has sampled one.
	ChildCount int `json:"child_count,omitempty"`
	// WasTried is whether a unit has spent a slice on the task and dropped it, so that the next one splits it early.
	WasTried bool `json:"was_tried,omitempty"`
	// EstimatedWork is set in a task that waits for the join unit.
	EstimatedWork int64 `json:"estimated_work,omitempty"`
}

// progress is what units pass to the join unit.
type progress struct {
	// StartedLayout is set by the first unit that loads the classes.
	StartedLayout *layout
	Equations     []statespace.Equation
	// Solutions define variables by constants, and replace their Equations.
	Solutions []statespace.Equation
	// Waiting holds the tasks that need more of the job's budget.
	Waiting []countTask
	// Spent is the work that counts against the budget. A job whose total is hard may spend as much again as
	// that takes, so the work of the total's units is negative.
	Spent int64
	// TotalWork is the work of the total's units, and WaitingTotal holds its tasks that need a new Allowance.
	TotalWork    int64
	WaitingTotal []countTask
	// Parts are the tallied regions of a job that seems to be over its budget, and HardRegions the others.
	Parts       []part
	HardRegions []regionTask
}

func (p *progress) addProgress(other progress) {
	p.Equations, p.Waiting = append(p.Equations, other.Equations...), append(p.Waiting, other.Waiting...)
	p.Spent, p.Parts = p.Spent+other.Spent, append(p.Parts, other.Parts...)
	p.HardRegions, p.Solutions = append(p.HardRegions, other.HardRegions...), append(p.Solutions, other.Solutions...)
	p.TotalWork, p.WaitingTotal = p.TotalWork+other.TotalWork, append(p.WaitingTotal, other.WaitingTotal...)
}

// split is an encoded batch, and the ends of the ranges into which it is divided.
type split struct {
	Batch []byte
	Ends  []int
}

// splitBatch adds to equations those of the split. The split is empty if it has finished the batch.
func splitBatch(batch *statespace.Batch, rangeCount int, p policy, workBudget *statespace.WorkBudget, equations *[]statespace.Equation) split {
	if batch.IsFinished() {
		return split{}
	}
	added, ends := batch.Split(rangeCount, p.splitWork, workBudget)
	if len(ends) == 1 && p.serialWork > 0 {
		// Each branch rewrites a large formula. Another unit would start with no cache, and run beside no other.
		workBudget.Limit = max(workBudget.Work+p.splitWork, p.sliceWork+p.serialWork)
		if added = append(added, batch.Count(workBudget)...); !batch.IsFinished() {
			*equations = append(*equations, added...)
			added, ends = batch.Split(rangeCount, p.serialWork/2, workBudget)
		}
	}
	if *equations = append(*equations, added...); batch.IsFinished() {
		return split{}
	}
	return split{batch.Encode(), ends}
}

// storeSplit returns a task without a budget for each range of s.
func (u *unitRun) storeSplit(s split) (tasks []countTask, err error) {
	if len(s.Ends) == 0 {
		return nil, nil
	}
	hash, err := u.blobs.putBlob(append([]byte(batchHeader), s.Batch...))
	first := 0
	for _, end := range s.Ends {
		tasks, first = append(tasks, countTask{Batch: hash, First: first, End: end}), end
	}
	return tasks, err
}

// addCountUnit adds a child that runs task with the budget.
func (u *unitRun) addCountUnit(task countTask, budget int64) {
	task.Budget = budget
	u.result.Children = append(u.result.Children, unitKind.NewUnit(payload{Count: &task}, task.Batch))
}

// runCountTask works on task for a slice, and splits the rest. The parts become children if the budget of the
// task has a slice for each, and otherwise wait for the join unit, which has what other tasks did not spend.
func (u *unitRun) runCountTask(task countTask) error {
	data, err := u.blobs.getBlob(task.Batch)
	if err != nil {
		return err
	}
	batch, err := statespace.DecodeBatch(bytes.TrimPrefix(data, []byte(batchHeader)), task.First, task.End)
	if err != nil {
		return inputError{fmt.Errorf("blob %s: %w", task.Batch, err)}
	}
	u.policy = u.policy.scaleToBudget(task.Budget)
	if u.workBudget.Limit = min(task.Budget, u.policy.sliceWork); task.WasTried {
		u.workBudget.Limit = u.policy.splitWork
	}
	output := progress{Equations: batch.Count(&u.workBudget)}
	childCount := max(task.ChildCount, int(min(maxChildCount, (task.Budget-u.workBudget.Work-u.policy.splitWork)/u.policy.sliceWork)))
	if task.WasTried {
		childCount = max(childCount, 2)
	}
	if !batch.IsFinished() && childCount < 2 {
		// Most jobs that get here are far over their budget, so what the task has done is not worth a blob.
		task.WasTried, task.EstimatedWork = true, (1+unfinishedFactor)*u.workBudget.Work
		return u.storeProgress(progress{Waiting: []countTask{task}, Spent: u.workBudget.Work})
	}
	rest := splitBatch(batch, childCount, u.policy, &u.workBudget, &output.Equations)
	children, err := u.storeSplit(rest)
	for index := range children {
		children[index].EstimatedWork = unfinishedFactor * u.workBudget.Work / int64(len(children))
	}
	if err == nil && task.ChildCount > 0 && len(children) > 1 {
		children, err = u.sampleTasks(rest, children, min(task.Budget, u.policy.sliceWork), &output)
	}
	if err != nil {
		return err
	}
	for _, child := range children {
		switch share := (task.Budget - u.workBudget.Work) / int64(len(children)); {
		case task.Budget == noLimit:
			if child.Allowance = (task.Allowance - u.workBudget.Work) / int64(len(children)); child.Allowance > 0 {
				u.addCountUnit(child, noLimit)
			} else {
				output.WaitingTotal = append(output.WaitingTotal, child)
			}
		case share >= u.policy.sliceWork/2:
			u.addCountUnit(child, share)
		default:
			output.Waiting = append(output.Waiting, child)
		}
	}
	if output.Spent = u.workBudget.Work; task.Budget == noLimit {
		output.Spent, output.TotalWork = -u.workBudget.Work, u.workBudget.Work
	}
	return u.storeProgress(output)
}

const (
	// unfinishedFactor estimates the work that remains of a task, as a multiple of the work that did not finish it.
	unfinishedFactor = 2
	// unfinishedSampleFactor estimates the work of each sibling of a sample that did not finish, likewise. With the default
	// budget of a job that has a finding, two such samples end the count; see journal/counting.md.
	unfinishedSampleFactor = 8
)

// sampleTasks runs the median of tasks, which are those of s, for at most workLimit. It returns the tasks that remain, with
// that work as their estimate.
func (u *unitRun) sampleTasks(s split, tasks []countTask, workLimit int64, output *progress) ([]countTask, error) {
	median, start := len(tasks)/2, u.workBudget.Work
	sample, err := statespace.DecodeBatch(s.Batch, tasks[median].First, tasks[median].End)
	if err != nil {
		return nil, err
	}
	u.workBudget.Limit = start + workLimit
	equations, estimatedWork := sample.Count(&u.workBudget), unfinishedSampleFactor*workLimit
	if sample.IsFinished() {
		tasks, estimatedWork = slices.Delete(tasks, median, median+1), u.workBudget.Work-start
		output.Equations = append(output.Equations, equations...)
	}
	for index := range tasks {
		tasks[index].EstimatedWork = estimatedWork
	}
	return tasks, nil
}
