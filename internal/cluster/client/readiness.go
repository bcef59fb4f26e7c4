package client

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

const nodePollInterval = 250 * time.Millisecond

// WaitUntilRedundant returns when any one coordinator or storage node may lose its disk: each of them has the
// log entries, and intact copies of its share of the blobs, that were committed before the call. It passes each node that is
// not ready to observePending.
func (c *Client) WaitUntilRedundant(ctx context.Context, observePending func([]api.StorageNode)) (api.NodeList, error) {
	startedAt := time.Now()
	verifyNodes := func(ctx context.Context) (api.NodeList, error) {
		// Only a duration is sent, so the machines' clocks need not agree.
		return callMethod(ctx, c, api.VerifyNodes, api.VerifyRequest{MaximumAge: time.Since(startedAt)}, 0)
	}
	return waitForNodes(ctx, verifyNodes, func(nodes api.NodeList) bool {
		pending := slices.DeleteFunc(nodes.ListBlobNodes(), func(node api.StorageNode) bool {
			return node.State != api.NodeUnreachable && node.State != api.NodeCatchingUp && node.Blobs.IsVerified
		})
		observePending(pending)
		return len(pending) == 0
	})
}

// WaitUntilDrained returns when each of the named workers has been seen idle. A worker that the leader does not list may
// still run a unit, so its absence for RetryTimeout is an error.
func (c *Client) WaitUntilDrained(ctx context.Context, workerNames []string) error {
	busyNames, listedAt := slices.Clone(workerNames), time.Time{}
	_, err := waitForNodes(ctx, c.ListNodes, func(nodes api.NodeList) bool {
		for _, worker := range nodes.Workers {
			if len(worker.Running) == 0 {
				busyNames = slices.DeleteFunc(busyNames, func(name string) bool { return name == worker.Name })
			} else if slices.Contains(busyNames, worker.Name) {
				listedAt = time.Time{}
			}
		}
		if listedAt.IsZero() {
			listedAt = time.Now()
		}
		return len(busyNames) == 0 || time.Since(listedAt) > c.RetryTimeout
	})
	if err == nil && len(busyNames) > 0 {
		return api.NewError(api.Unavailable, "the workers %q get no new units, but have been disconnected for %s and may still run some",
			busyNames, c.RetryTimeout)
	}
	return err
}

func waitForNodes(
	ctx context.Context, listNodes func(context.Context) (api.NodeList, error), isReady func(api.NodeList) bool,
) (api.NodeList, error) {
	for {
		if nodes, err := listNodes(ctx); err != nil || isReady(nodes) {
			return nodes, err
		}
		time.Sleep(nodePollInterval)
	}
}
