package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/test/testutil"
)

// The system of these tests has one server. It creates /log, then /a and /b, and then removes /log.
// Recovery must leave both of /a and /b, or neither.

func newEvent(op trace.Op, path string) trace.Event {
	return trace.Event{Op: op, Path: path, Call: trace.None, Site: trace.None}
}

func buildTestGraph(t *testing.T, model string, setup, events []trace.Event) *persistence.Graph {
	recorded := &trace.Trace{
		Servers: []trace.Server{{Name: "server", Model: model, SectorSize: trace.PageSize}}, Processes: []string{"server"},
		Setup: setup, Events: events,
	}
	for index := range events {
		events[index].Site, recorded.Sites = int32(index), append(recorded.Sites, trace.Site{File: "server.go", Line: index + 1})
	}
	return testutil.RequireValue(persistence.Build(recorded))(t)
}

func hasPath(local disk.Disk, path string) bool {
	kind, _ := local.GetKind(path)
	return kind != disk.Absent
}

// drawRecovery returns a redo whose steps and syncs are in a random order.
func drawRecovery(random *rand.Rand) func([]disk.Disk) error {
	createPath := func(path string) func(disk.Disk) error {
		return func(local disk.Disk) error {
			if hasPath(local, path) {
				return nil
			}
			return local.Create(path)
		}
	}
	steps := []func(disk.Disk) error{createPath("/a"), createPath("/b"), func(local disk.Disk) error { return local.Unlink("/log") }}
	for range random.IntN(3) {
		steps = append(steps, func(local disk.Disk) error { return local.Fsync("/") })
	}
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	return func(disks []disk.Disk) error {
		err := disks[0].Syncfs()
		if hasPath(disks[0], "/log") {
			for _, step := range steps {
				err = errors.Join(err, step(disks[0]))
			}
		}
		return err
	}
}

func newTestProgram(servers []trace.Server, recoverDisks func([]disk.Disk) error) task.Program {
	oracle := []task.Phase{{Name: "check", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		if local := context.GetDisk(0); hasPath(local, "/a") != hasPath(local, "/b") {
			return errors.New("only one of /a and /b exists")
		}
		return nil
	}}}
	runRecovery := func(context task.Context, _ string) error { return recoverDisks([]disk.Disk{context.GetDisk(0)}) }
	scenario := task.Scenario{
		Name: "start", Layer: task.Filesystem, FollowsRecovery: true, KeepsFirstCut: true,
		Run: func(restart task.Restart) (*trace.Trace, error) {
			job := recorder.Job{RankCount: 1, Run: func(recorder.Rank) error { return nil }}
			return recorder.RecordRestart(
				context.Background(),
				servers,
				restart.Disks,
				func(int, disk.Disk) (wire.Handler, error) { return nil, nil },
				job,
			)
		},
		BuildOracle: func(*trace.Trace, task.Restart) ([]task.Phase, error) { return oracle, nil },
	}
	return task.Program{
		Recovery: []task.Phase{{Name: "redo", Keys: []string{""}, Run: runRecovery}}, Oracle: oracle,
		Scenarios: []task.Scenario{scenario},
	}
}

// hasFailingCrashPair enumerates every second crash of every first crash.
func hasFailingCrashPair(t *testing.T, graph *persistence.Graph, program task.Program) bool {
	for first := range graph.EnumerateStates() {
		disks := image.NewBuilder(graph).Build(first).GetDisks()
		var setup, events []trace.Event
		for _, name := range testutil.RequireValue(disks[0].List("/"))(t) {
			setup = append(setup, newEvent(trace.Create, "/"+name))
		}
		for _, call := range testutil.RequireValue(recorder.TraceDisks(disks, program.Recover))(t) {
			events = append(events, call.Event)
		}
		secondGraph := buildTestGraph(t, graph.Trace.Servers[0].Model, setup, events)
		for second := range secondGraph.EnumerateStates() {
			if failures, _ := task.RunProgram(program, image.NewBuilder(secondGraph).Build(second).GetDisks(), nil); len(failures) > 0 {
				return true
			}
		}
	}
	return false
}

