package stripefs_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// A copying program reads /chunks before a synced write, and /format after it.
func TestFileByFileCopyOfRunningServerIsRefused(t *testing.T) {
	t.Parallel()
	const server, bootAttribute = stripefs.MetadataServerCount, "user.boot"
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client := stripefs.NewClient(cluster)
	file := testutil.RequireValue(client.Create("/file", stripefs.GetDefaultLayout()))(t).Entry
	changes := slices.Clone(cluster.disks[server].changes)
	runCalls(t, client, newSyncedWriteCall("/file", 0, 1<<20))
	if bytes.Contains(testutil.RequireValue(client.ReadAll(file, 0, -1))(t), []byte{0}) {
		t.Fatal("the file has a zero before the copy")
	}
	laterRecord := testutil.RequireValue(cluster.disks[server].GetAttribute("/format", bootAttribute))(t)
	changes = append(changes, func(local disk.Disk) error { return local.SetAttribute("/format", bootAttribute, laterRecord) })
	cluster.disks[server] = &journaledDisk{changes: changes, syncedCount: len(changes)}
	cluster.restartServer(server, false)
	var violation error
	if data, err := stripefs.NewClient(cluster).ReadAll(file, 0, -1); err == nil && bytes.Contains(data, []byte{0}) {
		violation = errors.New("the synced file reads as zeros, expected an error")
	}
	testutil.ExpectKnownBug(t, "a file-by-file copy of a running server is accepted", violation)
}
