package guard

import "lakemoor.example/crashcut/internal/model/persistence"

// Answer is the result of a satisfiability search.
type Answer uint8

// The answers. Unknown means that the step budget ran out.
const (
	Unsatisfiable Answer = iota
	Satisfiable
	Unknown
	// restart unwinds the search after a clause was promoted.
	restart
)

// Cube is a conjunction of literals.
type Cube struct{ In, Out []persistence.Node }

// BuildSmallestPair returns the smallest pair of g that contains c.In.
func (c Cube) BuildSmallestPair(g *persistence.Graph) persistence.Set {
	pair := g.NewSet()
	for _, node := range c.In {
		pair.Add(node)
	}
	g.CloseDownward(pair)
	return pair
}

// Solver holds a stack of assumptions, and decides whether some down-closed set satisfies them.
//
// Literals go into a persistence.Class, which closes them under the graph's order. Disjunctions
// stay pending until a search picks an operand of each. A disjunction that fails below choices
// that did not introduce it is promoted and the search restarts, so that independent choices are
// not enumerated on its account.
type Solver struct {
	table          *Table
	class          *persistence.Class
	assumptions    []Guard
	literals       []Guard
	cells          []cell
	pendingClauses pendingClauses

	promoted       map[Guard]bool
	promotedBase   []Guard // Promoted clauses that were assumed before the search.
	candidates     []Guard
	remainingSteps int
	model          *Cube

	// The state of solveRelaxed and solveAlternative.
	omitsLargeClauses, hasOmittedClause bool
	// ineffectiveCounts has an element for small guards and one for large ones.
	ineffectiveCounts [2]int
	// serials holds a unique number for each element of literals.
	serials []uint64
	// abstractTerms holds the assumed terms with isAtom or isInAtom, if abstractsAtoms is set.
	abstractTerms  []Guard
	abstractsAtoms bool
}

// cell is an element of a persistent list of disjunctions. Index 0 ends a list.
type cell struct {
	clause Guard
	next   int32
	depth  int32 // Number of choices made when the clause was assumed; -1 before the search.
	// isLarge marks a large clause, or one of a conjunction of many.
	isLarge bool
}

type pendingClauses struct{ promoted, ordinary int32 }

// Mark is a position in a Solver's stack of assumptions.
type Mark struct {
	class, literalCount, cellCount, abstractCount, assumptionCount int
	pendingClauses                                                 pendingClauses
}

// NewSolver returns a solver with no assumptions.
func (t *Table) NewSolver() *Solver {
	return &Solver{table: t, class: t.graph.NewClass(), cells: make([]cell, 1), promoted: map[Guard]bool{}}
}

func (s *Solver) getValue(node persistence.Node) truth { return truthByValue[s.class.GetValue(node)] }

var truthByValue = [...]truth{persistence.Undecided: truthUnknown, persistence.In: truthTrue, persistence.Out: truthFalse}

// GetAssumptions returns the arguments of Assume that have not been undone. The caller must not modify them.
func (s *Solver) GetAssumptions() []Guard { return s.assumptions }

// GetMark returns the current position.
func (s *Solver) GetMark() Mark {
	return Mark{s.class.GetMark(), len(s.literals), len(s.cells), len(s.abstractTerms), len(s.assumptions), s.pendingClauses}
}

// Undo retracts the assumptions made since mark.
func (s *Solver) Undo(mark Mark) {
	s.class.Undo(mark.class)
	s.abstractTerms, s.assumptions = s.abstractTerms[:mark.abstractCount], s.assumptions[:mark.assumptionCount]
	s.serials = s.serials[:mark.literalCount]
	s.literals, s.cells, s.pendingClauses = s.literals[:mark.literalCount], s.cells[:mark.cellCount], mark.pendingClauses
}

// Assume adds f without searching. If it returns false, the assumptions are contradictory and the
// caller must undo them.
func (s *Solver) Assume(f Guard) bool {
	s.assumptions = append(s.assumptions, f)
	return s.assumeFormula(f, -1)
}

func (s *Solver) assumeFormula(f Guard, depth int32) bool {
	s.table.expansionSerial++
	return s.assumeTerm(f, depth)
}

