package blobstore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
	"lakemoor.example/crashcut/test/testutil"
)

// findContent returns content of size bytes whose first targetCopyCount nodes are among owners.
func (c *testCluster) findContent(size int, owners []*testNode) []byte {
	var addresses []string
	for _, node := range c.nodes {
		addresses = append(addresses, node.address)
	}
	isOther := func(address string) bool {
		return !slices.ContainsFunc(owners, func(node *testNode) bool { return node.address == address })
	}
	for content := generateContent(7, size); ; content = append(content, 0) {
		if !slices.ContainsFunc(rendezvous.RankNodes(digest.HashBytes(content), addresses)[:targetCopyCount], isOther) {
			return content
		}
	}
}

func TestAcknowledgedBlobSurvivesTwoOfFiveCoordinators(t *testing.T) {
	for _, size := range []int{1000, 2 * maximumInlineBytes} {
		cluster := startClusterWithCoordinators(t, 5, 5)
		cluster.nodes[0].killServer()
		hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), cluster.findContent(size, cluster.nodes[:3])))(t)
		if count := cluster.countCopies(hash); count < 3 {
			t.Errorf("a blob of %d bytes was acknowledged with %d copies, expected 3", size, count)
		}
	}
}

func TestAcknowledgedBlobIsOnACoordinator(t *testing.T) {
	for _, size := range []int{1000, 2 * maximumInlineBytes} {
		cluster := startCluster(t, 6)
		content := cluster.findContent(size, cluster.nodes[3:])
		cluster.nodes[0].killServer()
		testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content))(t)
		for _, node := range cluster.nodes[3:] {
			node.killServer()
		}
		requireContent(t, cluster.newClient(), content)
	}
}

func TestRepairDoesNotWaitForAnUnreachableOwner(t *testing.T) {
	cluster := startCluster(t, 4)
	cluster.liveBlobs = []digest.Hash{cluster.uploadToAllOwners(cluster.findContent(1000, cluster.nodes[:3]))}
	cluster.nodes[0].killServer()
	if cluster.runMaintenance(); !cluster.nodes[3].store.hasCopy(cluster.liveBlobs[0]) {
		t.Error("the fourth node has no copy")
	}
}

func TestAddedStorageNodesReachAllNodesAndClients(t *testing.T) {
	cluster := startCluster(t, 7)
	allStorageNodes := cluster.authority.StorageNodes
	cluster.authority.StorageNodes = allStorageNodes[:1]
	for _, node := range cluster.nodes[:4] {
		cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory})
	}
	client := cluster.newClient()
	client.Connect(t.Context())
	cluster.authority.StorageNodes = allStorageNodes
	cluster.restartNode(cluster.nodes[0], ServiceConfig{Directory: cluster.nodes[0].config.Directory})
	for _, node := range cluster.nodes {
		for deadline := time.Now().Add(slowTimeout); len(node.getNodes()) != len(cluster.nodes); cluster.runMaintenance() {
			if time.Now().After(deadline) {
				t.Fatalf("%s lists the nodes %v, expected %d", node.address, node.getNodes(), len(cluster.nodes))
			}
		}
	}
	putTestCopy(t, cluster.nodes[6].store.putSmallCopy, []byte("content"))
	requireContent(t, client, []byte("content"))
}

func TestVerifiedNodeHasNoCorruptCopy(t *testing.T) {
	cluster := startCluster(t, 3)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners(generateContent(1, 1000))
	cluster.liveBlobs = []digest.Hash{hash}
	for range 2 { // The first verification must not count for the second request.
		flipByte(t, node.store.getPath(hash))
		for startedAt := time.Now(); !cluster.nodes[1].CollectStatuses(t.Context(), time.Since(startedAt))[node.address].IsVerified; {
			if cluster.runMaintenance(); time.Since(startedAt) > slowTimeout {
				t.Fatal("the node does not verify its copies")
			}
		}
		if err := node.store.verifyCopy(hash, 0); err != nil {
			t.Fatal(err)
		}
	}
}

func TestScrubRepairsACopyWithinFiveMinutes(t *testing.T) {
	cluster := startCluster(t, 3)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners(generateContent(1, 1000))
	flipByte(t, node.store.getPath(hash))
	cluster.liveBlobs, node.store.copies[hash].verifiedAt = []digest.Hash{hash}, time.Now().Add(-4*time.Minute)
	cluster.runMaintenance()
	if err := node.store.verifyCopy(hash, 0); err != nil {
		t.Error(err)
	}
}

