package stripefs_test

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// prefixSyncDisk persists, at the Fsync of a path, only the changes up to the last one of that path, as a journal does.
type prefixSyncDisk struct {
	*journaledDisk
	changeCounts map[string]int
}

func (d prefixSyncDisk) recordChange(err error, paths ...string) error {
	for index := 0; err == nil && index < len(paths); index++ {
		d.changeCounts[paths[index]] = len(d.changes)
	}
	return err
}

func (d prefixSyncDisk) Create(name string) error {
	return d.recordChange(d.journaledDisk.Create(name), name, path.Dir(name))
}

func (d prefixSyncDisk) Unlink(name string) error {
	return d.recordChange(d.journaledDisk.Unlink(name), path.Dir(name))
}

func (d prefixSyncDisk) Rename(name, newName string) error {
	return d.recordChange(d.journaledDisk.Rename(name, newName), newName, path.Dir(name), path.Dir(newName))
}

func (d prefixSyncDisk) SetAttribute(name, key, value string) error {
	return d.recordChange(d.journaledDisk.SetAttribute(name, key, value), name)
}

func (d prefixSyncDisk) Fsync(name string) error {
	err := d.cluster.getDiskError()
	if err == nil {
		d.syncedCount = max(d.syncedCount, d.changeCounts[name])
	}
	return err
}

// The root is on metadata0, and /work is on metadata1. /new is created before each exchange of the call in turn, and the
// next disk call fails. The servers from StartServer sync no counts, which would persist /new too.
func TestDirectorySyncCoversCreateBeforeFailedChange(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]clientCall{
		"replacing move": newRenameCall("/work/file", "/file"), "move in": newRenameCall("/work/file", "/absent"),
		"move out": newRenameCall("/file", "/work/absent"), "rename": newRenameCall("/file", "/absent"),
		"create": newCreateCall("/absent"), "unlink": newPathCall((*stripefs.Client).Unlink, "/file"),
	} {
		for exchangeIndex := 0; ; exchangeIndex++ {
			cluster := startInactiveCluster(t, stripefs.DefaultModel)
			for server, local := range cluster.disks {
				cluster.handlers[server] = testutil.RequireValue(stripefs.StartServer(server, prefixSyncDisk{local, map[string]int{}}, &cluster.LocalCluster, cluster.model))(t)
			}
			other, local, expectedCount := stripefs.NewClient(cluster), cluster.disks[0], 0
			runCalls(t, other, newPathCall((*stripefs.Client).Mkdir, "/work"), newCreateCall("/file"), newCreateCall("/work/file"), (*stripefs.Client).SyncAll)
			_ = call(cluster.newClientWithHook(exchangeIndex, func() {
				runCalls(t, other, newCreateCall("/new"))
				expectedCount = len(local.changes)
				cluster.getDiskError = func() error { cluster.disableFaults(); return syscall.ENOSPC }
			}))
			if cluster.disableFaults(); expectedCount == 0 {
				break
			}
			runCalls(t, other, newPathCall((*stripefs.Client).SyncDirectory, "/"))
			if local.syncedCount < expectedCount {
				t.Errorf("%s, exchange %d: fsync_dir has persisted %d changes, expected at least %d", name, exchangeIndex, local.syncedCount, expectedCount)
			}
		}
	}
}

// startReplacementCluster limits the disk of server. The root and /staging are on metadata0, and /result is on metadata1.
func startReplacementCluster(t *testing.T, server int) (*faultyCluster, *limitedDisk, *stripefs.Client) {
	cluster, local := startLimitedCluster(t, server)
	client, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
	runCalls(t, client, newPathCall(mkdir, "/result"), newPathCall(mkdir, "/staging"), newPathCall(mkdir, "/result/empty"), newPathCall(mkdir, "/result/used"),
		newCreateCall("/staging/file"), newSyncedWriteCall("/staging/file", 0, 10), newCreateCall("/result/used/file"), (*stripefs.Client).SyncAll)
	return cluster, local, client
}

// The client of the move is killed before each exchange in turn.
func TestRefusedMoveOverDirectoryChangesNothing(t *testing.T) {
	t.Parallel()
	for destination, expectedError := range map[string]error{"/result/empty": syscall.ENOSPC, "/result/used": syscall.ENOTEMPTY} {
		for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
			cluster, local, client := startReplacementCluster(t, 0)
			expected, scenario := describeTree(t, client, "/"), fmt.Sprint(destination, ", kill ", exchangeCount)
			if errors.Is(expectedError, syscall.ENOSPC) {
				local.inodeLimit = local.countInodes("/")
			}
			var err error
			isKilled = cluster.runUntilKill(func(c *stripefs.Client) error { _, err = c.Rename("/staging", destination); return err }, exchangeCount) != nil
			if !isKilled && !errors.Is(err, expectedError) {
				t.Errorf("%s: the rename returned %v, expected %v", scenario, err, expectedError)
			}
			if actual := describeTree(t, client, "/"); actual != expected {
				t.Errorf("%s: the tree is %q, expected %q", scenario, actual, expected)
			}
			if intents := testutil.RequireValue(local.List("/intents"))(t); len(intents) > 0 {
				t.Errorf("%s: the intents %v remain, expected none", scenario, intents)
			}
			requireDurableTree(t, cluster, expected, scenario)
		}
	}
}

// fullEntryDisk returns ENOSPC for each change to the attribute of an entry, as a full XFS does.
type fullEntryDisk struct{ *journaledDisk }

func (d fullEntryDisk) SetAttribute(name, key, value string) error {
	if strings.HasPrefix(name, "/directories/") {
		return syscall.ENOSPC
	}
	return d.journaledDisk.SetAttribute(name, key, value)
}

func TestMoveOverDirectoryOnFullDestinationKeepsNoLock(t *testing.T) {
	t.Parallel()
	cluster, local, client := startReplacementCluster(t, 1)
	local.Disk = fullEntryDisk{cluster.disks[1]}
	requireError(t, newRenameCall("/staging", "/result/empty")(client), syscall.ENOSPC.Error())
	_, violation := stripefs.NewClient(cluster).Unlink("/staging/file")
	testutil.ExpectKnownBug(t, "a move that has removed the directory at its full destination keeps its locks", violation)
}
