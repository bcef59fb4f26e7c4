package main

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// One of failingJobInterval jobs has failed states and a finding.
const failingJobInterval = 5

// workload is the shape of all jobs: a root, and stageCount stages of width parallel units with their join.
type workload struct {
	stageCount, width int
	meanDuration      time.Duration
	// hasHeavyTail makes the durations log-normal. Otherwise they are uniform from half of the mean to one and a half times that.
	hasHeavyTail bool
	// hasPredictions sets job.Unit.PredictedWork to within a factor of 1.5 of the duration.
	hasPredictions bool
}

// position is the payload of a unit. The padding gives it a typical size.
type position struct {
	Stage, Index int
	Padding      string
}

var padding = strings.Repeat(" ", 160)

const leafKind, joinKind job.Kind[position] = "leaf", "join"

func newSpec(blob digest.Hash, jobIndex int) job.Spec {
	return job.Spec{Trace: blob, Target: blob, Options: job.Options{StateBudget: int64(jobIndex)}}
}

func isFailing(spec job.Spec) bool { return spec.Options.StateBudget%failingJobInterval == 0 }

func countStates(leafCount int) report.Count {
	return report.NewCount(new(big.Int).Lsh(big.NewInt(int64(leafCount)), 300))
}

// drawDurations returns the same values on each call.
func (w workload) drawDurations(spec job.Spec, stage, index int) (actual, predicted time.Duration) {
	random := rand.New(rand.NewPCG(uint64(spec.Options.StateBudget), uint64(stage)<<32|uint64(index)))
	factor := 0.5 + random.Float64()
	if w.hasHeavyTail {
		factor = math.Exp(random.NormFloat64() - 0.5)
	}
	actual = time.Duration(factor * float64(w.meanDuration))
	if w.hasPredictions {
		predicted = time.Duration(float64(actual) * math.Pow(1.5, 2*random.Float64()-1))
	}
	return actual, predicted
}

func (w workload) newUnit(kind job.Kind[position], spec job.Spec, stage, index int) job.Unit {
	unit := kind.NewUnit(position{Stage: stage, Index: index, Padding: padding})
	_, predicted := w.drawDurations(spec, stage, index)
	unit.PredictedWork = int64(predicted)
	return unit
}

// computeResult returns the result of unit, and the time for which a healthy worker sleeps instead of computing it.
func (w workload) computeResult(spec job.Spec, unit job.Unit) (result job.Result, duration time.Duration) {
	result.Summary.Statistics.UnitCount = 1
	states := &result.Summary.States
	if leaf, err := leafKind.DecodeArguments(unit); err == nil {
		duration, _ = w.drawDurations(spec, leaf.Stage, leaf.Index)
		if isFailing(spec) && leaf.Index == 0 {
			states.Failed = countStates(1)
		} else {
			states.Passed = countStates(1)
		}
		return result, duration
	}
	join, err := joinKind.DecodeArguments(unit)
	if err != nil { // The unit is the root.
		states.Total = countStates(w.stageCount * w.width)
	}
	duration, _ = w.drawDurations(spec, join.Stage, w.width)
	if join.Stage < w.stageCount {
		for index := range w.width {
			result.Children = append(result.Children, w.newUnit(leafKind, spec, join.Stage, index))
		}
		result.Join = new(w.newUnit(joinKind, spec, join.Stage+1, w.width))
	} else if isFailing(spec) {
		result.Summary.Findings = report.Findings{{ID: "finding", FailedStates: countStates(w.stageCount)}}
	}
	return result, duration
}

// evaluateJob returns the right report of a job, and the sum of its durations.
func (w workload) evaluateJob(spec job.Spec) (description string, work time.Duration) {
	summary, _, _ := job.RunUnits(func(unit job.Unit) (job.Result, error) { // This function returns no error.
		result, duration := w.computeResult(spec, unit)
		work += duration
		return result, nil
	})
	return describeSummary(summary), work
}

func describeSummary(summary report.Summary) string {
	return fmt.Sprint(summary.States, len(summary.Findings), summary.Statistics.UnitCount)
}

// hideFailures is the defect of a worker that passes what has failed.
func hideFailures(summary *report.Summary) {
	if !summary.States.Failed.IsZero() {
		summary.States.Passed = summary.States.Passed.Add(summary.States.Failed)
		summary.States.Failed = report.Count{}
	}
	summary.Findings = nil
}
