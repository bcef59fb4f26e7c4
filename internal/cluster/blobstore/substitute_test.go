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

func TestFullSubstituteIsPassedOver(t *testing.T) {
	for fullIndex := range 2 {
		cluster := startCluster(t, 5)
		content := cluster.findContent(1000, cluster.nodes[:3])
		cluster.liveBlobs = []digest.Hash{digest.HashBytes(content)}
		for _, node := range cluster.nodes[:2] {
			putTestCopy(t, node.store.putSmallCopy, content)
		}
		for _, node := range []*testNode{cluster.nodes[2], cluster.nodes[3+fullIndex]} {
			cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory, MinimumFreeBytes: math.MaxInt64 / 2})
		}
		for range 2*laggingRoundCount + 1 {
			cluster.runMaintenance()
		}
		if copyCount := cluster.countCopies(cluster.liveBlobs[0]); copyCount != targetCopyCount {
			t.Errorf("with node %d full, the blob has %d copies, expected %d", 3+fullIndex, copyCount, targetCopyCount)
		}
	}
}
