package lifecycle

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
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
	recovery   []record.DiskCall
	// recorded is the result of scenario.Run.
	recorded *trace.Trace
	// recovered, unless nil, is the image after the recovery. It then replaces the first crash and the recovery.
	recovered *image.Image

	// buildGraph sets the remaining fields.
	graph   *persistence.Graph
	program task.Program
	// beginEvent and startedEvent are the operator's marks before the recovery and after the start of the servers.
	beginEvent, startedEvent int32
	// recoveryEnd is the first event after the recovery.
	recoveryEnd int32
	// solverStepCount and explorationCost are those of the latest exploration.
	solverStepCount, explorationCost int64
	// hasExecuted is the first cut if the scenario's oracle asks about that, and otherwise nil.
	hasExecuted func(event int32) bool
}

// runAsTask calls function with the limits of a task, and converts its error or panic.
func runAsTask(name string, layer task.Layer, disks []disk.Disk, function func([]disk.Disk) error) (result protocol.ReplayResult) {
	program := task.Program{Recover: function}.UseEntryPoint()
	program.Recovery[0].Name, program.Recovery[0].Layer = name, layer
	result.Failures, result.Limits = task.RunProgram(program, disks, nil)
	return result
}

func hasPassed(result protocol.ReplayResult) bool {
	return len(result.Failures)+len(result.Limits) == 0
}

// traceRecovery returns the changes and syncs that recoverDisks makes.
func traceRecovery(disks []disk.Disk, recoverDisks func([]disk.Disk) error) (calls []record.DiskCall, result protocol.ReplayResult) {
	result = runAsTask("recover", task.Filesystem, disks, func(disks []disk.Disk) (err error) {
		calls, err = record.TraceDisks(disks, recoverDisks)
		return err
	})
	return calls, result
}

func (r *Runner) newRestart(crash persistence.Set, disks []disk.Disk, recovery []record.DiskCall) task.Restart {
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
	var recovery []record.DiskCall
	var result protocol.ReplayResult
	var err error
	if !scenario.StartsOnEmptyDisks {
		recovery, result = traceRecovery(disks, r.program.Recover)
	} else if disks, err = record.NewEmptyDisks(r.graph.Trace.Servers); err != nil {
		panic(err) // r.graph has been built for the same servers.
	}
	if !hasPassed(result) {
		return nil, result
	}
	return r.recordScenario(crash, disks, recovery, scenario)
}

// recordScenario is recordRestart for disks on which the calls of recovery have run.
func (r *Runner) recordScenario(
	crash persistence.Set, disks []disk.Disk, recovery []record.DiskCall, scenario *scenarioView,
) (*secondTrace, protocol.ReplayResult) {
	second := &secondTrace{runner: r, firstCrash: crash, scenario: scenario, recovery: recovery}
	result := runAsTask(scenario.Name, scenario.Layer, disks, func(disks []disk.Disk) (err error) {
		second.recorded, err = scenario.Run(r.newRestart(crash, disks, recovery))
		return err
	})
	if !hasPassed(result) {
		return nil, result
	}
	return second, result
}

func (s *secondTrace) buildGraph() (err error) {
	t := s.composeTrace()
	if s.graph, err = persistence.Build(t); err != nil {
		return fmt.Errorf("trace of the scenario %q: %w", s.scenario.Name, err)
	}
	restart := s.runner.newRestart(s.firstCrash, nil, s.recovery)
	if s.scenario.KeepsFirstCut {
		s.hasExecuted = restart.HasExecuted
	}
	if !s.scenario.OracleRecovers {
		s.program = task.Program{Recovery: s.runner.program.Recovery, Recover: s.runner.program.Recover}
	}
	if s.program.Oracle, err = s.scenario.BuildOracle(t, restart); err != nil {
		return fmt.Errorf("oracle of the scenario %q: %w", s.scenario.Name, err)
	}
	return nil
}

// composeTrace puts the first crash and the recovery before the events of s.recorded, which it consumes.
func (s *secondTrace) composeTrace() *trace.Trace {
	t, first := s.recorded, s.runner.graph
	startEvents, useEvents := t.Setup, t.Events
	t.Setup, t.Events = nil, make([]trace.Event, 0, len(useEvents)+3*(len(s.recovery)+len(startEvents)+len(t.Processes)))
	c := composer{trace: t, operator: int32(len(t.Processes)), messageCount: int32(len(useEvents)), siteIndexes: map[trace.Site]int32{}}
	t.Processes = append(t.Processes, operatorName)

	crashed, isVolatile := s.runner.builder.Build(s.firstCrash), findVolatileServers(first, s.firstCrash, s.recovery)
	recovery := s.recovery
	if s.recovered != nil {
		crashed, recovery, isVolatile = s.recovered, nil, make([]bool, len(t.Servers))
	}
	for server := range t.Servers {
		switch {
		case s.scenario.StartsOnEmptyDisks:
		case isVolatile[server]:
			c.copyServerEvents(first, s.firstCrash, int32(server))
		default:
			t.Setup = crashed.AppendSetup(t.Setup, server, persistence.ExposesStaleData(t.Servers[server].Model))
		}
	}
	recoverSite := record.GetFunctionSite(s.runner.program.Recover)
	s.beginEvent = c.addMark(beginLabel, recoverSite)
	active := c.operator
	for _, call := range recovery {
		c.addMessage(active, call.Event.Process)
		active = call.Event.Process
		c.addDiskCall(call.Event, call.Site)
	}
	c.addMessage(active, c.operator)
	s.recoveryEnd = int32(len(t.Events))
	c.addStart(startEvents)

	s.startedEvent = c.addMark(startedLabel, recoverSite)
	for process := range c.operator {
		c.addMessage(c.operator, process)
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Begin != trace.None {
			call.Begin, call.End = call.Begin+int32(len(t.Events)), call.End+int32(len(t.Events))
		}
	}
	t.Events = append(t.Events, useEvents...)
	return t
}

