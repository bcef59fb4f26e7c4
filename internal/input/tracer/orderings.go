package tracer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// orderingTest is the search over the reruns of one program.
type orderingTest struct {
	*recording
	// baseline is the run whose steps the plans select.
	baseline *capture.Log
	journal  capture.Journal
	deadline time.Time
	// untested holds the candidates that no rerun has held in time yet, and firstCandidates those of listCandidates.
	untested, firstCandidates []int
	isCandidate               map[int]bool
	// dataRaces holds the steps that become candidates after the others have been held.
	dataRaces []int
	// overtakenSteps, isShortened and timedSteps hold the steps whose holds were overtaken, Hold.IsShortened, and
	// Hold.HasPendingTimeout, until further plans deal with them.
	overtakenSteps, timedSteps []int
	isShortened                map[int]bool
	// longTimedSteps is the counterpart of timedSteps for Hold.HasLongTimeout.
	longTimedSteps []int
	// sleepSteps is its counterpart for Hold.HasSleep.
	sleepSteps []int
	// isTimed holds each step that has been in one of those three lists.
	isTimed map[int]bool
	// needsEarlierHolds holds the steps whose latest hold in holdPastTimeouts was overtaken, has changed the run, or was not reached,
	// and those for which such a step has stood.
	needsEarlierHolds map[int]bool
	// isUnowned is capture.Plan.IsUnowned for all reruns.
	isUnowned map[int]bool
	// isOvertaken holds each step that has been in overtakenSteps, and isDropped each former candidate that a rerun has not made.
	isOvertaken, isDropped map[int]bool
	// briefHolds has the results of runScreeningPlans by their steps, until those become candidates.
	briefHolds map[int]capture.Hold
	// directedPlans end a hold that has changed the control flow after each call that overtook it.
	directedPlans []capture.Plan
	// expectedEffects are those of the baseline, and from the control run on only those that it has repeated.
	expectedEffects map[effect]bool
	hasControlRun   bool
	rerunCount      int
	// isConcurrent is whether the order of some steps rests on a test, and not only on fork, wait and pipes.
	isConcurrent bool
	// bound is the result of formatBound before runLastPlans, or empty.
	bound string
	// failures holds the errors of the reruns that a hold has made fail.
	failures []string
}

// testOrderings adds the executions of the reruns, and the coverage that says what they have tested.
func (r *recording) testOrderings(ctx context.Context, baseline *capture.Log) {
	t := &orderingTest{recording: r, journal: baseline.Journal, deadline: time.Now().Add(r.Timeout)}
	t.setBaseline(baseline)
	if err := t.runPlans(ctx); err != nil {
		// The executions that were added before err are complete runs, so their findings remain valid.
		if len(r.executions) == 1 {
			r.addBound(observedSchedule)
		} else {
			r.addBound(fmt.Sprintf("only %d observed schedules", len(r.executions)))
		}
		r.addUntestedOrderings(fmt.Sprint("the program cannot be repeated in the sandbox: ", err), 0)
		return
	}
	if len(t.untested) > 0 {
		r.addUntestedOrderings("calls that no rerun has held, within --reruns and --rerun-timeout", len(t.untested))
	}
	if timedSteps := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.timedSteps, t.longTimedSteps, t.sleepSteps)))); len(timedSteps) > 0 {
		r.addUntestedOrderings("calls that no rerun has held until the timeout of another task's wait", len(timedSteps))
	}
	if len(t.isTimed) > 0 {
		const text = "calls that were held while another task slept or could time out; if it stops waiting later, raise --hold-time above that time"
		r.coverage = append(r.coverage, sdktrace.ScheduleCoverage{Kind: timedHolds, Text: text, Count: len(t.isTimed)})
	}
	if len(t.failures) > 0 {
		r.addUntestedOrderings(fmt.Sprintf("reruns that are not judged (%s)", t.failures[0]), len(t.failures))
	}
	if t.rerunCount == 0 && (t.isConcurrent || len(t.isCandidate) > 0) {
		r.addBound(observedSchedule)
	} else if t.isConcurrent || len(t.untested)+len(t.failures) > 0 {
		r.addBound(cmp.Or(t.bound, t.formatBound()))
	}
}

