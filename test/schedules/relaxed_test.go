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
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var caseCount = flag.Uint64("cases", 30, "number of random workloads in each test")

var definition = target.Definition{
	BuildProgram: oracle.BuildIndexedProgram, BuildClientPhases: oracle.BuildClientPhases,
	GetGuarantees: stripefs.DeclareGuarantees, FileAccess: &target.FileAccess{OpenFileSystem: oracle.OpenFileSystem},
}

var newSelector = definition.NewSelector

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

func hasFailure(t *testing.T, executions []*trace.Trace) bool {
	return slices.ContainsFunc(executions, func(recorded *trace.Trace) bool {
		graph := testutil.RequireValue(persistence.Build(recorded))(t)
		program := testutil.RequireValue(oracle.BuildIndexedProgram(trace.Indexed{Trace: recorded, Order: graph.Order}, ""))(t)
		program.Oracle = slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
		return len(listFailures(t, guard.NewTable(graph), program)) > 0
	})
}

func TestSelectedExecutionsFailWhereAnyOfManyDoes(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	failingCount, derivedCount := 0, 0
	for seed := range *caseCount {
		random := rand.New(rand.NewPCG(seed, 2))
		generated := generateWorkload(random, 5, 3)
		var literals []string
		for position, index := range random.Perm(len(generated.facts))[:min(2+random.IntN(3), len(generated.facts))] {
			literals = append(literals, strings.Repeat("not ", position%2)+generated.facts[index])
		}
		source := generated.script + fmt.Sprintf("def check(io):\n  if %s: fail('forbidden')\n", strings.Join(literals, " and "))
		// Two executions leave most failures to the derived ones.
		selected := recordScript(t, source, workload.Options{NewSelector: newSelector, ExecutionLimit: 2})
		switch {
		case hasFailure(t, selected):
			failingCount, derivedCount = failingCount+1, derivedCount+len(selected)/3
		case hasFailure(t, recordScript(t, source, workload.Options{ExecutionLimit: 40})):
			t.Errorf("seed %d: no selected execution fails in\n%s", seed, source)
		}
	}
	if t.Logf("%d workloads fail, %d of them only in a derived execution", failingCount, derivedCount); derivedCount == 0 {
		t.Error("no workload needed a derived execution")
	}
}
