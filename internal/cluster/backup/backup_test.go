package backup

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
)

func TestBlobIsLostOnlyIfItIsMissingBeforeAndAfterASnapshot(t *testing.T) {
	times := failureTimes{}
	for round, failure := range []error{blobstore.ErrUnavailable, blobstore.ErrNotFound, blobstore.ErrNotFound} {
		if needsRetry, err := times.recordFailures(map[digest.Hash]error{{1}: failure}, time.Hour); err != nil || needsRetry != (round < 2) {
			t.Errorf("round %d: needsRetry is %t and the error %v", round, needsRetry, err)
		}
	}
}
