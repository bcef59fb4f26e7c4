package oracle

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// checkpointPhase has one task per checkpoint directory, keyed by its path.
const checkpointPhase = "oracle-checkpoints"

func (h *history) buildCheckpointPhases(directories map[string]*checkpointDirectory) []task.Phase {
	if len(directories) == 0 {
		return nil
	}
	run := func(context task.Context, key string) error {
		return wrapError(judge{history: h, context: context}.checkDirectory(directories[key]), damageRestoreFailed, key)
	}
	keys := slices.Sorted(maps.Keys(directories))
	return []task.Phase{{Name: checkpointPhase, Layer: task.Checkpoint, IsIndependent: true, Keys: keys, Run: run}}
}

// checkDirectory requires that each rank restores one legal step, and that the library retains the steps before it.
func (j judge) checkDirectory(directory *checkpointDirectory) error {
	h := j.history
	j.context.SetSource(j.getSource(directory.steps[0].ranks[0].call))
	if isAbandoned, err := j.isAbandoned(directory); isAbandoned || err != nil {
		return err
	}
	latest, err := checkpoint.FindLatest(j.newClient(), directory.path)
	if err != nil {
		return err
	}
	step, err := j.checkAge(directory, latest)
	if err != nil && j.hasIntactLaterStep(directory, latest) {
		return attributeError(err, checkpoint.FindLatest)
	}
	if err != nil {
		return err
	}
	j.context.ForEach(len(cmp.Or(step, directory.steps[0]).ranks), func(context task.Context, rank int) error {
		return wrapError(
			judge{history: h, context: context}.checkRestore(directory, latest, step, rank),
			damageRestoreFailed,
			directory.path,
		)
	})
	if latest == nil {
		return nil
	}
	return j.checkRetention(directory, step)
}

// isAbandoned reports whether the program has abandoned the last durable step. The library then promises nothing until the next.
func (j judge) isAbandoned(directory *checkpointDirectory) (bool, error) {
	for _, step := range slices.Backward(directory.steps) {
		if !step.abandoned.isPossible() {
			continue
		}
		if isAbandoned, err := j.isMet(&step.abandoned); err != nil {
			return false, err
		} else if isAbandoned {
			isSuperseded, err := j.isMet(&step.superseded)
			return !isSuperseded, err
		}
	}
	return false, nil
}

// isPromised reports whether step is durable, and the program has not abandoned it.
func (j judge) isPromised(step *savedStep) (bool, error) {
	isDurable, err := j.isMet(&step.durable)
	if !isDurable || err != nil || !step.abandoned.isPossible() {
		return isDurable, err
	}
	isAbandoned, err := j.isMet(&step.abandoned)
	return !isAbandoned, err
}

// hasIntactLaterStep reports whether the library lists a step after latest whose bytes are all stored.
func (j judge) hasIntactLaterStep(directory *checkpointDirectory, latest *checkpoint.Step) bool {
	listed, _ := checkpoint.ListSteps(j.newClient(), directory.path)
	return slices.ContainsFunc(listed, func(found checkpoint.Step) bool {
		if latest != nil && found.Number <= latest.Number {
			return false
		}
		step, err := j.findStartedStep(directory, &found)
		isIntact := err == nil && !step.isPending
		for rank := 0; isIntact && rank < len(step.ranks); rank++ {
			isIntact = step.ranks[rank].isVerbatim && j.checkListedStep(directory.path, &found, step, rank) == nil
		}
		return isIntact
	})
}

