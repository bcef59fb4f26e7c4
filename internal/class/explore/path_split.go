package explore

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
)

const (
	// minimumWindowRunCount is the number of runs over which the work of a run is averaged.
	minimumWindowRunCount = 2
	// openClassCount is the number of classes into which the open branches of a search are grouped before they are probed.
	openClassCount = 4
)

// runWindow measures the work of the latest runs of a function. It omits the first run, which fills the caches of queries.
type runWindow struct {
	// length is the work after which the window ends, or 0 before the first run.
	startWork, length Work
	runCount          int64
}

// openClass is some of the paths that a function has not run yet, with a random one of them.
type openClass struct {
	branch.OpenPaths
	probe branch.Probe
}

// splitPaths follows a run. If the remaining paths of the function should be deferred, it divides them into classes of about
// equal size, ends the search, and calls onError with the limit that defers each.
func (x *explorer) splitPaths(run func(), onError func(runIndex int, path branch.Path, err error)) {
	runWork := x.measureRunWork()
	if runWork == 0 || len(x.scope.abandoned) > 0 || !x.engine.HasRemainingPaths() || x.isRepeatingPhase() || x.getPhase().SharesQueries {
		return
	}
	// The estimate of the paths is least reliable where runs are costly. Each further level would repeat those queries in all its parts.
	if x.options.Part != nil && x.queryWork-x.taskForecast.startQueryWork > x.quota.extension {
		return
	}
	// Any other function takes its callers or the whole program along, which pays only beyond the default run budget.
	isSelfContained := x.scope.isOutermost && x.exportFunction() != nil
	if !isSelfContained && x.scope.runIndex < overrunFactor*DefaultRunBudget {
		return
	}
	classes, runBudget := x.dividePaths(run, runWork)
	if len(classes) < 2 {
		return
	}
	for _, class := range classes {
		limit := x.newGroupLimit(deferral{
			runBudget: runBudget, restrictsQueries: !isSelfContained, finishedEffectCount: x.countEffectsBefore(class.FirstDepth),
		})
		onError(x.scope.runIndex, branch.Path{class.Guard}, limit)
	}
	x.engine.AbandonPaths(0)
}

// countEffectsBefore returns the number of effects of the finished run of a task that its first depth decisions determine.
func (x *explorer) countEffectsBefore(depth int) (count int) {
	if x.scope.kind == taskrules.Task {
		count, _ = slices.BinarySearch(x.scope.effectDepths, depth+1)
	}
	return count
}

// measureRunWork follows a run. At the end of a window it returns the mean work of its runs, and otherwise 0.
func (x *explorer) measureRunWork() Work {
	window, work := &x.scope.window, x.getWork()
	if window.length == 0 {
		*window = runWindow{startWork: work, length: x.getSampleWork()}
		return 0
	}
	spent := work - window.startWork
	if window.runCount++; spent < window.length || window.runCount < minimumWindowRunCount {
		return 0
	}
	mean := spent/window.runCount + 1
	*window = runWindow{startWork: work, length: 4 * window.length}
	return mean
}

// pathDivider divides the remaining paths of the current function.
type pathDivider struct {
	*explorer
	run    func()
	random *rand.Rand
	solver *guard.Solver
	// probeLimit is the result of getWork from which a half inherits the probe of its class.
	probeLimit Work
	classes    []openClass
}

// dividePaths returns the classes that parts should explore, and the run budget of each. A run takes runWork.
func (x *explorer) dividePaths(run func(), runWork Work) ([]openClass, int64) {
	defer x.interruptFunction()()
	d := &pathDivider{x, run, rand.New(rand.NewPCG(0, 0)), x.table.NewSolver(), x.getWork() + x.getSampleWork(), nil}
	for _, paths := range x.engine.ListOpenPaths(0, x.engine.GetDepth(), openClassCount) {
		d.probeClass(paths)
	}
	for {
		var pathCount float64
		for _, class := range d.classes {
			pathCount += class.probe.PathCount
		}
		partCount, runBudget := x.planPathParts(pathCount, runWork)
		if partCount < 2 {
			return nil, 0
		}
		slices.SortStableFunc(d.classes, func(a, b openClass) int { return cmp.Compare(a.probe.PathCount, b.probe.PathCount) })
		pathLimit := 1.5 * pathCount / float64(partCount)
		if d.classes[len(d.classes)-1].probe.PathCount <= pathLimit || len(d.classes) > 2*partCount+openClassCount || !d.halveLastClass() {
			return x.mergeSmallClasses(d.classes, pathLimit), runBudget
		}
	}
}

