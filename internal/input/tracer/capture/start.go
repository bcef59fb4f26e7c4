//go:build amd64 || arm64

package capture

import "time"

// A task can order its effects by means that are no steps, such as a lock or an untraced file. A hold of its start delays all
// of them.

// startTask resumes current after its creation or an execve, unless a rerun holds it there. The parent of a vfork waits
// only until the execve, so a hold before that would test nothing.
func (t *tracer) startTask(current *task) {
	if current.blocksParent || len(t.tasks) == 1 && current.id == t.rootID {
		resumeTask(current)
		return
	}
	now := time.Since(t.startTime)
	c := &call{tracer: t, task: current, step: Step{
		Task: current.name, Op: StartOp, Path: current.process.name,
		StartTime: now, EndTime: now, HasSucceeded: true, HasPeers: t.hasPeers(current),
	}}
	current.startIndexes = append(current.startIndexes, len(t.summary.Steps))
	t.summary.Steps = append(t.summary.Steps, c.step)
	if t.Rerun == nil || t.admitCall(c) {
		resumeTask(current)
	}
}

// completeStarts sets HasPeers and IsAwaited in the starts of current, which is stopped at its exit.
func (t *tracer) completeStarts(current *task) {
	if len(current.startIndexes) == 0 {
		return
	}
	hasPeers := t.hasPeers(current)
	isAwaited := t.Rerun == nil && !hasPeers && t.sampleOtherTasks(current) == awaitingState
	for _, index := range current.startIndexes {
		start := &t.summary.Steps[index]
		start.HasPeers = start.HasPeers || hasPeers
		start.IsAwaited = isAwaited && !start.HasPeers
	}
}