func (t *orderingTest) formatBound() string {
	const format = "%d tested schedules, with %d of %d calls held and a hold time of %v"
	return fmt.Sprintf(format, 1+t.rerunCount, len(t.isCandidate)-len(t.untested), len(t.isCandidate), t.HoldTime)
}

// timedHolds is the ScheduleCoverage.Kind that counts orderingTest.isTimed.
const timedHolds = "timed_holds"

// furtherSchedules is the ScheduleCoverage.Kind that counts the reruns of runLastPlans.
const furtherSchedules = "further_schedules"

// runLastPlans outlasts sleeps and holds further reads. How many of those reruns a program needs depends on its timing, so they
// do not change the bound.
func (t *orderingTest) runLastPlans(ctx context.Context) error {
	previousRerunCount := t.rerunCount
	t.bound = t.formatBound()
	// A hold past real sleeps can use up the time, so the reads come first.
	for _, runStage := range []func(context.Context) error{t.runFurtherReadPlans, t.repeatSleepPlans} {
		if err := runStage(ctx); err != nil {
			return err
		}
	}
	if t.rerunCount > previousRerunCount {
		const text = "further tested schedules, with holds past sleeps or other held reads"
		t.coverage = append(t.coverage, sdktrace.ScheduleCoverage{Kind: furtherSchedules, Text: text, Count: t.rerunCount - previousRerunCount})
	}
	return nil
}

func (t *orderingTest) setBaseline(baseline *capture.Log) {
	t.baseline, t.expectedEffects = baseline, listEffects(baseline)
	t.untested, t.isCandidate, t.isShortened = nil, map[int]bool{}, map[int]bool{}
	t.needsEarlierHolds = map[int]bool{}
	t.isTimed = map[int]bool{}
	t.isUnowned, t.isOvertaken, t.isDropped = map[int]bool{}, map[int]bool{}, map[int]bool{}
	t.dataRaces = slices.Concat(listReadCandidates(baseline.Steps), listWriteCandidates(baseline.Steps))
	t.firstCandidates, t.isConcurrent = listCandidates(baseline.Steps)
	t.addCandidates(t.firstCandidates)
	t.firstCandidates = slices.Clone(t.untested)
	t.addCandidates(listFurtherCandidates(baseline.Steps))
}

func (t *orderingTest) addCandidates(stepIndexes []int) {
	for _, index := range stepIndexes {
		switch {
		case t.isCandidate[index]:
		case hasOnlyDataRaces(t.baseline, index):
			t.dataRaces = append(t.dataRaces, index)
		default:
			t.isCandidate[index], t.untested = true, append(t.untested, index)
		}
	}
	t.applyBriefHolds()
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
	if len(t.untested) == 0 || t.MaxRerunCount == 0 {
		t.addDataRaces()
	}
	if len(t.untested) == 0 {
		t.addFurtherReads()
		t.addDataRaces()
	}
	if len(t.untested) == 0 || t.MaxRerunCount == 0 {
		return nil
	}
	if t.journal.JournalError != "" {
		return errors.New(t.journal.JournalError)
	}
	t.sharePayloads(t.baseline, false)
	t.request.Environment = mergeEnvironments(t.request.Environment, loopbackEnvironment)
	if (!t.baseline.HasRanks || !t.relaxMPI(ctx)) && t.preloadSources(ctx, lineBufferingSource) != nil {
		t.addUntestedOrderings("without cc, a line in the buffer of a pipe does not overtake a held call", 0)
	}
	if err := t.runScreeningPlans(ctx); err != nil {
		return err
	}
	for _, stepIndexes := range t.groupFirstCandidates() {
		if err := t.runInitialPlans(ctx, stepIndexes); err != nil {
			return err
		}
	}
	for _, runStage := range []func(context.Context) error{
		t.runTimeoutPlans, t.runFurtherPlans, t.runDirectedPlans, t.repeatTimeoutPlans, t.runFirstLongTimeoutPlans,
		t.runDataRacePlans, t.runLongTimeoutPlans, t.runLastPlans,
	} {
		if err := runStage(ctx); err != nil {
			return err
		}
	}
	return nil
}

