package scale

import (
	"fmt"
	"runtime"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func recordSource(t *testing.T, source string, options workload.Options) *trace.Trace {
	t.Helper()
	files := trace.Workload{Main: "w.star", Files: map[string][]byte{"w.star": []byte(source)}}
	script := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
	return testutil.RequireValue(workload.Record(t.Context(), script, options))(t)
}

const renamingSource = `
def run(io, rank):
    for step in range(%d):
        path = "/temporary" + str(step)
        io.close(io.create(path, stripe_count = 1))
        io.rename(path, "/status")
`

func TestGraphOfUnsyncedRenamesNeedsLinearAllocation(t *testing.T) {
	measureBytesPerRename := func(renameCount uint64) uint64 {
		recorded := recordSource(t, fmt.Sprintf(renamingSource, renameCount), workload.Options{MetadataModel: "unordered", StorageModel: "unordered"})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testutil.RequireValue(persistence.Build(recorded))(t)
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / renameCount
	}
	if small, large := measureBytesPerRename(400), measureBytesPerRename(2400); large > 2*small {
		t.Errorf("2,400 renames allocate %d bytes each, and 400 renames %d", large, small)
	}
}
