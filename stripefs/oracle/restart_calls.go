package oracle

import (
	"errors"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// The classes apply the calls of a script's restart to a model of the file system, and judge only its check. These scenarios
// make the same calls on the production servers of the build, and judge them by the contracts.

// restartContentLimit is the number of bytes of old files whose content the scenario "restart-calls" knows.
const restartContentLimit = 4 << 20

func (h *history) buildRestartCallScenarios(loaded *workload.Script) []task.Scenario {
	run := func(recovered task.Restart) (*trace.Trace, error) {
		client := &checkedClient{restartedCluster: &restartedCluster{history: h, Restart: recovered, hasProductionServers: true}}
		return client.recordScriptCalls(loaded, client.readSmallFiles)
	}
	scenarios := []task.Scenario{
		{Name: "restart-calls", Layer: task.Filesystem, MakesScriptCalls: true, Run: run, BuildOracle: buildRestartFileOracle},
	}
	if loaded.MayUseName(workload.RestartName, "checkpoint") {
		scenarios = append(scenarios, h.buildRestartSaveScenario(loaded))
	}
	return scenarios
}

// recordScriptCalls is recordUse for the script's restart.
func (c *checkedClient) recordScriptCalls(loaded *workload.Script, prepare func() error) (*trace.Trace, error) {
	return c.recordUse(1, prepare, func(session *stripefs.Session) error {
		observeRead, observeRefusal, observeInvalidLayout := func(workload.RestartRead) {}, func(string) {}, func(bool) {}
		if c.model != nil {
			observeRead, observeRefusal, observeInvalidLayout = c.model.compareRead, c.model.noteRefusal, c.model.noteInvalidLayout
		}
		err := workload.RunRestartWithReads(
			loaded.GetFunction(workload.RestartName), loaded.ListRestartArguments(), session, observeRead, observeRefusal, observeInvalidLayout)
		if c.model != nil && c.model.wrongRead != nil {
			return c.model.wrongRead
		}
		// Another scenario reports an error of restart, in the application's layer.
		if _, isLimit := errors.AsType[*task.LimitError](err); err != nil && !isLimit || c.model != nil && c.model.hasDeviated {
			session.Mark(task.DeviationLabel)
		}
		c.session = session
		c.syncAll() // The contract then also decides the calls that restart has not synced.
		return c.err
	})
}

// readSmallFiles reads all names, and the smallest files up to restartContentLimit. It then starts c.model.
func (c *checkedClient) readSmallFiles() error {
	if err := c.readNames(); err != nil {
		return err
	}
	client, sizes := stripefs.NewLocalClient(c.Restart), map[string]int64{}
	for name, entry := range c.entries {
		if entry.Kind == disk.File {
			sizes[name], _ = client.GetSize(entry)
		}
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool { return c.objects[uint64(c.entries[name].ID)] == nil })
	slices.SortStableFunc(names, func(a, b string) int { return int(sizes[a] - sizes[b]) })
	totalSize := int64(0)
	for _, name := range names {
		if totalSize += sizes[name]; totalSize > restartContentLimit {
			break
		}
		if !c.addContent(client, name) {
			return attributeError(newFailure(damageUnreadable, name, "a readable file", "an error"), stripefs.Recover)
		}
	}
	c.model = newSequentialModel(&c.snapshot, sizes)
	return nil
}

// buildRestartFileOracle is buildFileOracle for the files that the script's restart changes.
func buildRestartFileOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	isKnown, isJudged := map[uint64]bool{}, map[uint64]bool{}
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Begin == trace.None {
			isKnown[call.FileID] = isKnown[call.FileID] || call.Name == "write"
		} else if changesObject(call) && (call.Created || isKnown[call.FileID]) {
			isJudged[call.FileID] = true
		}
	}
	return buildSelectedFileOracle(t, isJudged)
}
