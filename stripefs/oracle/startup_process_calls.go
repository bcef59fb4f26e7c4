package oracle

import (
	"cmp"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// The scenario "processes-workload" repeats the changes of the trace, one at a time, on a processCluster. Its model judges whichever
// calls it makes, so it omits those that are invalid in that order.

const (
	// maximumCallsPerSite limits the repeated calls of one source line.
	maximumCallsPerSite = 256
	// After maximumRepeatedBytes, only the first page of each write is repeated.
	maximumRepeatedBytes = 16 << 20
)

// callRepeater makes the calls of a trace with the Client of a processCluster. The keys of its maps are the IDs in the trace.
type callRepeater struct {
	*processCluster
	// directoryServers has the metadata server of each directory.
	directoryServers map[uint64]int
	layouts          map[uint64]stripefs.Layout
	handles          map[uint64]stripefs.Entry
	byteCount        int
}

func (h *history) checkWorkloadOnProcesses(task.Restart) (*trace.Trace, error) {
	for _, directoryServers := range h.listDirectoryPlacements() {
		// A bug that the recorded servers have too needs the final syncs, or else the exploration reports it with its cause.
		if err := h.repeatWorkload(directoryServers, false); err != nil && h.repeatWorkload(directoryServers, true) == nil {
			return new(trace.Trace), err
		}
	}
	return new(trace.Trace), nil
}

func (h *history) repeatWorkload(directoryServers map[uint64]int, hasRecordedServers bool) error {
	c, err := h.newProcessCluster()
	if err != nil {
		return err
	}
	c.hasRecordedServers = hasRecordedServers
	r := &callRepeater{processCluster: c, directoryServers: directoryServers, layouts: h.findLayouts(), handles: map[uint64]stripefs.Entry{}}
	if err := c.checkPowerLoss(r.repeatCalls); err != nil || hasRecordedServers {
		return err
	}
	c.restartCleanly()
	return c.err
}

// findLayouts returns those of the entries that the servers have stored as attributes. The calls of a stored trace have none.
func (h *history) findLayouts() map[uint64]stripefs.Layout {
	layouts := map[uint64]stripefs.Layout{}
	for _, events := range [][]trace.Event{h.trace.Setup, h.trace.Events} {
		for index := range events {
			if events[index].Op != trace.Setxattr {
				continue
			}
			if entry, err := stripefs.ParseEntry(string(events[index].Data)); err == nil {
				layouts[uint64(entry.ID)] = entry.Layout
			}
		}
	}
	return layouts
}

// listDirectoryPlacements returns the recorded servers of the directories. If a rename has stayed on one, a second element separates its directories.
func (h *history) listDirectoryPlacements() []map[uint64]int {
	recorded, separated := map[uint64]int{}, map[uint64]int{uint64(stripefs.RootID): stripefs.RootID.GetServer()}
	for index := range h.trace.Calls {
		if call := &h.trace.Calls[index]; call.Name == "mkdir" {
			recorded[call.FileID] = stripefs.ID(call.FileID).GetServer()
		}
	}
	hasLocalMove := false
	for index := range h.trace.Calls {
		call := &h.trace.Calls[index]
		source, destination := call.DirectoryID, call.NewDirectoryID
		if call.Name != "rename" || source == destination || stripefs.ID(source).GetServer() != stripefs.ID(destination).GetServer() {
			continue
		}
		if _, isPlaced := separated[destination]; isPlaced {
			source, destination = destination, source
		}
		if _, isPlaced := separated[source]; !isPlaced {
			separated[source] = stripefs.ID(source).GetServer()
		}
		if _, isPlaced := separated[destination]; !isPlaced {
			separated[destination], hasLocalMove = (separated[source]+1)%stripefs.MetadataServerCount, true
		}
	}
	if !hasLocalMove {
		return []map[uint64]int{recorded}
	}
	second := maps.Clone(recorded)
	maps.Copy(second, separated)
	return []map[uint64]int{recorded, second}
}

// repeatCalls starts the servers on empty disks. It ends with a sync of each file and directory, but of no server.
func (r *callRepeater) repeatCalls(disks []disk.Disk) error {
	r.Disks, r.disks = disks, disks
	r.startProcesses()
	callCounts := map[int32]int{}
	for index := 0; index < len(r.trace.Calls) && r.err == nil; index++ {
		call := r.trace.Calls[index]
		isValid, isKnown := r.model.predictSuccess(&call)
		if !isValid || !isKnown || slices.Contains([]string{"open", "read", "close"}, call.Name) {
			continue
		}
		if callCounts[call.Site]++; callCounts[call.Site] > maximumCallsPerSite {
			continue
		}
		if callCounts[call.Site] == 1 {
			r.compareDiscardedFile(&call)
		}
		if r.byteCount += len(call.Data); r.byteCount > maximumRepeatedBytes {
			call.Data = call.Data[:min(len(call.Data), pageSize)]
		}
		r.runCall(call.Path, stripefs.StartProcess, func() error { return r.makeCall(&call) })
		if r.model.addCall(&call, true); call.Name == "create" {
			r.model.objects[call.FileID] = r.model.findObject(call.Path)
		}
	}
	r.compareTree("/", stripefs.StartProcess)
	r.syncTree("/")
	return r.err
}

// compareDiscardedFile compares the file whose data call is about to remove, if any.
func (r *callRepeater) compareDiscardedFile(call *trace.Call) {
	name := call.Path
	if call.Name == "rename" {
		name = call.NewPath
	}
	if slices.Contains([]string{"rename", "unlink", "create", "truncate"}, call.Name) && r.model.findObject(name).isFile() {
		r.compareTree(name, stripefs.StartProcess)
	}
}

func (r *callRepeater) makeCall(call *trace.Call) (err error) {
	r.limitedRank.resetWait()
	switch client, file := r.session.GetClient(), r.handles[call.FileID]; call.Name {
	case "mkdir":
		_, err = client.MkdirOnServer(call.Path, r.directoryServers[call.FileID])
	case "create":
		var created stripefs.Change
		layout := cmp.Or(r.layouts[call.FileID], stripefs.GetDefaultLayout())
		created, err = client.CreateOnServer(call.Path, layout, stripefs.GetPlacement().GetFirstStorage(call.FileID))
		r.handles[call.FileID] = created.Entry
	case "unlink":
		_, err = client.Unlink(call.Path)
	case "rmdir":
		_, err = client.Rmdir(call.Path)
	case "rename":
		_, err = client.Rename(call.Path, call.NewPath)
	case "fsync_dir":
		_, err = client.SyncDirectory(call.Path)
	case "write":
		err = client.Write(file, call.Data, call.Offset)
	case "truncate":
		err = client.Truncate(file, call.Offset)
	case "fsync":
		err = client.Sync(file)
	case "sync_range":
		err = client.SyncRange(file, call.Offset, pageSize) // A stored trace has no length.
	}
	return err
}

// syncTree syncs name and all below it.
func (c *processCluster) syncTree(name string) {
	named, client := c.model.findObject(name), c.session.GetClient()
	if named == nil { // A rename has made the path too long for any call.
		return
	}
	c.limitedRank.resetWait()
	c.runCall(name, stripefs.StartProcess, func() error {
		if named.isDirectory() {
			_, err := client.SyncDirectory(name)
			return err
		}
		opened, err := client.Open(name)
		if err != nil {
			return err
		}
		return client.Sync(opened.Entry)
	})
	for _, child := range slices.Sorted(maps.Keys(named.children)) {
		c.syncTree(path.Join(name, child))
	}
}
