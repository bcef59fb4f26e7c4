package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/verified"
	"lakemoor.example/crashcut/stripefs"
)

// buildKillScenario returns a scenario that kills idle servers with unsynced changes, and starts them
// without a recovery. It first kills each server's start at another disk call.
func (h *history) buildKillScenario(name string) task.Scenario {
	getCallLimit := func(server int) byte { return byte((h.trace.Workload.Seed + uint64(server)) % stripefs.ServerCount) }
	run := func(restart task.Restart) (*trace.Trace, error) {
		c := &checkedClient{restartedCluster: &restartedCluster{history: h, Restart: restart}}
		setup := func(rank record.Rank) error {
			if err := cmp.Or(restartServers(rank, getCallLimit), restartServers(rank, getNoCallLimit)); err != nil {
				return err
			}
			return c.readNames()
		}
		t, err := c.recordMembers(h.startHandler, setup, func(rank record.Rank) error {
			first, second := c.getFreeName(probeDirectories[0]), c.getFreeName(probeDirectories[1])
			c.session = stripefs.NewSession(rank)
			c.changeFilesBeforeKill(first, second)
			if c.err == nil {
				c.err = restartServers(rank, getNoCallLimit)
			}
			// A kill may lose a change, which leaves nothing to sync.
			if c.session = stripefs.NewSession(rank); c.err == nil && !c.hasLostChange() {
				c.syncFilesAfterKill(first, second)
			}
			return c.err
		})
		if err == nil {
			prependSetupCalls(t, c.calls)
		}
		return t, err
	}
	return task.Scenario{Name: name, Layer: task.Filesystem, Run: run, BuildOracle: buildKillOracle, IgnoresFiles: true, KillsServers: true}
}

// getFreeName extends name until it does not exist.
func (c *checkedClient) getFreeName(name string) string {
	for c.entries[name].Kind != disk.Absent {
		name += "+"
	}
	return name
}

// changeFilesBeforeKill leaves unsynced names, sizes, new chunks, overwrites and a trim.
func (c *checkedClient) changeFilesBeforeKill(first, second string) {
	for _, directory := range []string{first, second} {
		c.makeDirectory(directory)
		c.syncDirectory("/")
		c.syncFile(c.createFile(directory + "/old"))
		c.syncDirectory(directory)
	}
	overwritten, truncated := c.openFile(first+"/old"), c.openFile(second+"/old")
	c.writeFile(overwritten, 2*pageSize, 50)
	c.truncateFile(truncated, 2*pageSize+50)
	for _, file := range []*stripefs.File{overwritten, truncated, c.createFile(first + "/new")} {
		c.runCall("/", (*stripefs.File).Close, func() error { return file.Close() })
	}
	c.renamePath(second+"/old", second+"/renamed")
}

// hasLostChange reports whether a file that the scenario has written has other content.
func (c *checkedClient) hasLostChange() bool {
	return slices.ContainsFunc(slices.Sorted(maps.Keys(c.contents)), func(name string) bool {
		if c.entries[name].Kind != disk.File {
			return false
		}
		data, err := readRange(c.session.GetClient(), name, 0, -1)
		return err == nil && !bytes.Equal(data, c.contents[name].readAll())
	})
}

func (c *checkedClient) syncFilesAfterKill(first, second string) {
	for _, directory := range []string{first, second} {
		for _, name := range c.listChildren(directory) {
			c.syncFile(c.openFile(name))
			c.runCall(name, (*stripefs.Client).ReadVerified, func() error {
				client, content := c.session.GetClient(), c.contents[name].readAll()
				return cmp.Or(checkVerifiedReads(client, name, 0, content), checkVerifiedReads(client, name, 1, content))
			})
		}
		c.syncDirectory(directory)
	}
	c.truncateFile(c.openFile(second+"/renamed"), 3*pageSize)
	c.syncFile(c.createFile(second + "/new"))
}

// buildKillOracle adds to buildFileOracle that verified reads agree with plain ones about each write.
func buildKillOracle(t *trace.Trace, restart task.Restart) ([]task.Phase, error) {
	writes := slices.DeleteFunc(slices.Clone(t.Calls), func(call trace.Call) bool { return call.Name != "write" })
	run := func(context task.Context, _ string) error {
		context.ForEach(len(writes), func(context task.Context, index int) error {
			return checkVerifiedReads(stripefs.NewLocalClient(context), writes[index].Path, writes[index].Offset, writes[index].Data)
		})
		return nil
	}
	phases, err := buildFileOracle(t, restart)
	if err != nil {
		return nil, err
	}
	return slices.Insert(phases, len(phases)-1, task.Phase{Name: "oracle-verified-reads", Keys: []string{""}, Run: run}), nil
}

// readRange returns no data unless name is a file.
func readRange(client *stripefs.Client, name string, offset, length int64) ([]byte, error) {
	entry, err := client.LookupPath(name)
	if entry.Kind != disk.File {
		return nil, err
	}
	return client.ReadAll(entry, offset, length)
}

// checkVerifiedReads requires that a range has the checksum of expected exactly if it has that content.
func checkVerifiedReads(client *stripefs.Client, name string, offset int64, expected []byte) error {
	r := stripefs.ChecksummedRange{Path: name, Offset: offset, Length: int64(len(expected)), Sum: verified.ComputeSum(checksum.CRC32C, expected)}
	stored, err := readRange(client, name, offset, r.Length)
	if err != nil {
		return nil //nolint:nilerr // The contract reports an unreadable file.
	}
	isEqual := bytes.Equal(stored, expected)
	failure := newFailure(damageWrongRead, name, fmt.Sprint("the verification result ", isEqual), "another result")
	if isValid, err := client.VerifyRanges(checksum.CRC32C, []stripefs.ChecksummedRange{r}); isValid != isEqual || err != nil {
		return attributeError(failure, (*stripefs.Client).VerifyRanges)
	}
	if data, isValid, err := client.ReadVerified(checksum.CRC32C, r); isValid != isEqual || err != nil || isValid && !bytes.Equal(data, stored) {
		return attributeError(failure, (*stripefs.Client).ReadVerified)
	}
	return nil
}
