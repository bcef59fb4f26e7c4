package stripefs_test

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// limitedDisk returns ENOSPC for a new inode beyond inodeLimit, and for each write while rejectsWrites.
type limitedDisk struct {
	disk.Disk
	t             *testing.T
	inodeLimit    int
	rejectsWrites bool
}

func (d *limitedDisk) countInodes(name string) int {
	inodeCount := 1
	if testutil.RequireValue(d.GetKind(name))(d.t) != disk.File {
		for _, child := range testutil.RequireValue(d.List(name))(d.t) {
			inodeCount += d.countInodes(path.Join(name, child))
		}
	}
	return inodeCount
}

func (d *limitedDisk) createInode(create func(string) error, name string) error {
	if _, err := d.List(name); errors.Is(err, syscall.ENOENT) && d.countInodes("/") >= d.inodeLimit {
		return syscall.ENOSPC
	}
	return create(name)
}

func (d *limitedDisk) Create(name string) error     { return d.createInode(d.Disk.Create, name) }
func (d *limitedDisk) Mkdir(name string) error      { return d.createInode(d.Disk.Mkdir, name) }
func (d *limitedDisk) Allocate(string, int64) error { return nil }

func (d *limitedDisk) WriteAt(name string, data []byte, offset int64) error {
	if d.rejectsWrites {
		return syscall.ENOSPC
	}
	return d.Disk.WriteAt(name, data, offset)
}

// startLimitedCluster returns a cluster in which server runs on a limitedDisk, as yet without limits.
func startLimitedCluster(t *testing.T, server int) (*faultyCluster, *limitedDisk) {
	cluster := startInactiveCluster(t, stripefs.DefaultModel)
	local := &limitedDisk{Disk: cluster.disks[server], t: t, inodeLimit: math.MaxInt}
	handler, stop, err := stripefs.StartProcess(server, local, &cluster.LocalCluster, cluster.model, "CLUSTER")
	requireNoError(t, err)
	cluster.handlers[server], cluster.stops[server] = handler, stop
	return cluster, local
}

// exhaustInodes sets inodeLimit, and creates the files 0, 1, ... in directory until ENOSPC.
func (d *limitedDisk) exhaustInodes(client *stripefs.Client, directory string) {
	const freeCount = 12
	d.inodeLimit = d.countInodes("/") + freeCount
	var err error
	for index := 0; err == nil && index <= freeCount; index++ {
		err = newCreateCall(fmt.Sprint(directory, "/", index))(client)
	}
	requireError(d.t, err, syscall.ENOSPC.Error())
	runCalls(d.t, client, (*stripefs.Client).SyncAll)
}

func TestRemovalDeletesChunksOfFailedWrite(t *testing.T) {
	t.Parallel()
	listLeaksAfterRemoval := func(preparation ...clientCall) []string {
		cluster, local := startLimitedCluster(t, stripefs.MetadataServerCount)
		client := stripefs.NewClient(cluster)
		runCalls(t, client, newWideCreateCall("/file"))
		local.rejectsWrites = true
		requireError(t, newWriteCall("/file", 0, 1<<20)(client), syscall.ENOSPC.Error())
		runCalls(t, client, append(preparation, newPathCall((*stripefs.Client).Unlink, "/file"), newPathCall((*stripefs.Client).SyncDirectory, "/"))...)
		return listLeaks(t, cluster.listDisks())
	}
	if leaks := listLeaksAfterRemoval(newTruncateCall("/file", 1<<20)); leaks != nil {
		t.Fatalf("with a size that covers the write, %v remain, expected none", leaks)
	}
	if leaks := listLeaksAfterRemoval(); leaks != nil {
		t.Errorf("%v remain, expected none", leaks)
	}
}

// The inode of /file is on metadata0, and /a is on metadata1.
func TestWriteToRemovedFileLeavesNoChunks(t *testing.T) {
	t.Parallel()
	unlink, syncAll := (*stripefs.Client).Unlink, (*stripefs.Client).SyncAll
	for name, removal := range map[string][]clientCall{
		"unlink":        {newPathCall(unlink, "/file")},
		"synced unlink": {newPathCall(unlink, "/file"), syncAll},
		"replacement":   {newCreateCall("/new"), newRenameCall("/new", "/file"), newPathCall(unlink, "/file")},
		"other server": {
			newPathCall((*stripefs.Client).Mkdir, "/a"), newRenameCall("/file", "/a/file"),
			newPathCall(unlink, "/a/file"), newPathCall((*stripefs.Client).Rmdir, "/a"),
		},
	} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		client := stripefs.NewClient(cluster)
		runCalls(t, client, newCreateCall("/file"))
		file := testutil.RequireValue(client.LookupPath("/file"))(t)
		runCalls(t, client, removal...)
		if err := client.Write(file, make([]byte, threeUnits), 0); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("%s: the write returned %v, expected ESTALE", name, err)
		}
		runCalls(t, client, syncAll)
		if leaks := listLeaks(t, cluster.listDisks()); leaks != nil {
			t.Errorf("%s: %v remain, expected none", name, leaks)
		}
	}
}

