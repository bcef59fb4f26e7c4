// Package branch runs a deterministic function once per distinct sequence of values that it reads,
// by re-executing it from the start, depth first. Each run proves its result for its path: the set
// of all (cut, state) pairs that give those values.
package branch

import (
	"math/bits"
	"math/rand/v2"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/step"
)

// pruningStepBudget bounds the search that rules out one alternative. An alternative that is not
// ruled out costs a run, and no correctness: its path is an unsatisfiable formula.
const pruningStepBudget = 2000

// unprunedDepth is the number of decisions within which a query takes both branches of a large condition without a search.
// An impossible branch only adds an unsatisfiable term to the guard of a result.
const unprunedDepth = 8

// ErrNondeterministic reports that a re-executed function did not repeat its calls.
var ErrNondeterministic = step.NewDisagreement("a re-executed task made different calls from the same results: " +
	"the target is nondeterministic or keeps state in memory between runs")

// decision is one read of a variable with several values.
type decision struct {
	partition *partition
	digest    uint64 // Engine.digest at the read.
	mark      guard.Mark
	// alternatives[first:end] are the possible indexes, and alternatives[current] is the chosen one.
	first, current, end int
	// condition is the choice's guard given the earlier decisions: True if there was no other
	// alternative, and False if the path has turned out to be empty.
	condition guard.Guard
	// deferred is the part of the choice that the solver has not assumed yet. Only a later decision needs it.
	deferred guard.Guard
}

// search is a stack of decisions under common assumptions.
type search struct {
	solver       *guard.Solver
	decisions    []decision
	alternatives []int32
	// position is the number of decisions that the current run has read, and base the number that
	// belong to enclosing explorations.
	position, base int
	// positions[id] is where the partition was last decided; it may be stale.
	positions []int32
	pathOrder
}

// pathOrder selects how the innermost exploration chooses alternatives. Its zero value takes all, depth first.
type pathOrder struct {
	guide  *Guide
	random *rand.Rand
	// randomCondition is the only assumption of a random path.
	randomCondition guard.Guard
	// probe describes a random path.
	probe Probe
}

// Engine explores functions. It is not safe for concurrent use.
type Engine struct {
	// lastAssumption is the latest condition that RunWithAssumption has not refuted. Sibling tasks share theirs.
	lastAssumption guard.Guard
	Table          *guard.Table
	// Err is ErrNondeterministic once a run has deviated. All results are then void.
	Err error

	*search
	outermost      *search
	idleSearches   []*search
	tests          map[guard.Guard]*Variable[bool]
	partitionCount int32
	digest         uint64
	isRepeating    bool
	conditions     []guard.Guard
	wideDecision   wideDecision
	pruningResults map[pruningKey][]int32
	transaction
}

// NewEngine returns an engine with no assumptions.
func NewEngine(table *guard.Table) *Engine {
	outermost := &search{solver: table.NewPruningSolver()}
	return &Engine{Table: table, search: outermost, outermost: outermost, tests: map[guard.Guard]*Variable[bool]{}}
}

// BranchOnCondition reports whether condition holds on the current path, and branches if it may or may not.
func (e *Engine) BranchOnCondition(condition guard.Guard) bool {
	if condition == guard.True || condition == guard.False {
		return condition == guard.True
	}
	variable := e.tests[condition]
	if variable == nil {
		variable = newBoolean(condition).MakeOpaque()
		e.tests[condition] = variable
	}
	return variable.Read(e)
}

// RecordCall adds the hash of a call and its arguments to what a re-execution must repeat.
func (e *Engine) RecordCall(hash uint64) { e.digest = mixHash(e.digest, hash) }

func mixHash(digest, value uint64) uint64 {
	return (bits.RotateLeft64(digest, 5) ^ value) * 0x9e3779b97f4a7c15
}

// GetDigest returns the hash of the calls of the current or last run.
func (e *Engine) GetDigest() uint64 { return e.digest }

