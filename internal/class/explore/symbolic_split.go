package explore

// ChargeWork ends the run with a panic if parts would finish it, or its siblings, sooner.
func (r *symbolicRun) ChargeWork(nanoseconds int64) {
	r.x.chargedWork += nanoseconds
	// Queries do not count, because they also serve later tasks.
	if work := r.x.getWork() - r.x.queryWork - r.startWork; work >= r.nextDecisionWork {
		r.nextDecisionWork = 2 * work
		r.deferWithSiblings(work)
	}
}

// deferWithSiblings gives up a run that has taken work so far, if the later tasks of its round should not wait for its end.
func (r *symbolicRun) deferWithSiblings(work Work) {
	x := r.x
	f := &x.roundForecast
	// A run is as likely as not to be half complete.
	taskWork := (x.getWork() - f.startWork + work) / Work(f.doneCount+1)
	siblingWork := taskWork * Work(f.remainingCount)
	if work > x.options.WorkBudget || siblingWork < 2*work || !x.isWorthDeferring(work+siblingWork) || x.exportFunction() == nil {
		return
	}
	f.startWork -= 2 * work
	r.ReturnError(nil, x.newDeferredLimit(deferral{work: x.getPartWork()}))
	panic(errRunComplete)
}
