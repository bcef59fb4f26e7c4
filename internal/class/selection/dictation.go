package selection

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// hangTimeout lets the recording of a build end if its recovery never does. The job then reports that.
const hangTimeout = 2 * time.Minute

// suspect is an assertion that fails on the union of guards.
type suspect struct {
	key    failureKey
	guards []guard.Guard
	// tried are the cubes that have dictated a schedule.
	tried []guard.Guard
}

// ConfirmFailures implements record.Selector.
func (s *Selector) ConfirmFailures(recorded *trace.Trace) bool {
	var failures []*suspect
	var isExplored bool
	done, timeout := make(chan struct{}), time.NewTimer(hangTimeout)
	defer timeout.Stop()
	go func() {
		defer close(done)
		failures, isExplored = s.oracle.findRecordedFailures(recorded)
	}()
	select {
	case <-done:
	case <-timeout.C:
		s.suspects = nil
		return true
	}
	count := len(s.suspects)
	s.suspects = slices.DeleteFunc(s.suspects, func(current *suspect) bool {
		return slices.ContainsFunc(failures, func(failure *suspect) bool { return failure.key == current.key })
	})
	return len(s.suspects) < count || !isExplored
}

// findRecordedFailures is findFailures for the recovery and the client phases of an execution.
func (o Oracle) findRecordedFailures(recorded *trace.Trace) (failures []*suspect, isExplored bool) {
	g, err := persistence.Build(recorded)
	if err != nil {
		return nil, false
	}
	program, err := o.BuildProgram(trace.Indexed{Trace: recorded, Order: g.Order})
	if err != nil {
		return nil, false
	}
	program.Oracle = slices.DeleteFunc(slices.Clone(program.Oracle), func(phase task.Phase) bool {
		return !isClientPhase(phase) && (!phase.AllowsWrites || !phase.IsPrerequisite) // Clients read what such a phase writes.
	})
	return findFailures(guard.NewTable(g), program)
}

// DictateSchedule implements record.Selector. It takes the suspects in turn.
func (s *Selector) DictateSchedule() (schedule trace.Schedule, isFound bool) {
	s.searchRetainedExecutions()
	for len(s.suspects) > 0 {
		current := s.suspects[0]
		s.suspects = s.suspects[1:]
		if cube, isFound := s.findCube(current); isFound {
			s.suspects = append(s.suspects, current)
			return s.graph.DictateSchedule(cube), true
		}
	}
	return schedule, false
}

// findCube returns a new cube on which current fails. It prefers a process kill, and then the loss of data only, because
// a server's journal orders more names and sizes than the relaxed graph does.
func (s *Selector) findCube(current *suspect) (cube guard.Cube, isFound bool) {
	table, failing := s.graph.Table, s.graph.Table.Or(current.guards...)
	untried := table.And(failing, table.Or(current.tried...).Not())
	for _, domain := range []guard.Guard{s.graph.NewLosslessGuard(true), s.graph.NewLosslessGuard(false), guard.True} {
		var model guard.Cube
		if table.NewSolver().Solve(table.And(untried, domain), solverStepBudget, &model) != guard.Satisfiable {
			continue
		}
		pair := s.graph.NewSet()
		for _, node := range model.In {
			pair.Add(node)
		}
		s.graph.CloseDownward(pair)
		var literals []guard.Guard
		evaluator := table.NewEvaluator()
		evaluator.SetPair(pair.Contains)
		evaluator.VisitImplicant(failing, func(node persistence.Node, isIn bool) {
			if isIn {
				cube.In, literals = append(cube.In, node), append(literals, table.NewLiteral(node))
			} else {
				cube.Out, literals = append(cube.Out, node), append(literals, table.NewLiteral(node).Not())
			}
		})
		current.tried = append(current.tried, table.And(literals...))
		return cube, true
	}
	return cube, false
}

// confirmSingleCause reports whether one more sync call removes every failure of the relaxed graph, and the first
// execution has them all.
func (s *Selector) confirmSingleCause() bool {
	var all suspect
	for _, current := range s.suspects {
		all.guards = append(all.guards, current.guards...)
	}
	table := s.graph.Table
	failing := table.Or(all.guards...)
	cube, _ := s.findCube(&all)
	removesFailures := func(synced guard.Guard) bool {
		return table.NewSolver().Solve(table.And(failing, synced), solverStepBudget, nil) == guard.Unsatisfiable
	}
	if !slices.ContainsFunc(s.graph.ListSyncGuards(cube.Out), removesFailures) {
		return false
	}
	s.searchRetainedExecutions()
	return len(s.suspects) == 0
}

func (s *Selector) searchRetainedExecutions() {
	for ; len(s.suspects) > 0 && len(s.unexplored) > 0; s.unexplored = s.unexplored[1:] {
		s.ConfirmFailures(s.unexplored[0])
	}
}
