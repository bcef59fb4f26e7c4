package schedules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var caseCount = flag.Uint64("cases", 30, "number of random workloads in each test")

var newSelector = target.Definition{BuildProgram: oracle.BuildIndexedProgram, BuildClientPhases: oracle.BuildClientPhases}.NewSelector

func recordScript(t *testing.T, source string, options workload.Options) []*trace.Trace {
	t.Helper()
	files := trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}
	script := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
	return testutil.RequireValue(workload.RecordExecutions(t.Context(), script, options))(t)
}

// listFailures returns the task.Failure.File of each failure that program has on some crash.
func listFailures(t *testing.T, table *guard.Table, program task.Program) map[string]bool {
	t.Helper()
	files, solver := map[string]bool{}, table.NewSolver()
	for _, leaf := range testutil.RequireValue(explore.FindClasses(table, program, explore.Options{RunBudget: 1 << 24}))(t).Leaves {
		if solver.Solve(leaf.Guard, 1<<20, nil) != guard.Unsatisfiable {
			files[leaf.Failure.File] = true
		}
	}
	return files
}

// newSnapshotPhase returns a phase that fails with the contents of the files at paths.
func newSnapshotPhase(fileSystem fsview.FileSystem, paths []string) task.Phase {
	return task.Phase{Name: "snapshot", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		var snapshot strings.Builder
		view := fsview.View{Context: context, FileSystem: fileSystem}
		for _, path := range paths {
			if node, _ := view.ResolvePath(path); node.Kind != disk.Absent {
				data, err := view.ReadFile(path, 0, -1)
				fmt.Fprintf(&snapshot, "%s has %d bytes %q (%v); ", path, len(data), strings.ReplaceAll(data, strings.Repeat("\x00", 500), "_"), err)
			}
		}
		return &task.Failure{Damage: "snapshot", File: snapshot.String()}
	}}
}

// requireRelaxedStates requires that g has each content of the files at paths that one of executions recovers to.
func requireRelaxedStates(t *testing.T, g *graph.Graph, executions []*trace.Trace, paths []string) (comparedCount int) {
	t.Helper()
	isRelaxedState := listFailures(t, g.Table, task.Program{Oracle: []task.Phase{newSnapshotPhase(g.OpenFileSystem(), paths)}})
	for _, recorded := range executions {
		graph := testutil.RequireValue(persistence.Build(recorded))(t)
		program, fileSystem, err := oracle.OpenFileSystem(trace.Indexed{Trace: recorded, Order: graph.Order})
		if err != nil {
			t.Fatal(err)
		}
		program.Oracle = append(program.Oracle, newSnapshotPhase(fileSystem, paths))
		for state := range listFailures(t, guard.NewTable(graph), program) {
			if comparedCount++; !isRelaxedState[state] {
				t.Fatalf("on %s, only execution %d has the state %s in\n%s", recorded.Servers[0].Model, recorded.Execution.Index,
					strings.ReplaceAll(state, `\x00`, ""), recorded.Workload.Files["a.star"])
			}
		}
	}
	return comparedCount
}

func TestRelaxedGraphHasTheRecoveredStatesOfEveryExecution(t *testing.T) {
	t.Parallel()
	models, comparedCount := persistence.GetModelNames(), 0
	for seed := range *caseCount {
		random, model := rand.New(rand.NewPCG(seed, 1)), models[seed%uint64(len(models))]
		generated := generateWorkload(random, 3, 2)
		random.Shuffle(len(generated.paths), func(a, b int) { generated.paths[a], generated.paths[b] = generated.paths[b], generated.paths[a] })
		paths := generated.paths[:min(4, len(generated.paths))]
		executions := recordScript(t, generated.script, workload.Options{MetadataModel: model, StorageModel: model, ExecutionLimit: 8})
		g := testutil.RequireValue(graph.Build(executions[0], nil))(t)
		if g.IsPartial && persistence.OrdersNames(model) {
			t.Fatalf("the graph is partial for\n%s", generated.script)
		} else if g.IsPartial {
			continue
		}
		comparedCount += requireRelaxedStates(t, g, executions, paths)
	}
	if comparedCount < 50*int(*caseCount) {
		t.Errorf("only %d states were compared", comparedCount)
	}
}

func hasFailure(t *testing.T, executions []*trace.Trace) bool {
	return slices.ContainsFunc(executions, func(recorded *trace.Trace) bool {
		graph := testutil.RequireValue(persistence.Build(recorded))(t)
		program := testutil.RequireValue(oracle.BuildIndexedProgram(trace.Indexed{Trace: recorded, Order: graph.Order}, ""))(t)
		program.Oracle = slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
		return len(listFailures(t, guard.NewTable(graph), program)) > 0
	})
}

func TestSelectedExecutionsFailWhereAnyOfManyDoes(t *testing.T) {
	t.Parallel()
	failingCount, dictatedCount := 0, 0
	for seed := range *caseCount {
		random := rand.New(rand.NewPCG(seed, 2))
		generated := generateWorkload(random, 5, 3)
		var literals []string
		for position, index := range random.Perm(len(generated.facts))[:min(2+random.IntN(3), len(generated.facts))] {
			literals = append(literals, strings.Repeat("not ", position%2)+generated.facts[index])
		}
		source := generated.script + fmt.Sprintf("def check(io):\n  if %s: fail('forbidden')\n", strings.Join(literals, " and "))
		// Two executions leave most failures to the dictated ones.
		selected := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 2})
		switch {
		case hasFailure(t, selected):
			failingCount, dictatedCount = failingCount+1, dictatedCount+len(selected)/3
		case hasFailure(t, recordScript(t, source, workload.Options{ExecutionLimit: 40})):
			t.Errorf("seed %d: no selected execution fails in\n%s", seed, source)
		}
	}
	if t.Logf("%d workloads fail, %d of them only in a dictated execution", failingCount, dictatedCount); dictatedCount == 0 {
		t.Error("no workload needed a dictated execution")
	}
}
