package stripefs_test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

type clientCall = func(*stripefs.Client) error

const threeUnits = 3 * stripefs.StripeAlignment

func newPathCall(call func(*stripefs.Client, string) (stripefs.Change, error), name string) clientCall {
	return func(client *stripefs.Client) error {
		_, err := call(client, name)
		return err
	}
}

func newRenameCall(oldName, newName string) clientCall {
	return newPathCall(func(c *stripefs.Client, name string) (stripefs.Change, error) { return c.Rename(name, newName) }, oldName)
}

func newCreateCall(name string) clientCall {
	layout := stripefs.Layout{StripeCount: 2, StripeSize: stripefs.StripeAlignment}
	return newPathCall(func(c *stripefs.Client, name string) (stripefs.Change, error) { return c.Create(name, layout) }, name)
}

func newFileCall(name string, call func(*stripefs.Client, stripefs.Entry) error) clientCall {
	return func(client *stripefs.Client) error {
		opened, err := client.Open(name)
		if err != nil {
			return err
		}
		return call(client, opened.Entry)
	}
}

func newWriteCall(name string, offset int64, length int) clientCall {
	data := bytes.Repeat([]byte{byte(1 + offset%251)}, length)
	return newFileCall(name, func(c *stripefs.Client, file stripefs.Entry) error { return c.Write(file, data, offset) })
}

func newTruncateCall(name string, size int64) clientCall {
	return newFileCall(name, func(c *stripefs.Client, file stripefs.Entry) error { return c.Truncate(file, size) })
}

func newSyncCall(name string) clientCall { return newFileCall(name, (*stripefs.Client).Sync) }

// newSyncedWriteCall repeats its write while the sync reports a loss.
func newSyncedWriteCall(name string, offset int64, length int) clientCall {
	return func(client *stripefs.Client) error {
		for {
			if err := newWriteCall(name, offset, length)(client); err != nil {
				return err
			}
			if err := newSyncCall(name)(client); !errors.Is(err, syscall.EIO) {
				return err
			}
		}
	}
}

// everyChange has each kind of call. No fault may change its result, because it syncs each write.
var everyChange = []clientCall{
	newPathCall((*stripefs.Client).Mkdir, "/a"), newPathCall((*stripefs.Client).Mkdir, "/b"),
	newPathCall((*stripefs.Client).Mkdir, "/b/empty"), newPathCall((*stripefs.Client).Mkdir, "/a/removed"),
	newCreateCall("/a/file"), newSyncedWriteCall("/a/file", 0, threeUnits), newTruncateCall("/a/file", 100),
	newRenameCall("/a/file", "/a/renamed"), newSyncedWriteCall("/a/renamed", threeUnits, 10),
	newCreateCall("/b/replaced"), newSyncedWriteCall("/b/replaced", 1, 10), newRenameCall("/a/renamed", "/b/replaced"),
	newCreateCall("/a/unlinked"), newPathCall((*stripefs.Client).Unlink, "/a/unlinked"),
	newPathCall((*stripefs.Client).Rmdir, "/a/removed"), newRenameCall("/b/replaced", "/a/moved"),
	newRenameCall("/a", "/b/empty"), newPathCall((*stripefs.Client).SyncDirectory, "/b"),
}

func describeTree(t *testing.T, client *stripefs.Client, root string) (description string) {
	if entry := testutil.RequireValue(client.LookupPath(root))(t); entry.Kind == disk.File {
		data := testutil.RequireValue(client.ReadAll(entry, 0, -1))(t)
		return fmt.Sprint(len(data), ":", crc32.ChecksumIEEE(data))
	}
	for _, name := range testutil.RequireValue(client.ListPath(root))(t) {
		description += name + "(" + describeTree(t, client, root+"/"+name) + ")"
	}
	return description
}

// listExpectedTrees returns the tree before each call of everyChange, and after the last.
func listExpectedTrees(t *testing.T) []string {
	client, trees := stripefs.NewClient(startFaultyCluster(t, stripefs.DefaultModel)), []string{""}
	for _, call := range everyChange {
		requireNoError(t, call(client))
		trees = append(trees, describeTree(t, client, "/"))
	}
	return trees
}

