package stripefs_test

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// copyDisks returns a function that exchanges the disks of servers with copies from the time of this call.
func (c *faultyCluster) copyDisks(servers ...int) (swapDisks func()) {
	copies := map[int]*journaledDisk{}
	for _, server := range servers {
		copies[server] = &journaledDisk{changes: slices.Clone(c.disks[server].changes), syncedCount: c.disks[server].syncedCount}
	}
	return func() {
		for _, server := range servers {
			c.disks[server], copies[server] = copies[server], c.disks[server]
			c.restartServer(server, false)
		}
	}
}

func (c *faultyCluster) killAllServers() {
	for _, server := range allServers {
		c.restartServer(server, true)
	}
}

func TestEarlierMetadataCopyIsRefusedAfterKill(t *testing.T) {
	t.Parallel()
	for _, copied := range [][]int{{0}, {1}, {0, 1}} {
		for _, isAfterRecovery := range []bool{false, true} {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Mkdir, "/a"), (*stripefs.Client).SyncAll)
			if cluster.restartCleanly(copied...); isAfterRecovery {
				cluster.recoverDisks()
			}
			swapDisks, client := cluster.copyDisks(copied...), stripefs.NewClient(cluster)
			for _, name := range []string{"/file", "/a/file"} {
				runCalls(t, client, newCreateCall(name), newSyncedWriteCall(name, 0, 100), (*stripefs.Client).SyncAll)
			}
			expected := describeTree(t, client, "/")
			cluster.killAllServers()
			swapDisks()
			requireError(t, stripefs.NewClient(cluster).SyncAll(), stripefs.GetServerName(copied[0])+" runs on an earlier copy")
			swapDisks()
			cluster.recoverDisks()
			requireDurableTree(t, cluster, expected, fmt.Sprint("copies of ", copied))
		}
	}
}

func TestCopyFromBeforeRecoveryIsRefused(t *testing.T) {
	t.Parallel()
	for _, server := range []int{0, 1, 2, 11} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		cluster.restartCleanly(server)
		swapDisks := cluster.copyDisks(server)
		runCalls(t, stripefs.NewClient(cluster), newCreateCall("/file"), newSyncedWriteCall("/file", 0, 1<<20))
		cluster.recoverDisks()
		swapDisks()
		requireError(t, stripefs.NewClient(cluster).SyncAll(), stripefs.GetServerName(server)+" runs on an earlier copy")
		cluster.acceptEarlierCopy()
		runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
	}
}

func TestAcceptedCopyRepeatsNoIDAndNoIncarnation(t *testing.T) {
	t.Parallel()
	for recoveryCount := range 4 {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Mkdir, "/a"), (*stripefs.Client).SyncAll)
		swapDisks := cluster.copyDisks(0)
		for range recoveryCount {
			cluster.recoverDisks()
			runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
		}
		earlier := stripefs.NewClient(cluster)
		runCalls(t, earlier, newCreateCall("/old"), newRenameCall("/old", "/a/old"), (*stripefs.Client).SyncAll)
		swapDisks()
		cluster.acceptEarlierCopy()
		client := stripefs.NewClient(cluster)
		old := testutil.RequireValue(client.LookupPath("/a/old"))(t)
		if created := testutil.RequireValue(client.Create("/new", stripefs.GetDefaultLayout()))(t).Entry; created.ID <= old.ID {
			t.Errorf("after %d recoveries the new ID is %s, expected one above %s", recoveryCount, created.ID, old.ID)
		}
		if err := earlier.Sync(old); !errors.Is(err, syscall.ESHUTDOWN) {
			t.Errorf("after %d recoveries the earlier client got %v, expected ESHUTDOWN", recoveryCount, err)
		}
	}
}

// The recovery of 76ef93c sets the mark, and changes neither /tables nor the boot record.
func TestRecoveryMarkInvalidatesSavedTables(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	earlier := stripefs.NewClient(cluster)
	runCalls(t, earlier, newCreateCall("/file"))
	cluster.restartCleanly(allServers...)
	for _, server := range allServers {
		requireNoError(t, cluster.disks[server].SetAttribute("/format", "user.recovered", "1"))
		cluster.restartServer(server, false)
	}
	if err := earlier.SyncAll(); !errors.Is(err, syscall.ESHUTDOWN) {
		t.Errorf("the earlier client got %v, expected ESHUTDOWN", err)
	}
	requireDurableTree(t, cluster, "file(0:0)", "recovery")
}

// The root and /b are on metadata0, and /a is on metadata1.
func TestAcceptedCopyLeavesOneNameOfMovedFile(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		copied   int
		renames  [][2]string
		expected string
	}{
		{0, [][2]string{{"/file", "/a/file"}}, "a(file(0:0)other(0:0))b()"},
		{1, [][2]string{{"/a/other", "/b/other"}}, "a()b(other(0:0))file(0:0)"},
		{0, [][2]string{{"/b", "/a/b"}, {"/file", "/a/moved"}}, "a(b()moved(0:0)other(0:0))"},
	} {
		cluster, mkdir := startFaultyCluster(t, stripefs.DefaultModel), (*stripefs.Client).Mkdir
		client := stripefs.NewClient(cluster)
		runCalls(t, client, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newCreateCall("/file"), newCreateCall("/a/other"))
		cluster.restartCleanly(scenario.copied)
		swapDisks := cluster.copyDisks(scenario.copied)
		for _, paths := range scenario.renames {
			runCalls(t, client, newRenameCall(paths[0], paths[1]))
		}
		swapDisks()
		cluster.acceptEarlierCopy()
		requireDurableTree(t, cluster, scenario.expected, fmt.Sprint(scenario.renames))
	}
}

// The copy has /b and /b/a, and metadata1 has the later name of b inside a.
func TestAcceptedCopyLeavesNoCycleOfDirectories(t *testing.T) {
	t.Parallel()
	cluster, mkdir := startFaultyCluster(t, stripefs.DefaultModel), (*stripefs.Client).Mkdir
	client := stripefs.NewClient(cluster)
	runCalls(t, client, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newCreateCall("/a/file"), newRenameCall("/a", "/b/a"))
	cluster.restartCleanly(0)
	swapDisks := cluster.copyDisks(0)
	runCalls(t, client, newRenameCall("/b/a", "/a"), newRenameCall("/b", "/a/b"))
	swapDisks()
	cluster.acceptEarlierCopy()
	requireDurableTree(t, cluster, "b(a(file(0:0)))", "cycle")
}
