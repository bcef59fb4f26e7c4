package replication

import (
	"context"
	"sync/atomic"
	"time"
)

// On a slow link, a large transmission can outlast the election timeout, so heartbeats bypass it. That also keeps a leader whose
// successor would have faster links. So the bypass has a limit per transmission, which doubles after each term that
// has reached it.
const (
	// slowSendDuration is the age from which a large transmission counts toward the limit.
	slowSendDuration   = electionTicks * TickInterval / 2
	initialBypassTicks = int(10 * time.Second / TickInterval)
)

// sendQueue holds envelopes for Replica.sendEnvelopes.
type sendQueue struct {
	envelopes chan Envelope
	// largeSendStart is nil unless a transmission of at least LargeSendSize is in progress.
	largeSendStart atomic.Pointer[time.Time]
	deliveryCount  atomic.Int64
}

// link has the queues for one slot. Its methods run on the goroutine of the node.
type link struct {
	ordered, bypass sendQueue
	// slowTickCount is the number of ticks of term for which the transmission of ordered has been slow.
	term                         uint64
	slowTickCount, doublingCount int
}

func (l *link) hasReachedLimit() bool { return l.slowTickCount >= initialBypassTicks<<l.doublingCount }

func (l *link) countTick(term uint64) {
	if term != l.term {
		if l.hasReachedLimit() {
			l.doublingCount++
		}
		l.term, l.slowTickCount = term, 0
	}
	if start := l.ordered.largeSendStart.Load(); start != nil && time.Since(*start) > slowSendDuration {
		l.slowTickCount++
	} else if !l.hasReachedLimit() {
		l.slowTickCount = 0
	}
}

func (l *link) selectQueue(envelope *Envelope) *sendQueue {
	if l.ordered.largeSendStart.Load() != nil && !envelope.hasLogData && !l.hasReachedLimit() {
		return &l.bypass
	}
	return &l.ordered
}

// cancelAfterTimeout calls cancel after timeout, or later while the destination keeps receiving the bypass. It returns when ctx ends.
func (l *link) cancelAfterTimeout(ctx context.Context, timeout time.Duration, cancel func()) {
	for deliveryCount := int64(-1); deliveryCount != l.bypass.deliveryCount.Load(); timeout = sendTimeout {
		deliveryCount = l.bypass.deliveryCount.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeout):
		}
	}
	cancel()
}
