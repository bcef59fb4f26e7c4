package oracle

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// readHoleSizeLimit bounds the bytes that no call has written in a file of which a scenario and its oracle read every
// sector. A sparse file can have 1 TiB.
const readHoleSizeLimit = 256 << 20

// exceedsHoleLimit reports whether more than readHoleSizeLimit of the bytes below end are in no write.
func (c *content) exceedsHoleLimit(end int64) bool {
	holeSize := end
	for index := 0; end > readHoleSizeLimit && index < len(c.segments); index++ {
		if s := &c.segments[index]; !s.isHole() {
			holeSize -= max(0, min(s.end, end)-s.start)
		}
	}
	return holeSize > readHoleSizeLimit
}

func (s *segment) isHole() bool {
	return !slices.ContainsFunc(s.updates, func(u *update) bool { return u.data != nil })
}

// snapshot is the file system that the clients of restarted servers find. The contract makes all of it durable.
type snapshot struct {
	entries map[string]stripefs.Entry
	paths   map[uint64]string
	// contents holds only the files that the scenario uses.
	contents map[string]*fileContent
	// calls is a setup that builds the snapshot.
	calls []trace.Call
}

func newSnapshot() snapshot {
	return snapshot{entries: map[string]stripefs.Entry{}, contents: map[string]*fileContent{}, paths: map[uint64]string{}}
}

// addDirectory reads a directory and all names below it.
func (s *snapshot) addDirectory(client *stripefs.Client, directoryPath string, directory stripefs.Entry) error {
	s.entries[directoryPath], s.paths[uint64(directory.ID)] = directory, directoryPath
	names, err := client.List(directory.ID)
	if err != nil {
		return err
	}
	for _, name := range names {
		entry, err := client.Lookup(directory.ID, name)
		if err != nil {
			return err
		}
		call := trace.Call{Name: "mkdir", Path: path.Join(directoryPath, name), FileID: uint64(entry.ID), DirectoryID: uint64(directory.ID)}
		if entry.Kind == disk.Absent || s.paths[call.FileID] != "" {
			return newFailure(damageUnreadable, call.Path, "a name of a file or directory that has no other", "another name")
		}
		if entry.Kind == disk.File {
			call.Name, call.Created = "create", true
		}
		if s.calls = append(s.calls, call); entry.Kind == disk.File {
			s.entries[call.Path], s.paths[call.FileID] = entry, call.Path
		} else if err := s.addDirectory(client, call.Path, entry); err != nil {
			return err
		}
	}
	return nil
}

// addContent reads an old file, and reports whether it is readable. The contract has required zeros in the holes that it omits.
func (c *restartedCluster) addContent(client *stripefs.Client, filePath string) bool {
	file := c.entries[filePath]
	size, err := client.GetSize(file)
	if err != nil {
		return false
	}
	c.contents[filePath] = &fileContent{size: int(size)}
	addWrite := func(offset int64, data []byte) {
		c.contents[filePath].writeRange(int(offset), data)
		c.calls = append(c.calls, trace.Call{Name: "write", Path: filePath, FileID: uint64(file.ID), Offset: offset, Data: data})
	}
	written := &c.objects[uint64(file.ID)].content
	if !written.exceedsHoleLimit(size) {
		data, err := c.recentContents.readPages(client, file, int(size))
		addWrite(0, data)
		return err == nil
	}
	c.calls = append(c.calls, trace.Call{Name: "truncate", Path: filePath, FileID: uint64(file.ID), Offset: size})
	addWrite(0, nil) // A write makes the oracle judge the file.
	for index := range written.segments {
		if s := &written.segments[index]; s.start < size && !s.isHole() {
			data, readErr := readPageRange(client, file, s.start, min(s.end, size))
			addWrite(s.start, data)
			err = cmp.Or(err, readErr)
		}
	}
	return err == nil
}

// restartedCluster is one run of a scenario.
type restartedCluster struct {
	*history
	task.Restart
	snapshot
	// failedSite is the line of a server whose change to a disk last failed, with failedErrno.
	failedSite  record.Site
	failedErrno syscall.Errno
	// failedCallSite is the line that made the first client call which failed.
	failedCallSite record.Site
	// unfinishedCall, unless nil, has caused any error of the recorder, such as a deadlock.
	unfinishedCall *unfinishedCall
	// limitsWaits applies scenarioWaitLimit also outside a Save.
	limitsWaits bool
	// hasProductionServers selects recordProductionJob.
	hasProductionServers bool
	// model, unless nil, gets the end of each call.
	model *sequentialModel
}

// wrapDisks returns the disks for the servers.
func (c *restartedCluster) wrapDisks() []disk.Disk {
	disks := make([]disk.Disk, len(c.Disks))
	for server := range disks {
		disks[server] = errorLoggingDisk{c.Disks[server], c}
	}
	return disks
}