// findVolatileServers reports for each server whether a second crash can lose operations from before
// the first, and keep a change that recovery has derived from them. That needs a server which was only
// killed, and which recovery does not sync before its first change.
func findVolatileServers(graph *persistence.Graph, crash persistence.Set, recovery []record.DiskCall) []bool {
	isVolatile := slices.Repeat([]bool{true}, len(graph.Trace.Servers))
	for _, call := range recovery {
		if !call.Event.Op.IsSync() {
			break
		}
		isVolatile[call.Event.Process] = isVolatile[call.Event.Process] && call.Event.Op != trace.Syncfs
	}
	for server := range isVolatile {
		isVolatile[server] = isVolatile[server] && findUnsyncedEvent(graph, crash, int32(server)) != trace.None
	}
	return isVolatile
}

// findUnsyncedEvent returns the last event of server that crash keeps and no sync in its cut forces.
// It returns trace.None if there is none, or if the server has lost power.
func findUnsyncedEvent(graph *persistence.Graph, crash persistence.Set, server int32) int32 {
	unsynced, hasExecuted := int32(trace.None), newCutPredicate(graph, crash)
	for _, event := range graph.Order.GetEvents(server) {
		if !hasExecuted(event) {
			break
		}
		for node, end := graph.GetPersistNodes(event); node < end; node++ {
			if !crash.Contains(node) {
				return trace.None
			}
			if forcing := graph.GetForcingEvent(node); forcing == trace.None || !hasExecuted(forcing) {
				unsynced = event
			}
		}
	}
	return unsynced
}

// composer appends events to a second trace.
type composer struct {
	trace                  *trace.Trace
	operator, messageCount int32
	siteIndexes            map[trace.Site]int32
}

func (c *composer) getSiteIndex(site trace.Site) int32 {
	index, isKnown := c.siteIndexes[site]
	if !isKnown {
		index = int32(len(c.trace.Sites))
		c.siteIndexes[site], c.trace.Sites = index, append(c.trace.Sites, site)
	}
	return index
}

func (c *composer) addMessage(sender, receiver int32) {
	if sender == receiver {
		return
	}
	send := trace.Event{Op: trace.Send, Process: sender, Message: c.messageCount, Call: trace.None, Site: trace.None}
	receive := send
	receive.Op, receive.Process = trace.Receive, receiver
	c.trace.Events, c.messageCount = append(c.trace.Events, send, receive), c.messageCount+1
}

// addMark appends a mark of the operator, and returns its index.
func (c *composer) addMark(label string, site trace.Site) int32 {
	mark := trace.Event{Op: trace.Mark, Process: c.operator, Call: trace.None, Site: c.getSiteIndex(site), Name: label}
	c.trace.Events = append(c.trace.Events, mark)
	return int32(len(c.trace.Events) - 1)
}

func (c *composer) addDiskCall(event trace.Event, site trace.Site) {
	event.Call, event.Site = trace.None, c.getSiteIndex(site)
	c.trace.Events = append(c.trace.Events, event)
}

// copyServerEvents repeats the setup of a server in graph, and its disk calls in the cut of crash.
func (c *composer) copyServerEvents(graph *persistence.Graph, crash persistence.Set, server int32) {
	for _, event := range graph.Trace.Setup {
		if event.Call, event.Site = trace.None, trace.None; event.Process == server {
			c.trace.Setup = append(c.trace.Setup, event)
		}
	}
	events := graph.Order.GetEvents(server)
	for position, index := range events {
		event := graph.Trace.Events[index]
		if !event.Op.IsDiskCall() || !crash.Contains(graph.GetEventNode(index)) {
			continue
		}
		// The server's messages are not copied.
		concurrent := events[max(0, position-int(event.ConcurrentCount)):position]
		event.ConcurrentCount = 0
		for _, other := range concurrent {
			if graph.Trace.Events[other].Op.IsDiskCall() {
				event.ConcurrentCount++
			}
		}
		c.addDiskCall(event, getSite(graph.Trace, event.Site))
	}
	c.addMessage(server, c.operator)
}

func getSite(t *trace.Trace, index int32) trace.Site {
	if index == trace.None {
		return trace.Site{}
	}
	return t.Sites[index]
}