func TestWriteThatOverlapsRemovalLeavesNoChunks(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client, isRemoved := stripefs.NewClient(cluster), false
	runCalls(t, client, newCreateCall("/file"))
	writer := cluster.newInterceptedClient(func(requests []wire.Request) error {
		if !isRemoved && len(requests) == 1 && requests[0].Server >= stripefs.MetadataServerCount {
			isRemoved = true
			runCalls(t, client, newPathCall((*stripefs.Client).Unlink, "/file"), (*stripefs.Client).SyncAll)
		}
		return nil
	})
	requireError(t, newWriteCall("/file", 0, 4)(writer), syscall.ESTALE.Error())
	runCalls(t, client, (*stripefs.Client).SyncAll)
	var violation error
	if leaks := listLeaks(t, cluster.listDisks()); leaks != nil {
		violation = fmt.Errorf("%v remain, expected none", leaks)
	}
	testutil.ExpectKnownBug(t, "the chunks of a write that overlaps the removal of its file remain until recover", violation)
}

// The disk calls of a move fail from each one in turn until it returns. Another client then ends the move.
func TestDiskErrorInDirectoryMoveLeavesNoLock(t *testing.T) {
	t.Parallel()
	for _, destination := range []string{"/result/new", "/result/empty"} {
		for callIndex, remainingCount := 0, -1; remainingCount < 0; callIndex++ {
			cluster, _, client := startReplacementCluster(t, 0)
			remainingCount = callIndex
			cluster.getDiskError = func() error {
				if remainingCount--; remainingCount < 0 {
					return syscall.EIO
				}
				return nil
			}
			_ = newRenameCall("/staging", destination)(client) // The move may or may not take effect.
			cluster.disableFaults()
			other := stripefs.NewClient(cluster)
			if tree := describeTree(t, other, "/"); strings.Count(tree, "file(10:") != 1 {
				t.Errorf("%s, errors from call %d: the tree is %s, expected one name of the moved file", destination, callIndex, tree)
			}
			runCalls(t, other, newRenameCall("/result/used", "/used"))
		}
	}
}

// Each disk call of the sync fails in turn. Without a repetition, only the file with the error may remain.
func TestDeletionContinuesAfterDiskError(t *testing.T) {
	t.Parallel()
	for _, syncCall := range []clientCall{newPathCall((*stripefs.Client).SyncDirectory, "/"), (*stripefs.Client).SyncAll} {
		for callIndex, remainingCount := 0, -1; remainingCount < 0; callIndex++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			client, names := stripefs.NewClient(cluster), []string{"/a", "/b", "/c"}
			for _, name := range names {
				runCalls(t, client, newCreateCall(name), newSyncedWriteCall(name, 0, threeUnits))
			}
			leakCountPerFile := 3 // An inode and two chunks.
			for _, name := range names {
				runCalls(t, client, newPathCall((*stripefs.Client).Unlink, name))
			}
			remainingCount = callIndex
			cluster.getDiskError = func() error {
				if remainingCount--; remainingCount == -1 {
					return syscall.EIO
				}
				return nil
			}
			err := syncCall(client)
			cluster.disableFaults()
			// An error before the deletions leaves all files.
			if leaks := listLeaks(t, cluster.listDisks()); len(leaks) > leakCountPerFile && len(leaks) < len(names)*leakCountPerFile {
				t.Errorf("disk call %d: %v remain, expected at most one file", callIndex, leaks)
			}
			if err != nil {
				runCalls(t, client, syncCall)
			}
			if leaks := listLeaks(t, cluster.listDisks()); leaks != nil {
				t.Errorf("disk call %d: %v remain after the repetition, expected none", callIndex, leaks)
			}
		}
	}
}

