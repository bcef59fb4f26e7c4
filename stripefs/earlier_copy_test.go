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
			reason := stripefs.GetServerName(copied[0]) + " runs on an earlier copy"
			if isAfterRecovery && copied[0] == 1 {
				reason = "metadata0 did not stop cleanly"
			}
			requireError(t, stripefs.NewClient(cluster).SyncAll(), reason)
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
		cluster.recoverDisks()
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
		cluster.recoverDisks()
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

func TestAcceptedCopyLeavesOneNameOfMovedFile(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/file"))
	cluster.restartCleanly(0)
	swapDisks := cluster.copyDisks(0)
	runCalls(t, stripefs.NewClient(cluster), newRenameCall("/file", "/a/file"))
	swapDisks()
	cluster.recoverDisks()
	var violation error
	if tree := describeTree(t, stripefs.NewClient(cluster), "/"); tree != "a(file(0:0))" {
		violation = fmt.Errorf("the tree is %q, expected only /a/file", tree)
	}
	testutil.ExpectKnownBug(t, "a file that has moved since an accepted copy has two names, and the unlink of one destroys it", violation)
}
