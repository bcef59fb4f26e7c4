package record

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// A plan changes a schedule only by delaying messages, so every execution is one that the real system can have.

// minimumIdleExchangeLimit is the least number of exchanges without a disk call that counts as polling.
const minimumIdleExchangeLimit = 8

// hold is a delayed delivery. It ends when its condition holds, or by priority when nothing else makes progress.
type hold struct {
	// condition may be nil.
	condition func() bool
	// awaitedRank is the rank whose progress condition depends on, or nil.
	awaitedRank *tracedRank
	priority    int
	deliver     func()
}

// The priorities of the holds of a race: the outer call has begun, and may have locks.
const innerPriority, outerPriority, latePriority = 0, 1, 2

// releaseSatisfiedHolds ends each hold whose condition is true.
func (r *recorder) releaseSatisfiedHolds() {
	r.holds = slices.DeleteFunc(r.holds, func(h *hold) bool {
		isSatisfied := h.condition != nil && h.condition()
		if isSatisfied {
			h.deliver()
		}
		return isSatisfied
	})
}

// releaseHoldAwaiting ends a hold that waits for rank, and reports whether there was one.
func (r *recorder) releaseHoldAwaiting(rank *tracedRank) bool {
	index := slices.IndexFunc(r.holds, func(h *hold) bool { return h.awaitedRank == rank })
	if index >= 0 {
		r.releaseHold(index)
	}
	return index >= 0
}

// releaseFirstHold ends the hold of the highest priority.
func (r *recorder) releaseFirstHold() {
	r.releaseHold(slices.Index(r.holds, slices.MaxFunc(r.holds, func(a, b *hold) int { return cmp.Compare(a.priority, b.priority) })))
}

func (r *recorder) releaseHold(index int) {
	r.holds[index].deliver()
	r.holds = slices.Delete(r.holds, index, index+1)
}

// detectPolling lets something else run if rank has made more exchanges without an effect than any rank of
// the first execution, or more in all than that execution: it probably waits for a rank that is held back.
func (r *recorder) detectPolling(rank *tracedRank) {
	rank.idleExchangeCount++
	r.profile.idleExchangeCount = max(r.profile.idleExchangeCount, rank.idleExchangeCount)
	rank.recentExchangeCount++
	isIdle := rank.idleExchangeCount > r.plan.idleExchangeLimit
	if r.plan.idleExchangeLimit == 0 || !isIdle && rank.recentExchangeCount <= r.plan.exchangeLimit/exchangeLimitFactor {
		return
	}
	rank.idleExchangeCount, rank.recentExchangeCount = 0, 0
	if isIdle && r.canContinueRaces(rank) {
		return
	}
	r.plan.idleExchangeLimit = max(minimumIdleExchangeLimit, r.plan.idleExchangeLimit/2)
	switch {
	case r.releaseHoldAwaiting(rank):
	case len(r.holds) > 0:
		r.releaseFirstHold()
	case r.plan.timers >= lateTimers:
		r.plan.timers = punctualTimers
	}
}

// canContinueRaces reports whether the holds of the races may stay although rank waits: it is not in one of their calls, and
// there has been a disk call since its previous wait, so it may be waiting for a rank that runs.
func (r *recorder) canContinueRaces(rank *tracedRank) bool {
	hasProgress := rank.pollingActionCount != r.diskActionCount
	rank.pollingActionCount = r.diskActionCount
	return hasProgress && len(r.races) > 0 && len(r.holds) > 0 && (rank.segment == nil || r.races[rank.segment.segmentID] == nil)
}

// scheduleServerWait starts a request between servers or a concurrent sync, or passes on the response to one.
// With plan.reversesServerWaits, the highest priority goes first.
func (r *recorder) scheduleServerWait(priority int, deliver func()) {
	r.profile.hasServerWaits = true
	if r.plan.reversesServerWaits {
		r.holds = append(r.holds, &hold{priority: priority, deliver: deliver})
	} else {
		deliver()
	}
}

// scheduleExchange delivers the requests of a rank, or holds them.
func (r *recorder) scheduleExchange(rank *tracedRank, e *exchange) {
	if r.isAwaitingFailedRank(e) {
		return
	}
	r.detectPolling(rank)
	deliver := func() { r.deliverRequests(e, 0, len(e.requests)) }
	position, exchangeIndex := e.segment.segmentID, len(e.segment.exchangeSizes)-1
	switch current := r.races[position]; {
	case rank.lateInner != nil && position != rank.lateInner.segmentID:
		rank.lateInner, r.holds = nil, append(r.holds, &hold{priority: innerPriority, deliver: deliver})
	case r.plan.rankOrder != 0 && !rank.hasBegunPhase:
		rank.hasBegunPhase = true
		priority := latePriority + len(r.ranks) + r.plan.rankOrder*rank.index // A race may be waiting for the rank.
		r.holds = append(r.holds, &hold{priority: priority, deliver: deliver})
	case current != nil && position == current.inner.segmentID && exchangeIndex == 0:
		outerRank := r.ranks[current.outer.rank]
		if current.innerExchange = e; current.isLate {
			rank.lateInner = current.inner
		}
		r.holds = append(r.holds, &hold{awaitedRank: outerRank, priority: innerPriority, deliver: deliver, condition: func() bool {
			return current.isOuterPaused() || outerRank.hasLeftSegment(current.outer)
		}})
	case current != nil && current.isLate && position == current.outer.segmentID && exchangeIndex == 0:
		r.holds = append(r.holds, &hold{priority: latePriority, deliver: deliver})
	case current != nil && position == current.outer.segmentID && current.outerExchange == nil && exchangeIndex == current.exchangeIndex:
		r.pauseOuterCall(current, e)
	default:
		deliver()
	}
}

// activeRace is the progress of a race of the plan.
type activeRace struct {
	race
	// innerExchange and outerExchange are nil until their ranks have reached them.
	innerExchange, outerExchange *exchange
	heldCount                    int
}

func (a *activeRace) isOuterPaused() bool {
	return a.outerExchange != nil && a.outerExchange.pendingCount <= a.heldCount
}

func (r *recorder) pauseOuterCall(current *activeRace, e *exchange) {
	innerRank, deliveredCount := r.ranks[current.inner.rank], 0
	if current.isSplit {
		deliveredCount = len(e.requests) / 2
	}
	current.outerExchange, current.heldCount = e, len(e.requests)-deliveredCount
	r.deliverRequests(e, 0, deliveredCount)
	deliver := func() {
		if inner := current.innerExchange; inner != nil {
			recorded := trace.Race{Description: current.description, OuterMessage: e.messages[deliveredCount], InnerMessage: inner.messages[0]}
			r.trace.Execution.Races = append(r.trace.Execution.Races, recorded)
		}
		r.deliverRequests(e, deliveredCount, len(e.requests))
	}
	r.holds = append(r.holds, &hold{
		awaitedRank: innerRank, priority: outerPriority, deliver: deliver,
		condition: func() bool { return innerRank.hasLeftSegment(current.inner) },
	})
}
