package stripefs_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// newWideCreateCall creates a file with a stripe on each storage server.
func newWideCreateCall(name string) clientCall {
	return newPathCall(func(c *stripefs.Client, name string) (stripefs.Change, error) {
		return c.Create(name, stripefs.GetDefaultLayout())
	}, name)
}

// /a is on metadata1, and /b on metadata0.
func TestSnapshotThatLacksSyncedChangeIsRefused(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	mkdir, syncDirectory := (*stripefs.Client).Mkdir, (*stripefs.Client).SyncDirectory
	for name, scenario := range map[string]struct {
		copied []int
		calls  []clientCall
	}{
		"overwrite":                {[]int{2}, []clientCall{newSyncedWriteCall("/a/file", 3, size-3)}},
		"overwrite on two servers": {[]int{5, 11}, []clientCall{newSyncedWriteCall("/b/file", 3, size-3)}},
		"truncate":                 {[]int{7}, []clientCall{newTruncateCall("/a/file", 0), newSyncCall("/a/file")}},
		"append on metadata0":      {[]int{0}, []clientCall{newSyncedWriteCall("/b/file", size, 1)}},
		"append on metadata1":      {[]int{1}, []clientCall{newSyncedWriteCall("/a/file", size, 1)}},
		"both metadata servers":    {[]int{0, 1}, []clientCall{newSyncedWriteCall("/b/file", size, 1)}},
		"fsync_dir":                {[]int{1}, []clientCall{newCreateCall("/a/new"), newPathCall(syncDirectory, "/a")}},
		"source of a move":         {[]int{1}, []clientCall{newRenameCall("/a/file", "/b/moved")}},
		"destination of a move":    {[]int{0}, []clientCall{newRenameCall("/a/file", "/b/moved")}},
	} {
		for _, killsAllServers := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", killsAllServers), func(t *testing.T) {
				cluster := startFaultyCluster(t, stripefs.DefaultModel)
				runCalls(t, stripefs.NewClient(cluster), newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newWideCreateCall("/a/file"), newWideCreateCall("/b/file"),
					newWriteCall("/a/file", 0, size), newWriteCall("/b/file", 0, size), (*stripefs.Client).SyncAll)
				swapDisks, client := cluster.copyDisks(scenario.copied...), stripefs.NewClient(cluster)
				runCalls(t, client, scenario.calls...)
				server := stripefs.GetServerName(scenario.copied[0])
				if killsAllServers {
					cluster.killAllServers()
				}
				swapDisks()
				requireError(t, stripefs.CheckDiskAges(cluster.listDisks()), server+" is an earlier copy")
				requireError(t, client.SyncAll(), server+" runs on an earlier copy")
				swapDisks()
				cluster.recoverDisks()
				describeTree(t, stripefs.NewClient(cluster), "/")
			})
		}
	}
}

// The flush of the clean stop leaves the fsync no disk call of its own.
func TestSnapshotFromBeforeFlushIsRefusedByRecover(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	swapDisks, client := cluster.copyDisks(2), stripefs.NewClient(cluster)
	runCalls(t, client, newWideCreateCall("/file"), newWriteCall("/file", 0, 1<<20))
	cluster.restartCleanly(2)
	runCalls(t, client, newSyncCall("/file"))
	cluster.killAllServers()
	swapDisks()
	requireError(t, stripefs.CheckDiskAges(cluster.listDisks()), "storage0 is an earlier copy")
}

func TestPowerLossAtAnyDiskCallLeavesNoEarlierCopy(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	var crashes [][stripefs.ServerCount]journaledDisk
	cluster.getDiskError = func() error {
		var crash [stripefs.ServerCount]journaledDisk
		for server, local := range cluster.disks {
			crash[server] = *local
		}
		crashes = append(crashes, crash)
		return nil
	}
	runCalls(t, stripefs.NewClient(cluster), everyChange...)
	cluster.disableFaults()
	for index, crash := range crashes {
		for server := range crash {
			cluster.disks[server] = &crash[server]
			cluster.restartServer(server, (server+index)%3 != 0)
		}
		requireNoError(t, stripefs.CheckDiskAges(cluster.listDisks()))
	}
}

// Each set omits one server that has taken part in the overwrite, whose backup is on metadata1.
func TestSnapshotsOfTwoServersAreRefused(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	for _, scenario := range []struct {
		copied []int
		length int
	}{
		{[]int{0, 5}, size - 3},
		{[]int{0, 1, 5}, size - 3},
		{allServers[:stripefs.ServerCount-1], size - 3},
		{append([]int{0}, allServers[stripefs.MetadataServerCount:]...), 10},
		{allServers[1:], 10},
	} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		runCalls(t, stripefs.NewClient(cluster), newWideCreateCall("/file"), newSyncedWriteCall("/file", 0, size), newSyncedWriteCall("/file", 1, size-1))
		swapDisks := cluster.copyDisks(scenario.copied...)
		runCalls(t, stripefs.NewClient(cluster), newSyncedWriteCall("/file", 3, scenario.length))
		cluster.killAllServers()
		swapDisks()
		if stripefs.CheckDiskAges(cluster.listDisks()) == nil {
			t.Errorf("the snapshots of the servers %v lack a synced overwrite of %d bytes, and are accepted", scenario.copied, scenario.length)
		}
	}
}
