package stripefs_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// fillableDisk fails each SetAttribute with ENOSPC while isFull. The unlink of the reserve frees space.
type fillableDisk struct {
	disk.Disk
	isFull bool
	// syncError is the result of the next sync.
	syncError error
}

func (d *fillableDisk) Allocate(string, int64) error { return nil }

func (d *fillableDisk) SetAttribute(path, name, value string) error {
	if d.isFull {
		return syscall.ENOSPC
	}
	return d.Disk.SetAttribute(path, name, value)
}

func (d *fillableDisk) Unlink(path string) error {
	err := d.Disk.Unlink(path)
	d.isFull = d.isFull && (err != nil || path != "/reserve")
	return err
}

func (d *fillableDisk) Fsync(string) error { return d.Syncfs() }

func (d *fillableDisk) Syncfs() (err error) {
	if err, d.syncError = d.syncError, nil; err != nil {
		return err
	}
	return d.Disk.Syncfs()
}

// startFillableCluster returns a cluster with an unsynced write to /file on each storage server.
func startFillableCluster(t *testing.T) (cluster *faultyCluster, disks []*fillableDisk, file stripefs.Entry) {
	cluster = startInactiveCluster(t, stripefs.DefaultModel)
	for server, inner := range cluster.disks {
		local := &fillableDisk{Disk: inner}
		handler, stop, err := stripefs.StartProcess(server, local, &cluster.LocalCluster, cluster.model, "CLUSTER")
		requireNoError(t, err)
		cluster.handlers[server], cluster.stops[server], disks = handler, stop, append(disks, local)
	}
	client := stripefs.NewClient(cluster)
	runCalls(t, client, newCreateCall("/file"), newWriteCall("/file", 0, 1<<20))
	return cluster, disks, testutil.RequireValue(client.LookupPath("/file"))(t)
}

func TestMetadataRestartKeepsWritesOfFullServers(t *testing.T) {
	t.Parallel()
	cluster, disks, file := startFillableCluster(t)
	for _, local := range disks[stripefs.MetadataServerCount:] {
		local.isFull = true
	}
	cluster.restartCleanly(0)
	requireNoError(t, stripefs.NewClient(cluster).Sync(file))
}

func TestMetadataRestartKeepsReservesOfFullServers(t *testing.T) {
	t.Parallel()
	cluster, disks, _ := startFillableCluster(t)
	for _, local := range disks {
		local.isFull = true
	}
	disks[0].isFull = false
	cluster.restartCleanly(0)
	describeTree(t, stripefs.NewClient(cluster), "/")
	for server, local := range disks {
		if kind := testutil.RequireValue(local.GetKind("/reserve"))(t); local.isFull || kind != disk.File {
			t.Errorf("server %d: isFull is %v and /reserve has kind %v, expected false and a file", server, local.isFull, kind)
		}
	}
}

func TestFailedSyncDuringMetadataRestartReportsLostWrites(t *testing.T) {
	t.Parallel()
	for _, isFull := range []bool{false, true} {
		cluster, disks, file := startFillableCluster(t)
		for _, local := range disks[stripefs.MetadataServerCount:] {
			local.isFull, local.syncError = isFull, syscall.EIO
		}
		cluster.restartCleanly(0)
		_, _ = stripefs.NewClient(cluster).LookupPath("/file") // Its activation runs the syncs that fail.
		if err := stripefs.NewClient(cluster).Sync(file); !errors.Is(err, syscall.EIO) {
			t.Errorf("isFull=%v: Sync returned %v, expected EIO", isFull, err)
		}
	}
}

func TestMetadataRestartNeedsNoSpaceOnServersWithoutReserve(t *testing.T) {
	t.Parallel()
	for _, restarted := range []int{0, 1} {
		cluster, disks, file := startFillableCluster(t)
		for server, local := range disks {
			requireNoError(t, local.Unlink("/reserve"))
			local.isFull = server != restarted
		}
		cluster.restartCleanly(restarted)
		client := stripefs.NewClient(cluster)
		requireNoError(t, client.Sync(file))
		runCalls(t, client, newPathCall((*stripefs.Client).Unlink, "/file"), (*stripefs.Client).SyncAll)
		requireDurableTree(t, cluster, "", "full disks")
	}
}

// reservingDisk has space for /tables only within the largest allocation, and only after the unlink of the reserve.
type reservingDisk struct {
	disk.Disk
	reserveSize, freeSize int64
}

func (d *reservingDisk) Allocate(_ string, size int64) error {
	d.reserveSize = max(d.reserveSize, size)
	return nil
}

func (d *reservingDisk) Unlink(path string) error {
	if path == "/reserve" {
		d.freeSize = d.reserveSize
	}
	return d.Disk.Unlink(path)
}

func (d *reservingDisk) WriteAt(path string, data []byte, offset int64) error {
	if path == "/tables" && int64(len(data)) > d.freeSize {
		return syscall.ENOSPC
	}
	return d.Disk.WriteAt(path, data, offset)
}

func startReservingCluster(t *testing.T) (cluster *faultyCluster, disks []*reservingDisk) {
	cluster = startInactiveCluster(t, stripefs.DefaultModel)
	for server := range stripefs.MetadataServerCount {
		local := &reservingDisk{Disk: cluster.disks[server]}
		handler, stop, err := stripefs.StartProcess(server, local, &cluster.LocalCluster, cluster.model, "CLUSTER")
		requireNoError(t, err)
		cluster.handlers[server], cluster.stops[server], disks = handler, stop, append(disks, local)
	}
	return cluster, disks
}

