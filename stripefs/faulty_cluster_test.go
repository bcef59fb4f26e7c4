package stripefs_test

import (
	"bytes"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

type diskChange = func(disk.Disk) error

// journaledDisk persists its changes in order, at each sync.
type journaledDisk struct {
	disk.Disk
	cluster     *faultyCluster
	changes     []diskChange
	syncedCount int
	// hasNewCounts is whether the last changes only store sync counts and their revision. Fsync persists those alone.
	hasNewCounts bool
	// countStart is the index of the first of those changes that is not yet synced, and countEnd follows the last one of any count.
	countStart, countEnd int
	// identity is that of all its files. A snapshot keeps it, and a file-by-file copy has another.
	identity string
}

func (d *journaledDisk) IdentifyFile(string) (string, error) { return "disk" + d.identity, nil }

func (d *journaledDisk) applyChange(change diskChange) error {
	d.hasNewCounts = false
	err := d.cluster.getDiskError()
	if err == nil {
		err = change(d.Disk)
	}
	if err == nil {
		d.changes = append(d.changes, change)
	}
	return err
}

func (d *journaledDisk) Create(path string) error {
	return d.applyCountChange(isRevisionPath(path), func(inner disk.Disk) error { return inner.Create(path) })
}

func (d *journaledDisk) Mkdir(path string) error {
	return d.applyChange(func(inner disk.Disk) error { return inner.Mkdir(path) })
}

func (d *journaledDisk) Unlink(path string) error {
	return d.applyCountChange(isRevisionPath(path), func(inner disk.Disk) error { return inner.Unlink(path) })
}

func (d *journaledDisk) Rmdir(path string) error {
	return d.applyChange(func(inner disk.Disk) error { return inner.Rmdir(path) })
}

func (d *journaledDisk) Rename(path, newPath string) error {
	return d.applyCountChange(isRevisionPath(path), func(inner disk.Disk) error { return inner.Rename(path, newPath) })
}

func (d *journaledDisk) WriteAt(path string, data []byte, offset int64) error {
	data = bytes.Clone(data)
	return d.applyChange(func(inner disk.Disk) error { return inner.WriteAt(path, data, offset) })
}

func (d *journaledDisk) Trim(path string, size int64) error {
	return d.applyChange(func(inner disk.Disk) error { return inner.Trim(path, size) })
}

func (d *journaledDisk) Fdatasync(string) error { return d.Syncfs() }

func (d *journaledDisk) Syncfs() error {
	err := d.cluster.getDiskError()
	if err == nil {
		d.syncedCount = len(d.changes)
	}
	return err
}

// faultyCluster runs production servers on journaled disks in memory.
type faultyCluster struct {
	wire.LocalCluster
	t        *testing.T
	model    string
	disks    [stripefs.ServerCount]*journaledDisk
	handlers [stripefs.ServerCount]wire.Handler
	stops    [stripefs.ServerCount]func() error
	// interceptMessage runs before each request to server and before each response. It reports whether the message is lost.
	interceptMessage func(server int) bool
	// lossError is the error of a lost message.
	lossError error
	// getDiskError returns the result of the next change or sync.
	getDiskError func() error
}

func startFaultyCluster(t *testing.T, model string) *faultyCluster {
	c := startInactiveCluster(t, model)
	requireNoError(t, stripefs.NewClient(c).SyncAll())
	return c
}

func startInactiveCluster(t *testing.T, model string) *faultyCluster {
	c := &faultyCluster{t: t, model: model, lossError: wire.ErrConnectionLost}
	c.disableFaults()
	for server := range c.disks {
		c.disks[server] = new(journaledDisk)
		c.restartServer(server, false)
	}
	return c
}

func (c *faultyCluster) disableFaults() {
	c.interceptMessage, c.getDiskError = func(int) bool { return false }, func() error { return nil }
}

func (c *faultyCluster) restartServer(server int, losesPower bool) {
	empty := testutil.RequireValue(record.NewEmptyDisks([]record.Server{{Name: "server", Model: c.model, SectorSize: 4096}}))(c.t)
	previous := c.disks[server]
	if losesPower {
		previous.changes = previous.changes[:previous.syncedCount]
	}
	for _, change := range previous.changes {
		requireNoError(c.t, change(empty[0]))
	}
	c.disks[server] = &journaledDisk{empty[0], c, slices.Clone(previous.changes), previous.syncedCount, false, 0, previous.countEnd, previous.identity}
	handler, stop, err := stripefs.StartProcess(server, c.disks[server], &c.LocalCluster, c.model, "CLUSTER")
	requireNoError(c.t, err)
	c.handlers[server], c.stops[server] = handler, stop
}

// restartCleanly stops all the given servers, and then starts them on what they have synced.
func (c *faultyCluster) restartCleanly(servers ...int) {
	for _, server := range servers {
		requireNoError(c.t, c.stops[server]())
	}
	for _, server := range servers {
		c.restartServer(server, true)
	}
}

func (c *faultyCluster) listDisks() (disks []disk.Disk) {
	for _, local := range c.disks {
		disks = append(disks, local)
	}
	return disks
}

// recoverDisks requires that no disk counts as an earlier copy.
func (c *faultyCluster) recoverDisks() {
	c.killAllServers()
	requireNoError(c.t, stripefs.CheckDiskAges(c.listDisks()))
	c.repairDisks()
}

// acceptEarlierCopy requires that a disk counts as one.
func (c *faultyCluster) acceptEarlierCopy() {
	c.killAllServers()
	requireError(c.t, stripefs.CheckDiskAges(c.listDisks()), "is an earlier copy")
	requireNoError(c.t, stripefs.PrepareAcceptance(c.listDisks()))
	c.repairDisks()
}

func (c *faultyCluster) repairDisks() {
	disks := c.listDisks()
	requireNoError(c.t, stripefs.Recover(disks))
	requireNoError(c.t, stripefs.AcceptDisks(disks))
	for server := range disks {
		c.restartServer(server, false)
	}
}

// interceptedClient passes each exchange of one client through intercept.
type interceptedClient struct {
	*faultyCluster
	intercept func(requests []wire.Request) error
}

func (c interceptedClient) Exchange(requests []wire.Request) ([][]byte, error) {
	if err := c.intercept(requests); err != nil {
		return nil, err
	}
	return c.faultyCluster.Exchange(requests)
}

func (c *faultyCluster) newInterceptedClient(intercept func(requests []wire.Request) error) *stripefs.Client {
	return stripefs.NewClient(interceptedClient{c, intercept})
}

func (c *faultyCluster) Exchange(requests []wire.Request) (responses [][]byte, err error) {
	responses = make([][]byte, len(requests))
	for index, request := range requests {
		if !c.interceptMessage(request.Server) {
			responses[index] = testutil.RequireValue(c.handlers[request.Server](request.Message))(c.t)
		}
		if responses[index] == nil || c.interceptMessage(request.Server) {
			responses[index], err = nil, c.lossError
		}
	}
	return responses, err
}
