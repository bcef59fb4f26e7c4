package explore

import (
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/lazydisk"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// mode is what the disks of an explorer hold.
type mode uint8

const (
	// imageMode runs on one concrete image. A task branches only on the cut, and its writes take effect at once.
	imageMode mode = iota
	// classMode runs on lazy disks, which hold all images. A task's writes are buffered until it ends.
	classMode
)

// explorer runs one program, and is the task.Context of all its tasks.
type explorer struct {
	engine *branch.Engine
	table  *guard.Table
	phases []task.Phase
	rules  taskrules.State
	disks  []disk.Observed
	mode   mode
	// lazyDisks are the inner disks of classMode.
	lazyDisks []*lazydisk.Disk
	options   Options
	runBudget int64
	// isBudgetLimit holds the limits of the paths that the run budget has abandoned.
	isBudgetLimit map[task.LimitError]bool
	quota         workQuota
	// idleEvaluator is nil or the storage of an earlier lossSearch.
	idleEvaluator *guard.Evaluator

	// spawned holds the keys of each phase's next round, with the conditions under which they run.
	// A key may occur several times. idleTasks is the empty storage of an earlier round.
	spawned   [][]pendingTask
	idleTasks []pendingTask
	// taskSpawns holds the current task's spawns, with paths that are relative to its condition.
	taskSpawns branch.PathUnions[spawn]
	sets       map[scratchKey]*branch.Register[bool]
	maxima     map[scratchKey]*branch.Maximum
	// usedTables holds the names of the scratch tables that were used since takeUsedTables.
	usedTables   []string
	queries      queryCache
	latestEvents eventList
	// symbolicSolver is nil until the first call of RunSymbolically.
	symbolicSolver *guard.PathSolver
	// lazyInputs holds the conditions of the contents and sizes that task.Symbolic has listed.
	lazyInputs []guard.Guard
	// overlay is the argument of SetOverlay.
	overlay any
	// phaseLimit is nil, or the error with EndsPhase that a task of the current phase has returned.
	phaseLimit *task.LimitError
	// hasExecuted is Domain.HasExecuted.
	hasExecuted func(event int32) bool

	// assigned holds the tasks of Options.Part that have not run yet, in order.
	assigned []pendingTask
	// deferred is the work that is left to parts, and deferrals holds the results of newDeferredLimit.
	deferred  []deferredWork
	deferrals map[task.LimitError]deferral
	// chargedWork is the work that no other counter has. Of all work, queryWork is that of cached queries, and repeatedWork
	// that of the tasks which each part would repeat.
	chargedWork, queryWork, repeatedWork Work

	round int
	// roundForecast counts the tasks of the round, and taskForecast the indexes of all loops of the task.
	roundForecast, taskForecast forecast
	task                        pendingTask
	// outermostIndex is that of the ForEach that the current task is in, or noIndex. loopEffect effects precede that ForEach.
	outermostIndex, loopEffect int
	// condition is the class of the current task, and recovered the pairs whose recovery has not exceeded a limit so far.
	condition, recovered guard.Guard
	// domain is the initial value of recovered.
	domain guard.Guard
	// queryCondition is the pairs for which the results of queries are valid.
	queryCondition guard.Guard
	// elementSolver is nil, or assumes a condition that all tasks imply.
	elementSolver *guard.Solver
	// taskLeaves holds the current task's results, relative to its condition. idleLeaves is the empty storage of a ForEach.
	taskLeaves, idleLeaves leafCollector
	scope                  scope
	// programDigest hashes the calls of the last run of every function.
	programDigest uint64
	// cost counts runs, queries and the pages that queries return.
	cost     int64
	sampler  pathSampler
	coverage coverageSet
	result   Result
}

type spawn struct {
	phaseIndex int
	key        string
}

type pendingTask struct {
	key          string
	condition    guard.Guard
	siblingCount int
	// assigned is nil unless the task comes from Options.Part.
	assigned *Task
}

// noIndex is explorer.outermostIndex in a task's own function.
const noIndex = -1

type scratchKey struct{ table, key string }

// FindClasses runs program on lazy disks. The only error is branch.ErrNondeterministic, with the task that deviated.
func FindClasses(table *guard.Table, program task.Program, options Options) (Result, error) {
	return FindClassesWithin(table, program, options, Domain{})
}

// Domain restricts an exploration. Its zero value is all pairs.
type Domain struct {
	// Condition selects the pairs to explore. Every leaf implies it.
	Condition guard.Guard
	// Window is a few literals that Condition implies. Queries omit the results that it excludes.
	Window guard.Guard
	// HasExecuted, if set, answers HasExecutedAny in place of the cut.
	HasExecuted func(event int32) bool
}

// FindClassesWithin is FindClasses for the pairs of domain.
func FindClassesWithin(table *guard.Table, program task.Program, options Options, domain Domain) (Result, error) {
	x := newClassExplorer(table, program, options)
	x.recovered, x.queryCondition, x.hasExecuted = domain.Condition, domain.Window, domain.HasExecuted
	if err := x.importPart(); err != nil {
		return Result{}, err
	}
	x.restrictElements(x.queryCondition)
	return x.explorePhases(0, x.countNeededPhases())
}

func newClassExplorer(table *guard.Table, program task.Program, options Options) *explorer {
	engine := branch.NewEngine(table)
	lazyDisks := lazydisk.NewDisks(engine)
	disks := make([]disk.Disk, len(lazyDisks))
	for index, lazyDisk := range lazyDisks {
		disks[index] = lazyDisk
	}
	x := newExplorer(engine, program, disks, options.RunBudget)
	x.mode, x.lazyDisks, x.options = classMode, lazyDisks, options
	x.chargedWork = -x.getWork() // The table may have served earlier explorations.
	return x
}

// explorePhases runs the phases from first to before end, for the pairs of x.recovered.
func (x *explorer) explorePhases(first, end int) (Result, error) {
	x.domain = x.recovered
	x.startQuota()
	err := x.runWithinWorkLimit(first, end)
	x.result.Work = x.getWork()
	x.result.Coverage, x.result.Parts = x.coverage.values, x.buildParts()
	return x.result, err
}

func newExplorer(engine *branch.Engine, program task.Program, disks []disk.Disk, runBudget int64) *explorer {
	x := &explorer{
		engine: engine, table: engine.Table, runBudget: normalizeRunBudget(runBudget), outermostIndex: noIndex,
		phases: slices.Concat(program.Recovery, program.Oracle), rules: taskrules.State{RecoveryCount: len(program.Recovery)},
		disks: make([]disk.Observed, len(disks)), recovered: guard.True,
		sets: map[scratchKey]*branch.Register[bool]{}, maxima: map[scratchKey]*branch.Maximum{},
	}
	x.spawned = make([][]pendingTask, len(x.phases))
	for _, phase := range x.phases {
		x.rules.PhaseNames = append(x.rules.PhaseNames, phase.Name)
	}
	for index := range disks {
		x.disks[index] = disk.Observed{Inner: disks[index], Observe: func(call disk.Call) { x.observeCall(index, call) }}
	}
	return x
}

// restartProgram prepares another run of the program on concrete disks, and keeps only storage of the last.
func (x *explorer) restartProgram(disks []disk.Disk) {
	*x = explorer{
		engine: x.engine, table: x.table, runBudget: x.runBudget, phases: x.phases, rules: x.rules, outermostIndex: noIndex,
		disks: x.disks, recovered: guard.True, sets: x.sets, maxima: x.maxima, spawned: x.spawned, idleTasks: x.idleTasks,
		taskSpawns: x.taskSpawns, taskLeaves: x.taskLeaves, idleLeaves: x.idleLeaves, coverage: x.coverage,
		queries: x.queries, latestEvents: x.latestEvents, result: Result{Leaves: x.result.Leaves[:0]},
	}
	clear(x.sets)
	clear(x.maxima)
	clear(x.queries.errors)
	x.queries.shared.clearResults()
	for index := range x.spawned {
		x.spawned[index] = x.spawned[index][:0]
	}
	for index := range disks {
		x.disks[index].Inner = disks[index]
	}
}

func (x *explorer) getPhase() *task.Phase { return &x.phases[x.rules.PhaseIndex] }

func (x *explorer) runProgram() error { return x.runPhases(0, len(x.phases)) }

func (x *explorer) runPhases(first, end int) error {
	for x.rules.PhaseIndex = first; x.rules.PhaseIndex < end; x.rules.PhaseIndex++ {
		if x.mode == imageMode && x.rules.PhaseIndex == x.rules.RecoveryCount {
			x.queries.shared.clearResults() // A result from recovery would hide a read from usedTables.
		}
		firstLeaf, assigned, startWork := len(x.result.Leaves), x.assigned, x.getWork()
		if err := x.runPhase(); err != nil {
			return err
		}
		if !x.rules.IsIndependent {
			x.repeatedWork += x.getWork() - startWork
		}
		x.result.SampledPaths = x.sampler.appendSamples(x.result.SampledPaths)
		if x.options.CrossCheckBudget > 0 && x.getPhase().RunReference != nil && x.phaseLimit == nil {
			if x.runCrossCheck(firstLeaf, assigned[:len(assigned)-len(x.assigned)]); x.engine.Err != nil {
				return fmt.Errorf("cross-check of phase %q (%s): %w", x.getPhase().Name, x.getPhaseSource(), x.engine.Err)
			}
		}
	}
	return nil
}

func (x *explorer) runPhase() error {
	phase := x.getPhase()
	x.phaseLimit = nil
	x.extendQuota()
	x.rules.IsIndependent, x.rules.AllowsWrites = phase.IsIndependent, phase.AllowsWrites
	for _, key := range x.listOwnedKeys() {
		x.addTask(x.rules.PhaseIndex, pendingTask{key: key, siblingCount: multiplySiblings(1, len(phase.Keys))})
	}
	taskCount := 0
	for x.round = 0; x.phaseLimit == nil && (len(x.spawned[x.rules.PhaseIndex]) > 0 || x.hasAssignedTask()); x.round++ {
		tasks := x.addAssignedTasks(x.mergeTasks(x.spawned[x.rules.PhaseIndex]))
		x.spawned[x.rules.PhaseIndex], x.idleTasks, taskCount = x.idleTasks, tasks[:0], taskCount+len(tasks)
		if err := x.runRound(tasks, taskCount); err != nil {
			return err
		}
	}
	if x.phaseLimit != nil {
		x.condition = x.getAssumedClass()
		x.addLeaf(Leaf{Guard: guard.True, Limit: x.phaseLimit})
		for x.hasAssignedTask() {
			x.assigned = x.assigned[1:]
		}
	}
	x.task = pendingTask{}
	return nil
}

// getPhaseSource returns the line of the current phase's function.
func (x *explorer) getPhaseSource() string {
	function := runtime.FuncForPC(reflect.ValueOf(x.getPhase().Run).Pointer())
	file, line := function.FileLine(function.Entry())
	return fmt.Sprintf("%s:%d", shortenPath(file), line)
}

func sortTasks(tasks []pendingTask) {
	slices.SortStableFunc(tasks, func(a, b pendingTask) int { return strings.Compare(a.key, b.key) })
}

func (x *explorer) addTask(phaseIndex int, pending pendingTask) {
	x.spawned[phaseIndex] = append(x.spawned[phaseIndex], pending)
}

// mergeTasks sorts tasks by key and joins those with equal keys, in place.
func (x *explorer) mergeTasks(tasks []pendingTask) []pendingTask {
	sortTasks(tasks)
	merged := tasks[:0]
	for len(tasks) > 0 {
		first, count := tasks[0], 1
		for count < len(tasks) && tasks[count].key == first.key {
			count++
		}
		if count > 1 {
			var union guard.Accumulator
			for _, pending := range tasks[:count] {
				union.Append(x.table, pending.condition)
				first.siblingCount = max(first.siblingCount, pending.siblingCount)
			}
			first.condition = union.GetUnion(x.table)
		}
		merged, tasks = append(merged, first), tasks[count:]
	}
	return merged
}

// runTask explores one task under x.condition, and then publishes its writes, spawns and leaves.
func (x *explorer) runTask(key string) {
	phase := x.getPhase()
	x.engine.RunWithAssumption(x.condition, func() {
		initial := scope{checksRepeat: true, siblingCount: x.task.siblingCount, isOutermost: !x.task.assigned.isLoop()}
		x.exploreFunction(initial, func() error { return phase.Run(x, key) }, func(runIndex int, path branch.Path, err error) {
			if replacement, isReplaced := errors.AsType[task.ReplacementError](err); isReplaced {
				x.addTask(x.rules.PhaseIndex, pendingTask{key: replacement.Key, condition: x.task.condition, siblingCount: x.task.siblingCount})
				x.scope.isCancelled, x.scope.checksRepeat = true, false
			} else if !errors.Is(err, errRunComplete) {
				x.taskLeaves.addPath(x.table, runIndex, path, x.describeError(err), x.mode == classMode)
			}
		})
	})
	// Each later task assumes getAssumedClass itself. In the guard of a write, it would become part of every sector that is read.
	taskCondition := x.table.Simplify(x.task.condition)
	siblingCount := multiplySiblings(x.task.siblingCount, x.taskSpawns.CountKeys())
	x.taskSpawns.Drain(x.table, func(s spawn, paths guard.Guard) {
		if !x.ownsTask(s) {
			return
		}
		if condition := x.table.ExtendAtom(guard.True, x.table.Intersect(taskCondition, paths)); condition != guard.False {
			x.addTask(s.phaseIndex, pendingTask{key: s.key, condition: condition, siblingCount: siblingCount})
		}
	})
	// The writes follow the spawns, so that their guards can use the atom of a spawned task's condition.
	if x.engine.CommitWrites(taskCondition) && x.mode == imageMode {
		x.queries.shared.clearResults()
	}
	for _, leaf := range x.taskLeaves.takeLeaves(x.table) {
		x.addLeaf(leaf)
	}
}

func (x *explorer) describeError(err error) Leaf {
	failure, limit := x.getPhase().DescribeError(err)
	return Leaf{Failure: failure, Limit: limit}
}

// addLeaf records a leaf whose guard is relative to x.condition.
func (x *explorer) addLeaf(leaf Leaf) {
	leaf.Guard, leaf.IsRecovery = x.table.Intersect(x.condition, leaf.Guard), x.rules.IsInRecovery()
	if x.recovered != x.getAssumedClass() {
		leaf.Guard = x.table.And(leaf.Guard, x.recovered)
	}
	if leaf.Guard == guard.False {
		return
	}
	if d, isDeferred := x.findDeferral(leaf); isDeferred {
		x.deferFunction(leaf.Guard, d)
	} else if leaf.Limit != nil || !x.isRepeatingPhase() { // Two explorations may abandon different paths.
		if leaf.Position = x.getPosition(x.task.key); x.isOverBudget(leaf) {
			leaf.Origin = x.getOrigin()
		}
		x.result.Leaves = append(x.result.Leaves, leaf)
	}
	// After a failed recovery task the pair fails anyway, so later tasks need not avoid its class.
	if leaf.IsRecovery && leaf.Guard == guard.True || leaf.Limit != nil && x.isBlockingPhase(x.rules.PhaseIndex) {
		x.recovered = x.table.And(x.recovered, leaf.Guard.Not())
	}
}

// isBlockingPhase reports whether later phases read what a phase writes, so that a limit in it ends the program.
func (x *explorer) isBlockingPhase(index int) bool {
	return index < x.rules.RecoveryCount || x.phases[index].IsPrerequisite || x.phases[index].AllowsWrites
}

// getAssumedClass returns the pairs for which tasks run. Recovery goes on where one of its tasks has exceeded a limit, and
// only its leaves exclude those pairs: the remaining ones are a large disjunction, which would enter every decision.
func (x *explorer) getAssumedClass() guard.Guard {
	if x.mode == classMode && x.rules.IsInRecovery() && x.recovered != guard.False {
		return x.domain
	}
	return x.recovered
}
