package programs

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// writeHistoryTrace stores historyCount histories that write overlapping data into two directories.
func writeHistoryTrace(t *testing.T, historyCount, dataLength int) string {
	t.Helper()
	data := make([]byte, dataLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var executions []*trace.Trace
	for index := range historyCount {
		history := &sdktrace.History{RankCount: 1, Setup: []sdktrace.HistoryCall{{Name: "mkdir", Path: "/run"}}}
		for fileID, directory := range []string{"/run/a", "/run/b"} {
			history.Calls = append(history.Calls, sdktrace.HistoryCall{Name: "mkdir", Path: directory},
				sdktrace.HistoryCall{Name: "create", Path: directory + "/data", FileID: fileID},
				sdktrace.HistoryCall{Name: "write", FileID: fileID, Data: data[index+fileID:]})
		}
		executions = append(executions, trace.BuildHistoryTrace(history, trace.Server{Name: "run", Model: trace.DefaultModel, SectorSize: trace.PageSize}))
		executions[index].Checker = []byte("#!/bin/sh\n")
	}
	tracePath := filepath.Join(t.TempDir(), "job.trace")
	if err := trace.WriteFile(tracePath, executions...); err != nil {
		t.Fatal(err)
	}
	return tracePath
}

func TestPartsRecordTheTraceOfOneUnit(t *testing.T) {
	t.Parallel()
	blobs := execution.NewLocalBlobs(t.TempDir())
	runner := execution.Runner{Blobs: blobs, ScratchRoot: t.TempDir()}
	runner.Processes = process.NewPool(runner.ScratchRoot, nil, 1)
	defer runner.Processes.Close()
	spec := job.Spec{
		Trace:  testutil.RequireValue(blobs.AddFile(writeHistoryTrace(t, 3, 2<<20)))(t),
		Target: testutil.RequireValue(blobs.AddFile(testutil.RequireValue(exec.LookPath("stripefs"))(t)))(t),
	}
	var contents [][]byte
	runner.Executor = func(ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment) (job.Result, error) {
		var outputs []digest.Hash
		for _, part := range []protocol.HistoryRange{{First: 1, End: 3}, {First: 0, End: 1}} {
			outputs = append(outputs, testutil.RequireValue(recording.RecordHistoryPart(ctx, spec, environment, part))(t).Outputs...)
		}
		_, joined, joinErr := recording.JoinHistoryParts(ctx, spec, environment, outputs)
		_, whole, wholeErr := recording.RecordHistories(ctx, spec, environment)
		if joinErr != nil || wholeErr != nil || whole.ExecutionCount <= 3 {
			t.Fatalf("the errors are %v and %v, with %d executions; expected several placements", joinErr, wholeErr, whole.ExecutionCount)
		}
		for _, hash := range []digest.Hash{joined.Hash, whole.Hash} {
			contents = append(contents, testutil.RequireValue(os.ReadFile(testutil.RequireValue(environment.GetBlobPath(ctx, hash))(t)))(t))
		}
		return job.Result{}, nil
	}
	testutil.RequireValue(runner.Execute(t.Context(), spec, job.Unit{}))(t)
	if !bytes.Equal(contents[0], contents[1]) {
		t.Errorf("the parts give a trace of %d bytes, which differs from the %d of one unit", len(contents[0]), len(contents[1]))
	}
}

func TestOnlyCostlyHistoriesAreDivided(t *testing.T) {
	t.Parallel()
	if parts := testutil.RequireValue(recording.DivideHistories(writeHistoryTrace(t, 100, 1000)))(t); parts != nil {
		t.Errorf("small histories have the parts %v, expected none", parts)
	}
	parts := testutil.RequireValue(recording.DivideHistories(writeHistoryTrace(t, 100, 4<<20)))(t)
	if len(parts) != 2 || parts[0].First != 0 || parts[0].End != parts[1].First || parts[1].End != 100 {
		t.Errorf("large histories have the parts %v, expected two that cover all 100", parts)
	}
}
