package blobstore

import (
	"math"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
)

func TestOtherNodesKeepTheCopiesThatFullOwnersLack(t *testing.T) {
	cluster := startCluster(t, 5)
	owners := cluster.nodes[2:]
	for ownerCount := 1; ownerCount <= len(owners); ownerCount++ {
		content := cluster.findContent(1000*ownerCount, owners)
		for _, node := range owners[:ownerCount] {
			putTestCopy(t, node.store.putSmallCopy, content)
		}
		cluster.liveBlobs = append(cluster.liveBlobs, digest.HashBytes(content))
	}
	for _, minimumFreeBytes := range []int64{math.MaxInt64 / 2, 1} {
		for _, node := range owners[1:] {
			cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory, MinimumFreeBytes: minimumFreeBytes})
		}
		for range laggingRoundCount {
			cluster.runMaintenance()
		}
		for index, hash := range cluster.liveBlobs {
			if copyCount := cluster.countCopies(hash); copyCount != targetCopyCount {
				t.Errorf("with MinimumFreeBytes %d, blob %d has %d copies, expected %d", minimumFreeBytes, index, copyCount, targetCopyCount)
			}
		}
	}
}
