package judge

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/trace"
)

// The executions of a job have this order, so that a longer trace keeps the indexes of a shorter one:
//
//  1. the first, whose pairs of crashes are left to the contract graph;
//  2. those of the recorder.StorageLayer, also without their pairs;
//  3. the first again if its pairs fail, or all of these if the contract graphs do not cover the pairs;
//  4. those that the SchedulePlan retains;
//  5. those that the RacePlan retains.
//
// Each of the groups 2, 4 and 5 can end with an execution that holds its errors.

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
	// HasRaces is whether it includes the result of the RacePlan.
	HasRaces bool
}

// StartPlan returns the executions that need no search, and the plan that selects the others.
func (v *Evaluator) StartPlan(ctx context.Context) ([]*trace.Trace, *Plan, error) {
	if isFixTrial(v.workload) {
		first, err := v.recordFirst(ctx)
		return []*trace.Trace{first}, &Plan{}, err
	}
	if err := v.session.CheckRepetition(ctx); err != nil {
		return nil, nil, err
	}
	layer, err := v.recordStorageLayer(ctx)
	if err != nil || len(layer.Races.Races)+len(layer.Races.DeadlockErrors) == 0 {
		return layer.Executions, &Plan{}, err
	}
	return layer.Executions, &Plan{Races: NewRacePlan(layer.Races, listSkeletons(layer))}, nil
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
	if p.isSearching() {
		return selection, nil
	}
	var coverage []trace.ScheduleCoverage
	needsTrace := false
	if !p.IsScheduleReported {
		coverage = p.Schedules.describeCoverage()
		needsTrace = len(p.Schedules.Knowledge.Executions) > 0 || !p.Schedules.coversProgram()
	}
	if !p.isJudgingRaces() {
		coverage = append(coverage, p.describePassedRaces()...)
		needsTrace = needsTrace || p.mayRacesAddExecutions()
	}
	if needsTrace {
		selection, err = v.recordSelection(ctx, p, nil)
	}
	if selection.StartIndex >= len(selection.Executions) {
		selection = Selection{}
	}
	selection.Coverage = coverage
	p.IsScheduleReported = true
	return selection, err
}

