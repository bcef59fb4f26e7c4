package target

import (
	"errors"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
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
		if _, isVacuous := errors.AsType[task.VacuousCheckError](err); err != nil && !isVacuous {
			return err
		}
		if err == nil || s.hasOracleFailed {
			continue
		}
		if s.hasOracleFailed = explored.result.HasFeasibleFailure(explored.table, phase.Layer); s.hasOracleFailed {
			continue
		}
		if explored.isWhole {
			return err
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
