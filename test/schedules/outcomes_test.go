package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/test/testutil"
)

// describeTree appends the names and the run-length encoded contents below directory to description.
func describeTree(description *strings.Builder, view fsview.View, directory string) error {
	names, err := view.ListDirectory(directory + "/")
	for _, name := range names {
		path, data := directory+"/"+name, ""
		fmt.Fprintf(description, " %s:", path)
		if node, _ := view.ResolvePath(path); node.Kind == disk.Directory {
			err = describeTree(description, view, path)
		} else {
			data, err = view.ReadFile(path, 0, -1)
		}
		if err != nil {
			return err
		}
		for data != "" {
			rest := strings.TrimLeft(data, data[:1])
			fmt.Fprintf(description, "%s*%d", strings.ReplaceAll(data[:1], "\x00", "_"), len(data)-len(rest))
			data = rest
		}
	}
	return err
}

// newOutcomePhase returns a phase that fails with all files, and with how many calls of each rank have returned.
// It counts only the calls that change or sync something. A class need not have a create that finds its file.
func newOutcomePhase(recorded *trace.Trace, fileSystem fsview.FileSystem) task.Phase {
	return task.Phase{Name: "outcome", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		var outcome strings.Builder
		err := describeTree(&outcome, fsview.View{Context: context, FileSystem: fileSystem}, "")
		returnCounts := make([]int, len(recorded.Processes)-len(recorded.Servers))
		for index := range recorded.Calls {
			call := &recorded.Calls[index]
			isCounted := call.End != trace.None && (call.Name != "create" || call.Created) &&
				!slices.Contains([]string{"open", "close", "read", "barrier"}, call.Name)
			if isCounted && context.HasExecutedAny(call.End) {
				returnCounts[call.Rank]++
			}
		}
		return &task.Failure{Damage: "outcome", File: fmt.Sprintf("%v%s (error %v)", returnCounts, &outcome, err)}
	}}
}

// listRealOutcomes runs the real recovery and the real client on every crash of recorded.
func listRealOutcomes(t *testing.T, recorded *trace.Trace) map[string]bool {
	t.Helper()
	g := testutil.RequireValue(persistence.Build(recorded))(t)
	program, fileSystem, err := oracle.OpenFileSystem(trace.Indexed{Trace: recorded, Order: g.Order})
	if err != nil {
		t.Fatal(err)
	}
	program.Oracle = append(program.Oracle, newOutcomePhase(recorded, fileSystem))
	return listFailures(t, guard.NewTable(g), program)
}

func listContractOutcomes(t *testing.T, recorded *trace.Trace, edges []graph.Edge, declared trace.Guarantees) map[string]bool {
	t.Helper()
	recorded.System.Guarantees = declared
	g := testutil.RequireValue(graph.Build(recorded, edges))(t)
	return listFailures(t, g.Table, task.Program{Oracle: []task.Phase{newOutcomePhase(g.Trace, g.OpenFileSystem())}})
}

func listDeclaredOutcomes(t *testing.T, recorded *trace.Trace, edges []graph.Edge) map[string]bool {
	t.Helper()
	return listContractOutcomes(t, recorded, edges, stripefs.DeclareGuarantees(recorded.Servers))
}

// requireSubset requires that outcomes, which recorded has, are among expected.
func requireSubset(t *testing.T, recorded *trace.Trace, outcomes, expected map[string]bool) {
	t.Helper()
	if len(outcomes) == 0 {
		t.Fatal("the execution has no outcome")
	}
	for outcome := range outcomes {
		if !expected[outcome] {
			t.Fatalf("on %v and %v, the graph lacks the outcome %s of execution %d of\n%s", recorded.Servers[0],
				recorded.Servers[stripefs.MetadataServerCount], outcome, recorded.Execution.Index, recorded.Workload.Files["a.star"])
		}
	}
}