// /work is on metadata1, and the root and /work/run are on metadata0.
func TestClientFreesSpaceAfterMoveToFullServer(t *testing.T) {
	t.Parallel()
	cluster, local := startLimitedCluster(t, 0)
	client, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
	runCalls(t, client, newPathCall(mkdir, "/work"), newPathCall(mkdir, "/work/run"))
	local.exhaustInodes(client, "/work/run")
	runCalls(t, client, newPathCall((*stripefs.Client).Unlink, "/work/run/1"), (*stripefs.Client).SyncAll)
	local.inodeLimit = local.countInodes("/")
	if _, err := client.Rename("/work/run", "/published"); !errors.Is(err, syscall.ENOSPC) {
		requireNoError(t, err)
	}
	_, violation := stripefs.NewClient(cluster).Unlink("/work/run/0")
	if errors.Is(violation, syscall.ENOENT) {
		_, violation = stripefs.NewClient(cluster).Unlink("/published/0")
	}
	requireNoError(t, violation)
}

// The client of the move is killed before each exchange in turn, and the servers restart. /work is on metadata1.
func TestMoveToFullServerIsAbortedByAnyClient(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"/work/file", "/work/run"} {
		for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
			cluster, local := startLimitedCluster(t, 0)
			client, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
			runCalls(t, client, newPathCall(mkdir, "/work"), newPathCall(mkdir, "/work/run"), newCreateCall("/work/file"),
				newSyncedWriteCall("/work/file", 0, 10), newCreateCall("/work/run/0"), (*stripefs.Client).SyncAll)
			expected := describeTree(t, client, "/")
			local.inodeLimit = local.countInodes("/")
			var err error
			isKilled = cluster.runUntilKill(func(c *stripefs.Client) error { _, err = c.Rename(source, "/published"); return err }, exchangeCount) != nil
			if !isKilled && !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("the rename of %s returned %v, expected ENOSPC", source, err)
			}
			cluster.restartServer(1, true)
			if actual := describeTree(t, client, "/"); actual != expected {
				t.Errorf("%s, kill %d: the tree is %q, expected %q", source, exchangeCount, actual, expected)
			}
			if intents := testutil.RequireValue(cluster.disks[1].List("/intents"))(t); len(intents) > 0 {
				t.Errorf("%s, kill %d: the intents %v remain, expected none", source, exchangeCount, intents)
			}
			requireDurableTree(t, cluster, expected, fmt.Sprint(source, ", kill ", exchangeCount))
		}
	}
}

// /archive and /other are on metadata1, and /scratch and /run are on metadata0. Three objects have lost their names.
func TestAcceptanceNeedsNoFreeInode(t *testing.T) {
	t.Parallel()
	for _, freeCount := range []int{0, 1, 2, 3, 4, 100} {
		for callIndex, remainingCount := 0, -1; remainingCount < 0 && (callIndex == 0 || freeCount == 3); callIndex++ {
			cluster, local := startLimitedCluster(t, 0)
			client, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
			runCalls(t, client, newPathCall(mkdir, "/archive"), newPathCall(mkdir, "/scratch"), newPathCall(mkdir, "/other"), newPathCall(mkdir, "/run"),
				newCreateCall("/run/result"), newCreateCall("/a"), newCreateCall("/b"), newWriteCall("/a", 0, 10), newWriteCall("/b", 0, 20), (*stripefs.Client).SyncAll)
			swapDisks := cluster.copyDisks(1)
			runCalls(t, client, newRenameCall("/run", "/archive/run"), newRenameCall("/a", "/archive/a"), newRenameCall("/b", "/archive/b"))
			expected := []string{describeTree(t, client, "/archive/run"), describeTree(t, client, "/archive/a"), describeTree(t, client, "/archive/b")}
			local.exhaustInodes(client, "/scratch")
			local.inodeLimit = local.countInodes("/") + freeCount
			swapDisks()
			disks := cluster.listDisks()
			disks[0] = local
			requireError(t, stripefs.CheckDiskAges(disks), "metadata1 is an earlier copy")
			// With 3 free inodes, the first run is interrupted at each of its disk calls in turn.
			remainingCount = callIndex
			cluster.getDiskError = func() error {
				if remainingCount--; remainingCount < 0 {
					return errKilled
				}
				return nil
			}
			_ = stripefs.PrepareAcceptance(disks)
			cluster.disableFaults()
			for _, runStep := range []func([]disk.Disk) error{stripefs.PrepareAcceptance, stripefs.Recover, stripefs.AcceptDisks} {
				requireNoError(t, stripefs.RunWithReserves(func() error { return runStep(disks) }, disks...))
			}
			cluster.killAllServers()
			cluster.repairDisks()
			var actual []string
			client = stripefs.NewClient(cluster)
			for _, name := range testutil.RequireValue(client.ListPath("/lost+found"))(t) {
				actual = append(actual, describeTree(t, client, "/lost+found/"+name))
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%d free inodes, disk call %d: /lost+found has %q, expected %q", freeCount, callIndex, actual, expected)
			}
		}
	}
}
