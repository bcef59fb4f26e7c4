package guard

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// proof is the state of one call of solveAssumptions. It assigns only what the assumptions need: a
// conjunction needs all its operands, and a disjunction one.
type proof struct {
	// trail lists the true literals in order of assignment. The consequences of the first
	// propagatedCount are on it too, and the nodes of the first checkedCount are in class.
	trail                         []Guard
	propagatedCount, checkedCount int
	class                         *persistence.Class
	// includedNodes and excludedNodes list the nodes that have changed class. They imply the other checked nodes,
	// so the earliest node that conflicts with a new one is among them.
	includedNodes, excludedNodes []checkedNode

	// goals is a persistent list, which starts at firstGoal, of true formulas that are not justified yet.
	goals     []goal
	firstGoal int32
	// justified lists the formulas that were taken from goals. isJustified marks them.
	justified   []Guard
	isJustified []bool

	decisions      []snapshot
	learned        []Guard
	remainingSteps int
}

// checkedNode is the node of the literal at trailIndex.
type checkedNode struct {
	node       persistence.Node
	trailIndex int32
}

// truncateNodes returns the prefix of nodes whose trailIndex is less than trailCount.
func truncateNodes(nodes []checkedNode, trailCount int) []checkedNode {
	for len(nodes) > 0 && int(nodes[len(nodes)-1].trailIndex) >= trailCount {
		nodes = nodes[:len(nodes)-1]
	}
	return nodes
}

// goal is an element of proof.goals. Index 0 ends the list.
type goal struct {
	formula Guard
	next    int32
}

// snapshot is the state of a proof before a decision.
type snapshot struct {
	trailCount, classMark, goalCount, justifiedCount int
	firstGoal                                        int32
}

// solveAssumptions decides the conjunction of assumptions, none of which is True. isPreferred, if not nil,
// selects the operands to try first. If the answer is Satisfiable and model is not nil, model receives a
// cube that implies the assumptions.
func (p *cdclSolver) solveAssumptions(assumptions []Guard, stepBudget int, isPreferred func(Guard) bool, model *Cube) Answer {
	if slices.Contains(assumptions, False) {
		return Unsatisfiable
	}
	p.prepareClauses(assumptions)
	p.remainingSteps, p.goals = stepBudget, append(p.goals[:0], goal{})
	defer func() {
		p.restoreSnapshot(snapshot{})
		p.decisions = p.decisions[:0]
		p.stepsSinceReview += stepBudget - p.remainingSteps
		p.totalStepCount += int64(stepBudget - p.remainingSteps)
	}()
	for _, assumption := range assumptions {
		if p.isTrue[assumption.Not()] {
			return Unsatisfiable
		}
		if !p.isTrue[assumption] {
			p.assignLiteral(assumption, noClause)
		}
		p.pushGoal(assumption)
	}
	for p.remainingSteps > 0 {
		conflict := p.propagateLiterals()
		if conflict == noClause {
			conflict = p.checkOrder()
		}
		switch {
		case conflict != noClause && len(p.decisions) == 0:
			return Unsatisfiable
		case conflict != noClause:
			p.learnClause(conflict)
		case !p.makeDecision(isPreferred):
			p.table.storeCube(p.justified, model)
			return Satisfiable
		}
	}
	return Unknown
}

func (p *cdclSolver) assignLiteral(literal Guard, reason int32) {
	p.isTrue[literal] = true
	assigned := &p.variables[literal>>1]
	assigned.level, assigned.reason = int32(len(p.decisions)), reason
	p.trail = append(p.trail, literal)
}

func (p *cdclSolver) pushGoal(formula Guard) {
	p.goals = append(p.goals, goal{formula, p.firstGoal})
	p.firstGoal = int32(len(p.goals) - 1)
}

