// Package batching separates the unit of division from the unit of commit. A worker packs the short children of a result into
// batches, each of which is granted and committed once. A batch changes no report, and is a function of its grant.
package batching

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/step"
)

const batchKind job.Kind[[]job.Unit] = "unit-batch"

// maximumMemberCount bounds the payload of a batch.
const maximumMemberCount = 256

// ExecuteUnit returns the result of unit, which may be a batch. Its children are packed into batches of up to batchWork.
func ExecuteUnit(unit job.Unit, batchWork time.Duration, execute func(job.Unit) (job.Result, error)) (result job.Result, err error) {
	members, decodingError := batchKind.DecodeArguments(unit)
	if decodingError != nil {
		result, err = execute(unit)
	} else {
		result, err = executeMembers(members, execute)
	}
	result.Children = packUnits(result.Children, step.Work(batchWork))
	result.Subtrees = packSubtrees(result.Subtrees, step.Work(batchWork))
	return result, err
}

// CountUnits returns the number of members of a batch, or 1 for any other unit.
func CountUnits(unit job.Unit) int {
	members, _ := batchKind.DecodeArguments(unit)
	return max(len(members), 1)
}

// executeMembers merges the results of members. One whose result has an effect that a job.Subtree cannot express becomes
// a child, and so runs again alone.
func executeMembers(members []job.Unit, execute func(job.Unit) (job.Result, error)) (merged job.Result, _ error) {
	for _, member := range members {
		result, err := execute(member)
		if err != nil {
			return job.Result{}, err
		}
		if result.IsDisagreement() { // It ends the job, and need not recur.
			return result, nil
		}
		if result.Error != "" || result.FinalJoin != nil || result.Group != 0 || result.Advice != nil {
			merged.Children = append(merged.Children, excludeFromBatches(member))
			continue
		}
		merged.Summary.Merge(result.Summary)
		if result.Join != nil {
			merged.Subtrees = append(merged.Subtrees,
				job.Subtree{Children: result.Children, Subtrees: result.Subtrees, Join: result.Join, Outputs: result.Outputs})
			continue
		}
		merged.Children = append(merged.Children, result.Children...)
		merged.Subtrees = append(merged.Subtrees, result.Subtrees...)
		merged.Outputs = append(merged.Outputs, result.Outputs...)
	}
	if merged.ApplyLimits().Error != "" {
		merged = job.Result{}
		for _, member := range members {
			merged.Children = append(merged.Children, excludeFromBatches(member))
		}
	}
	return merged, nil
}

func excludeFromBatches(unit job.Unit) job.Unit {
	unit.PredictedWork = 0
	return unit
}

func packSubtrees(subtrees []job.Subtree, batchWork step.Work) []job.Subtree {
	subtrees = slices.Clone(subtrees)
	for index, subtree := range subtrees {
		subtrees[index].Children = packUnits(subtree.Children, batchWork)
		subtrees[index].Subtrees = packSubtrees(subtree.Subtrees, batchWork)
	}
	return subtrees
}

// packUnits replaces each run of consecutive siblings that fits batchWork by a batch.
func packUnits(siblings []job.Unit, batchWork step.Work) (packed []job.Unit) {
	for len(siblings) > 0 {
		count, work := 0, step.Work(0)
		for _, unit := range siblings[:min(len(siblings), maximumMemberCount)] {
			if unit.PredictedWork <= 0 || work+unit.PredictedWork > batchWork || unit.OnlyCounts != siblings[0].OnlyCounts {
				break
			}
			count++
			work += unit.PredictedWork
		}
		if count < 2 {
			packed = append(packed, siblings[0])
			siblings = siblings[1:]
			continue
		}
		batch := batchKind.NewUnit(siblings[:count], job.Result{Children: siblings[:count]}.ListBlobs()...)
		batch.PredictedWork = work
		batch.OnlyCounts = siblings[0].OnlyCounts
		packed = append(packed, batch)
		siblings = siblings[count:]
	}
	return packed
}
