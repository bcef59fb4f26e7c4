package guard

import (
	"math"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// cdclSolver decides large formulas by conflict-driven clause learning on the terms themselves. Each term is a variable, and
// each Guard a literal. Nothing is encoded: the solver visits only the terms that the assumptions require, which are all
// operands of a required conjunction and one of a required disjunction. See journal/demand-driven-solver.md.
//
// What the graph's order or a false operand implies is derived when it is first needed, and gets the level of its cause. The
// trail is therefore not sorted by level, as in chronological backtracking.
//
// Learned clauses hold on all pairs, so all queries share them. Consecutive queries also share the levels of their common assumptions.
type cdclSolver struct {
	table     *Table
	variables pagedArray[variable]
	// isTrue is indexed by Guard.
	isTrue []bool

	// trail lists the true literals, each after its reason. The first propagatedCount are in class, and their watches were visited.
	trail           []Guard
	propagatedCount int
	class           *persistence.ExplainedClass
	levels          []decisionLevel

	// required and justified list the variables with isRequired and isJustified.
	required, justified []Guard
	// unwatched lists the required disjunctions that have no watches yet.
	unwatched []Guard
	goals     []goal
	goalHeads goalHeads

	clauseStore
	conflictAnalysis
	deferral
	strategy

	remainingSteps int
	// needsModel means that a formula is justified even if its windows show that it holds.
	needsModel bool
}

type variable struct {
	// level is the highest level among the antecedents, or that of the decision.
	level  int32
	reason Guard
	// watched holds two disjuncts, False in their place, or True before its first use. The search for another starts at cursor.
	watched [2]Guard
	cursor  int32
	// selectedIndex is the operand that has justified the disjunction last.
	selectedIndex int32
	// firstWatches starts, for each sign, the list of the watches to visit when that literal becomes true.
	firstWatches [2]int32
	reasonKind   reasonKind
	// idleCount is the number of decisions on the disjunction since it has taken part in a conflict, up to idleDecisionCount.
	idleCount uint8
	// shareCount is 0 outside compressLearnedClause.
	shareCount                      uint8
	isRequired, isJustified, isSeen bool
}

// reasonKind says what variable.reason is.
type reasonKind uint8

const (
	// byDecision has the goal, or True for an assumption.
	byDecision reasonKind = iota
	// byConjunction has a true conjunction with this operand.
	byConjunction
	// byDerivation has a literal that implies this one through the order, or is a disjunct of it.
	byDerivation
	// byDisjunction has a true disjunction whose other disjuncts are false.
	byDisjunction
	// byClause has the offset of a learned clause.
	byClause
)

// goal is an element of a persistent list of required disjunctions. Index 0 ends a list.
type goal struct {
	disjunction Guard
	next        int32
}

// goalHeads starts the lists of goals, by falling priority. A wide goal has many literals to choose from. See also idleCount.
type goalHeads struct{ ordinary, wide, idle int32 }

// decisionLevel is the state of the solver before an assumption or a decision.
type decisionLevel struct {
	// assumption is False for a decision.
	assumption                                                      Guard
	trailCount, classMark, requiredCount, justifiedCount, goalCount int32
	deferredCount                                                   int32
	firstExcluded                                                   persistence.Node
	goalHeads                                                       goalHeads
}

func newCDCLSolver(table *Table, isDeferring bool) *cdclSolver {
	return &cdclSolver{
		table: table, isTrue: []bool{true, false}, class: table.graph.NewExplainedClass(), goals: make([]goal, 1),
		clauseStore: clauseStore{watches: make([]watch, 1)}, deferral: deferral{isDeferring: isDeferring, firstExcluded: math.MaxInt32},
	}
}

func (t *Table) getCDCLSolver(isDeferring bool) *cdclSolver {
	solver := &t.cdclSolver
	if isDeferring {
		solver = &t.deferringSolver
	}
	if *solver == nil || len((*solver).clauses) > clauseLimit {
		*solver = newCDCLSolver(t, isDeferring)
	}
	return *solver
}

// ForgetClauses drops the learned clauses, unless their solver has done less work than a new one needs to start. Call it
// between the queries of unrelated formulas with common literals, each of which would visit the clauses of all earlier ones.
func (t *Table) ForgetClauses() {
	if t.values.stepCount-t.forgottenStepCount > t.graph.GetNodeCount()+len(t.terms) {
		t.cdclSolver, t.forgottenStepCount = nil, t.values.stepCount
	}
}

// addVariables makes room for each new term of the table.
func (p *cdclSolver) addVariables() {
	literalCount := 2 * len(p.table.terms)
	p.isTrue = reserveCapacity(p.isTrue, literalCount-len(p.isTrue))[:literalCount]
}

// getVariable returns the variable of f, which must have been assigned at some time.
func (p *cdclSolver) getVariable(f Guard) *variable { return p.variables.getAllocatedElement(f) }

func (p *cdclSolver) assignLiteral(literal Guard, level int32, kind reasonKind, reason Guard) {
	assigned := p.variables.getElement(literal)
	assigned.level, assigned.reasonKind, assigned.reason = level, kind, reason
	p.isTrue[literal], p.trail = true, append(p.trail, literal)
}

func (p *cdclSolver) pushLevel(assumption Guard, heads goalHeads) {
	p.levels = append(p.levels, decisionLevel{
		assumption: assumption, trailCount: int32(len(p.trail)), classMark: int32(p.class.GetMark()),
		requiredCount: int32(len(p.required)), justifiedCount: int32(len(p.justified)), goalCount: int32(len(p.goals)), goalHeads: heads,
		deferredCount: int32(len(p.deferred)), firstExcluded: p.firstExcluded,
	})
}

func (p *cdclSolver) pushGoal(head *int32, disjunction Guard) {
	p.goals = append(p.goals, goal{disjunction, *head})
	*head = int32(len(p.goals) - 1)
}

// truncateLevels keeps levelCount levels. The later literals of those levels stay on the trail, and are propagated again.
func (p *cdclSolver) truncateLevels(levelCount int) {
	if levelCount >= len(p.levels) {
		return
	}
	first := p.levels[levelCount]
	kept := p.trail[:first.trailCount]
	for _, literal := range p.trail[first.trailCount:] {
		if int(p.getVariable(literal).level) <= levelCount {
			kept = append(kept, literal)
		} else {
			p.isTrue[literal] = false
		}
	}
	for _, f := range p.required[first.requiredCount:] {
		p.getVariable(f).isRequired = false
	}
	for _, f := range p.justified[first.justifiedCount:] {
		p.getVariable(f).isJustified = false
	}
	p.trail, p.propagatedCount, p.levels = kept, min(p.propagatedCount, int(first.trailCount)), p.levels[:levelCount]
	p.required, p.justified, p.unwatched = p.required[:first.requiredCount], p.justified[:first.justifiedCount], p.unwatched[:0]
	p.goals, p.goalHeads = p.goals[:first.goalCount], first.goalHeads
	p.deferred, p.firstExcluded = p.deferred[:first.deferredCount], first.firstExcluded
	p.class.Undo(int(first.classMark))
}

// GetSolverStepCount returns the steps that all solvers of t have taken so far.
func (t *Table) GetSolverStepCount() int64 { return int64(t.values.stepCount) }
