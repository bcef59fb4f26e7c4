package blobstore

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestNodeWithoutALinkToACoordinatorIsNotReady(t *testing.T) {
	c := startCluster(t, 3)
	c.runMaintenance()
	c.nodes[2].killServer()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	group.Go(func() { c.nodes[1].followMembership(ctx) })
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if status := c.nodes[1].getStatus(time.Hour); !status.IsComplete && strings.Contains(status.Error, c.nodes[2].address) {
			return
		}
	}
	t.Error("the status for a verification does not name the unreachable coordinator")
}