// IsReplaying reports whether an earlier run has already been at this point on this path.
func (e *Engine) IsReplaying() bool {
	return e.RepeatsPreviousRun() || e.random != nil || e.guide != nil && e.isGuidedPointKnown()
}

// RepeatsPreviousRun reports whether the run directly before the current one was at this point on this path.
func (e *Engine) RepeatsPreviousRun() bool { return e.position < len(e.decisions) || e.isRepeating }

// GetPathGuard returns the guard of the decisions that the current run has made so far. It is only
// meaningful together with the assumptions and the enclosing paths.
func (e *Engine) GetPathGuard() guard.Guard { return e.Table.And(e.GetPath()...) }

// GetPath returns the conjuncts of GetPathGuard. They are valid until the next call of either.
func (e *Engine) GetPath() Path {
	e.conditions = e.conditions[:0]
	for index := e.base; index < e.position; index++ {
		if condition := e.decisions[index].condition; condition != guard.True {
			e.conditions = append(e.conditions, condition)
		}
	}
	return e.conditions
}

// RunWithAssumption calls explore with condition assumed, unless that is known to be contradictory.
func (e *Engine) RunWithAssumption(condition guard.Guard, explore func()) {
	if condition == guard.True {
		explore()
		return
	}
	mark := e.solver.GetMark()
	if e.solver.Assume(condition) && (condition == e.lastAssumption || e.solver.Solve(guard.True, pruningStepBudget, nil) != guard.Unsatisfiable) {
		e.lastAssumption = condition
		explore()
	}
	e.solver.Undo(mark)
}

// RunWithoutAssumptions calls explore with no assumptions and no path, so that its results hold for every pair.
func (e *Engine) RunWithoutAssumptions(explore func()) { e.RunWithOnlyAssumption(guard.True, explore) }

// RunWithOnlyAssumption is RunWithoutAssumptions for results that need to hold only where condition does.
func (e *Engine) RunWithOnlyAssumption(condition guard.Guard, explore func()) {
	outer, wasRepeating := e.search, e.isRepeating
	if count := len(e.idleSearches); count > 0 {
		e.search, e.idleSearches = e.idleSearches[count-1], e.idleSearches[:count-1]
	} else {
		e.search = &search{solver: e.Table.NewPruningSolver()}
	}
	e.isRepeating = false
	mark := e.solver.GetMark()
	if !e.solver.Assume(condition) {
		e.solver.Undo(mark)
	}
	explore()
	e.solver.Undo(mark)
	e.idleSearches = append(e.idleSearches, e.search)
	e.search, e.isRepeating = outer, wasRepeating
}

// ExplorePaths calls run once per path and then finish, which may call GetPath, RepeatRun and AbandonPaths.
// run must not panic. ExplorePaths may be nested in a run that is not replaying, and then explores
// within that run's path.
func (e *Engine) ExplorePaths(run, finish func()) { e.runPaths(pathOrder{}, run, finish) }

func (e *Engine) runPaths(order pathOrder, run, finish func()) {
	if e.guide != nil { // A guided run needs the solver only for nested explorations.
		for index := e.base; index < len(e.decisions); index++ {
			e.assumeDeferred(&e.decisions[index])
		}
	}
	outerBase, outerDigest, outerOrder := e.base, e.digest, e.pathOrder
	e.base, e.pathOrder = len(e.decisions), order
	for {
		e.position, e.digest = e.base, 0
		run()
		if e.position < len(e.decisions) {
			e.Err = ErrNondeterministic
		}
		if e.Err == nil {
			finish()
		}
		if e.Err != nil {
			e.AbandonPaths(0)
		}
		if !e.advancePath() {
			break
		}
	}
	e.position, e.base, e.digest, e.pathOrder = e.base, outerBase, outerDigest, outerOrder
}

// RepeatRun executes the finished run again, and sets Err if it makes other calls. This exposes a
// cache in a function that has only one path.
func (e *Engine) RepeatRun(run func()) {
	expected := e.digest
	e.position, e.digest, e.isRepeating = e.base, 0, true
	run()
	e.isRepeating = false
	if e.digest != expected || e.position != len(e.decisions) {
		e.Err = ErrNondeterministic
	}
}

