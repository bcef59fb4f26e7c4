package replication

import (
	"context"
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
		if replica.sendEnvelopes(ctx, queue); deliveryCount == 0 {
			t.Errorf("all %d attempts have timed out", attemptCount)
		}
	})
}
