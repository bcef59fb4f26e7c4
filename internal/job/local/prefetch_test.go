package local

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/test/testutil"
)

// countingTable counts the stores of passed scenarios.
type countingTable struct {
	job.Table
	storeCount atomic.Int64
}

func (c *countingTable) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	if request.IsPerBuild {
		c.storeCount.Add(int64(len(request.StoredKeys)))
	}
	return c.Table.Exchange(ctx, request)
}

func TestJobRunsNoScenarioThatThePrefetchHasPassed(t *testing.T) {
	testutil.SkipLongTest(t)
	directory := testutil.BuildPrograms("../../../cmd/stripefs")
	defer os.RemoveAll(directory)
	blobs, counted := execution.NewLocalBlobs(t.TempDir()), &countingTable{Table: sharedtable.NewMemory(1 << 20)}
	source := recording.Script{
		Main: "a.star", Files: map[string][]byte{"a.star": []byte("def run(io, rank): io.mkdir('/a')")},
		Seed: 7, Disks: recording.Disks{StorageModel: "ext4-journal"},
	}
	spec := job.Spec{
		IsScript: true, Trace: testutil.RequireValue(blobs.Put(t.Context(), source.Encode()))(t),
		Target: testutil.RequireValue(blobs.AddFile(filepath.Join(directory, "stripefs")))(t),
	}
	runner := execution.Runner{Executor: analysis.ExecuteUnit, Blobs: blobs, ScratchRoot: t.TempDir(), Table: counted}
	table := &prefetchTable{Table: counted, runner: runner}
	runner.Table = table
	table.startPrefetch(t.Context(), spec)
	table.waitForPrefetch()
	prefetchedCount := counted.storeCount.Load()
	_, message, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
		result, err := runner.Execute(t.Context(), spec, unit)
		spec = spec.Resolve(&result.Summary)
		return result, err
	})
	if count := counted.storeCount.Load(); err != nil || message != "" || prefetchedCount != 1 || count != 1 {
		t.Errorf("the stores are %d before the job and %d after it, with the errors %q and %v; expected 1 and 1", prefetchedCount, count, message, err)
	}
}