func TestJournaledBlobIsServedUntilItsFileCanBeRestored(t *testing.T) {
	cluster, content := startCluster(t, 1), []byte("content")
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners(content)
	// A directory at the path makes the restoration fail, as a full disk does.
	if err := errors.Join(os.Remove(node.store.getPath(hash)), os.Mkdir(node.store.getPath(hash), 0o700)); err != nil {
		t.Fatal(err)
	}
	cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory})
	requireContent(t, cluster.newClient(), content)
	if node.store.checkpointJournal(time.Now()) == nil {
		t.Error("the checkpoint has freed the only record of a blob")
	}
	if err := errors.Join(os.Remove(node.store.getPath(hash)), node.store.checkpointJournal(time.Now()),
		node.store.verifyCopy(hash, 0)); err != nil {
		t.Error(err)
	}
}

// A full XFS cannot create a directory, even after the removal of another.
func TestRestartKeepsTheTemporaryDirectory(t *testing.T) {
	s := testutil.RequireValue(openStore(t.TempDir(), rejectPatch))(t)
	directory := testutil.RequireValue(os.OpenRoot(filepath.Join(s.directory, temporaryDirectoryName)))(t)
	defer directory.Close()
	for range 2 {
		if err := directory.Mkdir("leftover", 0o700); err != nil {
			t.Fatal(err)
		}
		testutil.RequireValue(openStore(s.directory, rejectPatch))(t)
	}
}

func TestUnreadableCopyDoesNotStopGarbageCollection(t *testing.T) {
	cluster := startCluster(t, 1)
	node, unreadable, garbage := cluster.nodes[0], cluster.uploadToAllOwners([]byte("a")), cluster.uploadToAllOwners([]byte("b"))
	// A read at offset 0 of the link's target gives EIO.
	if err := errors.Join(node.store.checkpointJournal(time.Now()), os.Remove(node.store.getPath(unreadable)),
		os.Symlink("/proc/self/mem", node.store.getPath(unreadable))); err != nil {
		t.Fatal(err)
	}
	cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory, GracePeriod: time.Nanosecond})
	if cluster.runMaintenance(); node.store.hasCopy(unreadable) || node.store.hasCopy(garbage) {
		t.Error("the node keeps a copy that the ledger does not name")
	}
}

func TestEmptyOrOlderLedgerCollectsNoBlobOfALaterOne(t *testing.T) {
	cluster := startCluster(t, 1)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners([]byte("content"))
	config := ServiceConfig{Directory: node.config.Directory, GracePeriod: time.Nanosecond}
	cluster.restartNode(node, config)
	cluster.liveBlobs, cluster.revision = []digest.Hash{hash}, 100
	cluster.runMaintenance()
	for _, revision := range []uint64{0, 99, 101} {
		cluster.liveBlobs, cluster.revision = nil, revision
		if cluster.runMaintenance(); node.store.hasCopy(hash) != (revision < 100) {
			t.Fatalf("hasCopy is %t after a collection at revision %d", node.store.hasCopy(hash), revision)
		}
		cluster.restartNode(node, config)
	}
}