// recordJob starts the servers, and records job on them.
func (c *restartedCluster) recordJob(job record.Job) (*trace.Trace, error) {
	if c.hasProductionServers {
		return c.recordWithWaitLimit(job, c.recordProductionJob)
	}
	return c.recordWithWaitLimit(job, func(job record.Job) (*trace.Trace, error) {
		return record.RecordRestart(context.Background(), c.trace.Servers, c.wrapDisks(), c.startServer, job)
	})
}

// recordUse calls prepare once the servers have started, and returns the trace of run with c.calls as its setup.
func (c *restartedCluster) recordUse(rankCount int, prepare func() error, run func(*stripefs.Session) error) (*trace.Trace, error) {
	t, err := c.recordJob(record.Job{
		RankCount: rankCount,
		Setup:     func(record.Rank) error { return prepare() },
		Run: func(rank record.Rank) error {
			return run(stripefs.NewSession(&errorLoggingRank{Rank: rank, cluster: c}))
		},
	})
	if call := c.unfinishedCall; call != nil && !errors.Is(err, task.ErrLongWait) {
		err = attributeError(wrapError(err, damageUnusable, call.path), call.method)
	}
	if err != nil {
		return nil, err
	}
	prependSetupCalls(t, c.calls)
	return t, nil
}

func prependSetupCalls(t *trace.Trace, calls []trace.Call) {
	shiftIndex := func(index *int32) {
		if *index != trace.None {
			*index += int32(len(calls))
		}
	}
	for index := range t.Events {
		shiftIndex(&t.Events[index].Call)
	}
	for index := range t.Calls {
		shiftIndex(&t.Calls[index].Parent)
	}
	for index := range calls {
		call := &calls[index]
		call.Parent, call.Site, call.Begin, call.End = trace.None, trace.None, trace.None, trace.None
	}
	t.Calls = append(calls, t.Calls...)
}

// buildRecoveryScenario only starts the servers. Its oracle evaluates the crashes that interrupt the recovery or the start.
func (h *history) buildRecoveryScenario() task.Scenario {
	run := func(recovered task.Restart) (*trace.Trace, error) {
		return (&restartedCluster{history: h, Restart: recovered}).recordJob(
			record.Job{RankCount: 1, Run: func(record.Rank) error { return nil }},
		)
	}
	buildOracle := func(restarted *trace.Trace, _ task.Restart) ([]task.Phase, error) {
		return h.buildSampledPhases(restarted, func(*object) bool { return true }), nil
	}
	return task.Scenario{
		Name: "recover-again", IgnoresFiles: true, Layer: task.Filesystem, FollowsRecovery: true, ListFeatures: h.describeRecentData,
		Run: run, BuildOracle: buildOracle, KeepsFirstCut: true,
	}
}

// findCallerSite returns the innermost line of a package on the stack, or the zero Site.
func findCallerSite(packageName string) record.Site {
	for depth := 0; ; depth++ {
		site := record.GetCallerSite(depth)
		if site.Function == "" {
			return record.Site{}
		}
		if strings.HasPrefix(site.Function, packageName+".") {
			return site
		}
	}
}

// errorLoggingRank sets failedCallSite.
type errorLoggingRank struct {
	record.Rank
	cluster  *restartedCluster
	lastSite record.Site
}

func (r *errorLoggingRank) BeginCall(name string, site record.Site) {
	r.lastSite = site
	r.Rank.BeginCall(name, site)
}

func (r *errorLoggingRank) EndCall(details record.Call, isSuccessful bool) {
	if !isSuccessful {
		r.cluster.failedCallSite = cmp.Or(r.cluster.failedCallSite, r.lastSite)
	}
	if r.cluster.model != nil {
		r.cluster.model.addCall(&details, isSuccessful)
	}
	r.lastSite = record.Site{}
	r.Rank.EndCall(details, isSuccessful)
}

// errorLoggingDisk sets failedSite. A client sees only the errno of a server's failed call.
type errorLoggingDisk struct {
	disk.Disk
	cluster *restartedCluster
}

func (d errorLoggingDisk) logError(err error) error {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		d.cluster.failedSite, d.cluster.failedErrno = findCallerSite("stripefs"), errno
	}
	return err
}

func (d errorLoggingDisk) Create(name string) error { return d.logError(d.Disk.Create(name)) }
func (d errorLoggingDisk) Mkdir(name string) error  { return d.logError(d.Disk.Mkdir(name)) }
func (d errorLoggingDisk) Unlink(name string) error { return d.logError(d.Disk.Unlink(name)) }
func (d errorLoggingDisk) Rmdir(name string) error  { return d.logError(d.Disk.Rmdir(name)) }

func (d errorLoggingDisk) Rename(name, newName string) error {
	return d.logError(d.Disk.Rename(name, newName))
}

func (d errorLoggingDisk) WriteAt(name string, data []byte, offset int64) error {
	return d.logError(d.Disk.WriteAt(name, data, offset))
}

func (d errorLoggingDisk) SetAttribute(name, attribute, value string) error {
	return d.logError(d.Disk.SetAttribute(name, attribute, value))
}
