package local

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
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
	table := &prefetchTable{Table: counted, runner: runner, limiter: &memoryLimiter{}}
	runner.Table = table
	table.startPrefetch(t.Context(), spec)
	table.waitForPrefetch()
	prefetchedCount := counted.storeCount.Load()
	_, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
		result, err := runner.Execute(t.Context(), spec, unit)
		spec = spec.Resolve(&result.Summary)
		return result, err
	})
	if count := counted.storeCount.Load(); err != nil || failure.Message != "" || prefetchedCount != 1 || count != 1 {
		t.Errorf("the stores are %d before the job and %d after it, with the errors %q and %v; expected 1 and 1", prefetchedCount, count, failure.Message, err)
	}
}

// blockingBlobs calls block in place of a read of a blob.
type blockingBlobs struct {
	execution.Blobs
	block func(context.Context)
}

func (b blockingBlobs) Acquire(ctx context.Context, _ digest.Hash) (string, func(), error) {
	b.block(ctx)
	return "", nil, os.ErrNotExist
}

func TestMemoryLimitEndsThePrefetchWhileNoUnitRuns(t *testing.T) {
	limiter := &memoryLimiter{limitBytes: 100, measureMemory: func() int64 { return 101 }}
	var cause error
	blobs := blockingBlobs{block: func(ctx context.Context) { limiter.enforceLimit(); cause = context.Cause(ctx) }}
	table := &prefetchTable{runner: execution.Runner{Blobs: blobs, ScratchRoot: t.TempDir()}, limiter: limiter}
	table.startPrefetch(t.Context(), job.Spec{IsScript: true, Trace: digest.Hash{1}, Target: digest.Hash{2}})
	if table.waitForPrefetch(); !IsMemoryLimit(cause) {
		t.Errorf("the context of the prefetch has the cause %v, expected the memory limit", cause)
	}
}
