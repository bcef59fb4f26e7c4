package selection

import (
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/relaxed"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// suspect is an assertion that fails on the union of guards.
type suspect struct {
	key    failureKey
	guards []guard.Guard
	// cubes are different parts of that, and cubeGuards their conditions. The first triedCount have dictated a schedule.
	cubes      []guard.Cube
	cubeGuards []guard.Guard
	triedCount int
	// domainIndex is the first element of Selector.domains that may have another cube.
	domainIndex int
	// isSatisfiable is whether the solver has found a crash in guards[0], and isUndecided whether a search for a cube has exceeded its budget.
	isSatisfiable, isUndecided bool
}

// DictateSchedule implements record.Selector. It takes the suspects in turn.
func (s *Selector) DictateSchedule(attemptLimit int) (schedule trace.Schedule, isFound bool) {
	s.searchRetainedExecutions()
	for range s.suspects {
		current := s.suspects[0]
		if s.suspects = append(s.suspects[1:], current); current.triedCount == attemptLimit {
			continue
		}
		if cube, isFound := s.getCube(current, current.triedCount); isFound {
			current.triedCount++
			schedule = s.graph.DictateSchedule(cube)
			schedule.Assertion = current.key.formatAssertion()
			return schedule, true
		}
	}
	return schedule, false
}

// IsSuspect implements record.Selector.
func (s *Selector) IsSuspect(assertion string) bool {
	return slices.ContainsFunc(s.suspects, func(current *suspect) bool { return current.key.formatAssertion() == assertion })
}

// ListUntriedAssertions implements record.Selector.
func (s *Selector) ListUntriedAssertions() (assertions []string) {
	for _, current := range s.suspects {
		if current.triedCount == 0 && current.isUndecided {
			assertions = append(assertions, current.key.formatAssertion())
		}
	}
	return assertions
}

func (k failureKey) formatAssertion() string { return strings.TrimSpace(k.source + " " + k.damage) }

// newDomainList returns the domains in which getCube searches: a process kill, and then the loss of data only, because
// a server's journal orders more names and sizes than the relaxed graph does.
func newDomainList(g *relaxed.Graph) []func() relaxed.Domain {
	return []func() relaxed.Domain{
		sync.OnceValue(func() relaxed.Domain { return g.NewLosslessDomain(true) }),
		sync.OnceValue(func() relaxed.Domain { return g.NewLosslessDomain(false) }),
		func() relaxed.Domain {
			return relaxed.Domain{Condition: guard.True, Rewrite: func(f guard.Guard) guard.Guard { return f }}
		},
	}
}

// solveInDomain decides the conjunction of condition and the union of guards in domain.
func (s *Selector) solveInDomain(guards []guard.Guard, condition guard.Guard, domain relaxed.Domain, model *guard.Cube) guard.Answer {
	table, solver := s.graph.Table, s.graph.Table.NewSolver()
	for _, failing := range guards {
		rewritten := domain.Rewrite(failing)
		if rewritten != failing && solver.Solve(rewritten, solverStepBudget, nil) == guard.Unsatisfiable {
			continue
		}
		if answer := solver.Solve(table.And(rewritten, condition, domain.Condition), solverStepBudget, model); answer != guard.Unsatisfiable {
			return answer
		}
	}
	return guard.Unsatisfiable
}

// getCube returns current.cubes[index], and searches for it if index is their number.
func (s *Selector) getCube(current *suspect, index int) (cube guard.Cube, isFound bool) {
	table := s.graph.Table
	for index == len(current.cubes) {
		if current.domainIndex == len(s.domains) {
			return cube, false
		}
		var model guard.Cube
		answer := s.solveInDomain(current.guards, table.Or(current.cubeGuards...).Not(), s.domains[current.domainIndex](), &model)
		if answer != guard.Satisfiable {
			current.isUndecided = answer != guard.Unsatisfiable // Each domain contains the previous one.
			current.domainIndex++
			continue
		}
		var literals []guard.Guard
		evaluator := table.NewEvaluator()
		evaluator.SetPair(s.graph.CloseCube(model).Contains)
		evaluator.VisitImplicant(table.Or(current.guards...), func(node persistence.Node, isIn bool) {
			if isIn {
				cube.In, literals = append(cube.In, node), append(literals, table.NewLiteral(node))
			} else {
				cube.Out, literals = append(cube.Out, node), append(literals, table.NewLiteral(node).Not())
			}
		})
		current.cubes, current.cubeGuards = append(current.cubes, cube), append(current.cubeGuards, table.And(literals...))
	}
	return current.cubes[index], true
}

// hasAtMostOneCause reports whether one more sync call removes every failure of the relaxed graph. No suspect may be a change.
func (s *Selector) hasAtMostOneCause() bool {
	if len(s.suspects) == 0 {
		return true
	}
	cube, _ := s.getCube(s.suspects[0], 0)
	removesFailures := func(synced relaxed.Domain) bool {
		return !slices.ContainsFunc(s.suspects, func(current *suspect) bool {
			return s.solveInDomain(current.guards, guard.True, synced, nil) != guard.Unsatisfiable
		})
	}
	return slices.ContainsFunc(s.graph.ListSyncDomains(cube.Out), removesFailures)
}
