package oracle

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// No script can call File.SyncRange, on which the synchronous writes of traced programs and some checkpoint libraries rely.

// buildSyncRangeScenarios returns the scenarios that judge the crashes of synchronous writes, on empty disks.
func (h *history) buildSyncRangeScenarios() []task.Scenario {
	bare := &history{trace: &trace.Trace{Servers: h.trace.Servers}}
	intact := task.Scenario{
		Name: "sync-range", Layer: task.Filesystem, Run: bare.recordSynchronousWrites, BuildOracle: buildFileOracle,
		StartsOnEmptyDisks: true, IgnoresFiles: true, SharedKey: "no input",
	}
	if !stripefs.ToleratesLostStorageServer {
		return []task.Scenario{intact}
	}
	lost := intact
	lost.Name, lost.BuildOracle, lost.OracleRecovers = "sync-range-lost-server", buildLostStripeOracle, true
	return []task.Scenario{intact, lost}
}

// recordSynchronousWrites writes new chunks, appends and overwrites. Each range holds all unsynced bytes, so the trace has an fsync for it.
func (h *history) recordSynchronousWrites(empty task.Restart) (*trace.Trace, error) {
	const filePath = "/synchronous"
	c := &checkedClient{restartedCluster: &restartedCluster{history: h, Restart: empty, hasProductionServers: true}}
	t, err := c.recordUse(1, func() error { return nil }, func(session *stripefs.Session) error {
		var file *stripefs.File
		c.session = session
		c.runCall(filePath, (*stripefs.Client).Create, func() (err error) {
			file, err = session.Create(filePath, stripefs.Layout{StripeCount: 2, StripeSize: pageSize})
			return err
		})
		c.runCall("/", (*stripefs.Client).SyncDirectory, func() error { return session.SyncDirectory("/") })
		for index, write := range [][2]int64{{0, pageSize + 100}, {pageSize + 100, 2 * pageSize}, {pageSize - 100, pageSize + 200}} {
			offset, data := write[0], bytes.Repeat([]byte{byte(0xc0 + index)}, int(write[1]))
			c.runCall(filePath, (*stripefs.Client).Write, func() error { return file.WriteAt(data, offset) })
			c.runCall(filePath, (*stripefs.Client).SyncRange, func() error { return file.SyncRange(offset, int64(len(data))) })
		}
		return c.err
	})
	for index := 0; err == nil && index < len(t.Calls); index++ {
		if t.Calls[index].Name == "sync_range" {
			t.Calls[index].Name = "fsync"
		}
	}
	return t, err
}

// buildLostStripeOracle recovers and judges the crashes of t without the server of the first stripe of its first file.
func buildLostStripeOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	indexed, err := trace.IndexTrace(t)
	if err != nil {
		return nil, err
	}
	creation := t.Calls[slices.IndexFunc(t.Calls, func(call trace.Call) bool { return call.Created })]
	program, err := buildLostServerProgram(indexed, int(creation.StripeServers[0]))
	for index := range program.Recovery {
		program.Recovery[index].AllowsWrites, program.Recovery[index].IsPrerequisite = true, true
	}
	return slices.Concat(program.Recovery, program.Oracle), err
}