// groupFirstCandidates returns t.firstCandidates in the order of their tests. More than minHoldCount marks come last, so that
// the holds of progress lines cannot use up the time and the reruns before the other calls are held.
func (t *orderingTest) groupFirstCandidates() [][]int {
	var marks, others []int
	for _, index := range t.firstCandidates {
		if t.baseline.Steps[index].Op == trace.Mark {
			marks = append(marks, index)
		} else {
			others = append(others, index)
		}
	}
	if len(marks) <= minHoldCount {
		return [][]int{t.firstCandidates}
	}
	return [][]int{others, marks}
}

// runInitialPlans holds the steps at stepIndexes, and runs the plans that follow from those holds.
func (t *orderingTest) runInitialPlans(ctx context.Context, stepIndexes []int) error {
	for plans := t.listInitialPlans(stepIndexes); len(plans) > 0; {
		var nextPlans []capture.Plan
		var reorderedSteps []int
		for index, log := range t.repeatInParallel(ctx, plans) {
			hasDiverged, err := t.addRerun(ctx, log)
			if err != nil {
				return err
			}
			if rest := t.applyHolds(plans[index].StepIndexes, log.Holds, hasDiverged); hasDiverged {
				nextPlans = append(nextPlans, dividePlan(rest, 2)...)
			} else {
				reorderedSteps = append(reorderedSteps, rest...)
			}
		}
		syncs, changes := t.separateSyncs(slices.Sorted(slices.Values(reorderedSteps)))
		plans = slices.Concat(t.separateTasks(syncs), nextPlans, t.separateTasks(changes))
	}
	return t.runDirectedPlans(ctx)
}

func (t *orderingTest) runDirectedPlans(ctx context.Context) error {
	plans := t.directedPlans
	t.directedPlans = nil
	slices.SortStableFunc(plans, func(a, b capture.Plan) int { return a.ReorderedLimit - b.ReorderedLimit })
	for _, log := range t.repeatInParallel(ctx, plans) {
		if _, err := t.addRerun(ctx, log); err != nil {
			return err
		}
	}
	return nil
}

// relaxMPI reports whether the program runs with the library in preload/. That run then becomes t.baseline.
func (t *orderingTest) relaxMPI(ctx context.Context) bool {
	sources := []string{"mpi_binding", lineBufferingSource, "mpi_sends", "mpi_collectives"}
	if t.runRelaxedBaseline(ctx, append(sources, "mpi_files")) == nil {
		if t.baseline.HasSharedMPIFile {
			t.addUntestedOrderings("for a sequential or temporary file, the synchronization inside the installed MPI-IO counts as a wait", 0)
		}
		return true
	}
	if err := t.runRelaxedBaseline(ctx, sources); err != nil {
		t.addUntestedOrderings(fmt.Sprintf("all synchronization inside the installed MPI library counts as a wait (%v)", err), 0)
		return false
	}
	t.addUntestedOrderings("the program needs the synchronization inside the installed MPI-IO, which counts as a wait", 0)
	return true
}

func (t *orderingTest) runRelaxedBaseline(ctx context.Context, sources []string) error {
	if err := t.preloadSources(ctx, sources...); err != nil {
		return err
	}
	log, err := t.runControl(ctx)
	if err == nil && !log.HasRelaxedRank {
		err = errors.New("no rank calls MPI_Init in a shared library")
	}
	if err == nil {
		err = t.addLog(log, "MPI calls that synchronize only where the standard requires it")
	}
	if err == nil {
		t.setBaseline(log)
		t.rerunCount++
	}
	return err
}

const lineBufferingSource = "line_buffering"

// budgetFraction divides Limits.MaxRerunCount to give the number of parts of one plan.
const budgetFraction = 4

// separateSyncs divides stepIndexes. The syncs need their own plans, because the hold of an earlier change would let the
// other tasks pass that change too.
func (t *orderingTest) separateSyncs(stepIndexes []int) (syncs, changes []int) {
	for _, index := range stepIndexes {
		if t.baseline.Steps[index].Op.IsSync() {
			syncs = append(syncs, index)
		} else {
			changes = append(changes, index)
		}
	}
	return syncs, changes
}

// minHoldCount is the number of holds that justifies another rerun, as long as no hold is known to be overtaken.
const minHoldCount = 16

func (t *orderingTest) listInitialPlans(stepIndexes []int) []capture.Plan {
	syncs, changes := t.separateSyncs(stepIndexes)
	maxPlanCount := t.MaxRerunCount / budgetFraction
	return slices.Concat(dividePlan(syncs, min(len(syncs)/minHoldCount, maxPlanCount)),
		dividePlan(changes, min(len(changes)/minHoldCount, maxPlanCount)))
}

