package coordinator_test

import (
	"context"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

func TestRetryTimeoutEndsACallToASilentCoordinator(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.nodes[0].stop()
	c.operator.RetryTimeout = time.Second
	ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
	defer cancel()
	if _, err := c.operator.ListBatches(ctx); !api.HasCode(err, api.Unavailable) || ctx.Err() != nil {
		t.Errorf("the error is %v, expected the code %s before the end of ctx", err, api.Unavailable)
	}
}

func TestWorkerThatANewLeaderLacksIsNotDrained(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	_, err := c.newClient(c.issueCredential(credentials.Worker, "worker")).SendHeartbeat(c.ctx, api.WorkerState{Name: "busy"})
	requireNoError(t, err)
	requireNoError(t, c.operator.WaitUntilDrained(c.ctx, []string{"busy"}))
	c.nodes[0].stop()
	c.startNode(c.nodes[0])
	c.waitForLeader()
	c.operator.RetryTimeout = 100 * time.Millisecond
	requireCode(t, c.operator.WaitUntilDrained(c.ctx, []string{"busy"}), api.Unavailable)
}