// addStart appends the disk calls with which the servers have started, concurrently.
func (c *composer) addStart(events []trace.Event) {
	for server := range int32(len(c.trace.Servers)) {
		c.addMessage(c.operator, server)
	}
	c.trace.Events = append(c.trace.Events, events...)
	for server := range int32(len(c.trace.Servers)) {
		c.addMessage(server, c.operator)
	}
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
func (s *secondTrace) findFailure() (found explain.Category, runCount int64, err error) {
	categories, runCount, err := s.findFailures(0)
	return append(categories, explain.Category{})[0], runCount, err
}

// findFailures evaluates all second crashes. It returns the findings, the one with the earliest witness
// first, and then the reasons for unexplorable states.
//
// A torn file can hold the checksum of data that only the first trace has. An oracle learns those preimages from the
// first crashes, which takes as long as their exploration. It first tries on a small budget without them, and then with
// those that the classifier learns, which does not run the check.
func (s *secondTrace) findFailures(runBudget int64) ([]explain.Category, int64, error) {
	r := s.runner
	for s.scenario.BuildClassifier != nil && r.getPreimageLevel(s.scenario) < oraclePreimages {
		categories, runCount, err := s.exploreCrashes(max(1, cmp.Or(runBudget, explore.DefaultRunBudget)/coldBudgetDivisor))
		if err != nil || !slices.ContainsFunc(categories, func(category explain.Category) bool { return category.Limit != nil }) {
			return categories, runCount, err
		}
		if err := r.learnPreimages(s.scenario, runBudget); err != nil {
			return nil, 0, err
		}
	}
	return s.exploreCrashes(runBudget)
}

// preimageLevel is the part of the application that has run on all first crashes.
type preimageLevel uint8

const (
	noPreimages preimageLevel = iota
	classifierPreimages
	oraclePreimages
)

// listPreimageKeys returns the keys of v in Runner.preimageLevels.
func (v *scenarioView) listPreimageKeys() []int {
	if v.ranks == nil {
		return []int{ownership.Shared}
	}
	return v.ranks
}

func (r *Runner) getPreimageLevel(scenario *scenarioView) preimageLevel {
	level := oraclePreimages
	for _, key := range scenario.listPreimageKeys() {
		level = min(level, r.preimageLevels[key])
	}
	return max(level, r.preimageLevels[ownership.Shared])
}

func (r *Runner) raisePreimageLevel(scenario *scenarioView, level preimageLevel) {
	for _, key := range scenario.listPreimageKeys() {
		r.preimageLevels[key] = max(r.preimageLevels[key], level)
	}
}

// learnPreimages explores the classifier of scenario, or the application's oracle if that has run or compares no checksum.
func (r *Runner) learnPreimages(scenario *scenarioView, runBudget int64) error {
	if r.getPreimageLevel(scenario) == noPreimages {
		explored, err := r.runClassifier(guard.NewTable(r.graph), scenario, runBudget)
		if err != nil {
			return err
		}
		for algorithm := range checksum.AlgorithmCount {
			if comparesChecksums(explored, algorithm) {
				return nil
			}
		}
	}
	r.raisePreimageLevel(scenario, oraclePreimages)
	program := task.Program{Recovery: r.program.Recovery, Oracle: scenario.oracle}
	_, err := explore.FindClasses(guard.NewTable(r.graph), program, explore.Options{RunBudget: runBudget, SkipsLossSearch: true})
	return err
}

// coldBudgetDivisor reduces the run budget of an oracle that has not run on the first crashes.
const coldBudgetDivisor = 128

func (s *secondTrace) exploreCrashes(runBudget int64) (categories []explain.Category, runCount int64, err error) {
	table := guard.NewTable(s.graph)
	start := s.graph.GetEventNode(s.beginEvent)
	if s.hasExecuted == nil {
		start = s.graph.GetEventNode(s.startedEvent)
	}
	domain := explore.Domain{Condition: table.NewLiteral(start), HasExecuted: s.hasExecuted}
	options := explore.Options{RunBudget: runBudget, SkipsLossSearch: s.scenario.BuildClassifier != nil}
	classes, err := explore.FindClassesWithin(table, s.program, options, domain)
	s.solverStepCount = table.GetSolverStepCount()
	defer func() {
		s.explorationCost = classes.Work/workPerCost + (table.GetSolverStepCount()-s.solverStepCount)/solverStepsPerCost
		s.runner.explorationCost += s.explorationCost
	}()
	if !s.scenario.isIndependent() {
		return []explain.Category{{Limit: &task.LimitError{Reason: dependentRanksReason}}}, classes.RunCount, err
	}
	// Whole images are expensive, so only the workload without calls, which every suite has, pays for them.
	if err == nil && len(classes.Leaves) == 0 && len(s.runner.graph.Trace.Calls) == 0 && s.program.Recover != nil {
		if found := s.findEntryPointFailure(start); found.Finding != nil {
			categories = append(categories, found)
		}
	}
	if err != nil || len(classes.Leaves) == 0 {
		return categories, classes.RunCount, err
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
