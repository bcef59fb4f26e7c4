package selection

import (
	"slices"
	"sync"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// suspect is an assertion that fails on the union of guards.
type suspect struct {
	key    failureKey
	guards []guard.Guard
	// tried are the cubes that have dictated a schedule.
	tried []guard.Guard
}

// ConfirmFailures implements record.Selector.
func (s *Selector) ConfirmFailures(recorded *trace.Trace) bool {
	g, err := persistence.Build(recorded)
	if err != nil {
		return true
	}
	search := failureSearch{graph: g}
	for _, current := range s.suspects {
		if current.key.isChange() {
			search.needsChanges = true
		} else if search.needsFailures = true; recorded == s.first {
			cube, _ := s.findCube(&suspect{guards: current.guards})
			search.guesses = append(search.guesses, guess{current.key, s.graph.FindSimilarCrash(g, cube)})
		}
	}
	search.runOracle(s.oracle)
	count := len(s.suspects)
	s.suspects = slices.DeleteFunc(s.suspects, func(current *suspect) bool { return slices.Contains(search.keys, current.key) })
	return len(s.suspects) < count || !search.isDecided
}

// failureSearch looks for the suspects in a recorded execution.
type failureSearch struct {
	graph                       *persistence.Graph
	needsFailures, needsChanges bool
	// guesses is empty, or has an element for each failure. If all are right, they save the exploration.
	guesses []guess

	keys      []failureKey
	isDecided bool
}

// guess is a crash that probably breaks an assertion.
type guess struct {
	key  failureKey
	pair persistence.Set
}

// runOracle runs the recovery and the client phases.
func (f *failureSearch) runOracle(oracle Oracle) {
	g := f.graph
	program, err := oracle.BuildProgram(trace.Indexed{Trace: g.Trace, Order: g.Order})
	if err != nil {
		return
	}
	program.Oracle = slices.DeleteFunc(slices.Clone(program.Oracle), func(phase task.Phase) bool {
		return !isClientPhase(phase) && (!phase.AllowsWrites || !phase.IsPrerequisite) // Clients read what such a phase writes.
	})
	getBuilder := sync.OnceValue(func() *image.Builder { return image.NewBuilder(g) })
	isWrong := func(current guess) bool {
		hasExecuted := func(event int32) bool { return current.pair.Contains(g.GetEventNode(event)) }
		failures, _ := task.RunProgram(program, getBuilder().Build(current.pair).GetDisks(), hasExecuted)
		for index := range failures {
			f.keys = append(f.keys, getFailureKey(&failures[index]))
		}
		return !slices.Contains(f.keys, current.key)
	}
	if f.isDecided = true; f.needsFailures && (len(f.guesses) == 0 || slices.ContainsFunc(f.guesses, isWrong)) {
		f.exploreProgram(program)
	}
	for _, scenario := range program.Scenarios {
		if f.needsChanges && scenario.BuildClassifier != nil {
			f.exploreProgram(task.Program{Recovery: program.Recovery, Oracle: append(scenario.BuildClassifier(changePhase.Name), changePhase)})
		}
	}
}

func (f *failureSearch) exploreProgram(program task.Program) {
	failures, isExplored := findFailures(guard.NewTable(f.graph), program)
	f.isDecided = f.isDecided && isExplored
	for _, failure := range failures {
		f.keys = append(f.keys, failure.key)
	}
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
		var literals []guard.Guard
		evaluator := table.NewEvaluator()
		evaluator.SetPair(s.graph.CloseCube(model).Contains)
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

// hasAtMostOneCause reports whether one more sync call removes every failure of the relaxed graph.
func (s *Selector) hasAtMostOneCause() bool {
	var all suspect
	for _, current := range s.suspects {
		if !current.key.isChange() {
			all.guards = append(all.guards, current.guards...)
		}
	}
	if len(all.guards) == 0 {
		return true
	}
	table := s.graph.Table
	failing := table.Or(all.guards...)
	cube, _ := s.findCube(&all)
	removesFailures := func(synced guard.Guard) bool {
		return table.NewSolver().Solve(table.And(failing, synced), solverStepBudget, nil) == guard.Unsatisfiable
	}
	return slices.ContainsFunc(s.graph.ListSyncGuards(cube.Out), removesFailures)
}

func (s *Selector) searchRetainedExecutions() {
	for ; len(s.suspects) > 0 && len(s.unexplored) > 0; s.unexplored = s.unexplored[1:] {
		s.ConfirmFailures(s.unexplored[0])
	}
}
