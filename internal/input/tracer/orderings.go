package tracer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// listCandidates returns the indexes of the steps to hold: those that a step of another task follows, unless all other
// tasks were seen to wait. A task that waits for a step also waits for those before it, so of consecutive writes only
// the last before another task's next sync, name change or mark is held. A task that only prints is never held,
// because it may be forwarding the lines of another. isConcurrent is whether a step that another task follows had peers.
func listCandidates(steps []capture.Step) (candidates []int, isConcurrent bool) {
	// writers holds the last write of each task, and unordered its other steps, until another task follows them.
	writers, unordered, hasPeers := map[string]int{}, map[string][]int{}, map[string]bool{}
	changesFiles := map[string]bool{}
	for _, step := range steps {
		changesFiles[step.Task] = changesFiles[step.Task] || step.Op != trace.Mark
	}
	for index, step := range steps {
		if !step.HasSucceeded {
			continue
		}
		for task := range hasPeers {
			if task != step.Task {
				candidates, isConcurrent = append(candidates, unordered[task]...), isConcurrent || hasPeers[task]
				delete(unordered, task)
				delete(hasPeers, task)
			}
		}
		for task, writeIndex := range writers {
			if task != step.Task && step.Op != trace.Write {
				candidates = append(candidates, writeIndex)
				delete(writers, task)
			}
		}
		switch hasPeers[step.Task] = hasPeers[step.Task] || step.HasPeers; {
		case step.IsAwaited:
		case step.Op == trace.Write:
			writers[step.Task] = index
		case changesFiles[step.Task]:
			unordered[step.Task] = append(unordered[step.Task], index)
		}
	}
	for task, writeIndex := range writers {
		if task != steps[len(steps)-1].Task {
			candidates = append(candidates, writeIndex)
		}
	}
	slices.Sort(candidates)
	return candidates, isConcurrent
}

// effect is something that a run does: a kind of call on a path, or a printed line.
type effect struct {
	op   trace.Op
	text string
	// occurrence numbers the repetitions from 0. Writes have none, because their division depends on timing.
	occurrence int
}

func listEffects(log *capture.Log) map[effect]bool {
	effects, counts := map[effect]bool{}, map[effect]int{}
	addEffect := func(op trace.Op, text string) {
		key := effect{op: op, text: text}
		if effects[effect{op, text, counts[key]}] = true; op != trace.Write {
			counts[key]++
		}
	}
	for _, step := range log.Steps {
		if step.HasSucceeded && step.Op != trace.Mark {
			addEffect(step.Op, step.Path)
		}
	}
	var output []byte
	for _, record := range log.Records {
		if record.Event.Op == trace.Mark && record.Kind != capture.RankOutputRecord {
			output = append(output, record.Event.Data...)
		}
	}
	for line := range bytes.Lines(output) {
		addEffect(trace.Mark, string(line))
	}
	return effects
}

// orderingTest is the search over the reruns of one program.
type orderingTest struct {
	*recording
	baseline *capture.Log
	deadline time.Time
	// untested holds the candidates that no rerun has held yet.
	untested []int
	// directedPlans end a hold that has changed the control flow after each call that overtook it.
	directedPlans []capture.Plan
	// expectedEffects are those of the baseline, and from the control run on only those that it has repeated.
	expectedEffects map[effect]bool
	hasControlRun   bool
	rerunCount      int
	// isConcurrent is whether the order of some steps rests on a test, and not only on fork, wait and pipes.
	isConcurrent bool
	// failures holds the errors of the reruns that a hold has made fail.
	failures []string
}