func (p *cdclSolver) restoreSnapshot(s snapshot) {
	for _, literal := range p.trail[s.trailCount:] {
		p.isTrue[literal] = false
	}
	for _, formula := range p.justified[s.justifiedCount:] {
		p.isJustified[formula] = false
	}
	p.includedNodes, p.excludedNodes = truncateNodes(p.includedNodes, s.trailCount), truncateNodes(p.excludedNodes, s.trailCount)
	p.trail, p.propagatedCount, p.checkedCount = p.trail[:s.trailCount], s.trailCount, s.trailCount
	p.goals, p.firstGoal, p.justified = p.goals[:s.goalCount], s.firstGoal, p.justified[:s.justifiedCount]
	p.class.Undo(s.classMark)
}

// makeDecision justifies goals until a disjunction has no true operand, and assigns one. It returns
// false if no goal remains.
func (p *cdclSolver) makeDecision(isPreferred func(Guard) bool) bool {
	for p.firstGoal != 0 {
		current := p.goals[p.firstGoal]
		operands, isDisjunction := p.table.GetOperands(current.formula)
		if p.isJustified[current.formula] {
			p.firstGoal = current.next
			continue
		}
		p.remainingSteps -= 1 + len(operands)
		if isDisjunction && len(operands) > 0 {
			index := slices.IndexFunc(operands, func(operand Guard) bool { return p.isTrue[operand.Not()] })
			if index < 0 {
				p.decisions = append(p.decisions, snapshot{len(p.trail), p.class.GetMark(), len(p.goals), len(p.justified), p.firstGoal})
				p.assignLiteral(p.pickOperand(operands, isPreferred), noClause)
				return true
			}
			operands = operands[index : index+1]
		}
		p.firstGoal, p.justified, p.isJustified[current.formula] = current.next, append(p.justified, current.formula), true
		for _, operand := range operands {
			p.pushGoal(operand.copySign(current.formula))
		}
	}
	return false
}

// pickOperand returns the negation of an unassigned operand. Propagation leaves at least two.
func (p *cdclSolver) pickOperand(operands []Guard, isPreferred func(Guard) bool) Guard {
	best := True
	for _, operand := range operands {
		switch {
		case p.isTrue[operand]:
		case isPreferred == nil || isPreferred(operand.Not()):
			return operand.Not()
		case best == True:
			best = operand.Not()
		}
	}
	return best
}

// propagateLiterals assigns what the clauses imply, and returns a false clause or noClause.
func (p *cdclSolver) propagateLiterals() int32 {
	for ; p.propagatedCount < len(p.trail); p.propagatedCount++ {
		falsified := p.trail[p.propagatedCount].Not()
		watches := p.watches[falsified]
		p.remainingSteps -= 1 + len(watches)
		kept := watches[:0]
		for index, current := range watches {
			if p.isTrue[current.blocker] {
				kept = append(kept, current)
				continue
			}
			literals := p.getLiterals(current.clause)
			if literals[0] == falsified {
				literals[0], literals[1] = literals[1], falsified
			}
			other := literals[0]
			if !p.isTrue[other] && p.moveWatch(current.clause, literals) {
				continue
			}
			kept = append(kept, watch{current.clause, other})
			if p.isTrue[other.Not()] {
				p.watches[falsified] = append(kept, watches[index+1:]...)
				return current.clause
			}
			if !p.isTrue[other] {
				p.assignLiteral(other, current.clause)
			}
		}
		p.watches[falsified] = kept
	}
	return noClause
}

// moveWatch replaces the second literal of a clause by one that is not false, if there is one.
func (p *cdclSolver) moveWatch(clause int32, literals []Guard) bool {
	for index := len(literals) - 1; index >= 2; index-- {
		if candidate := literals[index]; !p.isTrue[candidate.Not()] {
			p.remainingSteps -= (len(literals) - index) / 8
			literals[1], literals[index] = candidate, literals[1]
			p.watches[candidate] = append(p.watches[candidate], watch{clause, literals[0]})
			return true
		}
	}
	p.remainingSteps -= len(literals) / 8
	return false
}

