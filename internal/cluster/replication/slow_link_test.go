package replication

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSnapshotArrivesOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptCount = 5
		deliveryCount, queue := 0, make(chan Envelope, attemptCount)
		replica := &Replica{inputs: make(chan func() error, attemptCount)}
		replica.transport = func(ctx context.Context, _ string, _ []Envelope) (*Envelope, error) {
			select {
			case <-ctx.Done():
			case <-time.After(20 * time.Second):
				deliveryCount++
			}
			return nil, ctx.Err()
		}
		for range attemptCount {
			queue <- Envelope{Members: make([]Member, 1), Messages: [][]byte{make([]byte, 8<<20)}, HasSnapshot: true}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if replica.sendEnvelopes(ctx, &link{}, &sendQueue{envelopes: queue}); deliveryCount == 0 {
			t.Errorf("all %d attempts have timed out", attemptCount)
		}
	})
}

// startSlowGroup runs replicas until the test ends. Each call takes the time of its size at the bytes per second that getBandwidth
// returns, and adds that size to sentSize.
func startSlowGroup(t *testing.T, slotCount int, getBandwidth func(Envelope) int, sentSize *atomic.Int64) (replicas []*Replica) {
	members := make([]Member, slotCount)
	for slot := range members {
		members[slot].Address = strconv.Itoa(slot)
	}
	transport := func(ctx context.Context, _ string, envelopes []Envelope) (*Envelope, error) {
		size := 0
		for _, envelope := range envelopes {
			size += len(slices.Concat(envelope.Messages...))
		}
		sentSize.Add(int64(size))
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Millisecond + time.Duration(size)*time.Second/time.Duration(getBandwidth(envelopes[0]))):
			return replicas[envelopes[0].To].Deliver(ctx, envelopes)
		}
	}
	for slot := range members {
		replica, err := NewReplica(Config{
			State: State{Slot: slot, Members: members, Origin: Established}, Storage: nullMachine{}, StateMachine: nullMachine{},
			Nonce: uint64(slot + 1), SnapshotThreshold: 1 << 30, Logger: slog.New(slog.DiscardHandler),
		}, transport)
		requireNoError(t, err)
		replicas = append(replicas, replica)
	}
	for _, replica := range replicas {
		go func() { _ = replica.Run(t.Context()) }() // A stopped replica fails the test's calls.
	}
	return replicas
}

// findLeader returns a slot, or -1.
func findLeader(replicas []*Replica) int {
	return slices.IndexFunc(replicas, func(r *Replica) bool { return r.GetStatus().Leader == strconv.Itoa(r.GetStatus().Slot) })
}

// requireCommit proposes an entry of size bytes to each leader in turn, as a worker does.
func requireCommit(t *testing.T, replicas []*Replica, size int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if slot := findLeader(replicas); slot >= 0 {
			if _, err := replicas[slot].Propose(ctx, make([]byte, size)); err == nil {
				return
			}
		}
	}
	t.Fatalf("an entry of %d bytes was not committed within %s", size, timeout)
}

func TestLeaderWithTheOnlySlowLinkIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowSlot, sentSize atomic.Int64
		replicas := startSlowGroup(t, 3, func(envelope Envelope) int {
			if slot := int(slowSlot.Load()); envelope.From == slot || envelope.To == slot {
				return 8 << 10
			}
			return 100 << 20
		}, &sentSize)
		time.Sleep(10 * time.Second)
		slowSlot.Store(int64(findLeader(replicas)))
		requireCommit(t, replicas, 330<<10, 10*time.Minute)
	})
}

func TestEntryThatOutlastsTheBypassIsCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentSize atomic.Int64
		requireCommit(t, startSlowGroup(t, 3, func(Envelope) int { return 60 << 10 }, &sentSize), 1<<20, 30*time.Minute)
	})
}

func TestLargeEntryOnSlowLinksCausesNoElection(t *testing.T) {
	for _, slotCount := range []int{3, 5} {
		for bandwidth, entrySizes := range map[int][]int{60 << 10: {20 << 10, 70 << 10, 330 << 10}, 160 << 10: {200 << 10, 330 << 10}} {
			for _, entrySize := range entrySizes {
				requireNoError(t, commitInOneTerm(t, slotCount, bandwidth, entrySize))
			}
		}
	}
}

// commitInOneTerm returns an error if the leader changes before each replica has applied two entries of entrySize bytes.
func commitInOneTerm(t *testing.T, slotCount, bandwidth, entrySize int) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		var sentSize atomic.Int64
		replicas := startSlowGroup(t, slotCount, func(Envelope) int { return bandwidth }, &sentSize)
		time.Sleep(10 * time.Second)
		status, leader := replicas[0].GetStatus(), replicas[findLeader(replicas)]
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		for _, size := range []int{entrySize, 1, entrySize} {
			if _, err := leader.Propose(ctx, make([]byte, size)); err != nil {
				violation = fmt.Errorf("%d slots, entry of %d bytes: %w", slotCount, size, err)
				return
			}
		}
		time.Sleep(time.Minute)
		if ratio := sentSize.Load() / int64(2*entrySize*(slotCount-1)); ratio > 1 {
			t.Errorf("each entry of %d bytes was sent %d times", entrySize, ratio)
		}
		for _, replica := range replicas {
			if final := replica.GetStatus(); final.Term != status.Term || final.AppliedIndex != status.AppliedIndex+3 {
				violation = fmt.Errorf("entry of %d bytes: the status was %+v, and is %+v", entrySize, status, final)
			}
		}
	})
	return violation
}