// findStartedStep returns the calls that saved a step which the library has returned.
func (j judge) findStartedStep(directory *checkpointDirectory, found *checkpoint.Step) (*savedStep, error) {
	// A number repeats only if the program removed the checkpoint in between.
	for _, step := range slices.Backward(directory.steps) {
		if !step.hasNumber(found.Number) {
			continue
		}
		switch hasStarted, err := j.isMet(&step.started); {
		case hasStarted && !step.isImported && len(found.Sizes) != len(step.ranks):
			expected := fmt.Sprintf("%d ranks in step %d", len(step.ranks), step.number)
			return nil, newFailure(damageCheckpointCorrupt, directory.path, expected, fmt.Sprint(len(found.Sizes), " ranks"))
		case hasStarted || err != nil:
			return step, err
		}
	}
	return nil, newFailure(damageCheckpointCorrupt, directory.path, "a step that had started", fmt.Sprint("step ", found.Number))
}

func describeStep(step *checkpoint.Step) string {
	if step == nil {
		return "no step"
	}
	return fmt.Sprint("step ", step.Number)
}

// checkRestore requires that Restore gives a rank its bytes. latest is the result of FindLatest, and step its calls.
func (j judge) checkRestore(directory *checkpointDirectory, latest *checkpoint.Step, step *savedStep, rank int) error {
	if j.replacement != nil && step != nil && !step.ranks[rank].isVerbatim {
		return nil // BuildClientPhases reports the omission.
	}
	var restored *checkpoint.Step
	read := rankRead{judge: j, directory: directory.path, rank: rank, function: checkpoint.Restore}
	read.readData = func(client *stripefs.Client) (data []byte, err error) {
		restored, data, err = checkpoint.Restore(client, directory.path, rank)
		return data, err
	}
	if latest != nil {
		if err := read.predictFailure(latest, step); err != nil {
			return err
		}
	}
	client := j.newClient()
	defer client.ReuseResults()()
	data, err := read.readData(client)
	if err != nil {
		return read.describeError(err)
	}
	if describeStep(restored) != describeStep(latest) {
		if step, err = j.checkFallback(directory, restored, rank); err != nil {
			return err
		}
		read.extent, read.mismatch, read.isIntact = checkpoint.Extent{}, "", false
	}
	if step == nil {
		return nil
	}
	return read.compareData(data, step)
}

// checkFallback accepts that Restore gives a rank another step than FindLatest, if that step is legal
// and the next rank gets it too. It returns the step's calls.
func (j judge) checkFallback(directory *checkpointDirectory, restored *checkpoint.Step, rank int) (*savedStep, error) {
	rankCount := len(directory.steps[0].ranks)
	if restored != nil {
		rankCount = max(1, len(restored.Sizes))
	}
	next, _, err := checkpoint.Restore(j.newClient(), directory.path, (rank+1)%rankCount)
	if own, other := describeStep(restored), describeStep(next); err == nil && own != other {
		failure := newFailure(damageCheckpointCorrupt, directory.path, "one step on all ranks", own+" and "+other)
		return nil, attributeError(failure, checkpoint.Restore)
	}
	return j.checkAge(directory, restored)
}

// checkAge returns the calls of the restored step, which may be nil, unless a later step was durable.
func (j judge) checkAge(directory *checkpointDirectory, restored *checkpoint.Step) (step *savedStep, err error) {
	superseded, found := &directory.anyDurable, "no step"
	if restored != nil {
		if step, err = j.findStartedStep(directory, restored); err != nil {
			return nil, err
		}
		superseded, found = &step.superseded, fmt.Sprint("the older step ", step.number)
	}
	if isLost, err := j.isMet(superseded); !isLost || err != nil {
		return step, err
	}
	return nil, newFailure(damageCheckpointLost, directory.path, "the last step that was durable, or a later one", found)
}

