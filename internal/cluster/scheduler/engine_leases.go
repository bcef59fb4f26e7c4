package scheduler

import "slices"

// A job can use only the slots of its engine version. During an upgrade, the slots of each version are therefore shared separately.

// engineUsage counts the ready jobs and the leases of one engine version in the subtree of a share.
type engineUsage struct {
	engine                                    string
	readyJobCount, leaseCount, preemptedCount int
	// peakLeaseCount is the highest leaseCount since updateDeficits.
	peakLeaseCount int
}

// getUsage adds the usage of engine if the share has none.
func (s *share) getUsage(engine string) *engineUsage {
	for _, usage := range s.usages {
		if usage.engine == engine {
			return usage
		}
	}
	s.usages = append(s.usages, &engineUsage{engine: engine})
	return s.usages[len(s.usages)-1]
}

func selectEngineLeases(leases []*lease, engine string) []*lease {
	return slices.DeleteFunc(slices.Clone(leases), func(l *lease) bool { return l.worker.engine != engine })
}

// findWorkerWithReadyJobs returns the first idle worker whose engine version has a ready job, or else first.
func (s *Scheduler) findWorkerWithReadyJobs(first *worker) *worker {
	for element := first.idleElement; element != nil; element = element.Next() {
		if w := element.Value.(*worker); s.root.getUsage(w.engine).readyJobCount > 0 && s.isAvailable(w) {
			return w
		}
	}
	return first
}