// testOrderings adds the executions of the reruns, and the coverage that says what they have tested.
func (r *recording) testOrderings(ctx context.Context, baseline *capture.Log) {
	t := &orderingTest{recording: r, baseline: baseline, deadline: time.Now().Add(r.Timeout)}
	t.untested, t.isConcurrent = listCandidates(baseline.Steps)
	candidateCount := len(t.untested)
	if err := t.runPlans(ctx); err != nil {
		r.executions = r.executions[:1]
		r.addBound(observedSchedule)
		r.addUntestedOrderings(fmt.Sprint("the program cannot be repeated in the sandbox: ", err), 0)
		return
	}
	if len(t.untested) > 0 {
		r.addUntestedOrderings("calls that no rerun has held, within --reruns and --rerun-timeout", len(t.untested))
	}
	if len(t.failures) > 0 {
		r.addUntestedOrderings(fmt.Sprintf("reruns that are not judged (%s)", t.failures[0]), len(t.failures))
	}
	if t.rerunCount == 0 && (t.isConcurrent || candidateCount > 0) {
		r.addBound(observedSchedule)
	} else if t.isConcurrent || len(t.untested)+len(t.failures) > 0 {
		const format = "%d tested schedules, with %d of %d calls held and a hold time of %v"
		r.addBound(fmt.Sprintf(format, 1+t.rerunCount, candidateCount-len(t.untested), candidateCount, r.HoldTime))
	}
}

const observedSchedule = "only the observed schedule"

func (r *recording) addBound(text string) {
	r.coverage = append(r.coverage, sdktrace.ScheduleCoverage{Kind: sdktrace.ScheduleBound, Text: text})
}

func (r *recording) addUntestedOrderings(text string, count int) {
	r.coverage = append(r.coverage, sdktrace.ScheduleCoverage{Kind: "unverified_waits", Text: text, Count: count})
}

// runPlans returns an error if the program cannot be repeated.
func (t *orderingTest) runPlans(ctx context.Context) error {
	hasBudget := func() bool { return t.rerunCount < t.MaxRerunCount && time.Now().Before(t.deadline) }
	if len(t.untested) == 0 || !hasBudget() {
		return nil
	}
	if t.baseline.JournalError != "" {
		return errors.New(t.baseline.JournalError)
	}
	if err := t.prepareReruns(ctx); err != nil {
		t.addUntestedOrderings("without cc, a line in the buffer of a pipe does not overtake a held call", 0)
	}
	t.expectedEffects = listEffects(t.baseline)
	// The syncs come first and have their own plans, because the hold of an earlier change would let the other tasks
	// pass that change too.
	pending := make([][]int, 2)
	for _, index := range t.untested {
		if t.baseline.Steps[index].Op.IsSync() {
			pending[0] = append(pending[0], index)
		} else {
			pending[1] = append(pending[1], index)
		}
	}
	pending = slices.DeleteFunc(pending, func(stepIndexes []int) bool { return stepIndexes == nil })
	for ; len(pending) > 0 && hasBudget(); pending = pending[1:] {
		log, hasDiverged, err := t.runPlan(ctx, capture.Plan{StepIndexes: pending[0]})
		if err != nil {
			return err
		}
		pending = append(pending, t.applyHolds(pending[0], log.Holds, hasDiverged)...)
	}
	slices.SortStableFunc(t.directedPlans, func(a, b capture.Plan) int { return a.OvertakeLimit - b.OvertakeLimit })
	for index := 0; index < len(t.directedPlans) && hasBudget(); index++ {
		if _, _, err := t.runPlan(ctx, t.directedPlans[index]); err != nil {
			return err
		}
	}
	return nil
}

// applyHolds marks the candidates that a rerun has tested, and returns the plans for the rest of stepIndexes. If it has
// diverged, the calls that could have overtaken its later holds may be missing. Only the first hold then counts, and
// bisection separates the others from the cause.
func (t *orderingTest) applyHolds(stepIndexes []int, holds []capture.Hold, hasDiverged bool) [][]int {
	if len(holds) == 0 {
		return nil // The program is nondeterministic, and has not reached those steps.
	}
	planCount := 1
	if hasDiverged {
		holds, planCount, t.isConcurrent = holds[:1], 2, true
		for index := range min(holds[0].OvertakeCount, t.MaxRerunCount) {
			plan := capture.Plan{StepIndexes: []int{holds[0].StepIndex}, OvertakeLimit: index + 1}
			t.directedPlans = append(t.directedPlans, plan)
		}
	}
	isHeld := map[int]bool{}
	for _, hold := range holds {
		isHeld[hold.StepIndex], t.isConcurrent = true, t.isConcurrent || !hold.IsAwaited
	}
	isTested := func(index int) bool { return isHeld[index] }
	t.untested, stepIndexes = slices.DeleteFunc(t.untested, isTested), slices.DeleteFunc(stepIndexes, isTested)
	return slices.Collect(slices.Chunk(stepIndexes, max((len(stepIndexes)+planCount-1)/planCount, 1)))
}

