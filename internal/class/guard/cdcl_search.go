package guard

import "cmp"

// query is the input of cdclSolver.solveQuery.
type query struct {
	assumptions []Guard
	stepBudget  int
	// firstRoundStepCount is the number of steps before the first restart. Each round is a quarter longer than the one before.
	firstRoundStepCount int
	// ignoredCount is the number of initial assumptions whose disjunctions only propagate. Satisfiable then proves nothing.
	ignoredCount int
	// model, if not nil, receives a cube that implies the assumptions.
	model *Cube
}

// strategy selects heuristics. Each of the four is ten times faster than another on some formulas, so a long search takes them in turn.
type strategy struct {
	// backjumps undoes all decisions that a learned clause does not depend on, instead of one.
	backjumps, postponesIdleGoals bool
}

const (
	// maxOrdinaryGoalWidth is the size of the widest disjunction in which the solver selects a literal before it has justified the others.
	maxOrdinaryGoalWidth = 8
	idleDecisionCount    = 3
	// defaultRoundStepCount is the default of query.firstRoundStepCount.
	defaultRoundStepCount = 50_000
)

// solveQuery decides the conjunction of the assumptions.
func (p *cdclSolver) solveQuery(q query) Answer {
	p.addVariables()
	sharedCount := 0
	for sharedCount < min(len(p.levels), len(q.assumptions)) && q.assumptions[sharedCount] != False &&
		p.levels[sharedCount].assumption == q.assumptions[sharedCount] {
		sharedCount++
	}
	if q.model != nil {
		sharedCount = 0 // The kept levels may have selected other disjuncts than this query prefers.
	}
	p.truncateLevels(sharedCount)
	p.needsModel = q.model != nil
	answer, stepLimit := Unknown, p.table.values.stepCount+q.stepBudget
	length := cmp.Or(q.firstRoundStepCount, defaultRoundStepCount)
	for round := 0; answer == Unknown && p.table.values.stepCount < stepLimit; round++ {
		if round > 0 {
			p.truncateLevels(len(q.assumptions))
		}
		stepCount := min(length, stepLimit-p.table.values.stepCount)
		p.remainingSteps, p.strategy = stepCount, strategy{backjumps: round&2 != 0, postponesIdleGoals: round&1 != 0}
		answer = p.searchModel(&q)
		p.table.values.stepCount, length = p.table.values.stepCount+stepCount-p.remainingSteps, length+length/4
	}
	if answer == Satisfiable && q.model != nil {
		p.table.values.startEpoch(len(p.table.terms))
		p.table.storeCube(p.appendImplicant(nil, q.assumptions, True), q.model)
	}
	return answer
}

func (p *cdclSolver) searchModel(q *query) Answer {
	for isConsistent := true; ; {
		switch {
		case !isConsistent || !p.propagateLiterals():
			level, implied := p.resolveConflict()
			if level <= len(q.assumptions) {
				return Unsatisfiable
			}
			// The operands of an implied conjunction would otherwise take one conflict each.
			isConsistent = implied.isNegated() || p.requireFormula(implied)
		case p.remainingSteps <= 0:
			return Unknown
		case len(p.levels) < len(q.assumptions):
			assumption := q.assumptions[len(p.levels)]
			if p.isFalse(assumption) {
				return Unsatisfiable
			}
			if p.pushLevel(assumption, p.goalHeads); !p.isTrue[assumption] {
				p.assignLiteral(assumption, int32(len(p.levels)), byDecision, True)
			}
			isConsistent = p.requireFormula(assumption)
		default:
			if head := p.selectGoalList(q); *head != 0 {
				isConsistent = p.justifyGoal(head, q)
				continue
			}
			requiredCount := len(p.required)
			if isConsistent = p.resumeDeferred(); len(p.required) == requiredCount && p.remainingSteps > 0 {
				return Satisfiable
			}
		}
	}
}

func (p *cdclSolver) selectGoalList(q *query) *int32 {
	switch heads := &p.goalHeads; {
	case heads.ordinary >= p.levels[q.ignoredCount].goalCount:
		return &heads.ordinary
	case heads.wide != 0:
		return &heads.wide
	default:
		return &heads.idle
	}
}

