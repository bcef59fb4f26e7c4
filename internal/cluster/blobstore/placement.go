package blobstore

const (
	// targetCopyCount is the number of storage nodes that keep each blob.
	targetCopyCount = 3
	// durableCopyCount copies survive the loss of any one machine.
	durableCopyCount = 2
)

// getRequiredCopyCount returns the number of synced copies that an acknowledgement needs.
func getRequiredCopyCount(nodes []string) int { return max(1, min(durableCopyCount, len(nodes))) }

// getOwners returns the nodes that should hold a blob, given all nodes in the blob's rendezvous order.
func getOwners(rankedNodes []string) []string {
	return rankedNodes[:min(targetCopyCount, len(rankedNodes))]
}