func (d *pathDivider) probeClass(paths branch.OpenPaths) {
	probe := d.engine.RunRandomPath(d.random, d.table.And(d.getScopeCondition(), paths.Guard), d.run)
	d.discardRun()
	probe.PathCount = max(probe.PathCount, float64(paths.BranchCount))
	d.classes = append(d.classes, openClass{paths, probe})
}

// halveLastClass reports whether it has replaced the last class by two.
func (d *pathDivider) halveLastClass() bool {
	last := d.classes[len(d.classes)-1]
	if halves := d.engine.ListOpenPaths(last.FirstDepth, last.EndDepth, 2); len(halves) == 2 {
		d.classes = d.classes[:len(d.classes)-1]
		d.probeClass(halves[0])
		d.probeClass(halves[1])
		return true
	}
	isPossible := func(half guard.Guard) bool {
		return d.solver.Solve(d.table.And(d.getScopeCondition(), last.Guard, half), pruningStepBudget, nil) != guard.Unsatisfiable
	}
	index := slices.IndexFunc(last.probe.Halves, func(half guard.Guard) bool { return isPossible(half) && isPossible(half.Not()) })
	if index < 0 {
		return false
	}
	d.classes = d.classes[:len(d.classes)-1]
	for _, half := range []guard.Guard{last.probe.Halves[index], last.probe.Halves[index].Not()} {
		paths := branch.OpenPaths{Guard: d.table.And(last.Guard, half), FirstDepth: last.FirstDepth}
		if d.getWork() < d.probeLimit {
			d.probeClass(paths)
		} else { // Both halves probably make the same later decisions.
			probe := branch.Probe{PathCount: last.probe.PathCount / 2, Halves: last.probe.Halves[index+1:]}
			d.classes = append(d.classes, openClass{paths, probe})
		}
	}
	return true
}

// mergeSmallClasses unites neighboring classes while they have at most pathLimit paths together.
func (x *explorer) mergeSmallClasses(classes []openClass, pathLimit float64) []openClass {
	merged := classes[:1]
	for _, class := range classes[1:] {
		if last := &merged[len(merged)-1]; last.probe.PathCount+class.probe.PathCount <= pathLimit {
			last.Guard, last.FirstDepth = x.table.Union(last.Guard, class.Guard), min(last.FirstDepth, class.FirstDepth)
			last.probe.PathCount += class.probe.PathCount
		} else {
			merged = append(merged, class)
		}
	}
	return merged
}

// planPathParts returns the number of parts for pathCount remaining paths, and the run budget of each.
func (x *explorer) planPathParts(pathCount float64, runWork Work) (partCount int, runBudget int64) {
	// imbalanceFactor is how much larger than the mean a part may be, and still finish.
	const imbalanceFactor = 8
	if float64(x.scope.runIndex)+pathCount > overrunFactor*float64(x.runBudget) {
		// The function cannot finish. Its parts share its budget, and each needs a whole search of few losses.
		partCount = int(min(Work(x.getMaximumPartCount()), x.getRunShare()/DefaultRunBudget))
		return partCount, x.runBudget / int64(max(1, partCount))
	}
	work := Work(min(pathCount*float64(runWork), 1<<60))
	if !x.shouldDeferWork(work) {
		return 0, 0
	}
	partCount = int(min(work/x.getPartWork()+1, Work(x.getMaximumPartCount())))
	return partCount, min(x.runBudget, max(DefaultRunBudget, imbalanceFactor*x.runBudget/int64(partCount)))
}
