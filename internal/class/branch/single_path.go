package branch

import (
	"math/rand/v2"

	"lakemoor.example/crashcut/internal/class/guard"
)

// Guide selects the paths of a series of calls of RunGuidedPath, and remembers which points they have passed.
// Its zero value is ready for the first call.
type Guide struct {
	// NewPathLength sums the lengths of the paths at whose ends IsReplaying has returned false.
	NewPathLength int

	findAlternative func(guards []guard.Guard) int
	isExplored      bool
	runCount        int
	pathHash        uint64
	// firstRuns maps the hashes of a path and of its calls to the first run that has asked IsReplaying there.
	firstRuns map[[2]uint64]int
}

// RunGuidedPath is ExplorePaths for the one path that findAlternative selects, which may be any path that
// the assumptions permit. isExplored means that it has run without guide. In finish, IsReplaying reports whether it has run at all.
func (e *Engine) RunGuidedPath(guide *Guide, findAlternative func(guards []guard.Guard) int, isExplored bool, run, finish func()) {
	if guide.firstRuns == nil {
		guide.firstRuns = map[[2]uint64]int{}
	}
	guide.findAlternative, guide.isExplored, guide.runCount, guide.pathHash = findAlternative, isExplored, guide.runCount+1, 0
	if count := len(e.decisions); count > 0 {
		e.assumeDeferred(&e.decisions[count-1])
	}
	e.runPaths(pathOrder{guide: guide}, run, finish)
}

func (e *Engine) pushGuidedDecision(p *partition) {
	first, condition := len(e.alternatives), guard.False
	index := e.guide.findAlternative(p.guards)
	if index >= 0 {
		condition = p.guards[index]
	}
	e.guide.pathHash = mixHash(e.guide.pathHash, uint64(condition)+1)
	e.alternatives = append(e.alternatives, int32(max(index, 0)))
	e.decisions = append(e.decisions, decision{p, e.digest, e.solver.GetMark(), first, first, first + 1, condition, condition})
}

func (e *Engine) isGuidedPointKnown() bool {
	g, key := e.guide, [2]uint64{e.guide.pathHash, e.digest}
	if g.firstRuns[key] == 0 {
		if g.firstRuns[key] = g.runCount; !g.isExplored {
			g.NewPathLength += e.GetDepth()
		}
	}
	return g.isExplored || g.firstRuns[key] != g.runCount
}

// Probe describes a random path.
type Probe struct {
	// PathCount is the product of the numbers of alternatives, which is Knuth's unbiased estimate of the number of paths.
	PathCount float64
	// Halves has the guard of half of the alternatives, for each of the first decisions that have several.
	Halves []guard.Guard
}

// maximumHalfCount bounds the length of Probe.Halves.
const maximumHalfCount = 32

// RunRandomPath calls run once under condition alone, with a random alternative at each decision, and with IsReplaying true.
func (e *Engine) RunRandomPath(random *rand.Rand, condition guard.Guard, run func()) (probe Probe) {
	e.RunWithOnlyAssumption(condition, func() {
		e.runPaths(pathOrder{random: random, randomCondition: condition, probe: Probe{PathCount: 1}}, run, func() {
			for probe = e.probe; len(e.decisions) > 0; {
				e.popDecision()
			}
		})
	})
	return probe
}

// wideDecisionLength is the number of guards from which random paths share the search for the possible ones.
const wideDecisionLength = 64

// wideDecision is the latest such decision of a random path, which the next one usually repeats.
type wideDecision struct {
	// path includes the condition of the random path.
	path         guard.Guard
	partitionID  int32
	alternatives []int32
}

func (e *Engine) listWideAlternatives(p *partition) []int32 {
	if path := e.Table.And(e.randomCondition, e.GetPathGuard()); e.wideDecision.partitionID != p.id || e.wideDecision.path != path {
		e.wideDecision = wideDecision{path, p.id, e.solver.AppendPossible(nil, p.guards, pruningStepBudget)}
	}
	return e.wideDecision.alternatives
}

// maximumPathCount exceeds every budget. A random run that reaches it ends with a panic, which run must recover.
const maximumPathCount = 1 << 64

func (e *Engine) drawAlternative(p *partition, alternatives []int32) int {
	if e.probe.PathCount *= float64(len(alternatives)); e.probe.PathCount > maximumPathCount {
		panic("the estimate of the number of paths is at its maximum")
	}
	if len(alternatives) > 1 && len(e.probe.Halves) < maximumHalfCount {
		var guards []guard.Guard
		for _, index := range alternatives[:len(alternatives)/2] {
			guards = append(guards, p.guards[index])
		}
		e.probe.Halves = append(e.probe.Halves, e.Table.UnionAll(guards))
	}
	return e.random.IntN(len(alternatives))
}
