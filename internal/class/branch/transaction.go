package branch

import "lakemoor.example/crashcut/internal/class/guard"

// Location is mutable state. A write is visible to its own run at once, and to other tasks, guarded
// by the run's path, after Commit. Runs of one task have disjoint paths and never see each other.
type Location interface {
	// EndRun moves the run's writes to the task's, under path.
	EndRun(runIndex int, path guard.Guard)
	// Commit applies the task's writes where condition holds. It may be called when there are none.
	Commit(table *guard.Table, condition guard.Guard)
}

type transaction struct {
	runWrites, taskWrites      []Location
	commitCount, identityCount int
	versionLog
}

// AllocateIdentity returns a pair that no other task and no other call in this run receives. The
// runs of one task receive the same sequence of pairs.
func (t *transaction) AllocateIdentity() (taskIndex, callIndex int) {
	t.identityCount++
	return t.commitCount, t.identityCount
}

// RegisterWrite announces the current run's first write to location.
func (t *transaction) RegisterWrite(location Location, version *Version) {
	t.runWrites = append(t.runWrites, location)
	t.RecordWrite(version)
}

// HasWrites reports whether the current run has written anything.
func (t *transaction) HasWrites() bool { return len(t.runWrites) > 0 }

// EndRun keeps the current run's writes under path; False discards them.
func (t *transaction) EndRun(runIndex int, path guard.Guard) {
	for _, location := range t.runWrites {
		location.EndRun(runIndex, path)
	}
	t.taskWrites, t.runWrites = append(t.taskWrites, t.runWrites...), t.runWrites[:0]
	t.identityCount = 0
	t.endRunVersions()
}

// CommitWrites applies the writes of a task that ran under condition, and reports whether there were any.
func (e *Engine) CommitWrites(condition guard.Guard) bool {
	written := e.taskWrites
	for _, location := range written {
		location.Commit(e.Table, condition)
	}
	e.taskWrites = written[:0]
	e.commitCount++
	e.commitVersions()
	return len(written) > 0
}
