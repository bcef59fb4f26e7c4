// Package selection decides which further executions of a workload are worth evaluating.
//
// The application's check runs once on the relaxed graph, which stands for all schedules and placements of calls
// that commute; a failure there dictates an execution.
// See journal/relaxed-graph.md.
package selection

import (
	"runtime"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// solverStepBudget limits each search for a failing crash.
	solverStepBudget = 1 << 20
	// largeNodeCount is the size of a relaxed graph that takes about 10 MiB.
	largeNodeCount = 10_000
	// runBudget and executionWorkLimit end the exploration of a recorded execution, which the job then retains and judges.
	runBudget, executionWorkLimit = explore.DefaultRunBudget / 4, 16 * explore.DefaultWorkBudget
	// workPerRun is the work that each run of the job's budget grants to a selection: by default about three minutes in all.
	workPerRun = 6_000_000
	// The work of recording an event or a page, of a step of the solver, and of a run after a second crash.
	recordingWork, solverStepWork, restartRunWork = 4000, 20, 20_000
)

// getRunBudget returns that of the job of recorded. A lower one than the default would make its trace depend on the job.
func getRunBudget(recorded *trace.Trace) int64 {
	return max(recorded.Workload.RunBudget, explore.DefaultRunBudget)
}

// Oracle is what a target judges its crashes with.
type Oracle struct {
	BuildProgram func(trace.Indexed) (task.Program, error)
	// BuildClientPhases returns the phases of BuildProgram above the file system's layer, for another file system.
	// They also spawn into changePhase as those of task.Scenario.BuildClassifier do. isComplete is false if it
	// omits one that needs the real servers.
	BuildClientPhases func(t trace.Indexed, files fsview.FileSystem, changePhase string) (phases []task.Phase, isComplete bool)
	// SearchRestarts, unless nil, returns a name for each cause and limit after the restarts and second crashes of an execution.
	SearchRestarts func(g *persistence.Graph, program task.Program) (causes []string, runCount int64, err error)
}

// Selector implements record.Selector. Whatever it cannot decide retains an execution, so it has no errors: the job
// reports those of the oracle.
type Selector struct {
	oracle Oracle
	first  *trace.Trace
	graph  *graph.Graph
	// domains is the result of newDomainList.
	domains []func() graph.Domain
	// firstGraph and lastGraph are results of getGraph, or nil.
	firstGraph, lastGraph *persistence.Graph
	// isCovered is whether the relaxed graph has every schedule of the application, and no cause of failure that the first execution lacks.
	isCovered bool
	// hasAllSchedules is the first half of that.
	hasAllSchedules bool
	// suspects are the failures of the relaxed graph that no execution is known to have, and unexplored the
	// retained executions that have not been searched for them.
	suspects   []*suspect
	unexplored []*trace.Trace
	// hasUndecidedExecution is whether an exploration of one has reached a limit, as those of the others probably would.
	hasUndecidedExecution bool
	// hasStorageLimit is the result of HasStorageLimit.
	hasStorageLimit bool
	// reportedFailures are those that HasNewFailure has seen.
	reportedFailures []failureKey
	// causes are those of suspects that the retained executions have.
	causes []cause
	// refutedGuards are the crashes of graph whose schedules have confirmed no suspect. dictatedGuard is the crashes of
	// the latest schedule, or guard.False once that has confirmed one.
	refutedGuards []guard.Guard
	dictatedGuard guard.Guard
	// limits name the parts of the relaxed graph that a budget has left unexplored.
	limits []string
	// spentWork is that of everything after the exploration of the first relaxed graph.
	spentWork explore.Work
	// initialStepCount is that of the solvers of graph after its exploration. spentWork lacks their later steps.
	initialStepCount int64
}

// NewSelector must follow ImportClasses, or an ExplorePart that has explored everything. x is invalid afterwards.
func (x *Exploration) NewSelector() *Selector {
	oracle, first := x.oracle, x.first
	s := &Selector{oracle: oracle, first: first, dictatedGuard: guard.False}
	s.RetainExecution(first)
	if s.graph = x.graph; s.graph == nil {
		return s
	}
	s.domains, s.initialStepCount = newDomainList(s.graph), s.graph.Table.GetSolverStepCount()
	var isExplored bool
	s.suspects, isExplored = groupFailures(s.graph.Table, x.classes.Leaves)
	s.limits = listLimits(s.graph.Table, x.classes.Leaves)
	// The graph has no servers, so a failure in their layer means that a task has not run to its end.
	isAborted := func(current *suspect) bool { return current.key.layer == task.Filesystem && !current.key.isChange() }
	s.hasAllSchedules = x.isComplete && isExplored && !s.graph.HasConflicts() && !slices.ContainsFunc(s.suspects, isAborted)
	// The graph has no second crashes, and one may fail only after a first crash that the first execution lacks.
	hasSecondCrashes := slices.ContainsFunc(s.suspects, func(current *suspect) bool { return current.key.isChange() })
	s.addInterruptionSuspects(x.program)
	s.isCovered = s.hasAllSchedules && !hasSecondCrashes && s.hasAtMostOneCause()
	if s.isCovered {
		s.searchRetainedExecutions()
		s.isCovered = len(s.suspects) == 0
	}
	if len(s.suspects) == 0 {
		isLarge := s.graph.GetNodeCount() > largeNodeCount
		if *x, s.graph, s.domains = (Exploration{}), nil, nil; isLarge {
			runtime.GC() // The further executions then reuse its memory.
		}
	}
	return s
}

