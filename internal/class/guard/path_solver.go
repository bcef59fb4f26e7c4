package guard

import "lakemoor.example/crashcut/internal/base/backoff"

const (
	// deferringStepBudget bounds the first search, which is fast for a branch that needs no early loss, and slow at proofs.
	deferringStepBudget = 600
	// recentCount bounds the final conditions of a path whose disjunctions a local search satisfies.
	recentCount = 3
	// A search is local first if the other disjunctions have contextFactor times as many literals, and at least minContextSize.
	contextFactor, minContextSize = 4, 256
	// toleratedSearchCount is the number of consecutive full searches at a site that may rule nothing out before some are skipped.
	toleratedSearchCount = 4
	// Ruling out a branch is worth stepsPerBranch. Beyond excessStepLimit, a site skips searches although they succeed.
	stepsPerBranch, excessStepLimit = 1 << 14, 1 << 20
	// wastedStepLimit is the PathSolver.wastedStepCount from which every site skips searches while they rule nothing out.
	wastedStepLimit = 1 << 25
)

// PathSolver decides which branches are possible on the paths of a symbolic execution. Consecutive paths share a prefix.
//
// An earlier model, or else a short search with deferral, decides most branches. Then a local search, which only propagates the older disjunctions of the
// path, may rule a branch out. Only then the whole path is searched, and ever more rarely at a site where that rules nothing out.
type PathSolver struct {
	// HasSkippedSearch means that a guard was kept without a search of the whole path since Reset.
	HasSkippedSearch bool

	table *Table
	// solver holds path. marks[i] has its position before path[i].
	solver *Solver
	path   []Guard
	marks  []pathMark
	// clauseSize is the number of literals in the disjunctions of path.
	clauseSize int
	histories  map[int]siteHistory
	// wastedStepCount is the steps of searchGuard since Reset, less stepsPerBranch for each branch that it has ruled out.
	wastedStepCount int64
	// ineffectiveCounts has, by site, the calls past wastedStepLimit since searchGuard has ruled a branch out in few steps.
	ineffectiveCounts map[int]int
	models            modelCache
}

// siteHistory describes the full searches at one site that have followed a local search.
type siteHistory struct {
	// ineffectiveCount is the number of calls since a full search excluded a branch within excessStepLimit.
	ineffectiveCount int
	// excessStepCount is the steps of all, less stepsPerBranch for each that has ruled a branch out.
	excessStepCount int64
}

type pathMark struct {
	solver     Mark
	clauseSize int
}

// NoSite is the site of a call that always searches the whole path.
const NoSite = 0

// NewPathSolver returns a solver with an empty path.
func (t *Table) NewPathSolver() *PathSolver {
	return &PathSolver{
		table: t, solver: t.NewSolver(), histories: map[int]siteHistory{}, ineffectiveCounts: map[int]int{}, models: modelCache{table: t},
	}
}

// Reset starts another execution, on which the earlier ones have no influence.
func (p *PathSolver) Reset() {
	p.AssumePath(nil)
	clear(p.histories)
	clear(p.ineffectiveCounts)
	p.HasSkippedSearch, p.wastedStepCount = false, 0
}

// AssumePath replaces the path. It returns false if it finds a contradiction.
func (p *PathSolver) AssumePath(path []Guard) bool {
	sharedCount := 0
	for sharedCount < min(len(path), len(p.path)) && path[sharedCount] == p.path[sharedCount] {
		sharedCount++
	}
	p.truncatePath(sharedCount)
	for _, condition := range path[sharedCount:] {
		mark := p.solver.GetMark()
		p.path, p.marks = append(p.path, condition), append(p.marks, pathMark{mark, p.clauseSize})
		if !p.solver.Assume(condition) {
			p.truncatePath(len(p.path) - 1)
			return false
		}
		for _, added := range p.solver.cells[mark.cellCount:] {
			p.clauseSize += p.getBoundedSize(added.clause)
		}
	}
	return true
}

// getBoundedSize returns the literals of f, up to a limit: the size of a formula with shared terms is far more than they take.
func (p *PathSolver) getBoundedSize(f Guard) int {
	return int(min(p.table.terms[f>>1].size, 1<<20))
}

func (p *PathSolver) truncatePath(length int) {
	if length < len(p.path) {
		p.solver.Undo(p.marks[length].solver)
		p.path, p.marks, p.clauseSize = p.path[:length], p.marks[:length], p.marks[length].clauseSize
	}
}

// Reduce is Solver.Reduce on the path.
func (p *PathSolver) Reduce(f Guard) Guard { return p.solver.Reduce(f) }

