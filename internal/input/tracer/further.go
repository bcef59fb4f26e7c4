package tracer

import (
	"cmp"
	"context"
	"maps"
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
			isRetried := map[int]bool{}
			for _, stepIndex := range log.UnreachedStarts {
				switch {
				case !t.isUnowned[stepIndex] && t.isReadByAnotherTask(stepIndex, log):
					t.isUnowned[stepIndex], isRetried[stepIndex] = true, true
				case t.isReadOfRandomPath(stepIndex, log):
					isUnreached[stepIndex] = true
				default:
					delete(t.isCandidate, stepIndex)
					t.isDropped[stepIndex] = true
				}
			}
			if len(log.Holds) > 0 {
				t.applyHolds(plans[index].StepIndexes, log.Holds, hasDiverged)
				continue
			}
			for _, stepIndex := range plans[index].StepIndexes {
				isUnreached[stepIndex] = !isRetried[stepIndex]
			}
		}
		t.untested = slices.DeleteFunc(t.untested, func(index int) bool { return !t.isCandidate[index] })
	}
}

// isReadByAnotherTask reports whether the step at stepIndex is a read, and another task makes the same system call in rerun.
func (t *orderingTest) isReadByAnotherTask(stepIndex int, rerun *capture.Log) bool {
	read := t.baseline.Steps[stepIndex]
	return read.IsRead() && slices.ContainsFunc(rerun.Steps, func(step capture.Step) bool {
		return step.Op == read.Op && step.ReadName == read.ReadName && step.Task != read.Task
	})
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
	t.timedSteps, err = t.holdPastTimeouts(ctx, t.timedSteps, capture.Plan{AwaitsTimeouts: true})
	return err
}

// runLongTimeoutPlans is repeatTimeoutPlans for t.longTimedSteps. It can use up the time, so it follows the holds of all changes.
func (t *orderingTest) runLongTimeoutPlans(ctx context.Context) error {
	return t.holdPastLongTimeouts(ctx, 0)
}

// runFirstLongTimeoutPlans is runLongTimeoutPlans, but after one round it leaves some reruns to t.dataRaces.
func (t *orderingTest) runFirstLongTimeoutPlans(ctx context.Context) error {
	return t.holdPastLongTimeouts(ctx, t.MaxRerunCount/budgetFraction)
}

func (t *orderingTest) holdPastLongTimeouts(ctx context.Context, reservedRerunCount int) (err error) {
	for previousCount := 0; err == nil && len(t.longTimedSteps) != previousCount; {
		if previousCount > 0 && t.MaxRerunCount-t.rerunCount <= reservedRerunCount {
			break
		}
		previousCount = len(t.longTimedSteps)
		t.longTimedSteps, err = t.holdPastTimeouts(ctx, t.longTimedSteps, capture.Plan{AwaitsTimeouts: true, AwaitsLongTimeouts: true})
	}
	return err
}

// runSleepPlans holds t.sleepSteps again, past the sleeps of the other tasks. Such a hold is costly, and a task
// that waits for a step also waits for those before it, so the last step of a sequence stands for the others unless it is overtaken.
func (t *orderingTest) runSleepPlans(ctx context.Context) error {
	var sequences [][]int
	var lastSteps []int
	for _, index := range slices.Compact(slices.Sorted(slices.Values(t.sleepSteps))) {
		if last := len(sequences) - 1; last >= 0 && !t.needsEarlierHolds[index] && isSequential(t.baseline.Steps, lastSteps[last], index) {
			sequences[last], lastSteps[last] = append(sequences[last], index), index
		} else {
			sequences, lastSteps = append(sequences, []int{index}), append(lastSteps, index)
		}
	}
	pending, probedHolds := t.probeSleeps(ctx, lastSteps)
	unconfirmed, err := t.holdPastTimeouts(ctx, slices.Collect(maps.Keys(probedHolds)), capture.Plan{ProbedHolds: probedHolds})
	pending, err = append(pending, unconfirmed...), cmp.Or(err, ctx.Err())
	t.sleepSteps = nil
	for position, sequence := range sequences {
		if slices.Contains(pending, lastSteps[position]) {
			t.sleepSteps = append(t.sleepSteps, sequence...)
		} else if t.needsEarlierHolds[lastSteps[position]] {
			for _, index := range sequence[:len(sequence)-1] { // The next round holds each of them.
				t.sleepSteps, t.needsEarlierHolds[index] = append(t.sleepSteps, index), true
			}
		}
	}
	return err
}

