package guard

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// clauseStore holds the learned clauses, and the watches of those and of required disjunctions.
type clauseStore struct {
	// clauses holds each clause as its length, its remaining visits and its literals. The first two literals are watched.
	clauses []Guard
	watches []watch
	// firstFreeWatch starts the list of the unused elements of watches.
	firstFreeWatch int32
}

// watch is an element of a list, which index 0 ends.
type watch struct {
	// owner is the offset of a learned clause, or the bitwise complement of a disjunction.
	owner, next int32
}

const (
	clauseHeaderSize = 2
	// idleVisitLimit is the number of visits after which a learned clause that no conflict has used loses its watches.
	idleVisitLimit = 512
	// clauseLimit is the number of clause elements at which the next query starts with a new solver.
	clauseLimit = 1 << 22
	// scansPerStep is the number of reads of isTrue that take as long as one step.
	scansPerStep = 16
)

// requireFormula makes the model depend on f, which is true. Like all that propagates, it returns false after a conflict.
func (p *cdclSolver) requireFormula(f Guard) bool {
	if p.table.terms[f>>1].count == 0 {
		return true
	}
	required := p.getVariable(f)
	if required.isRequired || p.isDeferring && p.tryDeferring(f) {
		return true
	}
	required.isRequired, p.required = true, append(p.required, f)
	if p.isEntailed(f) {
		required.isJustified, p.justified = true, append(p.justified, f)
		return true
	}
	if f.isNegated() {
		p.pushGoal(&p.goalHeads.ordinary, f)
		p.unwatched = append(p.unwatched, f)
		bounds := p.getWindowLiterals(f)
		return p.assignConjunct(bounds[0], f) && p.assignConjunct(bounds[1], f)
	}
	operands := p.table.getTermOperands(int32(f >> 1))
	p.remainingSteps -= 1 + len(operands)/4
	for index := len(operands) - 1; index >= 0; index-- {
		if !p.assignConjunct(operands[index], f) || !p.requireFormula(operands[index]) {
			return false
		}
	}
	return true
}

// assignConjunct assigns a literal that f implies.
func (p *cdclSolver) assignConjunct(conjunct, f Guard) bool {
	if p.isTrue[conjunct.Not()] {
		return p.setConflict(f, conjunct.Not())
	}
	if !p.isTrue[conjunct] {
		p.assignLiteral(conjunct, p.getVariable(f).level, byConjunction, f)
	}
	return true
}

// isEntailed reports whether f needs no justification, because the assigned nodes are outside the window of its complement.
func (p *cdclSolver) isEntailed(f Guard) bool {
	return !p.needsModel && p.table.evaluateWindows(f, p.class.GetClass()) == truthTrue
}

// getWindowLiterals returns two literals that f implies, or True in their place.
func (p *cdclSolver) getWindowLiterals(f Guard) (literals [2]Guard) {
	if p.table.terms[f>>1].size < minWindowedSize {
		return literals
	}
	bounds := p.table.getWindow(f)
	if bounds.start != noNode {
		literals[0] = p.newLiteral(bounds.start)
	}
	if bounds.deadline != noNode {
		literals[1] = p.newLiteral(bounds.deadline).Not()
	}
	return literals
}

func (p *cdclSolver) newLiteral(node persistence.Node) Guard {
	literal := p.table.NewLiteral(node)
	if int(literal) >= len(p.isTrue) {
		p.addVariables()
	}
	return literal
}

// isFalse reports whether f is false. For the literal of a node, it derives what the order implies.
func (p *cdclSolver) isFalse(f Guard) bool {
	return p.isTrue[f.Not()] || !p.isTrue[f] && p.deriveFromOrder(f)
}

func (p *cdclSolver) deriveFromOrder(f Guard) (isFalse bool) {
	node := p.table.terms[f>>1].node
	if node == noNode {
		return false
	}
	p.remainingSteps--
	value := p.class.GetClass().GetValue(node)
	if value == persistence.Undecided {
		return false
	}
	cause := p.findCause(node, value)
	derived := (f &^ 1).copySign(cause)
	p.assignLiteral(derived, p.getVariable(cause).level, byDerivation, cause)
	return derived != f
}

// findCause returns a true literal that gives node its value through the order.
func (p *cdclSolver) findCause(node persistence.Node, value persistence.Value) Guard {
	cause := p.table.literals[p.class.FindCause(node, value)]
	if value == persistence.Out {
		cause = cause.Not()
	}
	return p.generalizeCause(cause, node)
}

