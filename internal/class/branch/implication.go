package branch

import "lakemoor.example/crashcut/internal/class/guard"

// Implication is a condition that a path may already imply.
type Implication struct{ partition }

// NewImplication returns the argument of Engine.IsImplied for condition.
func NewImplication(condition guard.Guard) *Implication {
	return &Implication{partition{guards: []guard.Guard{guard.True, condition}, isImplication: true}}
}

// IsImplied reports whether the current path implies the condition. It never branches, and gives each run that
// replays the path the same answer. The answer false proves nothing.
func (e *Engine) IsImplied(implication *Implication) bool {
	return e.chooseAlternative(&implication.partition) == 1
}

// pushImplication adds a decision with one alternative, which assumes nothing.
func (e *Engine) pushImplication(p *partition) {
	first, answer, condition := len(e.alternatives), int32(0), guard.True
	switch count := len(e.decisions); {
	case e.guide != nil:
	case count > 0 && !e.assumeDeferred(&e.decisions[count-1]):
		condition = guard.False
	case e.solver.IsKnownTrue(p.guards[1]) || e.solver.Solve(p.guards[1].Not(), pruningStepBudget, nil) == guard.Unsatisfiable:
		answer = 1
	}
	e.alternatives = append(e.alternatives, answer)
	e.decisions = append(e.decisions, decision{p, e.digest, e.solver.GetMark(), first, first, first + 1, condition, guard.True})
}
