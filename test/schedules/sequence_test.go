package schedules

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// generateFileSequence returns a script whose two ranks overwrite, extend, truncate and sync /file.
func generateFileSequence(random *rand.Rand) string {
	selectValue := func(values ...int) int { return values[random.IntN(len(values))] }
	source := fmt.Sprintf(`ranks = 2
def setup(io):
  io.write(io.create("/file", stripe_count=%d, stripe_size=4096), 0, "o" * %d)
def run(io, rank):
  file = io.open("/file")
  io.barrier()
`, selectValue(1, 2), selectValue(0, 100, 5000, 8192))
	rank := 0
	for step := range 4 {
		write := fmt.Sprintf(`io.write(file, %d, "%d" * %d)`, selectValue(0, 50, 100, 4096, 6000, 8192), step, selectValue(10, 4096, 5000))
		truncate := fmt.Sprintf("io.truncate(file, %d)", selectValue(0, 4096, 8192, 9000, 12288))
		calls := []string{write, write, write, truncate, truncate, "io.fsync(file)", `io.create("/file")`}
		if step == 2 {
			calls = calls[:1]
		}
		if random.IntN(3) == 0 {
			if rank = 1 - rank; random.IntN(3) > 0 {
				source += "  io.barrier()\n"
			}
		}
		source += fmt.Sprintf("  if rank == %d: %s\n", rank, calls[random.IntN(len(calls))])
	}
	return source
}

func TestRelaxedGraphHasTheContentsOfOverlappingChanges(t *testing.T) {
	t.Parallel()
	models, completeCount := persistence.GetModelNames(), uint64(0)
	for seed := range 2 * *caseCount {
		source, model := generateFileSequence(rand.New(rand.NewPCG(seed, 3))), models[seed%uint64(len(models))]
		executions := recordScript(t, source, workload.Options{MetadataModel: model, StorageModel: model, ExecutionLimit: 3})
		if g := testutil.RequireValue(graph.Build(executions[0], nil))(t); !g.IsPartial {
			completeCount++
			requireRelaxedStates(t, g, executions, []string{"/file"})
		}
	}
	if completeCount < *caseCount/2 {
		t.Errorf("only %d graphs were complete", completeCount)
	}
}