// listLimits describes the limits among leaves that some crash may reach.
func listLimits(table *guard.Table, leaves []explore.Leaf) (limits []string) {
	solver := table.NewSolver()
	for _, leaf := range leaves {
		if leaf.Limit == nil || leaf.Limit.Reason == fsview.NeedsServersReason {
			continue
		}
		message := "the other schedules and placements were not all judged: " + leaf.Limit.Error()
		if !slices.Contains(limits, message) && solver.Solve(leaf.Guard, solverStepBudget, nil) != guard.Unsatisfiable {
			limits = append(limits, message)
		}
	}
	return limits
}

// ReplaceFirstExecution implements record.Selector.
func (s *Selector) ReplaceFirstExecution(recorded *trace.Trace) {
	x := NewExploration(s.oracle, recorded)
	x.ExplorePart(nil, 0)
	spentWork := s.getSpentWork() + x.classes.Work
	next := x.NewSelector()
	for _, known := range s.causes {
		next.addCause(known)
	}
	next.isCovered, next.reportedFailures, next.spentWork = false, s.reportedFailures, next.spentWork+spentWork
	*s = *next
}

// ChargeRecording implements record.Selector.
func (s *Selector) ChargeRecording(recorded *trace.Trace) {
	for index := range recorded.Events {
		s.spentWork += recordingWork * explore.Work(1+len(recorded.Events[index].Data)/trace.PageSize)
	}
}

func (s *Selector) getSpentWork() explore.Work {
	if s.graph == nil {
		return s.spentWork
	}
	return s.spentWork + solverStepWork*(s.graph.Table.GetSolverStepCount()-s.initialStepCount)
}

// IsOverBudget implements record.Selector.
func (s *Selector) IsOverBudget() bool { return s.getSpentWork()/workPerRun > getRunBudget(s.first) }

// getGraph returns the ordinary graph of an execution.
func (s *Selector) getGraph(recorded *trace.Trace) (_ *persistence.Graph, err error) {
	cached := &s.lastGraph
	if recorded == s.first {
		cached = &s.firstGraph
	}
	if *cached == nil || (*cached).Trace != recorded {
		*cached, err = persistence.Build(recorded)
	}
	return *cached, err
}

// failureKey identifies an assertion of an oracle, whichever rank or file breaks it.
type failureKey struct {
	layer          task.Layer
	damage, source string
}

// changePhase fails once per kind of change that a restart makes. A job searches second crashes for the kinds that its
// executions have, so a kind that they lack needs another execution, as a failure does.
var changePhase = task.Phase{Name: changeDamage, Run: func(_ task.Context, key string) error {
	return &task.Failure{Damage: changeDamage, File: key}
}}

const changeDamage = "restart-change"

func (k failureKey) isChange() bool { return k.damage == changeDamage }

func getFailureKey(failure *task.Failure) failureKey {
	key := failureKey{layer: failure.Layer, damage: failure.Damage}
	if failure.Layer == task.Application {
		key.source, _, _ = strings.Cut(failure.Message, ": ")
	} else if key.isChange() {
		key.source = failure.File
	}
	return key
}

// findFailures returns the assertions of program that some crash breaks, its classes, and whether all other crashes are known to pass.
func (s *Selector) findFailures(table *guard.Table, program task.Program) (failures []*suspect, _ explore.Result, isExplored bool) {
	result, err := explore.FindClasses(table, program, explore.Options{RunBudget: runBudget, WorkLimit: executionWorkLimit})
	s.spentWork += result.Work
	failures, isExplored = groupFailures(table, result.Leaves)
	return failures, result, isExplored && err == nil
}

// groupFailures is findFailures for the leaves of an exploration.
func groupFailures(table *guard.Table, leaves []explore.Leaf) (failures []*suspect, isExplored bool) {
	isExplored = true
	solver := table.NewSolver()
	for _, leaf := range leaves {
		index := -1
		if leaf.Failure != nil {
			index = slices.IndexFunc(failures, func(known *suspect) bool { return known.key == getFailureKey(leaf.Failure) })
		}
		if index >= 0 {
			failures[index].guards = append(failures[index].guards, leaf.Guard)
			continue
		}
		if leaf.Failure == nil && !isExplored {
			continue
		}
		answer := solver.Solve(leaf.Guard, solverStepBudget, nil)
		if answer != guard.Unsatisfiable && leaf.Failure != nil {
			failures = append(failures, &suspect{key: getFailureKey(leaf.Failure), guards: []guard.Guard{leaf.Guard}, isSatisfiable: answer == guard.Satisfiable})
		}
		if answer != guard.Unsatisfiable && (answer != guard.Satisfiable || leaf.Failure == nil) {
			isExplored = false
		}
	}
	return failures, isExplored
}

// CoversApplication implements record.Selector.
func (s *Selector) CoversApplication() bool { return s.isCovered }

// HasAllSchedules implements record.Selector.
func (s *Selector) HasAllSchedules() bool { return s.hasAllSchedules }

// RetainExecution implements record.Selector.
func (s *Selector) RetainExecution(recorded *trace.Trace) {
	s.unexplored = append(s.unexplored, recorded)
	s.isCovered = s.isCovered && hasSameCalls(s.first, recorded)
}

// IsRedundant implements record.Selector.
func (s *Selector) IsRedundant(recorded *trace.Trace) bool {
	return s.isCovered && hasSameCalls(s.first, recorded)
}

func isClientPhase(phase task.Phase) bool { return isClientLayer(phase.Layer) }

func isClientLayer(layer task.Layer) bool { return layer.GetIndex() > task.Filesystem.GetIndex() }