func (e *Engine) chooseAlternative(p *partition) int32 {
	if p.id == 0 {
		e.partitionCount++
		p.id = e.partitionCount
	}
	if int(p.id) >= len(e.positions) {
		e.positions = append(e.positions, make([]int32, int(p.id)+1)...)
	}
	if known := int(e.positions[p.id]); known < e.position && e.decisions[known].partition == p {
		return e.alternatives[e.decisions[known].current]
	}
	if e.position == len(e.decisions) && !e.isRepeating {
		e.pushDecision(p)
	}
	if e.position == len(e.decisions) || e.decisions[e.position].partition != p || e.decisions[e.position].digest != e.digest {
		e.Err = ErrNondeterministic
		panic(e.Err)
	}
	e.positions[p.id] = int32(e.position)
	e.position++
	return e.alternatives[e.decisions[e.position-1].current]
}

func (e *Engine) pushDecision(p *partition) {
	if p.isImplication {
		e.pushImplication(p)
		return
	}
	if e.guide != nil {
		e.pushGuidedDecision(p)
		return
	}
	first := len(e.alternatives)
	switch count := len(e.decisions); {
	case count > 0 && !e.assumeDeferred(&e.decisions[count-1]):
	case e.search != e.outermost && count < unprunedDepth && len(p.guards) == 2 && e.Table.IsLarge(p.guards[0]):
		e.alternatives = append(e.alternatives, 0, 1)
	case e.random != nil && len(p.guards) >= wideDecisionLength:
		e.alternatives = append(e.alternatives, e.listWideAlternatives(p)...)
	default:
		e.appendAlternatives(p)
	}
	d := decision{p, e.digest, e.solver.GetMark(), first, first, len(e.alternatives), guard.False, guard.True}
	if d.end == first {
		// The path is empty. The run continues to its end with arbitrary values and no branching.
		e.alternatives = append(e.alternatives, 0)
		d.end++
	} else {
		if e.random != nil {
			d.current += e.drawAlternative(p, e.alternatives[first:])
		}
		e.recordChoice(&d)
	}
	e.decisions = append(e.decisions, d)
}

func (e *Engine) recordChoice(d *decision) {
	d.deferred, d.condition = d.partition.guards[e.alternatives[d.current]], guard.True
	if d.end == d.first+1 {
		return
	}
	if !d.partition.isOpaque {
		d.deferred = e.solver.Restrict(d.deferred)
	}
	d.condition = d.deferred
}

// assumeDeferred completes the last decision, and reports whether its path may have members.
func (e *Engine) assumeDeferred(d *decision) bool {
	if d.deferred != guard.True {
		if d.end == d.first+1 && !d.partition.isOpaque {
			d.deferred = e.solver.Restrict(d.deferred)
		}
		if !e.solver.Assume(d.deferred) {
			d.condition = guard.False
		}
		d.deferred = guard.True
	}
	return d.condition != guard.False
}

// advancePath moves to the next path, and returns false if there is none.
func (e *Engine) advancePath() bool {
	for len(e.decisions) > e.base {
		d := &e.decisions[len(e.decisions)-1]
		if d.current+1 < d.end {
			e.solver.Undo(d.mark)
			d.current++
			e.recordChoice(d)
			return true
		}
		e.popDecision()
	}
	return false
}

func (e *Engine) popDecision() {
	d := &e.decisions[len(e.decisions)-1]
	e.solver.Undo(d.mark)
	e.decisions, e.alternatives = e.decisions[:len(e.decisions)-1], e.alternatives[:d.first]
}

// GetDepth returns the number of decisions that the current run has made.
func (e *Engine) GetDepth() int { return e.position - e.base }

// CountBranches returns how many decisions of the current run, from depth on, had alternatives.
func (e *Engine) CountBranches(depth int) int {
	count := 0
	for _, d := range e.decisions[e.base+depth : e.position] {
		if d.end > d.first+1 {
			count++
		}
	}
	return count
}
