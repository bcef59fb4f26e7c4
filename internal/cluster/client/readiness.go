package client

import (
	"context"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

const nodePollInterval = 250 * time.Millisecond

// WaitUntilRedundant returns when any one coordinator or storage node may lose its disk: each of them has the
// log entries, and its share of the blobs, that were committed before the call. It passes each node that is
// not ready to observePending.
func (c *Client) WaitUntilRedundant(ctx context.Context, observePending func([]api.StorageNode)) (api.NodeList, error) {
	startedAt := time.Now()
	return c.waitForNodes(ctx, func(nodes api.NodeList, requestedAt time.Time) bool {
		// Only durations are compared, so the machines' clocks need not agree.
		pending := slices.DeleteFunc(nodes.ListBlobNodes(), func(node api.StorageNode) bool {
			return node.State != api.NodeUnreachable && node.State != api.NodeCatchingUp && node.Blobs.ScanAge < requestedAt.Sub(startedAt)
		})
		observePending(pending)
		return len(pending) == 0
	})
}

// WaitUntilDrained returns when each of the named workers has been seen idle. A worker that the leader does not list may
// still run a unit, so its absence for RetryTimeout is an error.
func (c *Client) WaitUntilDrained(ctx context.Context, workerNames []string) error {
	busyNames, listedAt := slices.Clone(workerNames), time.Time{}
	_, err := c.waitForNodes(ctx, func(nodes api.NodeList, _ time.Time) bool {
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

func (c *Client) waitForNodes(ctx context.Context, isReady func(nodes api.NodeList, requestedAt time.Time) bool) (api.NodeList, error) {
	for {
		requestedAt := time.Now()
		if nodes, err := c.ListNodes(ctx); err != nil || isReady(nodes, requestedAt) {
			return nodes, err
		}
		time.Sleep(nodePollInterval)
	}
}
