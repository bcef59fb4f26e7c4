package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

// StartProcess and RecoverCluster have code for copies of disks, which no recording runs. The scenario "processes" makes each kind of
// call on them, between a power loss, kills and clean stops, and compares all names and data with a sequentialModel.

// processCluster is a set of untraced servers from stripefs.StartProcess, with one client.
type processCluster struct {
	*checkedClient
	disks         []disk.Disk
	stopFunctions []func() error
}

func (h *history) newProcessCluster() (*processCluster, error) {
	disks, err := h.newMemoryDisks("")
	c := &processCluster{checkedClient: &checkedClient{restartedCluster: &restartedCluster{history: h, snapshot: newSnapshot(), limitsWaits: true}}, disks: disks}
	c.Disks, c.model = disks, newSequentialModel(&c.snapshot, nil)
	return c, err
}

func (h *history) checkProcesses(task.Restart) (*trace.Trace, error) {
	c, err := h.newProcessCluster()
	if err != nil {
		return nil, err
	}
	c.startProcesses()
	for _, directory := range probeDirectories {
		c.makeDirectory(directory)
	}
	for round, isKill := range []bool{true, false, true} {
		for index, directory := range probeDirectories {
			c.changeFiles(fmt.Sprint(round, "-", index), directory, probeDirectories[1-index])
		}
		c.syncAll()
		c.compareTree("/", stripefs.StartProcess)
		if isKill {
			c.runCall("/", stripefs.RecoverCluster, func() error { return stripefs.RecoverCluster(c.disks, false) })
		}
		for index := 0; !isKill && index < len(c.stopFunctions); index++ {
			c.runCall("/", stripefs.StartProcess, c.stopFunctions[index])
		}
		if c.startProcesses(); isKill {
			c.compareTree("/", stripefs.RecoverCluster)
		} else {
			c.compareTree("/", stripefs.StartProcess)
		}
	}
	if c.err != nil {
		return new(trace.Trace), c.err
	}
	return new(trace.Trace), h.checkProcessPowerLoss()
}

// checkProcessPowerLoss follows the kills, which have shown that RecoverCluster loses nothing. So a loss names StartProcess.
func (h *history) checkProcessPowerLoss() error {
	c, err := h.newProcessCluster()
	if err != nil {
		return err
	}
	events, err := record.TraceDisks(c.disks, c.makeSyncedChanges)
	if err == nil {
		c.disks, err = record.BuildSyncedDisks(h.trace.Servers, events)
	}
	if err != nil {
		return err
	}
	c.Disks = c.disks
	c.runCall("/", stripefs.RecoverCluster, func() error { return stripefs.RecoverCluster(c.disks, false) })
	c.startProcesses()
	c.compareTree("/", stripefs.StartProcess)
	return c.err
}

// makeSyncedChanges starts the servers on empty disks, and syncs each changed file and directory but no server.
// It removes no file, because the collection of orphans is a part of Recover, which other scenarios judge.
func (c *processCluster) makeSyncedChanges(disks []disk.Disk) error {
	c.Disks, c.disks = disks, disks
	c.startProcesses()
	for _, directory := range probeDirectories {
		c.makeDirectory(directory)
	}
	c.syncDirectory("/")
	for index, directory := range probeDirectories {
		otherDirectory := probeDirectories[1-index]
		for _, name := range []string{"/kept", "/created"} {
			file := c.createFile(directory + name)
			c.writeFile(file, 100, 3*pageSize)
			c.truncateFile(file, 2*pageSize+50)
			c.syncFile(file)
			c.writeFile(file, 200, 100) // Its sync has no new chunk or size.
			c.syncFile(file)
		}
		c.renamePath(directory+"/created", otherDirectory+"/moved")
		c.syncDirectory(otherDirectory)
		c.makeDirectory(directory + "/empty")
		c.syncDirectory(directory)
	}
	return c.err
}

// startProcesses replaces the servers and the client. Each server starts at its first request.
func (c *processCluster) startProcesses() {
	rank := new(localRank)
	rank.StartServer = func(server int) (wire.Handler, error) {
		host := &serverProcess{Host: rank, peers: stripefs.NewMemberNetwork(peerNetwork{rank})}
		handler, stop, err := stripefs.StartProcess(server, c.disks[server], host, c.trace.Servers[server].Model, clusterID)
		if err == nil {
			c.stopFunctions = append(c.stopFunctions, stop)
		}
		return handler, err
	}
	limited := &waitLimitingRank{Rank: rank, cluster: c.restartedCluster}
	c.session, c.stopFunctions = stripefs.NewSession(&errorLoggingRank{Rank: limited, cluster: c.restartedCluster}), nil
}

// changeFiles makes each kind of change in directory, and moves files and a directory to otherDirectory. The new names end in suffix.
func (c *processCluster) changeFiles(suffix, directory, otherDirectory string) {
	getPath := func(parent, name string) string { return path.Join(parent, name+suffix) }
	for _, name := range []string{"kept", "moved", "replaced", "removed"} {
		file := c.createFile(getPath(directory, name))
		c.writeFile(file, 100, 3*pageSize)
		c.truncateFile(file, 2*pageSize+50)
		c.syncFile(file)
	}
	c.makeDirectory(getPath(directory, "tree"))
	c.syncFile(c.createFile(getPath(directory, "tree") + "/file"))
	c.makeDirectory(getPath(directory, "empty"))
	c.renamePath(getPath(directory, "kept"), getPath(directory, "renamed"))
	for _, name := range []string{"replaced", "moved", "removed", "tree"} {
		newName := name
		if name == "replaced" {
			newName = "moved"
		}
		c.renamePath(getPath(directory, name), getPath(otherDirectory, newName))
	}
	c.removePath(getPath(otherDirectory, "removed"))
	c.removePath(getPath(directory, "empty"))
	c.syncDirectory(directory)
	c.syncDirectory(otherDirectory)
}

// compareTree requires the names and the data of c.model at and below name. A failure names function.
func (c *processCluster) compareTree(name string, function any) {
	if c.err != nil {
		return
	}
	client, expected := c.session.GetClient(), c.model.findObject(name)
	children := slices.Sorted(maps.Keys(expected.children))
	c.runCall(name, function, func() error {
		if expected.isDirectory() {
			names, err := client.ListPath(name)
			if err != nil || slices.Equal(names, children) {
				return err
			}
			return newFailure(damageNameLost, name, fmt.Sprintf("the names %q", children), fmt.Sprintf("%q", names))
		}
		opened, err := client.Open(name)
		data, readErr := client.ReadAll(opened.Entry, 0, -1)
		if err = cmp.Or(err, readErr); err != nil || bytes.Equal(data, expected.content.readAll()) {
			return err
		}
		return newFailure(damageDataLost, name, fmt.Sprintf("its %d synced bytes", expected.content.size), fmt.Sprintf("%d other bytes", len(data)))
	})
	for _, child := range children {
		c.compareTree(path.Join(name, child), function)
	}
}
