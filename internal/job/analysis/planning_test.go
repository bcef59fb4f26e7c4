package analysis

import (
	"context"
	"os"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestParentRunsOnlyAFirstUnitThatDoesNotExplore(t *testing.T) {
	runner, newSpec := newPooledRunner(t, func(ctx context.Context, spec job.Spec, _ job.Unit, e job.Environment) (job.Result, error) {
		result := job.Result{Children: []job.Unit{executionArguments{}.wrapUnit(job.Unit{})}}
		planFirstUnit(ctx, spec, e, &result)
		return result, nil
	})
	for index, length := range []int{1, 4096} {
		write := trace.Event{Op: trace.Write, Path: "/a", Data: make([]byte, length)}
		create := trace.Event{Op: trace.Create, Path: "/a"}
		recorded := tracetest.NewSingleServer("unordered", []trace.Event{create}, slices.Repeat([]trace.Event{write}, plannedEventCount))
		recorded.Servers[0].SectorSize = 512
		spec, tracePath := newSpec("/a"), t.TempDir()+"/a.trace"
		if err := recorder.WriteTrace(tracePath, recorded); err != nil {
			t.Fatal(err)
		}
		spec.Trace = testutil.RequireValue(runner.Blobs.Put(t.Context(), testutil.RequireValue(os.ReadFile(tracePath))(t)))(t)
		result := testutil.RequireValue(runner.Execute(t.Context(), spec, job.Unit{}))(t)
		if len(result.Subtrees) != index || len(result.Children) != 1-index {
			t.Errorf("writes of %d bytes give %d children and %d subtrees, expected %d and %d",
				length, len(result.Children), len(result.Subtrees), 1-index, index)
		}
	}
}
