package selection

import (
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// minimumDictationCount is the number of schedules that a suspect gets even beyond the budget.
const minimumDictationCount = 3

// suspect is an assertion that fails on the union of guards.
type suspect struct {
	key    failureKey
	guards []guard.Guard
	// remainder, unless nil, is the result of excludeCauses for the relaxed graph.
	remainder *graph.Domain
	// literals is the latest result of findLiterals, or nil. triedCount counts the schedules.
	literals   []guard.Guard
	triedCount int
	// domainIndex is the first element of Selector.domains that may have another cube.
	domainIndex int
	// isSatisfiable is whether the solver has found a crash in guards[0], and isUndecided whether a search for a cube has exceeded its budget.
	isSatisfiable, isUndecided bool
}

// DictateSchedule implements record.Selector. It takes the suspects in turn.
func (s *Selector) DictateSchedule() (schedule trace.Schedule, isFound bool) {
	s.searchRetainedExecutions()
	s.refutedGuards, s.dictatedGuard = append(s.refutedGuards, s.dictatedGuard), guard.False
	for range s.suspects {
		current := s.suspects[0]
		s.suspects = append(s.suspects[1:], current)
		if !s.findLiterals(current) || current.triedCount >= minimumDictationCount && s.IsOverBudget() {
			continue
		}
		current.literals, current.triedCount = s.minimizeLiterals(current.literals), current.triedCount+1
		cube := s.getLatestCube(current)
		schedule, s.dictatedGuard = s.graph.DictateSchedule(cube), s.graph.BuildScheduleGuard(cube)
		schedule.Assertion = current.key.formatAssertion()
		return schedule, true
	}
	return schedule, false
}

// IsSuspect implements record.Selector.
func (s *Selector) IsSuspect(assertion string) bool {
	return slices.ContainsFunc(s.suspects, func(current *suspect) bool { return current.key.formatAssertion() == assertion })
}

// ListLimits implements record.Selector.
func (s *Selector) ListLimits() []string {
	limits := slices.Clone(s.limits)
	for _, current := range s.suspects {
		if current.domainIndex == len(s.domains) && !current.isUndecided {
			continue
		}
		const reason = "the syncs and barriers do not exclude this, and the search for a schedule that has it exceeded the run budget"
		if current.key.isChange() {
			limits = append(limits, "restart may take another path: "+reason)
		} else {
			limits = append(limits, current.key.formatAssertion()+": "+reason)
		}
	}
	return limits
}

func (k failureKey) formatAssertion() string { return strings.TrimSpace(k.source + " " + k.damage) }

// newDomainList returns the domains in which findLiterals searches: a process kill, and then the loss of data only, because
// a server's journal orders more names and sizes than the relaxed graph does.
func newDomainList(g *graph.Graph) []func() graph.Domain {
	return []func() graph.Domain{
		sync.OnceValue(func() graph.Domain { return g.NewLosslessDomain(true) }),
		sync.OnceValue(func() graph.Domain { return g.NewLosslessDomain(false) }),
		func() graph.Domain {
			return graph.Domain{Condition: guard.True, Rewrite: func(f guard.Guard) guard.Guard { return f }}
		},
	}
}

// solveInDomain decides the conjunction of condition and the union of guards in domain.
func solveInDomain(table *guard.Table, guards []guard.Guard, condition guard.Guard, domain graph.Domain, model *guard.Cube) guard.Answer {
	solver := table.NewSolver()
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

// findLiterals sets current.literals to a conjunction that implies the failure and is not refuted, and reports whether it has found one.
func (s *Selector) findLiterals(current *suspect) bool {
	table := s.graph.Table
	for ; current.domainIndex < len(s.domains); current.domainIndex++ {
		var model guard.Cube
		condition, domain := table.Or(s.refutedGuards...).Not(), s.domains[current.domainIndex]()
		if remainder, rewrite := current.remainder, domain.Rewrite; remainder != nil {
			condition = table.And(condition, remainder.Condition)
			domain.Rewrite = func(f guard.Guard) guard.Guard { return rewrite(remainder.Rewrite(f)) }
		}
		answer := solveInDomain(table, current.guards, condition, domain, &model)
		if answer != guard.Satisfiable {
			current.isUndecided = answer != guard.Unsatisfiable // Each domain contains the previous one.
			continue
		}
		evaluator := table.NewEvaluator()
		evaluator.SetPair(s.graph.CloseCube(model).Contains)
		current.literals = nil
		evaluator.VisitImplicant(table.Or(current.guards...), func(node persistence.Node, isIn bool) {
			literal := table.NewLiteral(node)
			if !isIn {
				literal = literal.Not()
			}
			current.literals = append(current.literals, literal)
		})
		return true
	}
	return false
}

// getLatestCube returns current.literals, and searches for them if there are none.
func (s *Selector) getLatestCube(current *suspect) (cube guard.Cube) {
	if current.literals == nil {
		s.findLiterals(current)
	}
	for _, literal := range current.literals {
		if node, isIn, _ := s.graph.Table.GetLiteral(literal); isIn {
			cube.In = append(cube.In, node)
		} else {
			cube.Out = append(cube.Out, node)
		}
	}
	return cube
}

// minimizeLiterals returns a subset of literals that still implies some suspect. The others only say that the check has passed
// its earlier steps, in one of exponentially many ways.
func (s *Selector) minimizeLiterals(literals []guard.Guard) []guard.Guard {
	table, solver := s.graph.Table, s.graph.Table.NewSolver()
	var failing []guard.Guard
	for _, current := range s.suspects {
		failing = append(failing, current.guards...)
	}
	passing := table.Or(failing...).Not()
	for length := len(literals); length > 0; length /= 2 {
		for start := 0; start < len(literals) && !s.IsOverBudget(); {
			others := slices.Concat(literals[:start], literals[min(start+length, len(literals)):])
			if solver.Solve(table.And(table.And(others...), passing), solverStepBudget, nil) == guard.Unsatisfiable {
				literals = others
			} else {
				start += length
			}
		}
	}
	return literals
}

// hasAtMostOneCause reports whether one more sync call removes every failure of the relaxed graph. No suspect may be a change.
func (s *Selector) hasAtMostOneCause() bool {
	return len(s.suspects) == 0 || s.findMissingSync(s.suspects...) != nil
}

// findMissingSync returns the sites of the calls that one more sync call would force, if that removes every failure of suspects, or else nil.
func (s *Selector) findMissingSync(suspects ...*suspect) []graph.CallSite {
	for _, synced := range s.graph.ListSyncDomains(s.getLatestCube(suspects[0]).Out) {
		if !slices.ContainsFunc(suspects, func(current *suspect) bool {
			return solveInDomain(s.graph.Table, current.guards, guard.True, synced, nil) != guard.Unsatisfiable
		}) {
			return synced.SyncedSites
		}
	}
	return nil
}
