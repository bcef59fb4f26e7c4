package schedule

// Task.Loops and Result.Loops also hold the caller's IDs of timeouts. The ProgressCount of such an ID is 1 once a rank has
// tolerated the timeout, and IsShortened is whether an execution has relied on 0. So the search restarts once both hold.

// IsTolerated reports whether a rank of an earlier execution has ended without an error after the timeout with that ID.
func (t Task) IsTolerated(id uint64) bool { return t.Loops[id].ProgressCount > 0 }

// AddToleratedTimeout makes IsTolerated hold for id in later tasks.
func (r Result) AddToleratedTimeout(id uint64) {
	r.Loops[id] = Loop{ProgressCount: 1, IsShortened: r.Loops[id].IsShortened}
}

// AddExcusingTimeout says that the execution omits an error only because no rank has tolerated the timeout with that ID.
func (r Result) AddExcusingTimeout(id uint64) {
	r.Loops[id] = Loop{ProgressCount: r.Loops[id].ProgressCount, IsShortened: true}
}
