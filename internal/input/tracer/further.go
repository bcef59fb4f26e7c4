package tracer

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// runFurtherPlans spends the remaining reruns on t.untested. Each rerun tests at least the first step that it reaches.
func (t *orderingTest) runFurtherPlans(ctx context.Context) error {
	isUnreached := map[int]bool{}
	// Holds that are not overtaken share a rerun, so the first round has few plans.
	for holdsPerPlan := minHoldCount; ; holdsPerPlan = 1 {
		t.addPrecedingSteps()
		pending := slices.DeleteFunc(slices.Clone(t.untested), func(index int) bool { return isUnreached[index] })
		plans := t.listFurtherPlans(pending, holdsPerPlan)
		logs := t.repeatInParallel(ctx, plans)
		if len(logs) == 0 {
			return nil
		}
		for index, log := range logs {
			hasDiverged, err := t.addRerun(ctx, log)
			if err != nil {
				return err
			}
			for _, stepIndex := range log.UnreachedStarts {
				if t.isReadOfRandomPath(stepIndex, log) {
					isUnreached[stepIndex] = true
				} else {
					delete(t.isCandidate, stepIndex)
				}
			}
			if len(log.Holds) > 0 {
				t.applyHolds(plans[index].StepIndexes, log.Holds, hasDiverged)
				continue
			}
			for _, stepIndex := range plans[index].StepIndexes {
				isUnreached[stepIndex] = true
			}
		}
		t.untested = slices.DeleteFunc(t.untested, func(index int) bool { return !t.isCandidate[index] })
	}
}

// isReadOfRandomPath reports whether the step at stepIndex is a read beside a peer, of a path that the baseline changes and rerun
// never uses. Unlike a surplus poll, that read has run under another name, so it counts as untested.
func (t *orderingTest) isReadOfRandomPath(stepIndex int, rerun *capture.Log) bool {
	read := t.baseline.Steps[stepIndex]
	usesPath := func(step capture.Step) bool { return step.Path == read.Path || step.NewPath == read.Path }
	return read.ReadName != "" && read.HasPeers && !slices.ContainsFunc(rerun.Steps, usesPath) &&
		slices.ContainsFunc(t.baseline.Steps, func(step capture.Step) bool { return isChange(step) && usesPath(step) })
}

// runTimeoutPlans holds t.timedSteps again, past the timeouts. A program may fail at a timeout, which would hide what the
// shorter holds show, so these plans are separate.
func (t *orderingTest) runTimeoutPlans(ctx context.Context) (err error) {
	t.timedSteps, err = t.holdPastTimeouts(ctx, t.timedSteps, false)
	return err
}

// runLongTimeoutPlans is repeatTimeoutPlans for t.longTimedSteps. It can use up the time, so only the data races follow it.
func (t *orderingTest) runLongTimeoutPlans(ctx context.Context) (err error) {
	for previousCount := 0; err == nil && len(t.longTimedSteps) != previousCount; {
		previousCount = len(t.longTimedSteps)
		t.longTimedSteps, err = t.holdPastTimeouts(ctx, t.longTimedSteps, true)
	}
	return err
}

// holdPastTimeouts makes one round of reruns, and returns those of stepIndexes whose timeouts no hold has outlasted.
func (t *orderingTest) holdPastTimeouts(ctx context.Context, stepIndexes []int, isLong bool) ([]int, error) {
	pending := slices.Compact(slices.Sorted(slices.Values(stepIndexes)))
	plans := t.distributeSteps(pending, 1)
	for index := range plans {
		plans[index].AwaitsTimeouts, plans[index].AwaitsLongTimeouts, plans[index].IsStrict = true, isLong, false
	}
	for _, log := range t.repeatInParallel(ctx, plans) {
		if _, err := t.addRerun(ctx, log); err != nil {
			return nil, err
		}
		pending = slices.DeleteFunc(pending, func(index int) bool { return slices.Contains(log.UnreachedStarts, index) })
		for _, hold := range log.Holds {
			isPending := isLong && hold.HasLongTimeout || !isLong && hold.HasPendingTimeout
			pending = slices.DeleteFunc(pending, func(index int) bool { return index == hold.StepIndex && !isPending })
		}
	}
	return pending, nil
}

// repeatTimeoutPlans calls runTimeoutPlans as long as that tests further steps.
func (t *orderingTest) repeatTimeoutPlans(ctx context.Context) (err error) {
	for previousCount := 0; err == nil && len(t.timedSteps) != previousCount; {
		previousCount = len(t.timedSteps)
		err = t.runTimeoutPlans(ctx)
	}
	return err
}

// listFurtherPlans gives calls and starts separate plans, so that neither kind takes all reruns.
func (t *orderingTest) listFurtherPlans(stepIndexes []int, holdsPerPlan int) []capture.Plan {
	slices.Sort(stepIndexes)
	calls := slices.DeleteFunc(slices.Clone(stepIndexes), t.isStart)
	starts := slices.DeleteFunc(slices.Clone(stepIndexes), func(index int) bool { return !t.isStart(index) })
	return slices.Concat(t.distributeSteps(calls, holdsPerPlan), t.distributeSteps(starts, holdsPerPlan))
}

// distributeSteps gives neighbors in the sorted stepIndexes to different plans, because the hold of one can make that of the
// next late.
func (t *orderingTest) distributeSteps(stepIndexes []int, holdsPerPlan int) []capture.Plan {
	maxPlanCount := max(t.MaxRerunCount/budgetFraction/2, 1)
	plans := make([]capture.Plan, min((len(stepIndexes)+holdsPerPlan-1)/holdsPerPlan, maxPlanCount))
	for position, index := range stepIndexes {
		plan := &plans[position%len(plans)]
		plan.StepIndexes, plan.IsStrict = append(plan.StepIndexes, index), true
	}
	return plans
}

func (t *orderingTest) isStart(stepIndex int) bool {
	return t.baseline.Steps[stepIndex].Op == capture.StartOp
}

// addPrecedingSteps adds to t.untested the steps for which each of t.overtakenSteps stands: the earlier writes, marks and
// shortened holds of its task, back to a step with a full hold. The other tasks may not wait for these either.
func (t *orderingTest) addPrecedingSteps() {
	steps := t.baseline.Steps
	for _, heldIndex := range t.overtakenSteps {
		for index, step := range slices.Backward(steps[:heldIndex]) {
			if step.Task != steps[heldIndex].Task || step.ReadName != "" {
				continue
			}
			if !t.isShortened[index] && (t.isCandidate[index] || step.IsAwaited) {
				break
			}
			if t.isShortened[index] {
				t.isShortened[index], t.untested = false, append(t.untested, index)
			} else if step.HasSucceeded && (step.Op == trace.Write || step.Op == trace.Mark) {
				t.addCandidates([]int{index})
			}
		}
	}
	t.overtakenSteps = nil
}