// dividePlan returns at most max(planCount, 1) plans with consecutive parts of stepIndexes.
func dividePlan(stepIndexes []int, planCount int) (plans []capture.Plan) {
	for part := range slices.Chunk(stepIndexes, max(len(stepIndexes)-1, 0)/max(planCount, 1)+1) {
		plans = append(plans, capture.Plan{StepIndexes: part})
	}
	return plans
}

// repeatInParallel returns the logs of as many leading plans as the limits allow.
func (t *orderingTest) repeatInParallel(ctx context.Context, plans []capture.Plan) []*capture.Log {
	logs := make([]*capture.Log, min(len(plans), t.MaxRerunCount-t.rerunCount))
	slots := make(chan struct{}, max(int(float64(runtime.GOMAXPROCS(0))/max(t.coreCount, 1)), 1))
	var group sync.WaitGroup
	defer group.Wait()
	for index := range logs {
		if slots <- struct{}{}; time.Now().After(t.deadline) {
			return logs[:index]
		}
		group.Go(func() {
			logs[index] = t.repeatProgram(ctx, plans[index])
			<-slots
		})
	}
	return logs
}

// applyHolds marks the candidates that a rerun has tested, and returns the rest of stepIndexes. If it has
// diverged, the calls that could have run during its later holds may be missing. Only the first hold then counts, and
// bisection separates the others from the cause. A late hold leaves its step to runFurtherPlans.
func (t *orderingTest) applyHolds(stepIndexes []int, holds []capture.Hold, hasDiverged bool) []int {
	if len(holds) == 0 {
		return nil // The program is nondeterministic, and has not reached those steps.
	}
	if hasDiverged {
		holds, t.isConcurrent = holds[:1], true
	}
	if hasDiverged && !t.isStart(holds[0].StepIndex) {
		for index := range min(holds[0].ReorderedCount, t.MaxRerunCount) {
			plan := capture.Plan{StepIndexes: []int{holds[0].StepIndex}, ReorderedLimit: index + 1}
			t.directedPlans = append(t.directedPlans, plan)
		}
	}
	isHeld, isTested := map[int]bool{}, map[int]bool{}
	for _, hold := range holds {
		isHeld[hold.StepIndex], t.isConcurrent = true, t.isConcurrent || !hold.IsAwaited
		isTested[hold.StepIndex], t.isShortened[hold.StepIndex] = !hold.IsLate, hold.IsShortened && !hold.IsLate
		if hold.ReorderedCount > 0 {
			t.overtakenSteps, t.isOvertaken[hold.StepIndex] = append(t.overtakenSteps, hold.StepIndex), true
		}
		if (hold.HasPendingTimeout || hold.HasSleep || hold.HasLongTimeout) && !hold.IsLate {
			t.isTimed[hold.StepIndex] = true
		}
		if hold.HasPendingTimeout && !hold.IsLate {
			t.timedSteps = append(t.timedSteps, hold.StepIndex)
		}
		if hold.HasSleep && !hold.IsLate {
			t.sleepSteps = append(t.sleepSteps, hold.StepIndex)
		}
		if hold.HasLongTimeout && !hold.IsLate {
			t.longTimedSteps = append(t.longTimedSteps, hold.StepIndex)
		}
	}
	t.untested = slices.DeleteFunc(t.untested, func(index int) bool { return isTested[index] })
	return slices.DeleteFunc(stepIndexes, func(index int) bool { return isHeld[index] })
}

// separateTasks returns plans for steps that have run during a hold. Those of different tasks would be reordered too.
func (t *orderingTest) separateTasks(stepIndexes []int) (plans []capture.Plan) {
	maxPlanCount := max(t.MaxRerunCount/budgetFraction, 1)
	planIndexes := map[string]int{}
	for _, index := range stepIndexes {
		task := t.baseline.Steps[index].Task
		if _, hasPlan := planIndexes[task]; !hasPlan {
			planIndexes[task] = len(planIndexes) % maxPlanCount
		}
		if planIndexes[task] == len(plans) {
			plans = append(plans, capture.Plan{})
		}
		plan := &plans[planIndexes[task]]
		plan.StepIndexes = append(plan.StepIndexes, index)
	}
	return plans
}

