package scheduler

import "slices"

// A job can use only the slots of its engine version. During an upgrade, the slots of each version are therefore shared separately.

func selectEngineLeases(leases []*lease, engine string) []*lease {
	return slices.DeleteFunc(slices.Clone(leases), func(l *lease) bool { return l.worker.engine != engine })
}

// countEngineLeases counts the leases below parent on the workers of engine.
func (s *Scheduler) countEngineLeases(parent *share, engine string) (countsByChild map[*share]int, totalCount int) {
	countsByChild = map[*share]int{}
	for _, w := range s.workers {
		for _, l := range w.leases {
			for child := l.unit.job.session; child != nil && w.engine == engine; child = child.parent {
				if child.parent == parent {
					countsByChild[child]++
					totalCount++
				}
			}
		}
	}
	return countsByChild, totalCount
}
