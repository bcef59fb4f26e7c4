package explore

import (
	"math"
	"slices"
	"strings"
	"unsafe"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// pruningStepBudget bounds the search that rules out one condition. One that is not ruled out costs time, and no correctness.
const pruningStepBudget = 2000

// symbolicRun implements task.Symbolic. A task.Condition is a guard.Guard.
type symbolicRun struct {
	x *explorer
	// prefix is the path of the run that called RunSymbolically.
	prefix guard.Guard
	// assumed is the condition of the task with prefix, followed by the latest path.
	assumed   []guard.Guard
	killTimes map[guard.Guard][]int32
	// pathCount is the number of paths that ReturnError and Spawn have received.
	pathCount  int
	solverWork int64
	// startWork is the work outside queries before the run, and chargedWork the sum of the arguments of ChargeWork.
	startWork, chargedWork Work
	// firstInput is the length of explorer.lazyInputs before the run.
	firstInput     int
	hasTriedRanges bool
	// getSliceKey is nil unless the run is in a loop that can be sliced. loop counts only the work outside queries.
	getSliceKey func(first, end int) string
	loop        forecast
	// nextDecisionWork is the work of the run at which it may be deferred next.
	nextDecisionWork Work
}

func (x *explorer) RunSymbolically(function func(task.Symbolic)) {
	x.rules.CheckSpawn(x.getPhase().Name)
	if !x.beginEffect() {
		return
	}
	if x.symbolicSolver == nil {
		x.symbolicSolver = x.table.NewPathSolver()
	}
	x.symbolicSolver.Reset()
	prefix := x.engine.GetPathGuard()
	run := &symbolicRun{x: x, prefix: prefix, assumed: []guard.Guard{x.table.And(x.condition, prefix)}, killTimes: map[guard.Guard][]int32{}}
	if !run.assumePath(nil) {
		return
	}
	if run.startWork, run.nextDecisionWork = x.getWork()-x.queryWork, math.MaxInt64; x.mayDefer() && !x.isRepeatingPhase() {
		run.nextDecisionWork = x.getSampleWork()
	}
	run.firstInput = len(x.lazyInputs)
	var err error
	// The nested exploration has one path. It keeps the queries out of the calls that a replay must repeat.
	x.engine.ExplorePaths(func() { err = callProtected(func() error { function(run); return nil }) }, func() {})
	if err != nil {
		x.lazyInputs = x.lazyInputs[:run.firstInput]
		panic(err)
	}
}

// viewGuards converts without copying.
func viewGuards(conditions []task.Condition) []guard.Guard {
	return unsafe.Slice((*guard.Guard)(unsafe.SliceData(conditions)), len(conditions))
}

func (r *symbolicRun) And(operands ...task.Condition) task.Condition {
	return task.Condition(r.x.table.And(viewGuards(operands)...))
}

func (r *symbolicRun) Or(operands ...task.Condition) task.Condition {
	return task.Condition(r.x.table.Or(viewGuards(operands)...))
}

func (r *symbolicRun) Unite(operands ...task.Condition) task.Condition {
	return task.Condition(r.x.table.UnionAll(viewGuards(operands)))
}

func (r *symbolicRun) Intersect(earlier, later task.Condition) task.Condition {
	return task.Condition(r.x.table.IntersectInTime(guard.Guard(earlier), guard.Guard(later)))
}

func (r *symbolicRun) RelaxCondition(condition task.Condition) task.Condition {
	if _, _, isLiteral := r.x.table.GetLiteral(guard.Guard(condition)); isLiteral {
		return condition
	}
	var relaxed []task.Condition
	if operands, isDisjunction := r.x.table.GetOperands(guard.Guard(condition)); !isDisjunction {
		for _, operand := range operands {
			relaxed = append(relaxed, r.RelaxCondition(task.Condition(operand)))
		}
	}
	return r.And(relaxed...)
}

func (r *symbolicRun) listCases(variable *textVariable) (cases []task.Case, failed task.Condition) {
	failed = task.Never
	for result, condition := range variable.VisitCases {
		if result.err != nil {
			failed = r.Unite(failed, task.Condition(condition))
		} else {
			cases = append(cases, task.Case{Condition: task.Condition(condition), Value: result.value})
		}
	}
	return cases, failed
}

func (r *symbolicRun) ListCases(key string, function func(task.Context) (string, error)) ([]task.Case, task.Condition) {
	return r.listCases(r.x.getText(key, function))
}

func (r *symbolicRun) ListElementCases(element task.Element) ([]task.Case, task.Condition) {
	r.x.cost++
	cases, failed := listKnownCases(element), task.Never
	if cases == nil {
		cases, failed = r.listCases(r.x.getElementResult(element).buildMinimalVariable(r.x.table))
	}
	cases = r.x.restrictCases(cases)
	for _, current := range cases {
		r.x.lazyInputs = append(r.x.lazyInputs, guard.Guard(current.Condition))
	}
	return cases, failed
}

func (r *symbolicRun) ListThresholds(key string, function func(task.Context) (int64, error)) (task.Thresholds, task.Condition) {
	var ascending task.Thresholds
	descending := r.x.getThresholds(key, function)
	r.x.lazyInputs = append(r.x.lazyInputs, descending.atLeast...)
	for index, value := range slices.Backward(descending.values) {
		ascending.Values = append(ascending.Values, value)
		ascending.AtLeast = append(ascending.AtLeast, task.Condition(descending.atLeast[index+1]))
	}
	for result, condition := range descending.failure.VisitCases {
		if result.err == nil {
			return ascending, task.Condition(condition.Not())
		}
	}
	return ascending, task.Always
}

// spawnRecorder is the context of the function of ListSpawns.
type spawnRecorder struct {
	*explorer
	keys branch.PathUnions[string]
}

func (s *spawnRecorder) addKey(key string, condition guard.Guard) {
	if condition != guard.False && !s.engine.IsReplaying() {
		s.keys.Add(s.table, key, s.scope.runIndex, append(s.engine.GetPath(), condition))
	}
}

func (s *spawnRecorder) Spawn(_, key string) { s.addKey(key, guard.True) }

func (s *spawnRecorder) SpawnForEachName(_, keyPrefix string, server int, directory string) error {
	s.observeCall(server, disk.Call{Method: "List", Path: directory, Argument: keyPrefix})
	return s.lazyDisks[server].VisitNames(directory, func(name string, exists guard.Guard) { s.addKey(keyPrefix+name, exists) })
}

func (r *symbolicRun) ListSpawns(function func(task.Context) error) (keys []task.Case, failed task.Condition) {
	x, recorder := r.x, &spawnRecorder{explorer: r.x}
	failed = task.Never
	onError := func(_ int, path branch.Path, _ error) { failed = r.Unite(failed, task.Condition(x.table.And(path...))) }
	x.exploreFunction(scope{source: x.scope.source, kind: taskrules.CachedQuery}, func() error { return function(recorder) }, onError)
	recorder.keys.Drain(x.table, func(key string, condition guard.Guard) {
		keys = append(keys, task.Case{Condition: task.Condition(condition), Value: key})
	})
	slices.SortFunc(keys, func(a, b task.Case) int { return strings.Compare(a.Value, b.Value) })
	return keys, failed
}

// assumePath makes the solver hold path, and returns false if it finds a contradiction.
func (r *symbolicRun) assumePath(path []guard.Guard) bool {
	r.assumed = append(r.assumed[:1], path...)
	return r.x.symbolicSolver.AssumePath(r.assumed)
}

func (r *symbolicRun) FilterPossible(path, partition []task.Condition, site int) []int32 {
	x := r.x
	if !r.assumePath(viewGuards(path)) {
		return nil
	}
	earlierStepCount := x.table.GetSolverStepCount()
	possible := x.symbolicSolver.ListPossible(viewGuards(partition), site, pruningStepBudget)
	r.solverWork += x.table.GetSolverStepCount() - earlierStepCount
	x.cost++
	// The audit replays a few of the branches, as it does the runs of other tasks.
	for _, index := range possible {
		if len(possible) > 1 && x.sampler.countRun() {
			x.sampler.addSample(x.table.And(x.condition, r.prefix, guard.Guard(r.And(path...)), guard.Guard(partition[index])))
		}
	}
	return possible
}

func (r *symbolicRun) ReduceCondition(path []task.Condition, condition task.Condition) task.Condition {
	if !r.assumePath(viewGuards(path)) {
		return condition
	}
	earlierStepCount := r.x.table.GetSolverStepCount()
	reduced := r.x.symbolicSolver.Reduce(guard.Guard(condition))
	r.solverWork += r.x.table.GetSolverStepCount() - earlierStepCount
	return task.Condition(reduced)
}

func (r *symbolicRun) IsFeasible(path []task.Condition) bool {
	return isFeasible(r.x.table, r.x.table.And(r.assumed[0], guard.Guard(r.And(path...))))
}

func (r *symbolicRun) HasSkippedSearch() bool { return r.x.symbolicSolver.HasSkippedSearch }

func (r *symbolicRun) GetSolverWork() int64 { return r.solverWork }

func (r *symbolicRun) GetRunBudget() (budget, share int64) {
	// The fallback, whose paths spread over parts, uses the rest of a continuation's budget.
	if part := r.x.options.Part; part != nil && part.IsContinuation {
		return r.x.runBudget, min(r.x.getRunShare(), DefaultRunBudget)
	}
	return r.x.runBudget, r.x.getRunShare()
}

// completePath returns path relative to the condition of the task.
func (r *symbolicRun) completePath(path []task.Condition) branch.Path {
	r.pathCount++
	return append(branch.Path{r.prefix}, viewGuards(path)...)
}

func (r *symbolicRun) ReturnError(path []task.Condition, err error) {
	complete := r.completePath(path)
	r.x.taskLeaves.addPath(r.x.table, r.pathCount, complete, r.x.describeError(err), true)
}

func (r *symbolicRun) Spawn(path []task.Condition, phase, key string) {
	complete := r.completePath(path)
	r.x.taskSpawns.Add(r.x.table, spawn{r.x.rules.CheckSpawn(phase), key}, r.pathCount, complete)
}

func (r *symbolicRun) ListKillTimes(condition task.Condition) []int32 {
	return listKillTimes(r.x.table, guard.Guard(condition), r.killTimes)
}
