package target

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
)

// validateOracle returns the first error of task.Phase.Validate for a whole exploration. If this process
// has run only a part of one, an error makes it run the whole, whose other tasks may withdraw it.
func (s *service) validateOracle(hasExploredAll bool) error {
	for _, phase := range s.program.Oracle {
		if phase.Validate == nil || phase.Validate() == nil {
			continue
		}
		if !hasExploredAll {
			if _, err := explore.FindClasses(guard.NewTable(s.graph), s.program, explore.Options{}); err != nil {
				return err
			}
			hasExploredAll = true
		}
		if err := phase.Validate(); err != nil {
			return err
		}
	}
	return nil
}