// ListPossible returns the indexes of the guards that the path may permit, given that they partition it. An index is omitted
// only on proof, within stepBudget steps each. site identifies the calls that are alike.
func (p *PathSolver) ListPossible(guards []Guard, site, stepBudget int) (indexes []int32) {
	p.table.values.startEpoch(len(p.table.terms))
	var undecided []int32
	for index, f := range guards {
		value := truthUnknown
		if len(guards) > 2 || !p.table.IsLarge(f) { // A search visits less of a large guard than an evaluation.
			value = p.solver.evaluateTerm(f)
		}
		if value == truthTrue {
			return []int32{int32(index)}
		}
		if value == truthUnknown {
			undecided = append(undecided, int32(index))
		}
	}
	isUnsatisfiable := func(f Guard) bool { return p.solveGuard(f, site, stepBudget) == Unsatisfiable }
	// After n guards in a row have been ruled out, one search tries the next 3(n-1) together.
	for unsatisfiableCount := 0; len(undecided) > 0; {
		var group []Guard
		for _, index := range undecided[:max(1, min(3*(unsatisfiableCount-1), len(undecided)-1))] {
			group = append(group, guards[index])
		}
		switch {
		case (len(indexes) > 0 || len(undecided) > 1) && isUnsatisfiable(p.table.Or(group...)):
			undecided, unsatisfiableCount = undecided[len(group):], unsatisfiableCount+len(group)
		case len(group) > 1:
			unsatisfiableCount = 0
		default:
			indexes, undecided, unsatisfiableCount = append(indexes, undecided[0]), undecided[1:], 0
		}
	}
	return indexes
}

func (p *PathSolver) solveGuard(f Guard, site, stepBudget int) Answer {
	if p.models.hasModel(p.path, f) {
		return Satisfiable
	}
	solver, earlierStepCount := p.table.getCDCLSolver(true), p.table.GetSolverStepCount()
	answer := p.solver.runQuery(solver, f, query{stepBudget: deferringStepBudget})
	if answer == Unknown {
		solver, answer = p.table.getCDCLSolver(false), p.searchWithBackoff(f, site, stepBudget)
	}
	if answer == Satisfiable {
		p.models.addModel(solver, int(p.table.GetSolverStepCount()-earlierStepCount))
	}
	return answer
}

// searchWithBackoff is searchGuard, but ever more rarely once that has wasted many steps.
func (p *PathSolver) searchWithBackoff(f Guard, site, stepBudget int) Answer {
	if site != NoSite && p.wastedStepCount > wastedStepLimit {
		if p.ineffectiveCounts[site]++; backoff.ShouldSkipCall(p.ineffectiveCounts[site], 0) {
			p.HasSkippedSearch = true
			return Unknown
		}
	}
	earlierStepCount := p.table.GetSolverStepCount()
	answer := p.searchGuard(f, site, stepBudget)
	stepCount := p.table.GetSolverStepCount() - earlierStepCount
	if p.wastedStepCount += stepCount; answer == Unsatisfiable {
		if p.wastedStepCount -= stepsPerBranch; stepCount <= 4*stepsPerBranch {
			delete(p.ineffectiveCounts, site)
		}
	}
	return answer
}

// searchGuard is solveGuard after the short search.
func (p *PathSolver) searchGuard(f Guard, site, stepBudget int) Answer {
	oldCount, oldSize, sizeLimit := len(p.path), p.clauseSize, max(minContextSize, contextFactor*p.getBoundedSize(f))
	for oldCount > max(0, len(p.path)-recentCount) && p.clauseSize-p.marks[oldCount-1].clauseSize <= sizeLimit/2 {
		oldCount--
		oldSize = p.marks[oldCount].clauseSize
	}
	if site == NoSite || oldSize < sizeLimit {
		return p.solver.solveLarge(f, stepBudget, query{})
	}
	if p.solver.solveLarge(f, stepBudget, query{ignoredCount: oldCount}) == Unsatisfiable {
		return Unsatisfiable
	}
	history := p.histories[site]
	defer func() { p.histories[site] = history }()
	if history.ineffectiveCount++; backoff.ShouldSkipCall(history.ineffectiveCount, toleratedSearchCount) {
		p.HasSkippedSearch = true
		return Unknown
	}
	earlierStepCount := p.table.GetSolverStepCount()
	answer := p.solver.solveLarge(f, stepBudget, query{})
	if history.excessStepCount += p.table.GetSolverStepCount() - earlierStepCount; answer == Unsatisfiable {
		if history.excessStepCount -= stepsPerBranch; history.excessStepCount < excessStepLimit {
			history.ineffectiveCount = 0
		}
	}
	return answer
}