func TestCacheDetectsDamageThatKeepsSizeAndTime(t *testing.T) {
	cluster := startCluster(t, 1)
	hash := cluster.uploadToAllOwners(generateContent(1, 1000))
	cache, _ := cluster.startCache(1 << 20)
	for range 2 {
		path, release, err := cache.Acquire(t.Context(), hash)
		if actual, _ := digest.HashFile(path); err != nil || actual != hash {
			t.Fatalf("the cached file has the hash %s, expected %s; error: %v", actual, hash, err)
		}
		release()
		info := testutil.RequireValue(os.Stat(path))(t)
		flipByte(t, path)
		if err := os.Chtimes(path, info.ModTime(), info.ModTime()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSurplusCopyIsRemovedOnceAllOwnersHaveOne(t *testing.T) {
	cluster := startCluster(t, 4)
	content := cluster.findContent(1000, cluster.nodes[:3])
	hash, substitute := digest.HashBytes(content), cluster.nodes[3]
	cluster.liveBlobs = []digest.Hash{hash}
	for _, node := range slices.Backward(cluster.nodes) {
		putTestCopy(t, node.store.putSmallCopy, content)
		if err := substitute.maintainCopies(t.Context()); err != nil {
			t.Fatal(err)
		}
		if node != cluster.nodes[0] && !substitute.store.hasCopy(hash) {
			t.Fatal("the surplus copy was removed while an owner had none")
		}
	}
	for deadline := time.Now().Add(slowTimeout); substitute.store.hasCopy(hash) && time.Now().Before(deadline); {
		cluster.runMaintenance()
	}
	if cluster.runMaintenance(); substitute.store.hasCopy(hash) || cluster.countCopies(hash) != targetCopyCount {
		t.Errorf("the blob has %d copies, expected only those of its %d owners", cluster.countCopies(hash), targetCopyCount)
	}
}

// injectReadError makes each read of path fail with EIO, until the result is called.
func injectReadError(t *testing.T, path string) (restoreFile func()) {
	t.Helper()
	savedPath := filepath.Join(t.TempDir(), "saved")
	// A read at offset 0 of the link's target gives EIO.
	if err := errors.Join(os.Rename(path, savedPath), os.Symlink("/proc/self/mem", path)); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := os.Rename(savedPath, path); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCopyOutlastsATransientReadError(t *testing.T) {
	cluster := startCluster(t, 1)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners([]byte("a"))
	path := node.store.getPath(hash)
	injectReadError(t, path)
	if err := node.store.verifyCopy(hash, 0); !errors.Is(err, ErrNotFound) || node.store.hasCopy(hash) {
		t.Errorf("the unreadable copy still counts; the error is %v", err)
	}
	if _, err := os.Lstat(path); err != nil {
		t.Errorf("the only copy is gone: %v", err)
	}
}

func TestBaseOfAnUnreadablePatchIsNotCollected(t *testing.T) {
	for _, isHeaderRead := range []bool{true, false} {
		cluster, released := startCluster(t, 1), generateProgram(1)
		paths, build, node := installPrograms(t, released), modifyProgram(released, 1), cluster.nodes[0]
		cluster.restartWithPrograms(paths)
		client := cluster.newClient()
		client.bases.installedPaths = paths
		hash := testutil.RequireValue(client.UploadFile(t.Context(), installPrograms(t, build)[0]))(t)
		cluster.liveBlobs = []digest.Hash{hash}
		if cluster.restartWithPrograms(nil); isHeaderRead {
			cluster.runMaintenance()
		}
		restoreFile := injectReadError(t, node.store.getPath(hash))
		_ = node.store.verifyCopy(hash, 0)
		cluster.runMaintenance()
		cluster.runMaintenance()
		restoreFile()
		cluster.restartWithPrograms(nil)
		requireContent(t, cluster.newClient(), build)
	}
}

func TestUnreadableCopyCountsAgainOrIsCollected(t *testing.T) {
	cluster := startCluster(t, 1)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners([]byte("a"))
	cluster.restartWithPrograms(nil)
	restoreFile := injectReadError(t, node.store.getPath(hash))
	_ = node.store.verifyCopy(hash, 0)
	if restoreFile(); node.store.retainCopy(hash) != nil || !node.store.hasCopy(hash) {
		t.Error("the copy does not count after the end of the read error")
	}
	injectReadError(t, node.store.getPath(hash))
	_ = node.store.verifyCopy(hash, 0)
	cluster.runMaintenance()
	if _, err := os.Lstat(node.store.getPath(hash)); err == nil {
		t.Error("the unreadable copy of a blob that is not live was not collected")
	}
}

func TestEmptyLedgerCollectsNothingWhileTheRevisionIsUnreadable(t *testing.T) {
	cluster := startCluster(t, 1)
	node, hash := cluster.nodes[0], cluster.uploadToAllOwners([]byte("a"))
	cluster.liveBlobs, cluster.revision = []digest.Hash{hash}, 100
	cluster.runMaintenance()
	injectReadError(t, filepath.Join(node.config.Directory, revisionFileName))
	cluster.liveBlobs, cluster.revision = nil, 1
	cluster.restartWithPrograms(nil)
	if cluster.runMaintenance(); !node.store.hasCopy(hash) {
		t.Error("revision 1 has collected a blob that revision 100 names")
	}
}

func TestUnreadableSurplusCopyDoesNotStopTheCollection(t *testing.T) {
	cluster := startCluster(t, 4)
	content, node := cluster.findContent(1000, cluster.nodes[:3]), cluster.nodes[3]
	hash := cluster.uploadToAllOwners(content)
	cluster.liveBlobs = []digest.Hash{hash}
	putTestCopy(t, node.store.putSmallCopy, content)
	putTestCopy(t, node.store.putSmallCopy, []byte("garbage"))
	if err := node.store.checkpointJournal(time.Now()); err != nil {
		t.Fatal(err)
	}
	cluster.restartWithPrograms(nil)
	injectReadError(t, node.store.getPath(hash))
	for deadline := time.Now().Add(slowTimeout); node.store.hasCopy(digest.HashBytes([]byte("garbage"))); cluster.runMaintenance() {
		if time.Now().After(deadline) {
			t.Fatal("the blob that is not live was not collected")
		}
	}
}
