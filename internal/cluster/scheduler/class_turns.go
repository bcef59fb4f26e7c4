package scheduler

// On one slot the classes take turns, and each gets half of the time, however short its units are. A class whose units outlast
// their turns keeps the doubled turn for its next units, or it would lose most of its half to preemptions.

// endClassTurn follows the end of the lease l of class. If the classes take turns, the other one then has the first claim
// to the slot for as long as l has lasted.
func (s *Scheduler) endClassTurn(class *share, l *lease) {
	engine := l.worker.engine
	if len(s.root.children) < 2 || class.getUsage(engine).leaseCount > 0 || s.root.getUsage(engine).leaseCount > 1 {
		return
	}
	class.demotedUntil = s.now + min(s.now-l.grantedAt, maximumDemotion)
	// A job has no ready unit between the end of one and its commit.
	l.worker.awaitsCommitsUntil = max(l.worker.awaitsCommitsUntil, class.demotedUntil)
}

// resetClassTurns precedes the first job of a developer in the class s, who does not wait for the turns of earlier units.
func (s *share) resetClassTurns() {
	s.demotedUntil = 0
	for _, class := range s.parent.children {
		class.turnDoublingCount = 0
	}
}