// justifyGoal takes the first goal of the list at head, and postpones it or requires one of its disjuncts.
func (p *cdclSolver) justifyGoal(head *int32, q *query) bool {
	heads, f := p.goalHeads, p.goals[*head].disjunction
	current := p.getVariable(f)
	if *head = p.goals[*head].next; current.isJustified {
		return true
	}
	if p.postponesIdleGoals && current.idleCount == idleDecisionCount && head == &p.goalHeads.ordinary {
		p.pushGoal(&p.goalHeads.idle, f)
		return true
	}
	if p.isEntailed(f) {
		current.isJustified, p.justified = true, append(p.justified, f)
		return true
	}
	operands := p.table.getTermOperands(int32(f >> 1))
	if p.table.RefutesEagerly && p.refuteDisjuncts(operands) {
		p.goalHeads = heads // Propagation may now select the disjunct.
		return true
	}
	index := p.selectDisjunct(operands, int(current.selectedIndex), q)
	if index < 0 {
		return p.setDisjunctionConflict(f)
	}
	disjunct := operands[index].Not()
	if current.selectedIndex = int32(index); !p.isTrue[disjunct] {
		if len(operands) > maxOrdinaryGoalWidth && head == &p.goalHeads.ordinary && p.table.terms[disjunct>>1].node != noNode {
			p.pushGoal(&p.goalHeads.wide, f)
			return true
		}
		p.pushLevel(False, heads)
		p.assignLiteral(disjunct, int32(len(p.levels)), byDecision, f)
		current.idleCount = min(current.idleCount+1, idleDecisionCount)
	}
	current.isJustified, p.justified = true, append(p.justified, f)
	return p.requireFormula(disjunct)
}

// refuteDisjuncts applies isRefuted to each disjunct of an ordinary goal, and reports whether that has assigned a literal.
func (p *cdclSolver) refuteDisjuncts(operands []Guard) bool {
	trailCount := len(p.trail)
	for index := 0; index < len(operands) && len(operands) <= maxOrdinaryGoalWidth; index++ {
		if disjunct := operands[index].Not(); !p.isTrue[disjunct] && !p.isTrue[disjunct.Not()] {
			p.isRefuted(disjunct)
		}
	}
	return len(p.trail) > trailCount
}

// selectDisjunct returns the index of a false operand, or else of one that may become false, or -1.
func (p *cdclSolver) selectDisjunct(operands []Guard, previousIndex int, q *query) int {
	if q.model != nil {
		previousIndex = 0
	}
	if p.remainingSteps--; p.isTrue[operands[previousIndex].Not()] {
		return previousIndex
	}
	p.remainingSteps -= len(operands) / scansPerStep
	for index, operand := range operands {
		if p.isTrue[operand.Not()] {
			return index
		}
	}
	for count, index := 0, previousIndex; count < len(operands); count, index = count+1, index+1 {
		if index == len(operands) {
			index = 0
		}
		if !p.isTrue[operands[index]] && !p.isRefuted(operands[index].Not()) {
			return index
		}
	}
	return -1
}

// isRefuted is isFalse that also derives the falsity of a formula from its window, or from an operand.
func (p *cdclSolver) isRefuted(f Guard) bool {
	if p.table.terms[f>>1].node != noNode {
		return p.isFalse(f)
	}
	bounds := p.getWindowLiterals(f)
	return p.deriveFromConjuncts(f, bounds[:]) || !f.isNegated() && p.deriveFromConjuncts(f, p.table.getTermOperands(int32(f>>1)))
}

// deriveFromConjuncts makes f false if one of conjuncts, which it implies, is false.
func (p *cdclSolver) deriveFromConjuncts(f Guard, conjuncts []Guard) bool {
	p.remainingSteps -= len(conjuncts) / scansPerStep
	for index := len(conjuncts) - 1; index >= 0; index-- {
		if conjunct := conjuncts[index]; p.isFalse(conjunct) {
			p.assignLiteral(f.Not(), p.getVariable(conjunct).level, byDerivation, conjunct.Not())
			return true
		}
	}
	return false
}

// appendImplicant appends the literals that justify formulas, each negated if sign is, apart from those visited in this epoch.
func (p *cdclSolver) appendImplicant(literals, formulas []Guard, sign Guard) []Guard {
	visited := &p.table.values
	for _, f := range formulas {
		if visited.entries[f>>1]>>2 == visited.epoch {
			continue
		}
		visited.entries[f>>1], f = visited.epoch<<2, f.copySign(sign)
		switch operands := p.table.getTermOperands(int32(f >> 1)); {
		case p.table.terms[f>>1].node != noNode:
			literals = append(literals, f)
		case f.isNegated():
			literals = p.appendImplicant(literals, operands[p.getVariable(f).selectedIndex:][:1], f)
		default:
			literals = p.appendImplicant(literals, operands, f)
		}
	}
	return literals
}
