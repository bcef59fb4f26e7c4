package selection

import (
	"slices"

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

// addInterruptionSuspects runs each interruption of program on the relaxed graph, unless a first crash fails there already.
func (s *Selector) addInterruptionSuspects(program task.Program) {
	keys := s.listChangeKeys()
	if len(keys) < len(s.suspects) {
		return
	}
	for _, interruption := range task.ListInterruptions(program.Oracle, keys) {
		failures, _, _ := s.findFailures(s.graph.Table, task.Program{Oracle: interruption.Oracle})
		if len(failures) == 0 {
			continue
		}
		for _, other := range failures[1:] {
			failures[0].guards = append(failures[0].guards, other.guards...)
		}
		failures[0].key, s.suspects = getInterruptionKey(interruption), append(s.suspects, failures[0])
	}
}

// confirmInterruptions removes the suspects of addInterruptionSuspects that classifier has on g. It reports whether g lacks the rest.
func (s *Selector) confirmInterruptions(g *persistence.Graph, classifier task.Program) (isDecided bool) {
	for _, interruption := range task.ListInterruptions(classifier.Oracle, s.listChangeKeys()) {
		key := getInterruptionKey(interruption)
		if !slices.ContainsFunc(s.suspects, func(current *suspect) bool { return current.key == key }) {
			continue
		}
		failures, _, isExplored := s.findFailures(guard.NewTable(g), task.Program{Recovery: classifier.Recovery, Oracle: interruption.Oracle})
		if slices.ContainsFunc(failures, func(failure *suspect) bool { return failure.isSatisfiable }) {
			s.addCause(cause{key: key})
		} else if !isExplored {
			return false
		}
	}
	return true
}
