package judge

import (
	"slices"

	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
)

// A step judges races whose sizes add up to raceSizeLimit, which takes step.UnitWork. Each counts raceBaseSize more than
// recorder.RaceQueue.ExecutionSize. The races of a step share the representatives of their scenarios, so its length is part
// of the result.
const raceSizeLimit, raceBaseSize = 40_000, 200

// unexplorableRaceReason ends a RacePlan, since a retained execution already keeps the job from passing.
const unexplorableRaceReason = "the remaining races were not judged, because the file system's layer has an unexplorable crash"

// RaceFacts is the input that the steps of one generation share.
type RaceFacts struct {
	Limits recorder.RequestLimits
	// RaceSize is the share of one race in raceSizeLimit.
	RaceSize int
	// Signatures are those of the executions that earlier generations have judged.
	Signatures []recorder.Signature
	// Skeletons are those of the executions for the file system's layer that the job explores.
	Skeletons []tracefile.Skeleton
	// SkipsProgram means that the program is known to fail. It may change within a generation, because RacePlan then ignores
	// the program.
	SkipsProgram bool
}

// RaceOutcome is the result of one race.
type RaceOutcome struct {
	// IsRecorded is false if Error has left nothing to judge. The other fields are then zero.
	IsRecorded bool
	Error      string
	// Limits are those with which the race was recorded.
	Limits     recorder.RequestLimits
	Signature  recorder.Signature
	Successors []recorder.Race
	Storage    StorageVerdict
	// The search of schedules trusts the build's footprints and guarantees, so the program is judged on each race too, until it
	// fails. IsFirstPassing is then whether it passes on the first execution.
	HasProgramFailure, IsFirstPassing bool
}

// RetainedRace is a race that the job explores.
type RetainedRace struct {
	Race   recorder.Race
	Limits recorder.RequestLimits
	// IsForProgram means that it is needed only if the search of schedules finds no failure.
	IsForProgram bool
}

// RacePlan is the step.Plan that judges the races of a job in breadth-first order, and retains those with a new failure. Its fields are
// exported for serialization only.
type RacePlan struct {
	// Queue is the rest of the current generation, which has the shared input Facts. Successors is the next one.
	Queue, Successors []recorder.Race
	Facts             RaceFacts
	// Signatures and Limits become those of Facts in the next generation.
	Signatures []recorder.Signature
	Limits     recorder.RequestLimits

	Retained []RetainedRace
	// Failures are those of Retained.
	Failures []string
	// DeadlockErrors are as in recorder.RaceQueue.
	Errors, DeadlockErrors []string
	// JudgedCount counts the distinct races, including Retained.
	JudgedCount       int
	HasProgramFailure bool
}

// NewRacePlan returns a plan that has judged none of queue. skeletons are those of RaceFacts.
func NewRacePlan(queue recorder.RaceQueue, skeletons []tracefile.Skeleton) *RacePlan {
	p := &RacePlan{
		Successors: queue.Races, Signatures: queue.Signatures, Limits: queue.Limits,
		Facts: RaceFacts{RaceSize: queue.ExecutionSize + raceBaseSize, Skeletons: skeletons}, DeadlockErrors: queue.DeadlockErrors,
	}
	p.beginGeneration()
	return p
}

func (p *RacePlan) beginGeneration() {
	p.Queue, p.Successors = p.Successors, nil
	p.Facts.Limits = p.Limits
	p.Facts.Signatures = slices.Clip(p.Signatures)
}

// ListSteps implements step.Plan.
func (p *RacePlan) ListSteps() (RaceFacts, []step.Step[[]recorder.Race]) {
	var steps []step.Step[[]recorder.Race]
	for races := range slices.Chunk(p.Queue, max(1, raceSizeLimit/p.Facts.RaceSize)) {
		steps = append(steps, step.Step[[]recorder.Race]{Input: races, PredictedWork: p.Facts.measureRaces(races)})
	}
	facts := p.Facts
	facts.SkipsProgram = p.HasProgramFailure
	return facts, steps
}

func (f RaceFacts) measureRaces(races []recorder.Race) step.Work {
	return step.UnitWork / raceSizeLimit * step.Work(len(races)*f.RaceSize)
}

// ApplyOutputs implements step.Plan.
func (p *RacePlan) ApplyOutputs(outputs [][]RaceOutcome) {
	for _, outcome := range slices.Concat(outputs...) {
		race := p.Queue[0]
		p.Queue = p.Queue[1:]
		p.addOutcome(race, outcome)
		if len(p.Retained) > trace.MaxExecutionCount { // The trace then has an error for the others.
			p.Queue, p.Successors = nil, nil
			return
		}
		if outcome.Storage.HasLimit && len(p.Queue)+len(p.Successors) > 0 {
			p.Errors = append(p.Errors, unexplorableRaceReason)
			p.Queue, p.Successors = nil, nil
			return
		}
	}
	if len(p.Queue) == 0 {
		p.beginGeneration()
	}
}

func (p *RacePlan) addOutcome(race recorder.Race, outcome RaceOutcome) {
	if !outcome.IsRecorded {
		p.Errors = listDistinct(append(p.Errors, outcome.Error))
		return
	}
	if outcome.Error != "" {
		p.DeadlockErrors = listDistinct(append(p.DeadlockErrors, outcome.Error))
		p.Limits.IsPrefix = true
	}
	p.Successors = append(p.Successors, outcome.Successors...)
	isNew := !slices.Contains(p.Signatures, outcome.Signature)
	if isNew {
		p.Signatures = append(p.Signatures, outcome.Signature)
		p.JudgedCount++
	}
	knownCount := len(p.Failures)
	p.Failures = listDistinct(append(p.Failures, outcome.Storage.Failures...))
	failsStorage := isNew && outcome.Storage.IsUndecided || len(p.Failures) > knownCount
	if failsStorage || outcome.HasProgramFailure && outcome.IsFirstPassing && !p.HasProgramFailure {
		p.Retained = append(p.Retained, RetainedRace{Race: race, Limits: outcome.Limits, IsForProgram: !failsStorage})
	}
	p.HasProgramFailure = p.HasProgramFailure || outcome.HasProgramFailure
}