// generalizeCause returns the literal of the write or the sync through which cause decides node, or else cause. A clause with
// that event stands for one per sector.
func (p *cdclSolver) generalizeCause(cause Guard, node persistence.Node) Guard {
	graph, causeNode := p.table.graph, p.table.terms[cause>>1].node
	event := graph.GetEvent(causeNode)
	if cause.isNegated() {
		event = graph.GetForcingEvent(causeNode)
	}
	if event == trace.None || !graph.IsPersist(causeNode) {
		return cause
	}
	middle := graph.GetEventNode(event)
	if middle == node || (middle < node) != cause.isNegated() || !graph.Precedes(min(middle, node), max(middle, node)) {
		return cause
	}
	general := p.newLiteral(middle).copySign(cause)
	level := p.getVariable(cause).level
	switch {
	case p.isTrue[general.Not()] || p.isTrue[general] && p.getVariable(general).level > level:
		return cause
	case !p.isTrue[general]:
		p.assignLiteral(general, level, byDerivation, cause)
	}
	return general
}

// propagateLiterals adds the nodes of the trail to the class, and assigns what the watched clauses imply.
func (p *cdclSolver) propagateLiterals() bool {
	for {
		start, end := p.propagatedCount, len(p.trail)
		p.remainingSteps -= end - start
		for _, literal := range p.trail[start:end] {
			node, isIn, isLiteral := p.table.GetLiteral(literal)
			if isLiteral && !isIn {
				p.firstExcluded = min(p.firstExcluded, node)
			}
			if isLiteral && p.getVariable(literal).reasonKind != byDerivation && !p.class.ConstrainNode(node, isIn) {
				cause := p.findCause(node, p.class.GetClass().GetValue(node))
				return p.setConflict(p.generalizeCause(literal, p.table.terms[cause>>1].node), cause)
			}
		}
		for ; p.propagatedCount < end; p.propagatedCount++ {
			if !p.visitWatches(p.trail[p.propagatedCount]) {
				return false
			}
		}
		for end == len(p.trail) {
			if len(p.unwatched) == 0 {
				return true
			}
			disjunction := p.unwatched[len(p.unwatched)-1]
			if p.unwatched = p.unwatched[:len(p.unwatched)-1]; !p.watchDisjunction(disjunction) {
				return false
			}
		}
	}
}

// watchDisjunction watches two disjuncts of f that are not false, or propagates the only one.
func (p *cdclSolver) watchDisjunction(f Guard) bool {
	watched := &p.getVariable(f).watched
	if p.remainingSteps--; watched[0] == True {
		*watched = [2]Guard{False, False}
	}
	for slot := range watched {
		other := watched[1-slot]
		if p.isTrue[other] || !p.isFalse(watched[slot]) {
			continue
		}
		replacement := p.findOpenDisjunct(f, other)
		if replacement == False {
			return p.propagateDisjunction(f, other)
		}
		watched[slot] = replacement
		p.addWatch(replacement, ^int32(f))
	}
	return true
}

// findOpenDisjunct returns a disjunct of f that is neither false nor excluded, or False.
func (p *cdclSolver) findOpenDisjunct(f, excluded Guard) Guard {
	operands, cursor := p.table.getTermOperands(int32(f>>1)), &p.getVariable(f).cursor
	for count, index := 0, int(*cursor); count < len(operands); count++ {
		if index--; index < 0 {
			index = len(operands) - 1
		}
		if disjunct := operands[index].Not(); !p.isTrue[disjunct.Not()] && disjunct != excluded && !p.isFalse(disjunct) {
			*cursor, p.remainingSteps = int32(index), p.remainingSteps-count/scansPerStep
			return disjunct
		}
	}
	p.remainingSteps -= len(operands) / scansPerStep
	return False
}

// propagateDisjunction requires last, the only disjunct of f that may not be false.
func (p *cdclSolver) propagateDisjunction(f, last Guard) bool {
	if p.isFalse(last) {
		return p.setDisjunctionConflict(f)
	}
	if !p.isTrue[last] {
		p.antecedents = p.appendFalseDisjuncts(p.antecedents[:0], f, last)
		p.assignLiteral(last, p.findHighestLevel(p.antecedents), byDisjunction, f)
	}
	return p.requireFormula(last)
}

