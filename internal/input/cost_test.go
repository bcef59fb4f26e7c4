package input

import (
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/trace"
)

func estimateWriteCost(t *testing.T, length int, script string) int64 {
	t.Helper()
	recorded := &trace.Trace{
		Servers:   []trace.Server{{Name: "disk", Model: trace.DefaultModel, SectorSize: trace.PageSize}},
		Processes: []string{"disk"},
		Events: []trace.Event{
			{Op: trace.Create, Path: "/file", Call: trace.None, Site: trace.None},
			{Op: trace.Write, Path: "/file", Data: make([]byte, length), Call: trace.None, Site: trace.None},
		},
		Workload: trace.Workload{Main: "main.star", Files: map[string][]byte{"main.star": []byte(script)}},
	}
	path := filepath.Join(t.TempDir(), "job"+TraceExtension)
	if err := trace.WriteFile(path, recorded); err != nil {
		t.Fatal(err)
	}
	header, err := trace.ReadHeader(path)
	if err != nil {
		t.Fatal(err)
	}
	return estimateCost(path, header)
}

func TestCostGrowsWithDataAndChecksums(t *testing.T) {
	small := estimateWriteCost(t, trace.PageSize, "io.holds(path, 0, data)")
	large := estimateWriteCost(t, 4*trace.PageSize, "io.holds(path, 0, data)")
	checksummed := estimateWriteCost(t, trace.PageSize, "io.crc32(data)")
	if small >= large || large >= checksummed {
		t.Errorf("the costs of 1 page, 4 pages and 1 page with a checksum are %d, %d and %d; expected an increasing order", small, large, checksummed)
	}
}