// recordSelection returns the trace of p, whose search has ended. initial is nil, or the first result of StartPlan.
func (v *Evaluator) recordSelection(ctx context.Context, p *Plan, initial []*trace.Trace) (selection Selection, err error) {
	var deadlockErrors []string
	list := recorder.ExecutionList{Executions: initial}
	switch {
	case isFixTrial(v.workload) && p.Schedules.coversProgram():
		first, err := v.recordFirst(ctx)
		if err != nil {
			return selection, err
		}
		list.Executions = []*trace.Trace{first}
	case isFixTrial(v.workload) || initial == nil:
		layer, err := v.recordStorageLayer(ctx)
		if err != nil {
			return selection, err
		}
		list.Executions = layer.Executions
		deadlockErrors = layer.Races.DeadlockErrors
	}
	selection.StartIndex = len(list.Executions)
	if isFixTrial(v.workload) {
		selection.StartIndex = 1
	}
	if err := v.addProgramExecutions(ctx, p.Schedules, &list); err != nil {
		return selection, err
	}
	if p.IsScheduleReported {
		selection.StartIndex = len(list.Executions)
	}
	first := &list.Executions[0].Execution
	first.Coverage = slices.Concat(first.Coverage, p.Schedules.describeCoverage(), []trace.ScheduleCoverage{{Kind: trace.CoveredPairs}})
	if p.isJudgingRaces() || p.Races == nil && !isFixTrial(v.workload) && initial == nil {
		first.Coverage = append(first.Coverage, trace.ScheduleCoverage{Kind: trace.DeferredRaces})
	} else {
		first.Coverage = append(first.Coverage, p.describePassedRaces()...)
		selection.HasRaces = true
		err = v.addRaces(ctx, p, deadlockErrors, &list)
	}
	selection.Executions = list.Executions
	return selection, err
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

func isFirstExecution(retained Execution) bool { return retained.IsFirst }

// addProgramExecutions appends the groups 3 and 4.
func (v *Evaluator) addProgramExecutions(ctx context.Context, p *SchedulePlan, list *recorder.ExecutionList) error {
	var repeatedCount int
	var coverage []trace.ScheduleCoverage
	if !p.coversPairs() && finding.HasRestart(list.Executions[0]) {
		repeatedCount = len(list.Executions)
	} else if slices.ContainsFunc(p.Knowledge.Executions, isFirstExecution) {
		repeatedCount = 1
		coverage = []trace.ScheduleCoverage{programCoverage}
	}
	for _, earlier := range list.Executions[:repeatedCount] {
		if len(earlier.Execution.Errors) == 0 {
			repeated := *earlier
			repeated.Execution.Coverage = coverage
			repeated.Execution.UntriedRaceCount = 0
			list.RetainExecution(&repeated)
		}
	}
	executions, messages, err := v.recordProgramExecutions(ctx, p)
	for _, recorded := range executions {
		list.RetainExecution(recorded)
	}
	list.AddErrors(append(p.listErrors(), messages...)...)
	list.AddErrorExecution()
	return err
}

// addRaces appends group 5. deadlockErrors are those of group 2.
func (v *Evaluator) addRaces(ctx context.Context, p *Plan, deadlockErrors []string, list *recorder.ExecutionList) error {
	startIndex := len(list.Executions)
	if p.Races != nil {
		deadlockErrors = p.Races.DeadlockErrors
		list.AddErrors(p.Races.Errors...)
	}
	isProgramError := func(recorded *trace.Trace) bool {
		return !recorded.Execution.IsForStorage() && recorder.HasRankError(recorded)
	}
	if !slices.ContainsFunc(list.Executions[1:], isProgramError) {
		list.AddErrors(deadlockErrors...)
	}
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

// recordProgramExecutions returns the executions that p retains, and the errors of their ranks that no class has. It names as races
// only the conflicts that the first class decides differently, if there are any. The others,
// such as a wait for a file, may have only one outcome.
func (v *Evaluator) recordProgramExecutions(ctx context.Context, p *SchedulePlan) (executions []*trace.Trace, messages []string, err error) {
	classes := v.getClassRecorder(p.Baseline)
	planned := slices.DeleteFunc(slices.Clone(p.Knowledge.Executions), isFirstExecution)
	isCommon := map[string]bool{}
	hasRaces := len(planned) > 0 && p.ClassCount > 1
	if hasRaces {
		planned = append([]Execution{{}}, planned...)
	}
	for index, current := range planned {
		class, err := classes.RecordClass(ctx, current.Task)
		if err != nil {
			return nil, nil, err
		}
		if class.Result.Signature == (schedule.Hash{}) { // The first task can end without a class.
			continue
		}
		recorded, err := confirm.RecordPlan(ctx, classes, class, current.Plan)
		if err != nil {
			return nil, nil, err
		}
		messages = append(messages, class.ListUnconfirmedErrors(recorded)...)
		if p.coversPairs() && !current.HasFailingPairs {
			recorded.Execution.Coverage = []trace.ScheduleCoverage{{Kind: trace.CoveredPairs}}
		}
		races := recorded.Execution.Races
		if hasRaces && index == 0 {
			for _, race := range races {
				isCommon[race.Description] = true
			}
			continue
		}
		reversed := slices.DeleteFunc(
			slices.Clone(races),
			func(race trace.Race) bool { return !hasRaces || isCommon[race.Description] },
		)
		if len(reversed) > 0 || !hasRaces {
			recorded.Execution.Races = reversed
		}
		recorded.Execution.Coverage = append(recorded.Execution.Coverage, programCoverage)
		executions = append(executions, recorded)
	}
	return executions, messages, nil
}