// Each fence adds a row with its name to the tables.
func TestReserveHoldsLargeTables(t *testing.T) {
	t.Parallel()
	cluster, _ := startReservingCluster(t)
	client := stripefs.NewClient(cluster)
	for index := range 8 {
		client.SetFence(fmt.Sprint(index, strings.Repeat("x", 1<<20)))
		runCalls(t, client, newCreateCall(fmt.Sprint("/", index)))
	}
	cluster.restartCleanly(0, 1)
	runCalls(t, client, newCreateCall("/file"))
}

func TestPartialTablesAreRemoved(t *testing.T) {
	t.Parallel()
	cluster, disks := startReservingCluster(t)
	runCalls(t, stripefs.NewClient(cluster), newCreateCall("/file"))
	disks[0].reserveSize = 0
	requireError(t, cluster.stops[0](), "no space")
	requireNoError(t, cluster.disks[1].Create("/tables")) // A kill has interrupted the stop of this server.
	cluster.restartServer(1, false)
	for server := range disks {
		if kind := testutil.RequireValue(cluster.disks[server].GetKind("/tables"))(t); kind != disk.Absent {
			t.Errorf("server %d: /tables has kind %v, expected none", server, kind)
		}
	}
}

func TestRecoveryReleasesReserve(t *testing.T) {
	t.Parallel()
	for _, server := range []int{0, stripefs.MetadataServerCount} {
		cluster, disks, _ := startFillableCluster(t)
		stopped := cluster.listDisks()
		stopped[server], disks[server].isFull = disks[server], true
		requireNoError(t, stripefs.RecoverCluster(stopped, false))
	}
}

// inodeLimitedDisk has freeCount inodes for the files of the root.
type inodeLimitedDisk struct {
	disk.Disk
	freeCount int
}

func (d *inodeLimitedDisk) Allocate(string, int64) error { return nil }

func (d *inodeLimitedDisk) Create(name string) error {
	if kind, err := d.GetKind(name); err == nil && kind == disk.Absent && path.Dir(name) == "/" {
		if d.freeCount == 0 {
			return syscall.ENOSPC
		}
		d.freeCount--
	}
	return d.Disk.Create(name)
}

func (d *inodeLimitedDisk) Unlink(name string) error {
	err := d.Disk.Unlink(name)
	if err == nil && path.Dir(name) == "/" {
		d.freeCount++
	}
	return err
}

func (d *inodeLimitedDisk) countRootFiles(t *testing.T, prefix string) int {
	names := testutil.RequireValue(d.List("/"))(t)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }))
}

func (d *inodeLimitedDisk) startServer(cluster *faultyCluster, server int) {
	handler, stop, err := stripefs.StartProcess(server, d, &cluster.LocalCluster, cluster.model, "CLUSTER")
	requireNoError(cluster.t, err)
	cluster.handlers[server], cluster.stops[server] = handler, stop
}

func TestReserveGetsAnInodeBeforeTheFirstRevision(t *testing.T) {
	t.Parallel()
	for _, server := range []int{0, stripefs.MetadataServerCount} {
		for _, initialFreeCount := range []int{0, 1} {
			cluster := startInactiveCluster(t, stripefs.DefaultModel)
			local := &inodeLimitedDisk{cluster.disks[server], initialFreeCount}
			local.startServer(cluster, server)
			client := stripefs.NewClient(cluster)
			runCalls(t, client, newWideCreateCall("/file"))
			requireRevisionCount := func(expectedCount int) {
				runCalls(t, client, newSyncedWriteCall("/file", 0, 1<<20))
				if local.countRootFiles(t, "reserve") != 1 || local.countRootFiles(t, "revision-") != expectedCount {
					t.Fatalf("server %d: the root has %v, expected a reserve and %d revisions", server, testutil.RequireValue(local.List("/"))(t), expectedCount)
				}
			}
			local.freeCount += 1 - initialFreeCount
			requireRevisionCount(0)
			requireNoError(t, cluster.stops[server]())
			local.startServer(cluster, server)
			requireRevisionCount(0)
			local.freeCount++
			requireRevisionCount(1)
		}
	}
}

// A kill between the creation of a revision and the removal of the previous one has left both.
func TestInterruptedRevisionLeavesAnInodeForTheReserve(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, "posix")
	local := &inodeLimitedDisk{cluster.disks[stripefs.MetadataServerCount], 1}
	requireNoError(t, local.Create("/revision-1000"))
	local.startServer(cluster, stripefs.MetadataServerCount)
	runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
	if local.countRootFiles(t, "reserve") != 1 {
		t.Errorf("the root has %v, expected a reserve", testutil.RequireValue(local.List("/"))(t))
	}
	cluster.recoverDisks()
}

func TestExhaustedQuotaReleasesTheReserve(t *testing.T) {
	local := testutil.RequireValue(disk.OpenDirectory(t.TempDir()))(t)
	if err := local.Create("/reserve"); err != nil {
		t.Fatal(err)
	}
	err := stripefs.RunWithReserves(func() error {
		if kind, _ := local.GetKind("/reserve"); kind == disk.File {
			return syscall.EDQUOT
		}
		return nil
	}, local)
	if err != nil {
		t.Errorf("RunWithReserves returned %v, expected nil after the release of /reserve", err)
	}
}
