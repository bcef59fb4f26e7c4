package oracle

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// checkpointPhase has one task per checkpoint directory, keyed by its path.
const checkpointPhase = "oracle-checkpoints"

// savedStep holds the calls of all ranks for one step in one directory.
type savedStep struct {
	number int64
	// ranks is indexed by rank.
	ranks []savedData
	// started and returned are met if the call of any rank has.
	started, returned condition
	// superseded is met if a later step has returned.
	superseded condition
}

// savedData is one rank's call.
type savedData struct {
	call    *trace.Call
	getBlob func() *fsview.Blob
}

// checkpointDirectory holds the steps of one directory, in the order in which they were saved.
type checkpointDirectory struct {
	path  string
	steps []*savedStep
	// anyReturned is met if a step has returned.
	anyReturned condition
}

func (h *history) buildCheckpointPhases() []task.Phase {
	directories := h.indexCheckpoints()
	if len(directories) == 0 {
		return nil
	}
	return []task.Phase{{Name: checkpointPhase, Layer: task.Checkpoint, Keys: slices.Sorted(maps.Keys(directories)), Run: func(context task.Context, key string) error {
		return wrapError(judge{history: h, context: context}.checkRestore(directories[key]), damageRestoreFailed, key)
	}}}
}

func (h *history) indexCheckpoints() map[string]*checkpointDirectory {
	directories := map[string]*checkpointDirectory{}
	for index := range h.trace.Calls {
		call := &h.trace.Calls[index]
		if call.Name != "checkpoint" {
			continue
		}
		if directories[call.Path] == nil {
			directories[call.Path] = &checkpointDirectory{path: call.Path}
		}
		directories[call.Path].addCall(call)
	}
	for _, directory := range directories {
		for _, step := range slices.Backward(directory.steps) {
			step.started.events, step.returned.events = h.keepEarliest(step.started.events), h.keepEarliest(step.returned.events)
			step.superseded = directory.anyReturned
			directory.anyReturned = h.uniteConditions(step.returned, step.superseded)
		}
	}
	return directories
}

// addCall adds a rank's call to the step that it belongs to. The call is collective, so a rank
// cannot begin a step before all ranks have begun the previous one.
func (d *checkpointDirectory) addCall(call *trace.Call) {
	rank := max(int(call.Rank), 0)
	var step *savedStep
	if len(d.steps) > 0 {
		step = d.steps[len(d.steps)-1]
	}
	if step == nil || step.number != call.Offset || step.returned.isAlwaysMet || rank < len(step.ranks) && step.ranks[rank].call != nil {
		step = &savedStep{number: call.Offset}
		d.steps = append(d.steps, step)
	}
	for len(step.ranks) <= rank {
		step.ranks = append(step.ranks, savedData{})
	}
	// The data of a trace is immutable, so the blob can share its memory.
	step.ranks[rank] = savedData{call, sync.OnceValue(func() *fsview.Blob { return fsview.NewBlob(viewString(call.Data)) })}
	if call.Begin == trace.None {
		step.started.isAlwaysMet, step.returned.isAlwaysMet = true, true
		return
	}
	step.started.events, step.returned.events = append(step.started.events, call.Begin), append(step.returned.events, call.End)
}

// checkRestore requires that the library restores a step that had started and is no older than the
// last that had returned, or no step if none had returned.
func (j judge) checkRestore(directory *checkpointDirectory) error {
	j.context.SetSource(j.getSource(directory.steps[0].ranks[0].call))
	restored, err := checkpoint.FindLatest(stripefs.NewLocalClient(j.context), directory.path)
	if err != nil {
		return err
	}
	const expected = "the last step that had returned, or a later one"
	if restored == nil {
		if hasReturned, err := j.isMet(&directory.anyReturned); !hasReturned || err != nil {
			return err
		}
		return newFailure(damageCheckpointLost, directory.path, expected, "no step")
	}
	// A number repeats only if the program removed the checkpoint in between.
	for _, step := range slices.Backward(directory.steps) {
		if step.number != restored.Number {
			continue
		}
		hasStarted, err := j.isMet(&step.started)
		if err != nil {
			return err
		}
		if !hasStarted {
			continue
		}
		isSuperseded, err := j.isMet(&step.superseded)
		if err != nil {
			return err
		}
		if isSuperseded {
			return newFailure(damageCheckpointLost, directory.path, expected, fmt.Sprint("the older step ", step.number))
		}
		return j.checkStep(directory, step, restored)
	}
	return newFailure(damageCheckpointCorrupt, directory.path, "a step that had started", fmt.Sprint("step ", restored.Number))
}

func (j judge) checkStep(directory *checkpointDirectory, step *savedStep, restored *checkpoint.Step) error {
	if len(restored.Sizes) != len(step.ranks) {
		return newFailure(damageCheckpointCorrupt, directory.path, fmt.Sprintf("%d ranks in step %d", len(step.ranks), step.number), fmt.Sprint(len(restored.Sizes), " ranks"))
	}
	h := j.history
	j.context.ForEach(len(step.ranks), func(context task.Context, rank int) error {
		v, extent, saved := h.newView(context), restored.GetExtent(directory.path, rank), step.ranks[rank]
		mismatch, err := compareRestoredData(v, directory.path, rank, extent, saved)
		if mismatch == "" || err != nil {
			return wrapError(err, damageRestoreFailed, extent.Path)
		}
		description := fmt.Sprintf("the %d bytes that rank %d saved in step %d", len(saved.call.Data), rank, step.number)
		return v.NewMismatchFailure(damageCheckpointCorrupt, extent.Path, extent.Offset, saved.getBlob(), description, mismatch)
	})
	return nil
}

// compareRestoredData returns "" if the library restores the saved data of a rank. It compares the
// extent sector by sector first, because Restore reads it at once and has a result per combination
// of lost sectors.
func compareRestoredData(v fsview.View, directory string, rank int, extent checkpoint.Extent, saved savedData) (mismatch string, err error) {
	if extent.Length != int64(len(saved.call.Data)) {
		return fmt.Sprintf("a length of %d bytes", extent.Length), nil
	}
	if mismatch, err := v.CompareData(extent.Path, extent.Offset, saved.getBlob()); mismatch != "" || err != nil {
		return mismatch, err
	}
	step, data, err := checkpoint.Restore(stripefs.NewLocalClient(v.Context), directory, rank)
	if err == nil && (step == nil || step.Number != saved.call.Offset) {
		return "another step, or none, for this rank", nil
	}
	if err != nil || bytes.Equal(data, saved.call.Data) {
		return "", err
	}
	return fsview.MismatchContent, nil
}
