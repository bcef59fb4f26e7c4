package blobstore

import "slices"

const (
	// targetCopyCount is the least number of storage nodes that keep each blob.
	targetCopyCount = 3
	// durableCopyCount copies survive the loss of any one machine.
	durableCopyCount = 2
)

// getRequiredCopyCount returns the number of synced copies that an acknowledgement needs. It exceeds any minority of the coordinators.
func (c *Client) getRequiredCopyCount(nodes []string) int {
	return max(1, min(max(durableCopyCount, len(c.listCoordinators())/2+1), len(nodes)))
}

func (c *Client) isCoordinator(node string) bool { return slices.Contains(c.listCoordinators(), node) }

// isDurable reports whether synced copies on holders, a subset of nodes, permit an acknowledgement. One must be on a
// coordinator, because a restore may have only the coordinators' directories.
func (c *Client) isDurable(holders, nodes []string) bool {
	// A developer's credential may name only replaced coordinators. The leader tests again before it commits.
	return len(holders) >= c.getRequiredCopyCount(nodes) &&
		(slices.ContainsFunc(holders, c.isCoordinator) || !slices.ContainsFunc(nodes, c.isCoordinator))
}

// getOwners returns the nodes that should hold a blob, given all nodes in the blob's rendezvous order: the first few, and the
// first coordinator.
func (c *Client) getOwners(rankedNodes []string) []string {
	count := min(max(targetCopyCount, c.getRequiredCopyCount(rankedNodes)), len(rankedNodes))
	owners := slices.Clone(rankedNodes[:count])
	if index := slices.IndexFunc(rankedNodes, c.isCoordinator); index >= count {
		owners = append(owners, rankedNodes[index])
	}
	return owners
}