// checkRetention requires that the library lists the steps that keep covers before latest, and that
// every durable step which it lists is readable.
func (j judge) checkRetention(directory *checkpointDirectory, latest *savedStep) error {
	h := j.history
	listed, err := checkpoint.ListSteps(j.newClient(), directory.path)
	if err != nil {
		return err
	}
	newest := latest
	for index := range listed {
		found := &listed[index]
		step, err := j.findStartedStep(directory, found)
		if err != nil {
			return err
		}
		if step.number > newest.number {
			newest = step
		}
		if step.number >= latest.number {
			continue
		}
		if isPromised, err := j.isPromised(step); err != nil {
			return err
		} else if isPromised {
			j.context.ForEach(len(step.ranks), func(context task.Context, rank int) error {
				return judge{history: h, context: context}.checkListedStep(directory.path, found, step, rank)
			})
		}
	}
	for _, step := range newest.retained {
		if slices.ContainsFunc(listed, func(found checkpoint.Step) bool { return found.Number == step.number }) {
			continue
		}
		if isPromised, err := j.isPromised(step); err != nil {
			return err
		} else if isPromised {
			expected := fmt.Sprintf("step %d, because step %d was saved with keep=%d", step.number, newest.number, newest.keep)
			if slices.Contains(newest.declaredNumbers, step.number) {
				expected = fmt.Sprintf("step %d, which the Save of step %d has declared as retained", step.number, newest.number)
			}
			return newFailure(damageRetainedStepLost, directory.path, expected, "a list without it")
		}
	}
	return nil
}

// stepReader is a checkpoint.Step of a library that can restore any step which it lists.
type stepReader interface {
	ReadData(client *stripefs.Client, directory string, rank int) ([]byte, error)
}

// checkListedStep requires that a step before the latest gives a rank its bytes. Without stepReader it
// reads the extent, whose content is known only if the library stored the bytes verbatim.
func (j judge) checkListedStep(directory string, found *checkpoint.Step, step *savedStep, rank int) error {
	if j.replacement != nil && !step.ranks[rank].isVerbatim {
		return nil // BuildClientPhases reports the omission.
	}
	read := rankRead{judge: j, directory: directory, rank: rank, function: checkpoint.ReadExtent}
	reader, hasReader := any(found).(stepReader)
	read.readData = func(client *stripefs.Client) ([]byte, error) {
		if hasReader {
			return reader.ReadData(client, directory, rank)
		}
		return checkpoint.ReadExtent(client, found.GetExtent(directory, rank))
	}
	// Restore has read an intact extent in the states in which the step was the latest.
	if err := read.predictFailure(found, step); err != nil || read.isIntact && !hasReader {
		return err
	}
	client := j.newClient()
	defer client.ReuseResults()()
	data, err := read.readData(client)
	if err != nil {
		return read.describeError(err)
	}
	if !hasReader && !step.ranks[rank].isVerbatim {
		return j.checkEncodedExtent(found.GetExtent(directory, rank), step)
	}
	return read.compareData(data, step)
}

// checkEncodedExtent returns a limit if the Save of a later step has begun to change extent after step was durable.
// Restore has decoded only its earlier bytes, in the states in which step was the latest.
func (j judge) checkEncodedExtent(extent checkpoint.Extent, step *savedStep) error {
	entry, err := j.newClient().LookupPath(extent.Path)
	file := j.objects[uint64(entry.ID)]
	if file == nil || err != nil {
		return wrapError(err, damageRestoreFailed, extent.Path)
	}
	var changed condition
	for _, current := range file.content.listUpdates(extent.Offset, extent.Offset+extent.Length) {
		if current.isInitial() {
			continue
		}
		if save := j.findSave(current.call); save == nil || save.Offset <= step.number {
			continue
		}
		if step.durable.isAlwaysMet || slices.ContainsFunc(step.durable.events, func(event int32) bool { return event < current.call.Begin }) {
			changed.addEvent(current.call.Begin)
		}
	}
	changed.events = j.order.KeepEarliest(changed.events)
	if isChanged, err := j.isMet(&changed); !isChanged || err != nil {
		return err
	}
	reason := "a later Save changes the encoded data of a retained step, and the library has no Step.ReadData to decode it"
	return &task.LimitError{Reason: reason, Source: j.getSource(step.ranks[0].call)}
}