// markExpanded reports whether the current assumption has expanded f already. Shared conjunctions would otherwise take exponential time.
func (s *Solver) markExpanded(f Guard) (wasExpanded bool) {
	if !s.table.IsLarge(f) {
		return false
	}
	serial := s.table.expansionSerials.getElement(f)
	wasExpanded, *serial = *serial == s.table.expansionSerial, s.table.expansionSerial
	return wasExpanded
}

func (s *Solver) assumeTerm(f Guard, depth int32) bool {
	s.remainingSteps--
	if entry := &s.table.terms[f>>1]; (entry.isAtom || entry.isInAtom) && s.abstractsAtoms {
		if isPossible := s.assumeAbstractly(f, depth); !isPossible || entry.isAtom {
			return isPossible
		}
	}
	if node, isIn, isLiteral := s.table.GetLiteral(f); isLiteral {
		s.table.serialCount++
		s.literals, s.serials = append(s.literals, f), append(s.serials, s.table.serialCount)
		if isIn {
			return s.class.Include(node)
		}
		return s.class.Exclude(node)
	}
	operands, isDisjunction := s.table.GetOperands(f)
	if isDisjunction {
		head := &s.pendingClauses.ordinary
		if depth >= 0 && len(s.promoted) > 0 && s.promoted[f] {
			head = &s.pendingClauses.promoted
		}
		s.cells = append(s.cells, cell{f, *head, depth, s.table.terms[f>>1].size > relaxedSizeLimit})
		*head = int32(len(s.cells) - 1)
		return f != False
	}
	if s.markExpanded(f) {
		return true
	}
	first := len(s.cells)
	for index := len(operands) - 1; index >= 0; index-- {
		if !s.assumeTerm(operands[index], depth) {
			return false
		}
	}
	if added := s.cells[first:]; len(operands) > relaxedSizeLimit/2 {
		for index := range added {
			added[index].isLarge = true
		}
	}
	return true
}

// Solve decides f together with the assumptions, which it leaves unchanged. If the answer is
// Satisfiable and model is not nil, model receives a cube that implies both.
//
// The search gets a few steps, which decide nearly all formulas. The rest go to solveLarge.
func (s *Solver) Solve(f Guard, stepBudget int, model *Cube) Answer {
	if answer := s.searchFormula(f, min(stepBudget, searchStepLimit), model); answer != Unknown {
		return answer
	}
	return s.solveLarge(f, stepBudget, query{model: model})
}

// solveLarge is Solve by clause learning, with the options of q. Bisection interrupts that once if it takes long.
func (s *Solver) solveLarge(f Guard, stepBudget int, q query) Answer {
	t, b := s.table, &s.table.bisector
	learnClauses := func(stepCount int) Answer {
		q.stepBudget = stepCount
		return s.runQuery(t.getCDCLSolver(false), f, q)
	}
	remainingSteps, earlierStepCount := min(stepBudget, cdclStepLimit/cdclStepsPerStep)*cdclStepsPerStep, t.values.stepCount
	if trialStepCount := max(minTrialStepCount, b.trialStepCount); s != b.solver && trialStepCount < remainingSteps {
		if answer := learnClauses(trialStepCount); answer != Unknown {
			if answer == Unsatisfiable && t.values.stepCount-earlierStepCount > minTrialStepCount/4 {
				b.successCount = 0
			}
			return answer
		}
		// A model from bisection would hold the medians, which the formula does not need.
		if answer := s.tryBisection(f, stepBudget, q.ignoredCount); answer == Unsatisfiable || answer == Satisfiable && q.model == nil {
			return answer
		}
		remainingSteps -= trialStepCount
	}
	return learnClauses(remainingSteps)
}

// runQuery passes q to solver, with f and the assumptions of s.
func (s *Solver) runQuery(solver *cdclSolver, f Guard, q query) Answer {
	s.assumptions = append(s.assumptions, f)
	q.assumptions, s.assumptions = s.assumptions, s.assumptions[:len(s.assumptions)-1]
	return solver.solveQuery(q)
}

const (
	// searchStepLimit is the number of steps after which the CDCL solver takes over.
	searchStepLimit = 2000
	// A step of the search evaluates a whole operand, and one of the CDCL solver visits one clause.
	cdclStepsPerStep = 1000
	cdclStepLimit    = 200_000_000
)

