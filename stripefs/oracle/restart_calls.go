package oracle

import (
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// The classes apply the calls of a script's restart to a model of the file system, and judge only its check. These scenarios
// make the same calls on the build, and judge them by the contracts.

// restartContentLimit is the number of bytes of old files whose content the scenario "restart-calls" knows.
const restartContentLimit = 4 << 20

func (h *history) buildRestartCallScenarios(loaded *workload.Script) []task.Scenario {
	newScenario := func(name string, layer task.Layer, buildOracle func(*trace.Trace, task.Restart) ([]task.Phase, error)) task.Scenario {
		run := func(recovered task.Restart) (*trace.Trace, error) {
			client := &checkedClient{restartedCluster: &restartedCluster{history: h, Restart: recovered}}
			prepare := client.readNames
			if layer == task.Filesystem {
				prepare = client.readSmallFiles
			}
			return client.recordUse(1, prepare, func(session *stripefs.Session) error {
				// The scenario "restart" reports an error of restart, in the application's layer.
				_ = workload.RunRestart(loaded.GetFunction(workload.RestartName), loaded.ListRestartArguments(), session, nil, nil)
				client.session = session
				client.syncAll() // The contract then also decides the calls that restart has not synced.
				return client.err
			})
		}
		return task.Scenario{Name: name, Layer: layer, MakesScriptCalls: true, Run: run, BuildOracle: buildOracle}
	}
	scenarios := []task.Scenario{newScenario("restart-calls", task.Filesystem, buildRestartFileOracle)}
	if loaded.MayUseName(workload.RestartName, "checkpoint") {
		scenarios = append(scenarios, newScenario("restart-save", task.Checkpoint, buildRestartCheckpointOracle))
	}
	return scenarios
}

// readSmallFiles reads all names, and the smallest files up to restartContentLimit.
func (c *checkedClient) readSmallFiles() error {
	if err := c.readNames(); err != nil {
		return err
	}
	client, sizes := stripefs.NewLocalClient(c.Restart), map[string]int64{}
	for name, entry := range c.entries {
		if entry.Kind == disk.File && c.objects[uint64(entry.ID)] != nil {
			sizes[name], _ = client.GetSize(entry)
		}
	}
	names := slices.Sorted(maps.Keys(sizes))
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

// buildRestartCheckpointOracle is buildCheckpointOracle for a trace whose setup has only names. The steps from before the
// first crash are not promised, because the scenario "save-again" tests those.
func buildRestartCheckpointOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	h, err := buildCallHistory(t)
	if err != nil {
		return nil, err
	}
	return append([]task.Phase{h.buildStartPhase()}, h.buildCheckpointPhases(h.indexCheckpointsAfter(h.findOldName))...), nil
}

// findOldName returns a call of the setup that has made a name below directory, or nil.
func (h *history) findOldName(directory string) *trace.Call {
	prefix := strings.TrimSuffix(directory, "/") + "/"
	for index := 0; index < len(h.trace.Calls) && h.trace.Calls[index].Begin == trace.None; index++ {
		if call := &h.trace.Calls[index]; strings.HasPrefix(call.Path, prefix) {
			return call
		}
	}
	return nil
}