// probeSleeps holds stepIndexes in one round of reruns that skip sleeps, and judges none of these. It returns the steps that it has not
// held, and the holds that need a rerun with real sleeps.
func (t *orderingTest) probeSleeps(ctx context.Context, stepIndexes []int) (pending []int, probedHolds map[int]capture.Hold) {
	pending, probedHolds = slices.Clone(stepIndexes), map[int]capture.Hold{}
	plans := t.distributeSteps(stepIndexes, 1)
	for index := range plans {
		plans[index].SkipsSleeps = true
	}
	for _, log := range t.repeatInParallel(ctx, plans) {
		t.rerunCount++
		pending = t.dropUnreachedStarts(pending, log)
		for _, hold := range log.Holds {
			pending = slices.DeleteFunc(pending, func(index int) bool { return index == hold.StepIndex })
			if t.needsEarlierHolds[hold.StepIndex] = hold.ReorderedCount > 0 || hold.IsAbandoned; t.needsEarlierHolds[hold.StepIndex] {
				probedHolds[hold.StepIndex] = hold
			}
		}
	}
	return pending, probedHolds
}

// dropUnreachedStarts returns pending without log.UnreachedStarts, which then stand for no other step.
func (t *orderingTest) dropUnreachedStarts(pending []int, log *capture.Log) []int {
	for _, index := range log.UnreachedStarts {
		t.needsEarlierHolds[index] = true
	}
	return slices.DeleteFunc(pending, func(index int) bool { return slices.Contains(log.UnreachedStarts, index) })
}

// isSequential reports whether steps[last], and each change and mark since steps[first], belongs to the task of that or to one that
// it has created since.
func isSequential(steps []capture.Step, first, last int) bool {
	isLaterTask := map[string]bool{steps[first].Task: true}
	for _, step := range steps[first+1 : last+1] {
		if _, isKnown := isLaterTask[step.Task]; !isKnown {
			isLaterTask[step.Task] = step.DescendsFrom(steps[first].Task) &&
				!slices.ContainsFunc(steps[:first], func(earlier capture.Step) bool {
					return earlier.Task != steps[first].Task && earlier.DescendsFrom(steps[first].Task) && step.DescendsFrom(earlier.Task)
				})
		}
		if step.Op != capture.StartOp && !isLaterTask[step.Task] {
			return false
		}
	}
	return isLaterTask[steps[last].Task]
}

// repeatSleepPlans calls runSleepPlans as long as that tests further steps.
func (t *orderingTest) repeatSleepPlans(ctx context.Context) (err error) {
	for previousCount := 0; err == nil && len(t.sleepSteps) != previousCount; {
		previousCount = len(t.sleepSteps)
		err = t.runSleepPlans(ctx)
	}
	return err
}

// holdPastTimeouts makes one round of reruns with the settings of template, and returns those of stepIndexes whose timeouts no hold
// has outlasted.
func (t *orderingTest) holdPastTimeouts(ctx context.Context, stepIndexes []int, template capture.Plan) ([]int, error) {
	pending := slices.Compact(slices.Sorted(slices.Values(stepIndexes)))
	plans := t.distributeSteps(pending, 1)
	for index := range plans {
		template.StepIndexes = plans[index].StepIndexes
		plans[index] = template
	}
	for _, log := range t.repeatInParallel(ctx, plans) {
		hasDiverged, err := t.addRerun(ctx, log)
		if err != nil {
			return nil, err
		}
		pending = t.dropUnreachedStarts(pending, log)
		for _, hold := range log.Holds {
			t.needsEarlierHolds[hold.StepIndex] = hasDiverged || hold.ReorderedCount > 0
			isPending := template.AwaitsTimeouts && hold.HasPendingTimeout
			if template.AwaitsLongTimeouts {
				isPending = hold.HasLongTimeout
			}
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
