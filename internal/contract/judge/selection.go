package judge

import (
	"context"
	"slices"
	"sync"

	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/trace"
)

// The executions of a job have this order, so that a longer trace keeps the indexes of a shorter one:
//
//  1. the first, and those of the recorder.StorageLayer;
//  2. those that the SchedulePlan retains, in the order in which it finds them;
//  3. those that only its end decides: see addUncoveredExecutions;
//  4. those that the RacePlan retains.
//
// Each of the groups 1, 3 and 4 can end with an execution that holds its errors. The job leaves the pairs of crashes of an
// execution to the contract graph, unless it is retained for them.

var programCoverage = trace.ScheduleCoverage{
	Kind: trace.ProgramExecution, Text: "further executions in which the program fails or makes other calls", Count: 1,
}

// Selection is what a unit of a Plan adds to its job.
type Selection struct {
	// Coverage belongs to the first execution.
	Coverage []trace.ScheduleCoverage
	// Executions is nil, or a longer trace, in which those from StartIndex on are new.
	Executions []*trace.Trace
	StartIndex int
}

// StartPlan returns the executions that need no search, and the plan that selects the others.
func (v *Evaluator) StartPlan(ctx context.Context) ([]*trace.Trace, *Plan, error) {
	if !isFixTrial(v.workload) {
		if err := v.session.CheckRepetition(ctx); err != nil {
			return nil, nil, err
		}
	}
	executions, races, err := v.recordInitialExecutions(ctx)
	if err != nil || len(races.Races)+len(races.DeadlockErrors) == 0 {
		return executions, &Plan{}, err
	}
	return executions, &Plan{Races: NewRacePlan(races, listSkeletons(executions, races))}, nil
}

// SelectExecutions runs a whole Plan in this process, and returns all executions of the job.
func (v *Evaluator) SelectExecutions(ctx context.Context) ([]*trace.Trace, error) {
	initial, plan, err := v.StartPlan(ctx)
	if err != nil {
		return nil, err
	}
	plan.RequireSearch(v.workload)
	if err := (Runner{RunStep: v.RunStep}).AdvancePlan(ctx, plan); err != nil {
		return nil, err
	}
	selection, err := v.recordSelection(ctx, plan, initial)
	return selection.Executions, err
}

// TakeSelection returns what p has decided since the last call, which may be nothing.
func (v *Evaluator) TakeSelection(ctx context.Context, p *Plan) (selection Selection, err error) {
	var coverage []trace.ScheduleCoverage
	needsTrace := p.canStartFailingExecutions()
	if !p.isSearching() && !p.IsScheduleReported {
		coverage = p.Schedules.describeCoverage()
		needsTrace = len(p.Schedules.Knowledge.Executions) > p.StartedRetainedCount || !p.Schedules.coversProgram()
	}
	if !p.isSearching() && !p.isJudgingRaces() {
		coverage = append(coverage, p.describePassedRaces()...)
		needsTrace = needsTrace || p.mayRacesAddExecutions()
	}
	if needsTrace {
		selection, err = v.recordSelection(ctx, p, nil)
	}
	if selection.StartIndex < len(selection.Executions) {
		p.StartedCount = len(selection.Executions)
		p.StartedRetainedCount = len(p.Schedules.Knowledge.Executions)
	} else {
		selection = Selection{}
	}
	selection.Coverage = coverage
	p.IsScheduleReported = p.IsScheduleReported || !p.isSearching()
	return selection, err
}

// canStartFailingExecutions reports whether the job should explore the retained executions beside the rest of the search. It does
// that once, since each trace records all its executions again. Their races depend on whether there is a second class.
func (p *Plan) canStartFailingExecutions() bool {
	if !p.isSearching() || p.IsScheduleReported || p.HasTriedEarlyStart {
		return false
	}
	search := p.Schedules
	return p.hasProgramFailure() && len(search.Knowledge.Executions) > 0 && (search.ClassCount > 1 || search.hasFinalClassCount())
}

// hasFinalClassCount reports whether no pending item can restart the search, which is complete.
func (p *SchedulePlan) hasFinalClassCount() bool {
	return p.Search.GetBound().IsComplete && len(p.Search.Nodes) == 0 && !p.HasApproximateClass
}