func TestSearchAgreesWithAllPairsOfCrashes(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(300) {
		graph := buildTestGraph(t, []string{"unordered", "ext4-ordered", "btrfs"}[seed%3], nil, []trace.Event{
			newEvent(trace.Create, "/log"), newEvent(trace.Fsync, "/"), newEvent(trace.Create, "/a"), newEvent(trace.Create, "/b"),
			newEvent(trace.Fsync, "/"), newEvent(trace.Unlink, "/log"),
		})
		program := newTestProgram(graph.Trace.Servers, drawRecovery(rand.New(rand.NewPCG(seed, 0))))
		runner, features := NewRunner(graph, program), Features{}
		findings := testutil.RequireValue(runner.Search(protocol.LifecycleRequest{}, features))(t).Findings
		fails := hasFailingCrashPair(t, graph, program)
		if verdictCounts[fails]++; fails != (len(findings) > 0) {
			t.Fatalf("seed %d: the findings are %+v, but a failing pair exists: %t", seed, findings, fails)
		}
		for _, found := range findings {
			request := protocol.ReplayRequest{Set: testutil.RequireValue(graph.DecodeCrash(*found.Crash))(t)}
			afterOne := testutil.RequireValue(runner.Replay(request))(t)
			request.Restart = found.Crash.Restart
			if afterTwo := testutil.RequireValue(runner.Replay(request))(t); !hasPassed(afterOne) || hasPassed(afterTwo) {
				t.Fatalf("seed %d: the witness gives %+v after one crash and %+v after two", seed, afterOne, afterTwo)
			}
		}
		if repeated := testutil.RequireValue(runner.Search(protocol.LifecycleRequest{}, features))(t); repeated.RunCount > 0 {
			t.Fatalf("seed %d: a search with the same features took %d runs, expected none", seed, repeated.RunCount)
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 30 {
		t.Errorf("the verdicts are %v, expected at least 30 of each", verdictCounts)
	}
}

func TestPassOfASharedScenarioChangesNoResult(t *testing.T) {
	search := func(source string, seed uint64, passed protocol.PassedScenarios) (result protocol.LifecycleResult, runCount int) {
		graph, _ := recordScript(t, source)
		graph.Trace.Workload.Seed = seed
		program := testutil.RequireValue(oracle.BuildProgram(graph.Trace, ""))(t)
		program.Scenarios = slices.DeleteFunc(program.Scenarios, func(scenario task.Scenario) bool { return scenario.SharedKey == "" })
		for index, scenario := range program.Scenarios {
			program.Scenarios[index].Run = func(restart task.Restart) (*trace.Trace, error) {
				runCount++
				return scenario.Run(restart)
			}
		}
		return testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{PassedScenarios: passed}, Features{}))(t), runCount
	}
	other, _ := search("def run(io, rank): io.mkdir('/other')", 0, nil)
	source := fmt.Sprintf(moveSource, 1, 0, 10)
	expected, _ := search(source, 132, nil)
	actual, runCount := search(source, 132, other.PassedScenarios)
	if expected.PassedScenarios = nil; runCount > 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("after %d runs, the result is %+v, expected %+v without a run", runCount, actual, expected)
	}
	if _, runCount = search(source, 1, other.PassedScenarios); runCount != 3 {
		t.Errorf("with other keys, %d scenarios have run, expected 3", runCount)
	}
}

func TestShardsRunEachRestartOnce(t *testing.T) {
	graph, program := recordScript(t, fmt.Sprintf(moveSource, 1, 0, 10))
	program.Scenarios = slices.DeleteFunc(program.Scenarios, func(scenario task.Scenario) bool { return scenario.StartsOnEmptyDisks })
	search := func(shardCount int) (total report.Summary) {
		for shard := range shardCount {
			request := protocol.LifecycleRequest{DefersClassSearch: true, Shard: shard, ShardCount: shardCount}
			progress := testutil.RequireValue(NewRunner(graph, program).Search(request, Features{}))(t).Progress
			total.AddCoverage(progress.Coverage...)
			total.Statistics.RunCount += progress.RunCount
		}
		return total
	}
	if expected, actual := search(1), search(3); len(expected.Coverage) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("three shards have %+v, expected %+v", actual, expected)
	}
}
