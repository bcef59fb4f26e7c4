package guard

import "slices"

// conflictAnalysis is the storage of resolveConflict.
type conflictAnalysis struct {
	// conflict and learned hold true literals that no pair satisfies together.
	conflict, learned    []Guard
	antecedents, anchors []Guard
}

// minSharedCount is the number of literals of a learned clause that their common reason replaces.
const minSharedCount = 3

// setConflict records true literals that contradict each other, and returns false.
func (p *cdclSolver) setConflict(literals ...Guard) bool {
	p.conflict = append(p.conflict[:0], literals...)
	return false
}

func (p *cdclSolver) setDisjunctionConflict(f Guard) bool {
	p.conflict = p.appendFalseDisjuncts(p.conflict[:0], f, False)
	return false
}

// appendFalseDisjuncts appends f, and the negations of its disjuncts other than implied.
func (p *cdclSolver) appendFalseDisjuncts(list []Guard, f, implied Guard) []Guard {
	operands := p.table.getTermOperands(int32(f >> 1))
	if index, isFound := slices.BinarySearch(operands, implied.Not()); isFound {
		list, operands = append(list, operands[:index]...), operands[index+1:]
	}
	return append(append(list, operands...), f)
}

// appendFalseLiterals appends the negations of the literals of clause other than implied.
func (p *cdclSolver) appendFalseLiterals(list []Guard, clause int32, implied Guard) []Guard {
	for _, literal := range p.getLiterals(clause) {
		if literal != implied {
			list = append(list, literal.Not())
		}
	}
	return list
}

func (p *cdclSolver) findHighestLevel(literals []Guard) (level int32) {
	index := len(literals) - 1
	for ; index >= 0 && int(level) < len(p.levels); index-- {
		level = max(level, p.getVariable(literals[index]).level)
	}
	p.remainingSteps -= (len(literals) - index) / 8
	return level
}

// resolveConflict learns a clause from p.conflict, undoes the level of the conflict, and assigns what the clause implies.
func (p *cdclSolver) resolveConflict() (conflictLevel int, implied Guard) {
	level := p.findHighestLevel(p.conflict)
	p.deriveLearnedClause(level)
	p.compressLearnedClause()
	var impliedLevel int32
	for index := 1; index < len(p.learned); index++ {
		if other := p.getVariable(p.learned[index]).level; other > impliedLevel {
			impliedLevel, p.learned[1], p.learned[index] = other, p.learned[index], p.learned[1]
		}
	}
	keptCount := int(level) - 1
	for p.backjumps && keptCount > int(impliedLevel) && p.levels[keptCount-1].assumption == False {
		keptCount--
	}
	p.truncateLevels(keptCount)
	implied = p.learned[0].Not()
	p.assignLiteral(implied, impliedLevel, byClause, Guard(p.addClause(p.learned)))
	return int(level), implied
}

// deriveLearnedClause resolves p.conflict up to the first unique implication point of level, which becomes p.learned[0].
// The other elements of p.learned keep isSeen.
func (p *cdclSolver) deriveLearnedClause(level int32) {
	p.learned = append(p.learned[:0], True)
	position, pendingCount := len(p.trail), 0
	for literals := p.conflict; ; literals = p.listAntecedents(p.trail[position]) {
		p.remainingSteps -= 1 + len(literals)/4
		for _, literal := range literals {
			if assigned := p.getVariable(literal); !assigned.isSeen && assigned.level > 0 {
				if assigned.idleCount = 0; assigned.reasonKind == byDecision && assigned.reason != True {
					p.getVariable(assigned.reason).idleCount = 0
				}
				if assigned.isSeen = true; assigned.level == level {
					pendingCount++
				} else {
					p.learned = append(p.learned, literal)
				}
			}
		}
		for position--; ; position-- {
			if assigned := p.getVariable(p.trail[position]); assigned.isSeen && assigned.level == level {
				assigned.isSeen = false
				break
			}
		}
		if pendingCount--; pendingCount == 0 {
			p.learned[0], p.remainingSteps = p.trail[position], p.remainingSteps-(len(p.trail)-position)/8
			return
		}
	}
}

// listAntecedents returns the true literals that have implied literal. They are valid until the next call.
func (p *cdclSolver) listAntecedents(literal Guard) []Guard {
	switch assigned := p.getVariable(literal); assigned.reasonKind {
	case byClause:
		p.renewClause(int32(assigned.reason))
		p.antecedents = p.appendFalseLiterals(p.antecedents[:0], int32(assigned.reason), literal)
	case byDisjunction:
		p.antecedents = p.appendFalseDisjuncts(p.antecedents[:0], assigned.reason, literal)
	default:
		p.antecedents = append(p.antecedents[:0], assigned.reason)
	}
	return p.antecedents
}

// compressLearnedClause replaces the sectors of a record by their conjunction, and the intervals that one bound excludes by
// that bound. It clears isSeen.
func (p *cdclSolver) compressLearnedClause() {
	literals := p.learned[1:]
	p.anchors, p.remainingSteps = p.anchors[:0], p.remainingSteps-len(literals)/2
	for _, literal := range literals {
		anchor := p.findAnchor(literal)
		shared := p.getVariable(anchor)
		if p.anchors = append(p.anchors, anchor); shared.isSeen {
			shared.shareCount = minSharedCount
		}
		shared.shareCount = min(shared.shareCount+1, minSharedCount)
	}
	for index, anchor := range p.anchors {
		if p.getVariable(literals[index]).isSeen = false; p.getVariable(anchor).shareCount == minSharedCount {
			literals[index] = anchor
		}
	}
	p.learned = p.learned[:1]
	for index, literal := range literals {
		p.getVariable(p.anchors[index]).shareCount = 0
		if assigned := p.getVariable(literal); !assigned.isSeen {
			assigned.isSeen, p.learned = true, append(p.learned, literal)
		}
	}
	for _, literal := range p.learned {
		p.getVariable(literal).isSeen = false
	}
}

// findAnchor returns a true literal of the same level that implies literal by itself.
func (p *cdclSolver) findAnchor(literal Guard) Guard {
	switch assigned := p.getVariable(literal); assigned.reasonKind {
	case byConjunction:
		return assigned.reason
	case byDerivation:
		for ; assigned.reasonKind == byDerivation; assigned = p.getVariable(literal) {
			entry := &p.table.terms[literal>>1]
			if entry.node != noNode && entry.hasEvents && !p.table.terms[assigned.reason>>1].hasEvents {
				break // This is the result of generalizeCause.
			}
			literal = assigned.reason
		}
		return literal
	default:
		return literal
	}
}