// addRerun adds the execution of log. hasDiverged is whether it has failed or lacks an expected effect.
func (t *orderingTest) addRerun(ctx context.Context, log *capture.Log) (hasDiverged bool, err error) {
	t.rerunCount++
	effects := listEffects(log)
	lacksEffect := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(t.expectedEffects)), func(e effect) bool { return !effects[e] })
	}
	if !t.hasControlRun && (log.Error != "" || lacksEffect()) {
		control, err := t.runControl(ctx)
		if t.hasControlRun = true; err != nil {
			return false, err
		}
		controlEffects := listEffects(control)
		maps.DeleteFunc(t.expectedEffects, func(e effect, _ bool) bool { return !controlEffects[e] })
	}
	// A rerun whose holds were all awaited has the baseline's schedule, although its random names may differ.
	hasOtherSchedule := slices.ContainsFunc(log.Holds, func(hold capture.Hold) bool { return !hold.IsAwaited })
	if log.Error == "" && len(log.Holds) > 0 && (hasOtherSchedule || lacksEffect()) {
		if err := t.addLog(log, t.describeHolds(log.Holds)); err != nil {
			log.Error = err.Error()
		}
	}
	if log.Error != "" {
		t.failures = append(t.failures, log.Error)
	}
	return log.Error != "" || lacksEffect(), ctx.Err()
}

func (t *orderingTest) addLog(log *capture.Log, description string) error {
	if countMarks(log) > countMarks(t.baseline) {
		mergeMarks(log.Records)
	}
	return t.addExecution(log, description)
}

// runControl makes a rerun without holds, which separates their consequences from those of the sandbox and of random
// names. It returns an error unless that run succeeds and makes each kind of call of the baseline.
func (t *orderingTest) runControl(ctx context.Context) (*capture.Log, error) {
	log := t.repeatProgram(ctx, capture.Plan{})
	if log.Error != "" {
		return nil, errors.New(log.Error)
	}
	hasOp := map[trace.Op]bool{}
	for e := range listEffects(log) {
		hasOp[e.op] = true
	}
	for _, step := range t.baseline.Steps {
		if step.HasSucceeded && step.Op != capture.StartOp && !hasOp[step.Op] {
			return nil, fmt.Errorf("it makes no %v of %s there", step.Op, step.Path)
		}
	}
	return log, nil
}

// repeatProgram returns the log of a rerun, which has an Error if that has failed in any way.
func (t *orderingTest) repeatProgram(ctx context.Context, plan capture.Plan) *capture.Log {
	// After the deadline nothing is held, so the program should soon end.
	const gracePeriod = 30 * time.Second
	steps := t.baseline.Steps
	// The control run can start long after t.deadline, when a hung rerun has used up gracePeriod.
	endTime := time.Now().Add(max(time.Until(t.deadline), 0) + gracePeriod + 2*steps[len(steps)-1].EndTime)
	ctx, cancel := context.WithDeadlineCause(ctx, endTime, errors.New("it did not end after --rerun-timeout"))
	defer cancel()
	plan.IsUnowned = t.isUnowned
	rerun := capture.Rerun{Plan: plan, Baseline: steps, Journal: t.journal}
	rerun.HoldTime, rerun.Deadline, rerun.MaxTimeout = t.HoldTime, t.deadline, t.Timeout
	log, err := t.runReplica(ctx, rerun)
	if err != nil {
		return &capture.Log{Summary: capture.Summary{Error: err.Error()}}
	}
	return log
}

// describeHolds names the hold of a rerun during which most calls have run.
func (t *orderingTest) describeHolds(holds []capture.Hold) string {
	hold := slices.MaxFunc(holds, func(a, b capture.Hold) int { return a.ReorderedCount - b.ReorderedCount })
	step := t.baseline.Steps[hold.StepIndex]
	if step.Op == capture.StartOp && step.ReadName == "" {
		return "start of task " + step.Task + trace.HeldCallSuffix
	}
	const format = "%s of %s by task %s" + trace.HeldCallSuffix
	return fmt.Sprintf(format, cmp.Or(step.ReadName, step.Op.String()), t.request.LocatePath(step.Path).Path, step.Task)
}
