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

// No request is delayed: the next reader ends the move. The append fails if the rename has already replaced the file.
func TestHelperKeepsFileThatWasSyncedAfterKill(t *testing.T) {
	t.Parallel()
	for _, model := range []string{stripefs.DefaultModel, "posix"} {
		for _, source := range []string{"/a/new", "/b/new"} {
			for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
				cluster, mkdir := startFaultyCluster(t, model), (*stripefs.Client).Mkdir
				appender := stripefs.NewClient(cluster)
				runCalls(t, appender, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newCreateCall(source), newCreateCall("/b/log"), (*stripefs.Client).SyncAll)
				file := testutil.RequireValue(appender.LookupPath("/b/log"))(t)
				expected := stripefs.Entry{}
				isKilled = cluster.runUntilKill(newRenameCall(source, "/b/log"), exchangeCount) != nil
				if appender.Write(file, []byte("record"), 0) == nil && appender.Sync(file) == nil {
					expected = file
				}
				if actual := testutil.RequireValue(appender.LookupPath("/b/log"))(t); (actual == file) != (expected == file) {
					t.Errorf("%s on %s, kill %d: the log is %v, and the append has changed %v", source, model, exchangeCount, actual, expected)
				}
				requireDurableTree(t, cluster, describeTree(t, appender, "/"), fmt.Sprint(source, " on ", model, ", kill ", exchangeCount))
			}
		}
	}
}
