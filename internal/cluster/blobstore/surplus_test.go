package blobstore

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

func TestSurplusCopyIsRemovedWhileAnOwnerIsDead(t *testing.T) {
	cluster := startCluster(t, 5)
	content := cluster.findContent(1000, cluster.nodes[:3])
	hash := digest.HashBytes(content)
	cluster.nodes[0].killServer()
	var responsiveNodes []string
	for _, node := range cluster.nodes[1:] {
		putTestCopy(t, node.store.putSmallCopy, content)
		responsiveNodes = append(responsiveNodes, node.address)
	}
	scannedAt := time.Now().Add(time.Hour) // No copy is kept for its age.
	for _, node := range cluster.nodes[1:] {
		if err := node.removeSurplusCopies(t.Context(), map[digest.Hash]bool{hash: true}, responsiveNodes, scannedAt); err != nil {
			t.Fatal(err)
		}
	}
	if copyCount := cluster.countCopies(hash); copyCount != targetCopyCount {
		t.Errorf("the responsive nodes have %d copies, expected %d", copyCount, targetCopyCount)
	}
}
