package tracer

import (
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// Each rerun repeats the start-up of the program, and most holds need little else: the other tasks block at once, or the held one
// is a thread of a library that never works. Two reruns screen out all such candidates; see journal/trace-speed.md.

// runScreeningPlans removes from t.untested what brief reruns, and one without the idle threads, have tested.
func (t *orderingTest) runScreeningPlans(ctx context.Context) error {
	var plans []capture.Plan
	if starts := listIdleThreadStarts(t.baseline.Steps, t.untested); len(starts) > 1 {
		plans = append(plans, capture.Plan{StepIndexes: starts, HoldsTogether: true})
	}
	t.briefHolds = map[int]capture.Hold{}
	pending := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.untested, t.dataRaces, t.listFurtherReads()))))
	if t.baseline.HasRanks { // No rank ever blocks.
		pending = nil
	}
	// A hold hides the concurrent calls of a pool, so a round that has tested a large part of its steps is repeated with the rest.
	for len(pending)+len(plans) > 0 {
		if len(pending) > 0 {
			plans = append(plans, capture.Plan{StepIndexes: pending, IsBrief: true})
		}
		if err := t.addBriefHolds(ctx, plans); err != nil {
			return err
		}
		previousCount := len(pending)
		plans = nil
		pending = slices.DeleteFunc(pending, t.hasBriefHold)
		if len(pending) < minHoldCount || previousCount-len(pending) < previousCount/budgetFraction {
			break
		}
	}
	t.applyBriefHolds()
	t.firstCandidates = slices.DeleteFunc(t.firstCandidates, func(index int) bool { return !slices.Contains(t.untested, index) })
	return ctx.Err()
}

func (t *orderingTest) hasBriefHold(stepIndex int) bool {
	_, isHeld := t.briefHolds[stepIndex]
	return isHeld
}

// addBriefHolds runs plans, and adds their valid results to t.briefHolds.
func (t *orderingTest) addBriefHolds(ctx context.Context, plans []capture.Plan) error {
	expectedReadCounts := countReads(t.baseline.Steps)
	for index, log := range t.repeatInParallel(ctx, plans) {
		if len(log.Holds) == 0 {
			continue // Like the control run, it has tested nothing, and takes no rerun from the other plans.
		}
		hasDiverged, err := t.addRerun(ctx, log)
		if err != nil {
			return err
		}
		// A thread that has contributed data can matter by itself.
		if hasDiverged || plans[index].HoldsTogether && !maps.Equal(countWrittenData(log), countWrittenData(t.baseline)) {
			continue
		}
		readCounts := countReads(log.Steps)
		for _, hold := range log.Holds {
			if key := getReadKey(t.baseline.Steps[hold.StepIndex]); readCounts[key] == expectedReadCounts[key] {
				t.briefHolds[hold.StepIndex] = hold
			}
		}
	}
	return nil
}

// applyBriefHolds is applyHolds for the elements of t.briefHolds that have become candidates.
func (t *orderingTest) applyBriefHolds() {
	var holds []capture.Hold
	for _, index := range t.untested {
		if hold, isHeld := t.briefHolds[index]; isHeld {
			holds = append(holds, hold)
			delete(t.briefHolds, index)
		}
	}
	t.applyHolds(nil, holds, false)
}

// listIdleThreadStarts returns, in ascending order, those of candidates that start a thread which makes no other step and creates no task.
func listIdleThreadStarts(steps []capture.Step, candidates []int) (starts []int) {
	stepCounts := map[string]int{}
	for _, step := range steps {
		stepCounts[step.Task]++
		stepCounts[capture.GetParentTask(step.Task)]++
	}
	for _, index := range slices.Sorted(slices.Values(candidates)) {
		if step := steps[index]; step.Op == capture.StartOp && step.ReadName == "" && step.Path != step.Task && stepCounts[step.Task] == 1 {
			starts = append(starts, index)
		}
	}
	return starts
}

// readKey is equal for the repetitions of a read in any task. It is zero for other steps.
type readKey struct{ callName, path string }

func getReadKey(step capture.Step) readKey {
	if !step.IsRead() {
		return readKey{}
	}
	return readKey{step.ReadName, step.Path}
}

func countReads(steps []capture.Step) map[readKey]int {
	counts := map[readKey]int{}
	for _, step := range steps {
		if step.IsRead() {
			counts[getReadKey(step)]++
		}
	}
	return counts
}

// countWrittenData returns how often log writes each content to a file.
func countWrittenData(log *capture.Log) map[xxh3.Uint128]int {
	counts := map[xxh3.Uint128]int{}
	for _, record := range log.Records {
		if record.Event.Op == trace.Write {
			counts[xxh3.Hash128(record.Event.Data)]++
		}
	}
	return counts
}
