package oracle

import (
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

// The running servers repair themselves after a fault, without Recover. So what the next job reads from them must keep
// the contract too.

// buildObservationPhase returns the phase that fails each crash after the next job has read an illegal file system.
func (h *history) buildObservationPhase() task.Phase {
	var observations []*trace.Call
	for index := range h.trace.Calls {
		if call := &h.trace.Calls[index]; call.Name == workload.ObservationCall {
			observations = append(observations, call)
		}
	}
	// The root's observation is the last, and shows that they are complete.
	if len(observations) == 0 || observations[len(observations)-1].Path != "/" {
		return newFailingPhase(trace.None, nil)
	}
	end := observations[len(observations)-1].End
	check := func(context task.Context, _ string) error {
		return judge{history: h, context: context}.checkObservations(observations[:len(observations)-1])
	}
	program := task.Program{Oracle: []task.Phase{{Name: "observations", Keys: []string{""}, Run: check}}}
	failures, _ := task.RunProgram(program, nil, func(event int32) bool { return event <= end }) // It makes no disk call.
	if len(failures) == 0 {
		return newFailingPhase(trace.None, nil)
	}
	failures[0].Message = "the next job reads " + failures[0].Message
	return newFailingPhase(end, &failures[0])
}

// newFailingPhase returns a phase that gives failure, unless that is nil, to every cut with event.
func newFailingPhase(event int32, failure *task.Failure) task.Phase {
	run := func(context task.Context, _ string) error {
		if failure == nil || !context.HasExecutedAny(event) {
			return nil
		}
		return failure
	}
	return task.Phase{Name: "oracle-next-job", Layer: task.Filesystem, IsIndependent: true, Keys: []string{""}, Run: run}
}

func (j judge) checkObservations(observations []*trace.Call) (err error) {
	entries := make([]*location, len(observations))
	for index, call := range observations {
		if directory := j.objects[call.DirectoryID]; directory != nil {
			entries[index] = directory.children[path.Base(call.Path)]
		}
		target := j.objects[call.FileID]
		if entries[index] == nil || target == nil || !entries[index].canHold(target) {
			return newFailure(damageUnknownName, call.Path, "a file or directory that has had this name", "another one")
		}
		recordEntry(j.context, entries[index], target)
	}
	for index := 0; err == nil && index < len(observations); index++ {
		target := j.objects[observations[index].FileID]
		if err = j.checkOccupant(entries[index], target); err == nil && !target.isDirectory {
			err = j.checkObservedContent(target, observations[index])
		}
	}
	for index := 0; err == nil && index < len(j.locations); index++ {
		err = j.checkAbsentEntry(j.locations[index])
	}
	for index := 1; err == nil && index < len(j.objectList); index++ {
		err = j.checkExistence(j.objectList[index])
	}
	return err
}

// checkObservedContent accepts an error in place of a content that is not durable in whole.
func (j judge) checkObservedContent(file *object, call *trace.Call) error {
	if call.NewPath != "" {
		if slices.ContainsFunc(file.content.updates, func(u *update) bool { return !u.durability.isPossible() }) {
			return nil
		}
		return newFailure(damageUnreadable, call.Path, "its durable content", call.NewPath)
	}
	err := j.checkSize(file, call.Offset)
	end := min(int64(len(call.Data)), file.content.writtenEnd)
	for offset := int64(0); err == nil && offset < end; offset += j.sectorSize {
		err = j.checkSector(file, offset, call.Data[offset:min(offset+j.sectorSize, end)])
	}
	if err == nil && slices.ContainsFunc(call.Data[end:], func(value byte) bool { return value != 0 }) {
		return newForeignDataFailure(file)
	}
	return err
}
