package recording

import (
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func estimateWriteCost(t *testing.T, length int) int64 {
	t.Helper()
	recorded := &trace.Trace{
		Servers:   []trace.Server{{Name: "disk", Model: trace.DefaultModel, SectorSize: trace.PageSize}},
		Processes: []string{"disk"},
		Events: []trace.Event{
			{Op: trace.Create, Path: "/file", Call: trace.None, Site: trace.None},
			{Op: trace.Write, Path: "/file", Data: make([]byte, length), Call: trace.None, Site: trace.None},
		},
	}
	path := filepath.Join(t.TempDir(), "job.trace")
	if err := trace.WriteFile(path, recorded); err != nil {
		t.Fatal(err)
	}
	header, err := trace.ReadHeader(path)
	if err != nil {
		t.Fatal(err)
	}
	return EstimateCost(path, header)
}

func TestCostGrowsWithData(t *testing.T) {
	if small, large := estimateWriteCost(t, trace.PageSize), estimateWriteCost(t, 4*trace.PageSize); small >= large {
		t.Errorf("the costs of 1 page and 4 pages are %d and %d, expected an increasing order", small, large)
	}
}