// runPlan makes a rerun and adds its execution. hasDiverged is whether it has failed or lacks an expected effect.
func (t *orderingTest) runPlan(ctx context.Context, plan capture.Plan) (log *capture.Log, hasDiverged bool, err error) {
	log = t.repeatProgram(ctx, plan)
	t.rerunCount++
	effects := listEffects(log)
	lacksEffect := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(t.expectedEffects)), func(e effect) bool { return !effects[e] })
	}
	if !t.hasControlRun && (log.Error != "" || lacksEffect()) {
		if err := t.runControl(ctx); err != nil {
			return nil, false, err
		}
	}
	// A rerun whose holds were all awaited has the baseline's schedule, although its random names may differ.
	hasOtherSchedule := slices.ContainsFunc(log.Holds, func(hold capture.Hold) bool { return !hold.IsAwaited })
	if log.Error == "" && len(log.Holds) > 0 && (hasOtherSchedule || lacksEffect()) {
		if countMarks(log) > countMarks(t.baseline) {
			mergeMarks(log.Records)
		}
		if err := t.addExecution(log, t.describeHolds(log.Holds)); err != nil {
			log.Error = err.Error()
		}
	}
	if log.Error != "" {
		t.failures = append(t.failures, log.Error)
	}
	return log, log.Error != "" || lacksEffect(), ctx.Err()
}

// runControl makes a rerun without holds, which separates their consequences from those of the sandbox and of random
// names. It returns an error unless that run succeeds and makes each kind of call of the baseline.
func (t *orderingTest) runControl(ctx context.Context) error {
	log := t.repeatProgram(ctx, capture.Plan{})
	if t.hasControlRun = true; log.Error != "" {
		return errors.New(log.Error)
	}
	effects, hasOp := listEffects(log), map[trace.Op]bool{}
	for e := range effects {
		hasOp[e.op] = true
	}
	for _, step := range t.baseline.Steps {
		if step.HasSucceeded && !hasOp[step.Op] {
			return fmt.Errorf("it makes no %v of %s there", step.Op, step.Path)
		}
	}
	maps.DeleteFunc(t.expectedEffects, func(e effect, _ bool) bool { return !effects[e] })
	return nil
}

// repeatProgram returns the log of a rerun, which has an Error if that has failed in any way.
func (t *orderingTest) repeatProgram(ctx context.Context, plan capture.Plan) *capture.Log {
	// After the deadline nothing is held, so the program should soon end.
	const gracePeriod = 30 * time.Second
	steps := t.baseline.Steps
	endTime := t.deadline.Add(gracePeriod + 2*steps[len(steps)-1].EndTime)
	ctx, cancel := context.WithDeadlineCause(ctx, endTime, errors.New("it did not end after --rerun-timeout"))
	defer cancel()
	rerun := capture.Rerun{Plan: plan, Baseline: steps, Journal: t.baseline.Journal}
	rerun.HoldTime, rerun.Deadline = t.HoldTime, t.deadline
	log, err := t.runReplica(ctx, rerun)
	if err != nil {
		return &capture.Log{Summary: capture.Summary{Error: err.Error()}}
	}
	return log
}

// describeHolds names the hold of a rerun that most calls have overtaken.
func (t *orderingTest) describeHolds(holds []capture.Hold) string {
	hold := slices.MaxFunc(holds, func(a, b capture.Hold) int { return a.OvertakeCount - b.OvertakeCount })
	step := t.baseline.Steps[hold.StepIndex]
	const format = "%v of %s by task %s" + trace.HeldCallSuffix
	return fmt.Sprintf(format, step.Op, t.request.LocatePath(step.Path).Path, step.Task)
}
