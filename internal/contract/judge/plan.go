package judge

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
)

// Plan is the step.Plan that selects the executions of a job. Its fields are exported for serialization only.
type Plan struct {
	// Schedules is nil in a plan that only judges races, unless those need its result: their executions follow its own.
	Schedules *SchedulePlan
	// Races is nil if another plan judges them, or none does.
	Races *RacePlan
	// IsScheduleReported means that the job has, or gets from another plan, the result of Schedules.
	IsScheduleReported bool
	// StartedCount is 0, or the length of the last trace that the job has received. StartedRetainedCount of its executions are in
	// Schedules.Knowledge.
	StartedCount, StartedRetainedCount int
	// HasTriedEarlyStart means that a trace has been recorded during the search.
	HasTriedEarlyStart bool
}

// PlanFacts is the input that the steps of a Plan share.
type PlanFacts struct {
	Schedules Facts
	Races     RaceFacts
}

// PlanInput is the input of a step of the RacePlan if it has Races, and otherwise of the SchedulePlan.
type PlanInput struct {
	Item  Item
	Races []recorder.Race
}

// PlanOutput has the field that matches its PlanInput.
type PlanOutput struct {
	Outcome *Outcome
	Races   []RaceOutcome
}

// Runner evaluates the steps of a Plan.
type Runner = step.Runner[PlanFacts, PlanInput, PlanOutput]

// RunStep is the step.Kind of a Plan.
func (v *Evaluator) RunStep(ctx context.Context, facts PlanFacts, input PlanInput) (PlanOutput, step.Work, error) {
	if input.Races != nil {
		outcomes, work, err := v.RunRaces(ctx, facts.Races, input.Races)
		return PlanOutput{Races: outcomes}, work, err
	}
	outcome, work, err := v.RunItem(ctx, facts.Schedules, input.Item)
	return PlanOutput{Outcome: &outcome}, work, err
}

// ListSteps implements step.Plan.
func (p *Plan) ListSteps() (facts PlanFacts, steps []step.Step[PlanInput]) {
	if p.isSearching() {
		var items []step.Step[Item]
		facts.Schedules, items = p.Schedules.ListSteps()
		for _, item := range items {
			steps = append(steps, step.Step[PlanInput]{Input: PlanInput{Item: item.Input}, PredictedWork: item.PredictedWork})
		}
	}
	if p.isJudgingRaces() {
		var chunks []step.Step[[]recorder.Race]
		facts.Races, chunks = p.Races.ListSteps()
		facts.Races.SkipsProgram = facts.Races.SkipsProgram || p.hasProgramFailure()
		for _, races := range chunks {
			steps = append(steps, step.Step[PlanInput]{Input: PlanInput{Races: races.Input}, PredictedWork: races.PredictedWork, IsDeferrable: true})
		}
	}
	return facts, steps
}

// ApplyOutputs implements step.Plan.
func (p *Plan) ApplyOutputs(outputs []PlanOutput) {
	var outcomes []Outcome
	var raceOutcomes [][]RaceOutcome
	for _, output := range outputs {
		if output.Outcome != nil {
			outcomes = append(outcomes, *output.Outcome)
		} else {
			raceOutcomes = append(raceOutcomes, output.Races)
		}
	}
	if len(outcomes) > 0 {
		p.Schedules.ApplyOutputs(outcomes)
	}
	if len(raceOutcomes) > 0 {
		p.Races.ApplyOutputs(raceOutcomes)
	}
}

// isSearching reports whether p.Schedules has steps whose result is needed.
func (p *Plan) isSearching() bool {
	return p.Schedules != nil && len(p.Schedules.Queue) > 0 && (!p.IsScheduleReported || p.mayRacesAddExecutions())
}

func (p *Plan) isJudgingRaces() bool { return p.Races != nil && len(p.Races.Queue) > 0 }

// hasProgramFailure reports whether an execution that p.Schedules retains, or the first one, is known to fail.
func (p *Plan) hasProgramFailure() bool {
	return p.Schedules != nil && len(p.Schedules.Knowledge.Causes) > 0
}

// listRetainedRaces returns those that the job needs, as far as p.Schedules has shown.
func (p *Plan) listRetainedRaces() []RetainedRace {
	if p.Races == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.Races.Retained), func(race RetainedRace) bool { return race.IsForProgram && p.hasProgramFailure() })
}

// mayRacesAddExecutions reports whether the races so far have an execution or an error for the trace.
func (p *Plan) mayRacesAddExecutions() bool {
	return p.Races != nil && len(p.listRetainedRaces())+len(p.Races.Errors)+len(p.Races.DeadlockErrors) > 0
}

// RequireSearch starts p.Schedules if the job or the finished races need it.
func (p *Plan) RequireSearch(workload trace.Workload) {
	if p.Schedules == nil && (!p.IsScheduleReported || !p.isJudgingRaces() && p.mayRacesAddExecutions()) {
		p.Schedules = NewSchedulePlan(workload)
	}
}
