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

// WaitUntilDrained returns when none of the named workers runs a unit.
func (c *Client) WaitUntilDrained(ctx context.Context, workerNames []string) error {
	_, err := c.waitForNodes(ctx, func(nodes api.NodeList, _ time.Time) bool {
		return !slices.ContainsFunc(nodes.Workers, func(worker api.Worker) bool {
			return len(worker.Running) > 0 && slices.Contains(workerNames, worker.Name)
		})
	})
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