// recordSelection returns the trace of p as far as that is decided. initial is nil, or the first result of StartPlan.
func (v *Evaluator) recordSelection(ctx context.Context, p *Plan, initial []*trace.Trace) (selection Selection, err error) {
	list := recorder.ExecutionList{Executions: initial}
	if initial == nil {
		if list.Executions, _, err = v.recordInitialExecutions(ctx); err != nil {
			return selection, err
		}
	}
	selection.StartIndex = max(len(list.Executions), p.StartedCount)
	first := &list.Executions[0].Execution
	unconfirmedErrors, err := v.addRetainedExecutions(ctx, p.Schedules, &list)
	if err != nil {
		return selection, err
	}
	if p.isSearching() {
		p.HasTriedEarlyStart = true
		first.Coverage = append(first.Coverage, trace.ScheduleCoverage{Kind: trace.DeferredExecutions})
		if len(unconfirmedErrors) == 0 && !list.HasErrors() { // Otherwise the end of the search must record the trace anyway.
			selection.Executions = list.Executions
		}
		return selection, nil
	}
	first.Coverage = slices.Concat(first.Coverage, p.Schedules.describeCoverage(), []trace.ScheduleCoverage{{Kind: trace.CoveredPairs}})
	if err := v.addUncoveredExecutions(ctx, p.Schedules, &list); err != nil {
		return selection, err
	}
	list.AddErrors(append(p.Schedules.listErrors(), unconfirmedErrors...)...)
	list.AddErrorExecution()
	if p.IsScheduleReported {
		selection.StartIndex = len(list.Executions)
	}
	if p.isJudgingRaces() || p.Races == nil && initial == nil { // Another plan may be judging them.
		first.Coverage = append(first.Coverage, trace.ScheduleCoverage{Kind: trace.DeferredRaces})
	} else if p.Races != nil {
		first.Coverage = append(first.Coverage, p.describePassedRaces()...)
		err = v.addRaces(ctx, p, &list)
	}
	selection.Executions = list.Executions
	return selection, err
}

// recordInitialExecutions returns group 1, and the races. The test of a fix omits the file system's layer.
func (v *Evaluator) recordInitialExecutions(ctx context.Context) ([]*trace.Trace, recorder.RaceQueue, error) {
	if isFixTrial(v.workload) {
		first, err := v.recordFirst(ctx)
		return []*trace.Trace{first}, recorder.RaceQueue{}, err
	}
	layer, err := v.recordStorageLayer(ctx)
	return layer.Executions, layer.Races, err
}

func (v *Evaluator) recordStorageLayer(ctx context.Context) (recorder.StorageLayer, error) {
	layer, err := v.session.RecordStorageLayer(ctx)
	if err == nil {
		markStorageExecutions(layer.Executions[1:])
	}
	return layer, err
}

func markStorageExecutions(executions []*trace.Trace) {
	for _, recorded := range executions {
		const text = "further executions for the file system's layer"
		recorded.Execution.Coverage = []trace.ScheduleCoverage{{Kind: trace.StorageExecution, Text: text, Count: 1}}
	}
}

// coversProgram reports whether no execution within the bound of the finished search has a failure that the retained ones lack.
func (p *SchedulePlan) coversProgram() bool {
	return !p.LacksGraph && len(p.listErrors()) == 0 && p.coversOnePreemption()
}

// coversPairs reports whether the pairs of crashes of an execution need no evaluation. After a limit, that could only give a
// job its first finding.
func (p *SchedulePlan) coversPairs() bool {
	return p.coversProgram() || !p.LacksGraph && len(p.Knowledge.Causes) > 0
}

// repeatExecution returns a copy of recorded with the given coverage, so that the job evaluates its pairs of crashes.
func repeatExecution(recorded *trace.Trace, coverage ...trace.ScheduleCoverage) *trace.Trace {
	repeated := *recorded
	repeated.Execution = trace.Execution{Description: recorded.Execution.Description, Races: recorded.Execution.Races, Coverage: coverage}
	return &repeated
}

// addUncoveredExecutions appends what takes the place of contract graphs that do not cover the program: in the test of a fix, the
// executions for the file system's layer, and with a restart, all executions again with their pairs of crashes.
func (v *Evaluator) addUncoveredExecutions(ctx context.Context, p *SchedulePlan, list *recorder.ExecutionList) error {
	if isFixTrial(v.workload) && !p.coversProgram() {
		layer, err := v.recordStorageLayer(ctx)
		if err != nil {
			return err
		}
		for _, recorded := range layer.Executions[1:] {
			list.RetainExecution(recorded)
		}
		addDeadlockErrors(list, layer.Races.DeadlockErrors)
	}
	if p.coversPairs() || !finding.HasRestart(list.Executions[0]) {
		return nil
	}
	for _, earlier := range list.Executions {
		if earlier.Execution.HasCoveredPairs() && len(earlier.Execution.Errors) == 0 {
			list.RetainExecution(repeatExecution(earlier))
		}
	}
	return nil
}

