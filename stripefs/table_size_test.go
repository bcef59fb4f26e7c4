package stripefs_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// The repair of a metadata server sends its tables in one message, of at most wire.MaximumMessageSize bytes.
func TestTablesDoNotGrowWithRemovedFiles(t *testing.T) {
	t.Parallel()
	const fileCount = 100
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	var sizes [2]int64
	for index := range sizes {
		for range fileCount {
			runCalls(t, stripefs.NewClient(cluster), newCreateCall("/file"), newPathCall((*stripefs.Client).Unlink, "/file"), (*stripefs.Client).SyncAll)
		}
		cluster.restartCleanly(0)
		sizes[index] = testutil.RequireValue(cluster.disks[0].GetSize("/tables"))(t)
	}
	var violation error
	if growth := sizes[1] - sizes[0]; growth >= fileCount {
		violation = fmt.Errorf("%d finished clients and removed files have added %d bytes to the tables", fileCount, growth)
	}
	testutil.ExpectKnownBug(t, "the tables of a metadata server grow with each client and file until recover", violation)
}
