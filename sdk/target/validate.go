package target

import (
	"context"
	"errors"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// exploration is the classes that a request has found. The zero value has none.
type exploration struct {
	table   *guard.Table
	result  explore.Result
	isWhole bool
}

// validateOracle returns the first error of task.Phase.Validate. If explored has no failure that withdraws a
// task.VacuousCheckError, it looks for one in a whole exploration.
func (s *service) validateOracle(explored exploration) error {
	for _, phase := range s.program.Oracle {
		if phase.Validate == nil {
			continue
		}
		err := phase.Validate()
		vacuous, isVacuous := errors.AsType[task.VacuousCheckError](err)
		if err != nil && !isVacuous {
			return err
		}
		if err == nil || s.hasOracleFailed {
			continue
		}
		if s.hasOracleFailed = explored.result.HasFeasibleFailure(explored.table, phase.Layer); s.hasOracleFailed {
			continue
		}
		if explored.isWhole {
			return s.findUnmarkedLabel(vacuous)
		}
		table := guard.NewTable(s.graph)
		result, err := explore.FindClasses(table, s.program, explore.Options{})
		if err != nil {
			return err
		}
		return s.validateOracle(exploration{table, result, true})
	}
	return nil
}

// labelSearch is a recorder.Selector that only deletes the labels which a class marks.
type labelSearch struct {
	recorder.Selector
	labels []string
}

func (l *labelSearch) SelectSchedules(ctx context.Context, classRecorder *recorder.ClassRecorder) (recorder.Selection, error) {
	return recorder.Selection{IsDeferred: true}, classRecorder.VisitClasses(ctx, func(recorded *Trace) bool {
		for index := range recorded.Events {
			if event := &recorded.Events[index]; event.Op == trace.Mark && !event.IsRankError() {
				l.labels = slices.DeleteFunc(l.labels, func(label string) bool { return label == event.Name })
			}
		}
		return len(l.labels) > 0
	})
}

// findUnmarkedLabel returns the error of a label that no schedule marks, or nil.
func (s *service) findUnmarkedLabel(vacuous task.VacuousCheckError) error {
	if len(vacuous.LabelErrors) == 0 {
		return vacuous
	}
	first, search := s.graph.Trace, &labelSearch{labels: slices.Sorted(maps.Keys(vacuous.LabelErrors))}
	if s.definition.RecordWorkload != nil && s.definition.BuildClientPhases != nil && first.Execution.HasContractVerdict() {
		stage := recorder.Stage{NewSelector: func(*Trace) recorder.Selector { return search }, OnlySelects: true}
		// After an error, the labels stay unmarked.
		_, _ = s.definition.RecordWorkload(recorder.WithStage(context.Background(), stage), first.Workload, first.Servers)
	}
	if len(search.labels) == 0 {
		return nil
	}
	return vacuous.LabelErrors[search.labels[0]]
}