// addDeadlockErrors adds those of recorder.RaceQueue, unless the search has retained an execution in which a rank fails.
func addDeadlockErrors(list *recorder.ExecutionList, messages []string) {
	isProgramError := func(recorded *trace.Trace) bool {
		return !recorded.Execution.IsForStorage() && recorder.HasRankError(recorded)
	}
	if !slices.ContainsFunc(list.Executions[1:], isProgramError) {
		list.AddErrors(messages...)
	}
}

// addRaces appends group 4.
func (v *Evaluator) addRaces(ctx context.Context, p *Plan, list *recorder.ExecutionList) error {
	startIndex := len(list.Executions)
	list.AddErrors(p.Races.Errors...)
	addDeadlockErrors(list, p.Races.DeadlockErrors)
	for _, race := range p.listRetainedRaces() {
		recorded, err := v.session.RecordRace(ctx, race.Race, race.Limits, true)
		if err != nil {
			return err
		}
		if recorded.Trace == nil {
			list.AddErrors(recorded.Error)
		} else {
			list.RetainExecution(recorded.Trace)
		}
	}
	list.AddErrorExecution()
	if p.Schedules.coversProgram() {
		markStorageExecutions(list.Executions[startIndex:])
	}
	return nil
}

// describePassedRaces returns the coverage of the finished races.
func (p *Plan) describePassedRaces() []trace.ScheduleCoverage {
	if p.Races == nil || p.Races.JudgedCount <= len(p.listRetainedRaces()) {
		return nil
	}
	const text = "further races that the recorder has judged, and whose states are not counted"
	return []trace.ScheduleCoverage{{Kind: trace.RedundantExecutions, Text: text, Count: p.Races.JudgedCount - len(p.listRetainedRaces())}}
}

// addRetainedExecutions appends group 2, and returns the errors of its ranks that no class has.
func (v *Evaluator) addRetainedExecutions(ctx context.Context, p *SchedulePlan, list *recorder.ExecutionList) (messages []string, err error) {
	classes := v.getClassRecorder(p.Baseline)
	// recordExecution returns nil for the first task if that ends without a class.
	recordExecution := func(retained Execution) (*trace.Trace, error) {
		class, err := classes.RecordClass(ctx, retained.Task)
		if err != nil || class.Result.Signature == (schedule.Hash{}) {
			return nil, err
		}
		recorded, err := confirm.RecordPlan(ctx, classes, class, retained.Plan)
		if err == nil {
			messages = append(messages, class.ListUnconfirmedErrors(recorded)...)
		}
		return recorded, err
	}
	recordFirstClass := sync.OnceValues(func() (*trace.Trace, error) { return recordExecution(Execution{}) })
	for _, retained := range p.Knowledge.Executions {
		if retained.IsFirst {
			list.RetainExecution(repeatExecution(list.Executions[0], programCoverage))
			continue
		}
		recorded, err := recordExecution(retained)
		if err != nil {
			return nil, err
		} else if recorded == nil {
			continue
		}
		if p.ClassCount <= 1 {
			recorded.Execution.Races = nil
		} else if firstClass, err := recordFirstClass(); err != nil {
			return nil, err
		} else if firstClass != nil {
			recorded.Execution.Races = selectReversedRaces(recorded.Execution.Races, firstClass.Execution.Races)
		}
		if !retained.HasFailingPairs {
			recorded.Execution.Coverage = []trace.ScheduleCoverage{{Kind: trace.CoveredPairs}}
		}
		recorded.Execution.Coverage = append(recorded.Execution.Coverage, programCoverage)
		list.RetainExecution(recorded)
	}
	return messages, nil
}

// selectReversedRaces returns those of races that the first class decides differently, if there are any. The others, such as a wait
// for a file, may have only one outcome.
func selectReversedRaces(races, firstRaces []trace.Race) []trace.Race {
	isCommon := map[string]bool{}
	for _, race := range firstRaces {
		isCommon[race.Description] = true
	}
	if reversed := slices.DeleteFunc(slices.Clone(races), func(race trace.Race) bool { return isCommon[race.Description] }); len(reversed) > 0 {
		return reversed
	}
	return races
}
