package client

import (
	"context"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// GetSnapshot calls api.GetSnapshot.
func (c *Client) GetSnapshot(ctx context.Context) (api.Snapshot, error) {
	return callMethod(ctx, c, api.GetSnapshot, api.Empty{}, 0)
}