// requireDurableTree syncs the cluster, and then cuts the power of all servers.
func requireDurableTree(t *testing.T, cluster *faultyCluster, expected, fault string) {
	cluster.disableFaults()
	visible := describeTree(t, stripefs.NewClient(cluster), "/")
	requireNoError(t, stripefs.NewClient(cluster).SyncAll())
	cluster.recoverDisks()
	if durable := describeTree(t, stripefs.NewClient(cluster), "/"); visible != expected || durable != expected {
		t.Fatalf("%s: the tree is %q, and %q after recovery, expected %q", fault, visible, durable, expected)
	}
}

func runOnFaultModels(t *testing.T, run func(t *testing.T, model string, trees []string)) {
	t.Parallel()
	for _, model := range []string{stripefs.DefaultModel, "posix"} {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			run(t, model, listExpectedTrees(t))
		})
	}
}

func runEveryChange(t *testing.T, cluster *faultyCluster, expected, fault string) {
	client := stripefs.NewClient(cluster)
	for index, call := range everyChange {
		if err := call(client); err != nil {
			t.Fatalf("%s: call %d: %v", fault, index, err)
		}
	}
	requireDurableTree(t, cluster, expected, fault)
}

func TestRestartAtAnyMessageChangesNoResult(t *testing.T) {
	testutil.SkipLongTest(t)
	runOnFaultModels(t, func(t *testing.T, model string, trees []string) {
		for faultIndex, remainingCount := 0, -1; remainingCount < 0; faultIndex++ {
			cluster := startFaultyCluster(t, model)
			remainingCount = faultIndex / 2
			cluster.interceptMessage = func(server int) bool {
				if remainingCount--; remainingCount == -1 {
					cluster.restartServer(server, faultIndex%2 == 0)
				}
				return remainingCount == -1
			}
			runEveryChange(t, cluster, trees[len(trees)-1], fmt.Sprint("fault ", faultIndex))
		}
	})
}

// One metadata server keeps running, and the other servers also restart during their own and each other's repairs.
func TestRepeatedRestartsChangeNoResult(t *testing.T) {
	runOnFaultModels(t, func(t *testing.T, model string, trees []string) {
		for seed := range 8 * *workloadCount {
			cluster, random := startFaultyCluster(t, model), rand.New(rand.NewPCG(uint64(seed), 0))
			cluster.interceptMessage = func(server int) bool {
				isLost := random.IntN(30) == 0
				if isLost && server != seed%stripefs.MetadataServerCount {
					cluster.restartServer(server, random.IntN(2) == 0)
				}
				return isLost
			}
			runEveryChange(t, cluster, trees[len(trees)-1], fmt.Sprint("seed ", seed))
		}
	})
}

func TestCallWithDiskErrorIsAtomicAndCanBeRepeated(t *testing.T) {
	runOnFaultModels(t, func(t *testing.T, model string, trees []string) {
		for faultIndex, remainingCount := 0, -1; remainingCount < 0; faultIndex++ {
			cluster := startFaultyCluster(t, model)
			remainingCount = faultIndex / 2
			cluster.getDiskError = func() error { // With an odd faultIndex, the disks stay full until a call fails.
				if remainingCount--; remainingCount == -1 || remainingCount < 0 && faultIndex%2 == 1 {
					return syscall.ENOSPC
				}
				return nil
			}
			client := stripefs.NewClient(cluster)
			for index, call := range everyChange {
				err := call(client)
				if err == nil {
					continue
				}
				if cluster.disableFaults(); !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("fault %d: call %d returned %v, expected ENOSPC", faultIndex, index, err)
				}
				if err := call(client); err != nil && !errors.Is(err, syscall.ENOENT) {
					t.Fatalf("fault %d: the repetition of call %d returned %v", faultIndex, index, err)
				}
			}
			requireDurableTree(t, cluster, trees[len(trees)-1], fmt.Sprint("fault ", faultIndex))
		}
	})
}

