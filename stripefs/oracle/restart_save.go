package oracle

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

// buildRestartSaveScenario judges the Saves of the script's restart by the checkpoint contract.
func (h *history) buildRestartSaveScenario(loaded *workload.Script) task.Scenario {
	directories := h.indexCheckpoints()
	run := func(recovered task.Restart) (*trace.Trace, error) {
		client := &checkedClient{restartedCluster: &restartedCluster{history: h, Restart: recovered, hasProductionServers: true}}
		oldSteps := map[string][]trace.Call{}
		t, err := client.recordScriptCalls(loaded, func() error {
			for directoryPath, directory := range directories {
				oldSteps[directoryPath] = h.listOldStepCalls(directory, recovered)
			}
			return client.readNames()
		})
		if err != nil {
			return nil, err
		}
		for _, directoryPath := range slices.Sorted(maps.Keys(oldSteps)) {
			if hasOnlyLibraryChanges(t, directoryPath) {
				prependSetupCalls(t, oldSteps[directoryPath])
			}
		}
		return t, checkLaterPruning(t, recovered)
	}
	return task.Scenario{
		Name: "restart-save", Layer: task.Checkpoint, MakesScriptCalls: true, Run: run, BuildOracle: buildRestartCheckpointOracle,
	}
}

// listOldStepCalls returns the setup calls for the steps that the library lists in directory after the first crash. It returns
// none if the program has moved or changed a step there, because the library then does not promise them all.
func (h *history) listOldStepCalls(directory *checkpointDirectory, recovered task.Restart) []trace.Call {
	r := h.newCheckpointRestart(map[string]*checkpointDirectory{directory.path: directory}, recovered)
	isAbandoned := func(step *savedStep) bool { return r.hasMet(step.abandoned) }
	if r.directory == nil || slices.ContainsFunc(directory.steps, isAbandoned) || r.addListedSteps() != nil {
		return nil
	}
	return r.calls
}

// hasOnlyLibraryChanges reports whether the second trace t has a Save in directory, and the script itself changes nothing in that
// directory and does not move it. The setup does not say which old files belong to a step.
func hasOnlyLibraryChanges(t *trace.Trace, directory string) (hasSave bool) {
	h := &history{trace: t}
	overlaps := func(name string) bool {
		return name != "" && (containsPath(directory, name) || containsPath(name, directory))
	}
	for index := range t.Calls {
		call := &t.Calls[index]
		if call.Begin == trace.None {
			continue
		}
		hasSave = hasSave || call.Name == "checkpoint" && call.Path == directory
		if changesObject(call) && call.Name != "mkdir" && !h.isLibraryCall(call) && (overlaps(call.Path) || overlaps(call.NewPath)) {
			return false
		}
	}
	return hasSave
}

// checkLaterPruning continues the Saves of the second trace t as the scenario "save-later" does, on the disks that t has left in
// recovered, and requires that their steps get pruned. The script's files may obstruct those Saves, so it returns no other failure.
func checkLaterPruning(t *trace.Trace, recovered task.Restart) error {
	h, directories, err := indexRestartSaves(t)
	if err != nil {
		return err
	}
	recovered.HasExecuted = func(int32) bool { return true }
	for _, directoryPath := range slices.Sorted(maps.Keys(directories)) {
		r := h.newCheckpointRestart(map[string]*checkpointDirectory{directoryPath: directories[directoryPath]}, recovered)
		if r.directory == nil || !hasOnlyLibraryChanges(t, directoryPath) {
			continue
		}
		r.isOldFile = func(id uint64) bool {
			return slices.ContainsFunc(t.Calls, func(call trace.Call) bool { return call.Created && call.FileID == id })
		}
		_, err := r.recordUse(1, func() error { return nil }, r.saveLater)
		if failure, isFailure := errors.AsType[*task.Failure](err); isFailure && failure.Damage == damageStepNotPruned || errors.Is(err, task.ErrLongWait) {
			return err
		}
	}
	return nil
}

// containsPath reports whether name is directory or lies below it.
func containsPath(directory, name string) bool {
	return strings.HasPrefix(path.Clean(name)+"/", strings.TrimSuffix(path.Clean(directory), "/")+"/")
}

// buildRestartCheckpointOracle is buildCheckpointOracle for a trace of the scenario "restart-save".
func buildRestartCheckpointOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	h, directories, err := indexRestartSaves(t)
	if err != nil {
		return nil, err
	}
	return append([]task.Phase{h.buildStartPhase()}, h.buildCheckpointPhases(directories)...), nil
}

// indexRestartSaves indexes a trace whose setup has all names, and the old steps of some directories. In any other directory,
// the names stand for steps that are not promised.
func indexRestartSaves(t *trace.Trace) (*history, map[string]*checkpointDirectory, error) {
	hasOldSteps, withoutManifests := map[string]bool{}, *t
	withoutManifests.Calls = slices.Clone(t.Calls)
	for index := 0; index < len(t.Calls) && t.Calls[index].Begin == trace.None; index++ { // The steps precede the names.
		if call := &withoutManifests.Calls[index]; call.Name == "checkpoint" {
			hasOldSteps[call.Path] = true
		} else if call.Name == "create" && hasOldSteps[path.Dir(call.Path)] {
			call.Created = false // The library has written this manifest, so it imports no step.
		}
	}
	h, err := buildCallHistory(&withoutManifests)
	if err != nil {
		return nil, nil, err
	}
	return h, h.indexCheckpointsAfter(func(directory string) *trace.Call {
		if hasOldSteps[directory] {
			return nil
		}
		return h.findOldName(directory)
	}), nil
}

// findOldName returns a call of the setup that has made a name below directory, or nil.
func (h *history) findOldName(directory string) *trace.Call {
	prefix := strings.TrimSuffix(directory, "/") + "/"
	for index := 0; index < len(h.trace.Calls) && h.trace.Calls[index].Begin == trace.None; index++ {
		if call := &h.trace.Calls[index]; call.Name != "checkpoint" && strings.HasPrefix(call.Path, prefix) {
			return call
		}
	}
	return nil
}
