package blobstore

import (
	"fmt"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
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
	var violation error
	if copyCount := cluster.countCopies(hash); copyCount < targetCopyCount {
		t.Fatalf("the blob has %d copies, expected at least %d", copyCount, targetCopyCount)
	} else if copyCount > targetCopyCount {
		violation = fmt.Errorf("the responsive nodes have %d copies, expected %d", copyCount, targetCopyCount)
	}
	testutil.ExpectKnownBug(t, "the extra copies of an outage stay while one of a blob's storage nodes is dead", violation)
}
