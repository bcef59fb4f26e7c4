package lifecycle

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// operatorName is the process of a second trace that runs the recovery, and then starts the servers and the clients.
	operatorName = "operator"
	// The labels of the operator's marks.
	beginLabel, startedLabel = "recovery began", "servers restarted"
)

// secondTrace is the recovery from one crash, followed by one scenario.
type secondTrace struct {
	runner     *Runner
	firstCrash persistence.Set
	scenario   *scenarioView
	recovery   []recorder.DiskCall
	// recorded is the result of scenario.Run.
	recorded *trace.Trace
	// recovered, unless nil, is the image after the recovery. It then replaces the first crash and the recovery.
	recovered *image.Image

	// buildGraph sets the remaining fields.
	graph   *persistence.Graph
	program task.Program
	// beginEvent and startedEvent are the operator's marks before the recovery and after the start of the servers.
	beginEvent, startedEvent int32
	// solverStepCount and explorationCost are those of the latest exploration.
	solverStepCount, explorationCost int64
	// failures has one element per assertion of the script that a second crash breaks, in the latest exploration.
	failures []task.Failure
	// table, started and failing are those of the latest exploration: all its crashes, and those of them that do not pass.
	table            *guard.Table
	started, failing guard.Guard
	// hasPassed means that restartAfter has found neither a failure nor a limit.
	hasPassed bool
	// hasExecuted is the first cut if the scenario's oracle asks about that, and otherwise nil.
	hasExecuted func(event int32) bool
}

// runAsTask calls function with the limits of a task, and converts its error or panic.
func runAsTask(name string, layer task.Layer, disks []disk.Disk, function func([]disk.Disk) error) (result protocol.ReplayResult) {
	run := func(context task.Context, _ string) error {
		limited := make([]disk.Disk, len(disks))
		for server := range limited {
			limited[server] = context.GetDisk(server)
		}
		return function(limited)
	}
	program := task.Program{Recovery: []task.Phase{{Name: name, Layer: layer, Keys: []string{""}, Run: run}}}
	result.Failures, result.Limits = task.RunProgram(program, disks, nil)
	return result
}

func hasPassed(result protocol.ReplayResult) bool {
	return len(result.Failures)+len(result.Limits) == 0
}

// traceRecovery returns the changes and syncs that recoverDisks makes.
func traceRecovery(disks []disk.Disk, recoverDisks func([]disk.Disk) error) (calls []recorder.DiskCall, result protocol.ReplayResult) {
	result = runAsTask("recover", task.Filesystem, disks, func(disks []disk.Disk) (err error) {
		calls, err = recorder.TraceDisks(disks, recoverDisks)
		return err
	})
	return calls, result
}

func (r *Runner) newRestart(crash persistence.Set, disks []disk.Disk, recovery []recorder.DiskCall) task.Restart {
	restart := task.Restart{Disks: disks, HasExecuted: newCutPredicate(r.graph, crash)}
	for _, call := range recovery {
		if !call.Event.Op.IsSync() {
			restart.Changes = append(restart.Changes, call.Event)
		}
	}
	return restart
}

// recordRestart recovers disks, which hold the image of crash, and runs scenario. It returns no trace unless both pass.
func (r *Runner) recordRestart(crash persistence.Set, disks []disk.Disk, scenario *scenarioView) (*secondTrace, protocol.ReplayResult) {
	var recovery []recorder.DiskCall
	var result protocol.ReplayResult
	var err error
	if !scenario.StartsOnEmptyDisks {
		recovery, result = traceRecovery(disks, r.program.Recover)
	} else if disks, err = recorder.NewEmptyDisks(r.graph.Trace.Servers); err != nil {
		panic(err) // r.graph has been built for the same servers.
	}
	if !hasPassed(result) {
		return nil, result
	}
	return r.recordScenario(crash, disks, recovery, scenario)
}

// recordScenario is recordRestart for disks on which the calls of recovery have run.
func (r *Runner) recordScenario(
	crash persistence.Set, disks []disk.Disk, recovery []recorder.DiskCall, scenario *scenarioView,
) (*secondTrace, protocol.ReplayResult) {
	second := &secondTrace{runner: r, firstCrash: crash, scenario: scenario, recovery: recovery}
	run := r.selectRun(crash, scenario)
	hasVirtualTime := slices.Contains(r.waitingScenarios, scenario.Name)
	var result protocol.ReplayResult
	var err error
	runScenario := func() {
		result = runAsTask(scenario.Name, scenario.Layer, disks, func(disks []disk.Disk) error {
			restart := r.newRestart(crash, disks, recovery)
			restart.HasVirtualTime = hasVirtualTime
			second.recorded, err = run(restart)
			return err
		})
	}
	if hasVirtualTime {
		runInVirtualTime(runScenario)
	} else if runScenario(); errors.Is(err, task.ErrLongWait) {
		// The first run has changed disks, and the caller may still use the image of r.builder.
		r.waitingScenarios = append(r.waitingScenarios, scenario.Name)
		return r.recordRestart(crash, image.NewBuilder(r.graph).Build(crash).GetDisks(), scenario)
	}
	if !hasPassed(result) {
		return nil, result
	}
	return second, result
}

