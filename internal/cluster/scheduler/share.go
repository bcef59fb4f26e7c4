package scheduler

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
)

// The keys of the classes.
const batchClass, interactiveClass = "batch", "interactive"

// share is a node of the fairness tree: the cluster, a class, a developer, a batch, or one submission to a batch (a session). A
// free slot goes to the child that holds the fewest, so siblings converge to equal numbers of slots
// however much work each has queued.
type share struct {
	parent *share
	key    string
	// children is in order of creation.
	children      []*share
	childrenByKey map[string]*share
	// readyJobs has a session's jobs with a ready unit, in the order of compareJobs.
	readyJobs []*activeJob
	// nextTarget is the target of one of the subtree's first ready jobs, if it has any.
	nextTarget digest.Hash

	// These count the jobs and leases of the whole subtree.
	jobCount, readyJobCount, leaseCount, preemptedCount int
	// usages has the same counts for each engine version.
	usages []*engineUsage
	// expeditedCount is the number of a session's leases that selectExpeditedJob has chosen.
	expeditedCount int
	// lastGrant is the sequence number of the latest grant, which breaks ties in round-robin order.
	// It is negative for the grants of earlier leaders.
	lastGrant int64

	// satisfiedAt is set by updateDeficits.
	satisfiedAt time.Duration
	// Until demotedUntil the share loses ties. demotion is that period's length.
	demotion, demotedUntil time.Duration
	// turnDoublingCount is the least number of doublings of a class's turn; see class_turns.go.
	turnDoublingCount int
	// unitDuration is the duration of a developer's longest recent lease.
	unitDuration time.Duration
}

// acquireChild returns the child named key, which gains one job.
func (s *share) acquireChild(key string, now time.Duration) *share {
	child := s.childrenByKey[key]
	if child == nil {
		child = &share{parent: s, key: key, satisfiedAt: now, lastGrant: math.MinInt64}
		if s.childrenByKey == nil {
			s.childrenByKey = map[string]*share{}
		}
		s.children, s.childrenByKey[key] = append(s.children, child), child
		if s.parent != nil && s.parent.parent == nil {
			s.resetClassTurns()
		}
	}
	child.jobCount++
	return child
}

// releaseJob removes one job from the share and its ancestors, and removes the shares that become empty.
func (s *share) releaseJob() {
	for node := s; node.parent != nil; node = node.parent {
		if node.jobCount--; node.jobCount == 0 {
			node.parent.children = removeElement(node.parent.children, node)
			delete(node.parent.childrenByKey, node.key)
		}
	}
}

func (a *activeJob) getPriority() job.Priority {
	return job.Priority{EarlierUnitCount: a.record.CommittedUnitCount, Cost: a.record.Summary.GetCost(a.record.Cost)}
}

// compareUnitLengths orders the jobs with hasLongUnits after the others.
func compareUnitLengths(a, b *activeJob) int {
	switch {
	case a.hasLongUnits == b.hasLongUnits:
		return 0
	case a.hasLongUnits:
		return +1
	}
	return -1
}

// compareJobs extends compareUnitLengths and job.Priority to a total order.
func compareJobs(a, b *activeJob) int {
	return cmp.Or(compareUnitLengths(a, b), a.getPriority().Compare(b.getPriority()),
		a.record.SubmittedAt.Compare(b.record.SubmittedAt), strings.Compare(a.record.ID, b.record.ID))
}

// One of expeditedInterval slots of a session goes to its cheapest jobs once they have waited for expediteDelay.
// The order of job.Priority alone would start them only after the first round of all others. A job without a grant
// for starvationTimeout precedes them, because that order alone would starve it while further jobs arrive.
const (
	expeditedInterval = 4
	expediteDelay     = 2 * time.Second
	starvationTimeout = time.Minute
)

// recordGrant lets a starved job keep its precedence for a round of units. With one grant each, a backlog of starved jobs
// would advance together, and none would end.
func (a *activeJob) recordGrant(now time.Duration) {
	a.starvedGrantCount++
	if now-a.servedAt < starvationTimeout || a.starvedGrantCount >= job.EarlyUnitCount {
		a.servedAt = now
		a.starvedGrantCount = 0
	}
}

// selectExpeditedJob returns the session's starved job, or its cheapest ready job of the first round, if it is due a slot.
func (s *share) selectExpeditedJob(now time.Duration) *activeJob {
	if s.expeditedCount*expeditedInterval > s.leaseCount {
		return nil
	}
	candidates := s.readyJobs // A job with long units is not starved while it follows others, of which a session has finitely many.
	if count := slices.IndexFunc(candidates, func(active *activeJob) bool { return active.hasLongUnits }); count > 0 {
		candidates = candidates[:count]
	}
	starved := slices.MinFunc(candidates, func(a, b *activeJob) int { // The order of candidates changes when a job's root reveals its cost.
		return cmp.Or(cmp.Compare(a.servedAt, b.servedAt), cmp.Compare(b.starvedGrantCount, a.starvedGrantCount))
	})
	if now-starved.servedAt >= starvationTimeout {
		return starved
	}
	count := sort.Search(len(s.readyJobs), func(index int) bool {
		return s.readyJobs[index].hasLongUnits || s.readyJobs[index].getPriority().CompareRounds(job.Priority{}) > 0
	})
	if count < 2 || now-s.readyJobs[count-1].addedAt < expediteDelay {
		return nil
	}
	return s.readyJobs[count-1]
}

func (s *share) addReadyJob(active *activeJob) {
	index, _ := slices.BinarySearchFunc(s.readyJobs, active, compareJobs)
	s.readyJobs = slices.Insert(s.readyJobs, index, active)
	for node := s; node != nil; node = node.parent {
		node.readyJobCount++
		node.getUsage(active.record.EngineVersion).readyJobCount++
		node.updateNextTarget()
	}
}

func (s *share) removeReadyJob(active *activeJob) {
	s.readyJobs = removeElement(s.readyJobs, active)
	for node := s; node != nil; node = node.parent {
		node.readyJobCount--
		node.getUsage(active.record.EngineVersion).readyJobCount--
		node.updateNextTarget()
	}
}

func (a *activeJob) addLeases(count, preemptedCount int) {
	for node := a.session; node != nil; node = node.parent {
		node.leaseCount += count
		node.preemptedCount += preemptedCount
		usage := node.getUsage(a.record.EngineVersion)
		usage.leaseCount += count
		usage.preemptedCount += preemptedCount
		usage.peakLeaseCount = max(usage.peakLeaseCount, usage.leaseCount)
	}
}

// compareClaims is negative if the next slot of engine is due to the share, and not to its sibling other.
func (s *share) compareClaims(other *share, engine string, now time.Duration) int {
	return cmp.Or(cmp.Compare(s.getUsage(engine).leaseCount, other.getUsage(engine).leaseCount),
		cmp.Compare(max(s.demotedUntil, now), max(other.demotedUntil, now)), cmp.Compare(s.lastGrant, other.lastGrant))
}

// findDueChild returns the child with a ready job and the strongest claim to a slot of engine, or nil.
func (s *share) findDueChild(engine string, now time.Duration) (due *share) {
	for _, child := range s.children {
		if child.readyJobCount > 0 && (due == nil || child.compareClaims(due, engine, now) < 0) {
			due = child
		}
	}
	return due
}

// removeElement removes the first occurrence of element, if there is one, and keeps the order.
func removeElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

func (a *activeJob) getDeveloper() *share { return a.session.parent.parent }
