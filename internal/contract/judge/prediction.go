package judge

import "lakemoor.example/crashcut/internal/step"

// workMean is the mean work of some items.
type workMean struct {
	Sum   step.Work
	Count int64
}

func (m *workMean) addWork(work step.Work) {
	m.Sum += work
	m.Count++
}

func (m *workMean) getMean() step.Work { return m.Sum / max(m.Count, 1) }

// addMeasurement adds the work of the step that has given outcome, with its successors.
func (p *SchedulePlan) addMeasurement(item Item, outcome Outcome) {
	switch {
	case !item.IsKnownClass:
		p.TaskWork.addWork(outcome.getWork())
	case item.IsSecondCrash:
		p.PairWork.addWork(outcome.getWork())
	}
}

// predictWork returns the step.Step.PredictedWork of item.
func (p *SchedulePlan) predictWork(item Item) step.Work {
	mean := p.TaskWork.getMean()
	if item.IsSecondCrash && p.PairWork.Count > 0 {
		mean = p.PairWork.getMean()
	}
	return max(1, p.Baseline.RecordingWork, mean, item.ExpectedWork)
}