// addWatch makes the solver visit owner when watched becomes false.
func (p *cdclSolver) addWatch(watched Guard, owner int32) {
	if p.firstFreeWatch == 0 {
		p.firstFreeWatch, p.watches = int32(len(p.watches)), append(reserveCapacity(p.watches, 1), watch{})
	}
	p.watches[p.firstFreeWatch].owner = owner
	p.moveWatch(&p.firstFreeWatch, p.getWatchList(watched.Not()))
}

func (p *cdclSolver) getWatchList(literal Guard) *int32 {
	return &p.variables.getElement(literal).firstWatches[literal&1]
}

// moveWatch moves the first element of the list at source to the front of that at destination.
func (p *cdclSolver) moveWatch(source, destination *int32) {
	index := *source
	*source, p.watches[index].next, *destination = p.watches[index].next, *destination, index
}

func (p *cdclSolver) visitWatches(literal Guard) bool {
	falsified := literal.Not()
	for link := p.getWatchList(literal); *link != 0; {
		var watched Guard
		var isConsistent bool
		if owner := p.watches[*link].owner; owner < 0 {
			watched, isConsistent = p.visitDisjunction(Guard(^owner), falsified)
		} else {
			watched, isConsistent = p.visitClause(owner, falsified)
		}
		switch p.remainingSteps--; {
		case !isConsistent:
			return false
		case watched == falsified:
			link = &p.watches[*link].next
		case watched == False:
			p.moveWatch(link, &p.firstFreeWatch)
		default:
			p.moveWatch(link, p.getWatchList(watched.Not()))
		}
	}
	return true
}

// visitDisjunction returns what f watches in place of falsified, or False for nothing.
func (p *cdclSolver) visitDisjunction(f, falsified Guard) (watched Guard, isConsistent bool) {
	visited := p.getVariable(f)
	if visited.watched[1] == falsified {
		visited.watched = [2]Guard{falsified, visited.watched[0]}
	}
	switch other := visited.watched[1]; {
	case visited.watched[0] != falsified:
		return False, true
	case !visited.isRequired || !p.isTrue[f]:
		watched = False
	case p.isTrue[other] || visited.isJustified:
		return falsified, true
	default:
		if watched = p.findOpenDisjunct(f, other); watched == False {
			return falsified, p.propagateDisjunction(f, other)
		}
	}
	visited.watched[0] = watched
	return watched, true
}

// visitClause is visitDisjunction for a learned clause. What that implies is not required.
func (p *cdclSolver) visitClause(clause int32, falsified Guard) (watched Guard, isConsistent bool) {
	if p.clauses[clause+1]--; p.clauses[clause+1] < 0 {
		return False, true
	}
	literals := p.getLiterals(clause)
	if literals[0] == falsified {
		literals[0], literals[1] = literals[1], falsified
	}
	other := literals[0]
	if p.isTrue[other] {
		return falsified, true
	}
	p.remainingSteps -= len(literals) / scansPerStep
	for index := 2; index < len(literals); index++ {
		if candidate := literals[index]; !p.isFalse(candidate) {
			literals[1], literals[index] = candidate, falsified
			return candidate, true
		}
	}
	p.antecedents = p.appendFalseLiterals(p.antecedents[:0], clause, other)
	if p.isFalse(other) {
		p.renewClause(clause)
		return falsified, p.setConflict(append(p.antecedents, other.Not())...)
	}
	if !p.isTrue[other] {
		p.assignLiteral(other, p.findHighestLevel(p.antecedents), byClause, Guard(clause))
	}
	return falsified, true
}

// addClause stores the negations of contradictory, and watches the first two.
func (p *cdclSolver) addClause(contradictory []Guard) int32 {
	clause := int32(len(p.clauses))
	p.clauses = append(reserveCapacity(p.clauses, clauseHeaderSize+len(contradictory)), Guard(len(contradictory)), idleVisitLimit)
	for index, literal := range contradictory {
		if p.clauses = append(p.clauses, literal.Not()); index < 2 && len(contradictory) > 1 {
			p.addWatch(literal.Not(), clause)
		}
	}
	return clause
}

// renewClause restores the visits of a clause that has not lost a watch.
func (p *cdclSolver) renewClause(clause int32) {
	if p.clauses[clause+1] >= 0 {
		p.clauses[clause+1] = idleVisitLimit
	}
}

func (p *cdclSolver) getLiterals(clause int32) []Guard {
	return p.clauses[clause+clauseHeaderSize:][:p.clauses[clause]]
}
