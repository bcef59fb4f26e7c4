package blobstore

import (
	"errors"
	"math"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

func TestDiskWithoutFreeInodesIsFull(t *testing.T) {
	for _, test := range []struct {
		inodeCount, freeInodeCount uint64
		isFull                     bool
	}{{100, 0, true}, {100, 1, false}, {0, 0, false}} {
		status := syscall.Statfs_t{Bsize: 4096, Bavail: 1000, Files: test.inodeCount, Ffree: test.freeInodeCount}
		if err := checkDiskStatus(&status, 4096); errors.Is(err, ErrDiskFull) != test.isFull {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}

func TestFullNodeWithAnUnreadableCopyCollects(t *testing.T) {
	cluster := startCluster(t, 3)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners(generateContent(1, 1000))
	cluster.liveBlobs = []digest.Hash{hash}
	putTestCopy(t, node.store.putSmallCopy, []byte("garbage"))
	if err := node.store.checkpointJournal(time.Now()); err != nil {
		t.Fatal(err)
	}
	cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory, GracePeriod: time.Nanosecond, MinimumFreeBytes: math.MaxInt64 / 2})
	injectReadError(t, node.store.getPath(hash))
	for deadline := time.Now().Add(slowTimeout); node.store.hasCopy(digest.HashBytes([]byte("garbage"))); cluster.runMaintenance() {
		if time.Now().After(deadline) {
			t.Fatal("the blob that is not live was not collected")
		}
	}
}

func TestNodeCollectsAlthoughTheRepairOfAnUnreadableCopyFails(t *testing.T) {
	cluster := startCluster(t, 3)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners(generateContent(1, 1000))
	cluster.liveBlobs = []digest.Hash{hash}
	putTestCopy(t, node.store.putSmallCopy, []byte("garbage"))
	if err := node.store.checkpointJournal(time.Now()); err != nil {
		t.Fatal(err)
	}
	cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory, GracePeriod: time.Nanosecond})
	injectReadError(t, node.store.getPath(hash))
	node.store.addIncomingCount(hash, 1) // Each repair then fails with errIncoming.
	for deadline := time.Now().Add(slowTimeout); node.store.hasCopy(digest.HashBytes([]byte("garbage"))); cluster.runMaintenance() {
		if time.Now().After(deadline) {
			t.Fatal("the blob that is not live was not collected")
		}
	}
	if !node.store.hasUnreadableCopy(hash) {
		t.Error("the unreadable copy of a live blob was removed")
	}
}