func (s *Solver) searchFormula(f Guard, stepBudget int, model *Cube) Answer {
	s.remainingSteps, s.model, s.promotedBase = stepBudget, model, s.promotedBase[:0]
	if len(s.promoted) > 0 {
		s.promoted = map[Guard]bool{}
	}
	mark := s.GetMark()
	answer := Unsatisfiable
	if s.Assume(f) {
		for answer = restart; answer == restart; {
			attempt := s.GetMark()
			for _, clause := range s.promotedBase {
				s.assumeFormula(clause, 0)
			}
			answer = s.satisfyPendingClauses(0)
			s.Undo(attempt)
		}
	}
	s.Undo(mark)
	return answer
}

// satisfyPendingClauses satisfies the waiting clauses, after depth choices. The caller undoes its assumptions.
func (s *Solver) satisfyPendingClauses(depth int32) Answer {
	for s.pendingClauses != (pendingClauses{}) {
		head := &s.pendingClauses.promoted
		if *head == 0 {
			head = &s.pendingClauses.ordinary
		}
		current := s.cells[*head]
		*head = current.next
		if s.omitsLargeClauses && current.isLarge {
			s.hasOmittedClause = true
			continue
		}
		if s.remainingSteps -= int(s.table.terms[current.clause>>1].count); s.remainingSteps < 0 {
			return Unknown
		}
		start := len(s.candidates)
		if s.appendCandidates(current.clause) {
			s.candidates = s.candidates[:start]
			continue
		}
		if s.remainingSteps < 0 && s.model == nil {
			s.candidates = s.candidates[:start]
			return Unknown
		}
		answer := Unsatisfiable
		if len(s.candidates) == start+1 {
			only := s.candidates[start]
			if s.candidates = s.candidates[:start]; s.assumeFormula(only, depth) {
				continue
			}
		} else {
			answer = s.tryCandidates(start, depth)
			s.candidates = s.candidates[:start]
		}
		if answer == Unsatisfiable && max(current.depth, 0) < depth && !s.promoted[current.clause] {
			s.promoted[current.clause] = true
			if current.depth < 0 {
				s.promotedBase = append(s.promotedBase, current.clause)
			}
			return restart
		}
		return answer
	}
	s.table.storeCube(s.literals, s.model)
	return Satisfiable
}

// appendCandidates pushes the operands of clause that are not known to be false. It returns true,
// early, if one is known to be true.
func (s *Solver) appendCandidates(clause Guard) bool {
	operands, _ := s.table.GetOperands(clause)
	s.startEvaluation()
	if s.model == nil {
		s.table.values.stepLimit = s.table.values.stepCount + s.remainingSteps
	}
	defer func(before int) { s.remainingSteps -= s.table.values.stepCount - before }(s.table.values.stepCount)
	for _, operand := range operands {
		switch s.evaluateTerm(operand.Not()) {
		case truthTrue:
			return true
		case truthUnknown:
			s.candidates = append(s.candidates, operand.Not())
		default:
		}
	}
	return false
}

func (s *Solver) tryCandidates(start int, depth int32) Answer {
	end := len(s.candidates)
	for index := start; index < end; index++ {
		candidate, mark := s.candidates[index], s.GetMark()
		if s.assumeFormula(candidate, depth+1) {
			if answer := s.satisfyPendingClauses(depth + 1); answer != Unsatisfiable {
				return answer
			}
		}
		s.Undo(mark)
		if _, _, isLiteral := s.table.GetLiteral(candidate); isLiteral && !s.assumeFormula(candidate.Not(), depth) {
			break
		}
	}
	return Unsatisfiable
}

// storeCube sets model, unless it is nil, to the literals among formulas.
func (t *Table) storeCube(formulas []Guard, model *Cube) {
	if model == nil {
		return
	}
	*model = Cube{}
	for _, f := range formulas {
		if node, isIn, isLiteral := t.GetLiteral(f); isLiteral && isIn {
			model.In = append(model.In, node)
		} else if isLiteral {
			model.Out = append(model.Out, node)
		}
	}
}
