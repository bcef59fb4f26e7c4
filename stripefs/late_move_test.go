package stripefs_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// /a is on metadata1, and /b is on metadata0. Each scenario runs with the delayed requests dropped, and delivered.
func TestLateMoveKeepsFileThatWasSyncedThroughHandle(t *testing.T) {
	t.Parallel()
	findLateEffect := func(source string) error {
		for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
			var contents [2]string
			for index, isDelivered := range []bool{false, true} {
				cluster, mkdir := startFaultyCluster(t, stripefs.DefaultModel), (*stripefs.Client).Mkdir
				appender := stripefs.NewClient(cluster)
				runCalls(t, appender, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newCreateCall(source), newCreateCall("/b/log"),
					newSyncedWriteCall("/b/log", 0, 10), (*stripefs.Client).SyncAll)
				file := testutil.RequireValue(appender.LookupPath("/b/log"))(t)
				delayed := cluster.runUntilKill(newRenameCall(source, "/b/log"), exchangeCount)
				if isKilled = delayed != nil; appender.Write(file, []byte("record"), 10) != nil || appender.Sync(file) != nil {
					continue // The rename has already replaced the file.
				}
				if isDelivered {
					testutil.RequireValue(cluster.Exchange(delayed))(t)
				}
				contents[index] = describeTree(t, stripefs.NewClient(cluster), "/b/log")
			}
			if contents[0] != contents[1] {
				return fmt.Errorf("rename of %s, kill %d: the log is %q, expected %q", source, exchangeCount, contents[1], contents[0])
			}
		}
		return nil
	}
	requireNoError(t, findLateEffect("/b/new"))
	requireNoError(t, findLateEffect("/a/new"))
}
