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

// deleteMarkedLabels returns labels without those that a class of the session marks.
func deleteMarkedLabels(ctx context.Context, session *recorder.Session, labels []string) []string {
	// After an error, the other labels stay unmarked.
	_ = session.NewClassRecorder(session.AuditFootprints(ctx)).VisitClasses(ctx, func(recorded *Trace) bool {
		for index := range recorded.Events {
			if event := &recorded.Events[index]; event.Op == trace.Mark && !event.IsRankError() {
				labels = slices.DeleteFunc(labels, func(label string) bool { return label == event.Name })
			}
		}
		return len(labels) > 0
	})
	return labels
}

// findUnmarkedLabel returns the error of a label that no schedule marks, or nil.
func (s *service) findUnmarkedLabel(vacuous task.VacuousCheckError) error {
	if len(vacuous.LabelErrors) == 0 {
		return vacuous
	}
	first, labels := s.graph.Trace, slices.Sorted(maps.Keys(vacuous.LabelErrors))
	if s.definition.canRunPlans() && first.Execution.HasContractVerdict() {
		_ = s.useSession(first.Workload, first.Servers, func(ctx context.Context, session *recorder.Session) error {
			labels = deleteMarkedLabels(ctx, session, labels)
			return nil
		})
	}
	if len(labels) == 0 {
		return nil
	}
	return vacuous.LabelErrors[labels[0]]
}
