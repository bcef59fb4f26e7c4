package schedules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// generateNamespaceSequence returns a script whose two ranks create, move and remove files and directories, and all their possible paths.
func generateNamespaceSequence(random *rand.Rand) (source string, paths []string) {
	directories, files := []string{"/a", "/b", "/c", "/a/d", "/b/d"}, []string{"/x", "/a/x", "/a/y", "/b/x", "/c/x", "/a/d/x", "/b/d/x"}
	selectPath := func(candidates []string) string { return candidates[random.IntN(len(candidates))] }
	source = `ranks = 2
def setup(io):
  [io.mkdir(path) for path in ["/a", "/b", "/a/d"]]
  [io.write(io.create(path), 0, path) for path in ["/x", "/a/x", "/b/x"]]
def run(io, rank):
`
	rank := 0
	for step := range 12 {
		calls := []string{
			fmt.Sprintf("io.mkdir(%q)", selectPath(directories)),
			fmt.Sprintf("io.rmdir(%q)", selectPath(directories)),
			fmt.Sprintf("io.fsync_dir(%q)", selectPath(append(directories, "/"))),
			fmt.Sprintf("io.rename(%q, %q)", selectPath(directories), selectPath(directories)),
			fmt.Sprintf("io.rename(%q, %q)", selectPath(files), selectPath(files)),
			fmt.Sprintf("io.rename(%q, %q)", selectPath(files), selectPath(files)),
			fmt.Sprintf("io.unlink(%q)", selectPath(files)),
			fmt.Sprintf("io.fsync(io.open(%q))", selectPath(files)),
			fmt.Sprintf(`io.write(io.create(%q), 0, "%d")`, selectPath(files), step),
		}
		if random.IntN(4) == 0 {
			if rank = 1 - rank; random.IntN(2) > 0 {
				source += "  io.barrier()\n"
			}
		}
		source += fmt.Sprintf("  if rank == %d: io.attempt(lambda: %s)\n", rank, calls[random.IntN(len(calls))])
	}
	return source, append(directories, files...)
}

func listCallLines(recorded *trace.Trace) (lines []int) {
	for _, call := range recorded.Calls {
		lines = append(lines, recorded.Sites[call.Site].Line)
	}
	slices.Sort(lines)
	return lines
}

func TestRelaxedGraphHasTheNamesAfterMovesAndRemovals(t *testing.T) {
	t.Parallel()
	models, completeCount := persistence.GetModelNames(), uint64(0)
	for seed := range *caseCount {
		source, paths := generateNamespaceSequence(rand.New(rand.NewPCG(seed, 4)))
		model := models[seed%uint64(len(models))]
		executions := recordScript(t, source, workload.Options{MetadataModel: model, StorageModel: model, ExecutionLimit: 5})
		if g := testutil.RequireValue(graph.Build(executions[0], nil))(t); !g.IsPartial {
			completeCount++
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				// A call that is refused in one execution may succeed in another.
				hasOtherCalls := func(recorded *trace.Trace) bool {
					return !slices.Equal(listCallLines(recorded), listCallLines(executions[0]))
				}
				requireRelaxedStates(t, g, slices.DeleteFunc(executions, hasOtherCalls), paths)
			})
		}
	}
	if completeCount < *caseCount/2 {
		t.Errorf("only %d graphs were complete", completeCount)
	}
}
