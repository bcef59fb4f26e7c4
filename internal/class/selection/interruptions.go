package selection

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// getInterruptionKey returns the key of the first crashes that fail if a kill follows one change of the restart.
func getInterruptionKey(interruption task.Interruption) failureKey {
	return failureKey{layer: task.Application, damage: changeDamage, source: interruption.Name}
}

func (s *Selector) listChangeKeys() (keys []string) {
	for _, current := range s.suspects {
		if current.key.isChange() {
			keys = append(keys, current.key.source)
		}
	}
	return keys
}

// uniteFailures returns the crashes of those failures that are no change.
func uniteFailures(table *guard.Table, failures []*suspect) guard.Guard {
	var guards []guard.Guard
	for _, failure := range failures {
		if !failure.key.isChange() {
			guards = append(guards, failure.guards...)
		}
	}
	return table.Or(guards...)
}

// addInterruptionSuspects runs each interruption of program on the relaxed graph. As in a job, only first crashes that pass count.
func (s *Selector) addInterruptionSuspects(program task.Program) {
	table := s.graph.Table
	passing := uniteFailures(table, s.suspects).Not()
	for _, interruption := range task.ListInterruptions(program.Oracle, s.listChangeKeys()) {
		failures, _, _ := s.findFailures(table, task.Program{Oracle: interruption.Oracle})
		added := &suspect{key: getInterruptionKey(interruption)}
		for _, failure := range failures {
			for _, failing := range failure.guards {
				added.guards = append(added.guards, table.And(failing, passing))
			}
		}
		if len(failures) > 0 && (passing == guard.True || table.NewSolver().Solve(table.Or(added.guards...), solverStepBudget, nil) == guard.Satisfiable) {
			s.suspects = append(s.suspects, added)
		}
	}
}

// confirmInterruptions removes the suspects of addInterruptionSuspects that classifier has on g, after a crash that passes program.
// It reports whether g lacks the rest.
func (s *Selector) confirmInterruptions(g *persistence.Graph, program, classifier task.Program) (isDecided bool) {
	for _, interruption := range task.ListInterruptions(classifier.Oracle, s.listChangeKeys()) {
		key := getInterruptionKey(interruption)
		if s.findSuspect(key) < 0 {
			continue
		}
		table := guard.NewTable(g)
		failures, _, isExplored := s.findFailures(table, task.Program{Recovery: classifier.Recovery, Oracle: interruption.Oracle})
		answer := guard.Unsatisfiable
		if len(failures) > 0 {
			firstFailures, _, _ := s.findFailures(table, program)
			answer = table.NewSolver().Solve(table.And(uniteFailures(table, failures), uniteFailures(table, firstFailures).Not()), solverStepBudget, nil)
		}
		if answer == guard.Satisfiable {
			s.addCause(cause{key: key})
		} else if !isExplored || answer != guard.Unsatisfiable {
			return false
		}
	}
	return true
}
