package oracle

import (
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// buildSampledPhases returns the phases of the file system's layer, with the data of the selected files only.
func (h *history) buildSampledPhases(isSelected func(file *object) bool) []task.Phase {
	phases := append(h.buildFileSystemPhases(), h.buildNewFilePhase())
	contract := &phases[slices.IndexFunc(phases, func(phase task.Phase) bool { return phase.Name == contractPhase })]
	run := contract.Run
	contract.Run = func(context task.Context, key string) error {
		switch decoded := decodeKey(key); {
		case decoded.kind == longReadTask, decoded.kind == boundaryReadTask, decoded.kind == listingTask:
			return nil // The read path does not depend on the number of crashes.
		case decoded.text != "" && !isSelected(h.objectList[decoded.numbers[0]]):
			return nil
		}
		return run(context, key)
	}
	return phases
}

// buildFileOracle evaluates a result of recordUse under the contract that stripefs promises.
func buildFileOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	indexed, err := trace.IndexTrace(t)
	if err != nil {
		return nil, err
	}
	h, err := buildHistory(indexed, commitContract, uint64(stripefs.RootID))
	if err != nil {
		return nil, err
	}
	for _, file := range h.objectList {
		file.content.samplesHoles = file.content.exceedsHoleLimit(file.content.writtenEnd)
	}
	hasKnownContent := map[uint64]bool{}
	for _, call := range t.Calls {
		hasKnownContent[call.FileID] = hasKnownContent[call.FileID] || call.Name == "write"
	}
	return h.buildSampledPhases(func(file *object) bool { return hasKnownContent[file.id] }), nil
}

// buildCheckpointOracle evaluates the checkpoint calls of a second trace.
func buildCheckpointOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	withoutCalls := *t // The trace does not say where its old files come from.
	withoutCalls.Calls = nil
	indexed, err := trace.IndexTrace(&withoutCalls)
	if err != nil {
		return nil, err
	}
	h, err := buildHistory(indexed, commitContract, uint64(stripefs.RootID))
	if err != nil {
		return nil, err
	}
	h.trace = t
	return append([]task.Phase{h.buildStartPhase()}, h.buildCheckpointPhases(h.indexCheckpoints())...), nil
}

// listRelevantObjects returns the objects that recovery has trimmed or written, then those that it has
// changed otherwise, and then those in use before the crash, latest first. It stops at limit accepted ones.
func (h *history) listRelevantObjects(restart task.Restart, limit int, isAccepted func(*object) bool) (objects []*object) {
	addObject := func(candidate *object) {
		if len(objects) < limit && candidate != nil && !slices.Contains(objects, candidate) && isAccepted(candidate) {
			objects = append(objects, candidate)
		}
	}
	isDataChange := func(event *trace.Event) bool { return event.Op == trace.Write || event.Op == trace.Truncate }
	for _, isSelected := range []func(*trace.Event) bool{
		func(event *trace.Event) bool { return isDataChange(event) && event.Offset%pageSize != 0 },
		isDataChange,
		func(*trace.Event) bool { return true },
	} {
		for index := range restart.Changes {
			if event := &restart.Changes[index]; isSelected(event) {
				addObject(h.findOwner(event.Path))
			}
		}
	}
	for call := range h.listRecentCalls(restart.HasExecuted) {
		for _, id := range []uint64{call.FileID, call.ReplacedID, call.DirectoryID} {
			addObject(h.objects[id])
		}
		if len(objects) == limit {
			break
		}
	}
	return objects
}