// checkOrder tests the assigned nodes against the whole graph, and returns a new false clause or noClause.
func (p *cdclSolver) checkOrder() int32 {
	for ; p.checkedCount < len(p.trail); p.checkedCount++ {
		node, isIn, isLiteral := p.table.GetLiteral(p.trail[p.checkedCount])
		if !isLiteral {
			continue
		}
		sameSignNodes, oppositeSignNodes := &p.excludedNodes, p.includedNodes
		if isIn {
			sameSignNodes, oppositeSignNodes = &p.includedNodes, p.excludedNodes
		}
		if mark := p.class.GetMark(); isIn && p.class.Include(node) || !isIn && p.class.Exclude(node) {
			if p.class.GetMark() != mark {
				*sameSignNodes = append(*sameSignNodes, checkedNode{node, int32(p.checkedCount)})
			}
			continue
		}
		p.remainingSteps -= len(oppositeSignNodes)
		for _, other := range oppositeSignNodes {
			excluded, included := node, other.node
			if isIn {
				excluded, included = other.node, node
			}
			if p.table.graph.Precedes(excluded, included) {
				excluded, included = p.generalizeConflict(excluded, included)
				// The earliest successor on that chain gives the strongest clause, and is in too.
				chain, _ := p.table.graph.GetChain(included)
				nodes := p.chains[p.chainIndexes[chain]]
				return p.addOrder(excluded, nodes[p.findFirstSuccessor(nodes, excluded)])
			}
		}
		panic("guard: a class rejected a node that no assigned node conflicts with")
	}
	return noClause
}

// generalizeConflict returns the events through which excluded precedes included, if there are such. Propagation has assigned them.
func (p *cdclSolver) generalizeConflict(excluded, included persistence.Node) (earlier, later persistence.Node) {
	graph := p.table.graph
	earlier, later = excluded, graph.GetEventNode(graph.GetEvent(included))
	if graph.IsPersist(excluded) && graph.GetForcingEvent(excluded) >= 0 {
		earlier = graph.GetEventNode(graph.GetForcingEvent(excluded))
	}
	if graph.Precedes(earlier, later) {
		return earlier, later
	}
	return excluded, included
}

// learnClause resolves conflict up to the first unique implication point, undoes the decisions that
// the result does not depend on, and assigns the literal that it implies.
func (p *cdclSolver) learnClause(conflict int32) {
	p.learned = append(p.learned[:0], True)
	position, pendingCount, resolved := len(p.trail), 0, True
	for clause := conflict; ; clause = p.variables[resolved>>1].reason {
		literals := p.getLiterals(clause)
		p.remainingSteps -= len(literals)
		for _, literal := range literals {
			if assigned := &p.variables[literal>>1]; literal != resolved && !assigned.isSeen {
				if assigned.isSeen = true; int(assigned.level) == len(p.decisions) {
					pendingCount++
				} else {
					p.learned = append(p.learned, literal)
				}
			}
		}
		for position--; !p.variables[p.trail[position]>>1].isSeen; {
			position--
		}
		resolved = p.trail[position]
		p.variables[resolved>>1].isSeen = false
		if pendingCount--; pendingCount == 0 {
			break
		}
	}
	p.learned[0] = resolved.Not()
	var level int32
	for index := 1; index < len(p.learned); index++ {
		assigned := &p.variables[p.learned[index]>>1]
		if assigned.isSeen = false; assigned.level > level {
			level, p.learned[1], p.learned[index] = assigned.level, p.learned[index], p.learned[1]
		}
	}
	p.restoreSnapshot(p.decisions[level])
	p.decisions = p.decisions[:level]
	reason := int32(noClause)
	if len(p.learned) > 1 {
		reason = p.addClause(p.learned...)
	}
	p.assignLiteral(p.learned[0], reason)
}
