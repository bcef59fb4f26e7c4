//go:build amd64 || arm64

package capture

import "golang.org/x/sys/unix"

// What a task reads decides what it writes, so a change that does not wait for a read can damage the files too.

func decodeDescriptorRead(c *call) { c.declareRead(firstDescriptor) }

// decodeSeek declares a read if the result depends on the size or the holes of the file.
func decodeSeek(c *call) {
	if whence := int32(c.getArgument(2)); whence != unix.SEEK_SET && whence != unix.SEEK_CUR {
		decodeDescriptorRead(c)
	}
}

func decodeLookup(a argument) func(*call) {
	return func(c *call) { c.declareRead(a) }
}

// declareRead sets c.readOperand, if a names a traced file, by any of its hard links, that another task could change. A read changes nothing, so one
// of a process that is not dumpable is no error.
func (c *call) declareRead(a argument) {
	if len(c.tasks) == 1 {
		return
	}
	c.ignoresAccessErrors = true
	target := c.findOperand(a)
	if c.ignoresAccessErrors = false; target.isTraced() || target.Nlink > 1 && c.isInitialFile[target.getKey()] {
		c.readOperand = &target
	}
}

// admitRead adds the step of c.readOperand, and reports whether c may execute now. Otherwise a rerun holds it.
func (t *tracer) admitRead(c *call) bool {
	step := c.newStep(StartOp, *c.readOperand)
	step.ReadName, step.StartTime, step.EndTime = c.name, c.entryTime, c.entryTime
	step.HasSucceeded, step.HasPeers = true, t.hasPeers(c.task)
	step.EnteredBarrierCount = (c.task.process.barrierPhase + 1) / 2
	if t.Rerun == nil {
		step.IsAwaited = !step.HasPeers && t.sampleOtherTasks(c.task) == awaitingState
	}
	t.summary.Steps = append(t.summary.Steps, step)
	// The end of the hold resumes the task, and does not await its result.
	return t.Rerun == nil || c.handleResult != nil || t.admitCall(&call{tracer: t, task: c.task, step: step})
}