func (c *faultyCluster) restartStorageServers() {
	for server := stripefs.MetadataServerCount; server < stripefs.ServerCount; server++ {
		c.restartServer(server, true)
	}
}

func TestLostWriteFailsUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	writer := stripefs.NewClient(cluster)
	readFile := newFileCall("/file", func(c *stripefs.Client, file stripefs.Entry) error {
		_, err := c.ReadAll(file, 0, -1)
		return err
	})
	syncHead := newFileCall("/file", func(c *stripefs.Client, file stripefs.Entry) error { return c.SyncRange(file, 0, 100) })
	requireNoError(t, errors.Join(newCreateCall("/file")(writer), newWriteCall("/file", 0, threeUnits)(writer)))
	cluster.restartStorageServers()
	requireError(t, readFile(writer), "lost unsynced writes")
	for server := range stripefs.MetadataServerCount {
		cluster.restartServer(server, true)
		requireError(t, newSyncCall("/file")(stripefs.NewClient(cluster)), "lost unsynced writes")
	}
	requireError(t, writer.SyncAll(), "lost unsynced writes")
	requireError(t, syncHead(writer), "lost unsynced writes")
	requireNoError(t, errors.Join(readFile(stripefs.NewClient(cluster)), newWriteCall("/file", 0, 100)(writer), syncHead(writer)))
	requireError(t, newSyncCall("/file")(writer), "lost unsynced writes")
	requireNoError(t, errors.Join(newTruncateCall("/file", 100)(writer), newSyncCall("/file")(writer), readFile(writer)))
}

func TestWriteBeforePeriodicFlushIsNotLost(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client := stripefs.NewClient(cluster)
	requireNoError(t, errors.Join(newCreateCall("/file")(client), newWriteCall("/file", 0, 100)(client)))
	expected := describeTree(t, client, "/")
	cluster.Sleep(0)
	cluster.restartStorageServers()
	requireNoError(t, newSyncCall("/file")(client))
	requireDurableTree(t, cluster, expected, "restart")
}

func TestPausedTruncateCutsNoLaterWriteAfterRestarts(t *testing.T) {
	t.Parallel()
	for messageIndex, remainingCount := 0, -1; remainingCount < 0; messageIndex++ {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other, expected := stripefs.NewClient(cluster), "file(0:0)"
		requireNoError(t, errors.Join(newCreateCall("/file")(other), newSyncedWriteCall("/file", 0, threeUnits)(other)))
		remainingCount = messageIndex
		cluster.interceptMessage = func(int) bool {
			if remainingCount--; remainingCount == -1 {
				cluster.restartServer(0, true)
				cluster.restartStorageServers()
				requireNoError(t, newSyncedWriteCall("/file", 5000, 10)(other))
				if testutil.RequireValue(other.GetSize(testutil.RequireValue(other.LookupPath("/file"))(t)))(t) < threeUnits {
					expected = fmt.Sprintf("file(5010:%d)", crc32.ChecksumIEEE(append(make([]byte, 5000), bytes.Repeat([]byte{232}, 10)...)))
				}
				cluster.restartStorageServers()
			}
			return false
		}
		requireNoError(t, newTruncateCall("/file", 0)(stripefs.NewClient(cluster)))
		requireDurableTree(t, cluster, expected, fmt.Sprint("pause at message ", messageIndex))
	}
}

func TestMetadataServerRestartsAfterManyUnsyncedChanges(t *testing.T) {
	t.Parallel()
	const fileCount = 17000
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client := stripefs.NewClient(cluster)
	for index := range fileCount {
		requireNoError(t, newCreateCall(fmt.Sprintf("/%05d", index))(client))
	}
	cluster.restartServer(0, true)
	if names := testutil.RequireValue(client.ListPath("/"))(t); len(names) != fileCount {
		t.Errorf("the root has %d names, expected %d", len(names), fileCount)
	}
}