func (s *secondTrace) buildGraph() (err error) {
	composeTrace := s.composeTrace
	if s.scenario.FollowsJobKill {
		composeTrace = s.locateJobKill
	}
	t := composeTrace()
	if s.graph, err = persistence.Build(t); err != nil {
		return fmt.Errorf("trace of the scenario %q: %w", s.scenario.Name, err)
	}
	restart := s.runner.newRestart(s.firstCrash, nil, s.recovery)
	if s.scenario.KeepsFirstCut {
		s.hasExecuted = restart.HasExecuted
	}
	if !s.scenario.OracleRecovers {
		s.program = task.Program{Recovery: s.runner.program.Recovery}
	}
	if s.program.Oracle, err = s.scenario.BuildOracle(t, restart); err != nil {
		return fmt.Errorf("oracle of the scenario %q: %w", s.scenario.Name, err)
	}
	return nil
}

// getDigest returns a hash of what the numbering of the events and micro-operations depends on.
func (s *secondTrace) getDigest() string {
	hasher := xxh3.New()
	for _, event := range s.graph.Trace.Events {
		fmt.Fprintln(hasher, event.Op, event.Process, event.Path, event.NewPath, event.Name, event.Offset, len(event.Data))
	}
	return fmt.Sprintf("%016x-%d", hasher.Sum64(), s.graph.GetNodeCount())
}

// findFailure is the first result of findFailures with the default budget, or the zero category.
func (s *secondTrace) findFailure() (explain.Category, error) {
	categories, _, err := s.findFailures(0)
	return append(categories, explain.Category{})[0], err
}

// findFailures evaluates all second crashes. It returns the findings, the one with the earliest witness
// first, and then the reasons for unexplorable states.
//
// A torn file can hold the checksum of data that only the first trace has. A script's oracle learns those preimages
// from the first crashes.
func (s *secondTrace) findFailures(runBudget int64) ([]explain.Category, int64, error) {
	if r := s.runner; s.scenario.IsScriptRestart && !r.hasPreimages {
		program, options := task.Program{Recovery: r.program.Recovery, Oracle: s.scenario.oracle}, explore.Options{RunBudget: runBudget, SkipsLossSearch: true}
		if _, err := explore.FindClasses(guard.NewTable(r.graph), program, options); err != nil {
			return nil, 0, err
		}
		r.hasPreimages = s.scenario.ranks == nil
	}
	return s.exploreCrashes(runBudget)
}

// The unit of an exploration's cost is about 1 µs. workPerCost converts explore.Work.
const workPerCost, solverStepsPerCost = 1000, 16

func (s *secondTrace) exploreCrashes(runBudget int64) (categories []explain.Category, runCount int64, err error) {
	table := guard.NewTable(s.graph)
	start := s.graph.GetEventNode(s.beginEvent)
	if s.hasExecuted == nil {
		start = s.graph.GetEventNode(s.startedEvent)
	}
	domain := explore.Domain{Condition: table.NewLiteral(start), HasExecuted: s.hasExecuted}
	if !s.scenario.IsScriptRestart { // Its cost is the target's, such as the check of all disks after a first start.
		runBudget = max(runBudget, explore.DefaultRunBudget)
	}
	options := explore.Options{RunBudget: runBudget, SkipsLossSearch: s.scenario.IsScriptRestart}
	classes, err := explore.FindClassesWithin(table, s.program, options, domain)
	s.solverStepCount = table.GetSolverStepCount()
	defer func() {
		s.explorationCost = classes.Work/workPerCost + (table.GetSolverStepCount()-s.solverStepCount)/solverStepsPerCost
		s.runner.explorationCost += s.explorationCost
	}()
	if !s.scenario.isIndependent() {
		return []explain.Category{{Limit: &task.LimitError{Reason: "the ranks of a restart depend on each other"}}}, classes.RunCount, err
	}
	if err != nil || len(classes.Leaves) == 0 {
		return categories, classes.RunCount, err
	}
	if s.scenario.FollowsJobKill {
		s.keepVolatileFailures(table, classes.Leaves)
	}
	if s.scenario.IsScriptRestart {
		s.failures, s.table, s.started, s.failing = listBrokenAssertions(table, classes.Leaves), table, domain.Condition, guard.False
		for _, leaf := range classes.Leaves {
			s.failing = table.Or(s.failing, leaf.Guard)
		}
	}
	categories = explain.Explain(table, classes).Categories
	slices.SortStableFunc(categories, func(a, b explain.Category) int {
		if a.Finding == nil || b.Finding == nil {
			return 0 // The limits are last already.
		}
		return a.Witness.CountNodes() - b.Witness.CountNodes()
	})
	return categories, classes.RunCount, nil
}
