package oracle

import (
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
	limitedRank   *waitLimitingRank
	// hasRecordedServers selects the servers and the recovery of a recording, for comparison.
	hasRecordedServers bool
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
			c.recoverProcesses(stripefs.RecoverCluster)
		} else {
			c.restartCleanly()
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
	return c.checkPowerLoss(c.makeSyncedChanges)
}

// checkPowerLoss continues on the disks that a power loss leaves after makeChanges, which must make all of c.model durable.
func (c *processCluster) checkPowerLoss(makeChanges func([]disk.Disk) error) error {
	events, err := record.TraceDisks(c.disks, makeChanges)
	if err == nil {
		c.disks, err = record.BuildSyncedDisks(c.trace.Servers, events)
	}
	if err != nil {
		return err
	}
	c.Disks = c.disks
	c.recoverProcesses(stripefs.StartProcess)
	return c.err
}

// recoverProcesses abandons the servers, and starts others after RecoverCluster. A difference from c.model names function.
func (c *processCluster) recoverProcesses(function any) {
	c.runCall("/", stripefs.RecoverCluster, func() error {
		if c.hasRecordedServers {
			return stripefs.Recover(c.disks)
		}
		return stripefs.RecoverCluster(c.disks, false)
	})
	c.startProcesses()
	c.compareTree("/", function)
}

func (c *processCluster) restartCleanly() {
	for _, stop := range c.stopFunctions {
		c.runCall("/", stripefs.StartProcess, stop)
	}
	c.startProcesses()
	c.compareTree("/", stripefs.StartProcess)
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
		if c.hasRecordedServers {
			return c.startProductionServer(server, c.disks[server], rank)
		}
		host := &serverProcess{Host: rank, peers: stripefs.NewMemberNetwork(peerNetwork{rank})}
		handler, stop, err := stripefs.StartProcess(server, c.disks[server], host, c.trace.Servers[server].Model, clusterID)
		if err == nil {
			c.stopFunctions = append(c.stopFunctions, stop)
		}
		return handler, err
	}
	c.limitedRank = &waitLimitingRank{Rank: rank, cluster: c.restartedCluster}
	c.session, c.stopFunctions = stripefs.NewSession(&errorLoggingRank{Rank: c.limitedRank, cluster: c.restartedCluster}), nil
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
	client, expected := c.session.GetClient(), c.model.findObject(name)
	if c.err != nil || expected == nil { // A rename can make a path too long for any call.
		return
	}
	children := slices.Sorted(maps.Keys(expected.children))
	c.limitedRank.resetWait()
	c.runCall(name, function, func() error {
		if expected.isDirectory() {
			names, err := client.ListPath(name)
			if err != nil || slices.Equal(names, children) {
				return err
			}
			return newFailure(damageNameLost, name, fmt.Sprintf("the names %q", children), fmt.Sprintf("%q", names))
		}
		opened, err := client.Open(name)
		if err != nil {
			return err
		}
		return compareContent(client, name, opened.Entry, &expected.content)
	})
	for _, child := range children {
		c.compareTree(path.Join(name, child), function)
	}
}

// compareContent requires expected in the file name. It reads only the written ranges and the end of a file above maximumRepeatedBytes.
func compareContent(client *stripefs.Client, name string, file stripefs.Entry, expected *fileContent) error {
	ranges := [][2]int{{0, expected.size + 1}}
	if expected.size > maximumRepeatedBytes {
		ranges = [][2]int{{expected.size - pageSize, pageSize + 1}}
		for _, extent := range expected.extents {
			ranges = append(ranges, [2]int{min(extent.offset, expected.size), len(extent.data)})
		}
	}
	for _, read := range ranges {
		var failure error
		err := client.InspectAll(file, int64(read[0]), int64(read[1]), func(data []byte) {
			if !expected.getRange(read[0], read[1]).EqualsBytes(data) {
				failure = newFailure(damageDataLost, name, fmt.Sprintf("its %d synced bytes", expected.size), fmt.Sprintf("%d other bytes", len(data)))
			}
		})
		if err != nil || failure != nil {
			return cmp.Or(err, failure)
		}
	}
	return nil
}
