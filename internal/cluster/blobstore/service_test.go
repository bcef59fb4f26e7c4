package blobstore

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
	"lakemoor.example/crashcut/test/testutil"
)

func requireContent(t *testing.T, client *Client, content []byte) {
	t.Helper()
	if actual := testutil.RequireValue(client.DownloadBytes(t.Context(), digest.HashBytes(content)))(t); !bytes.Equal(actual, content) {
		t.Fatalf("downloaded %d bytes that differ from the %d uploaded", len(actual), len(content))
	}
}

// uploadToAllOwners uploads content and waits for the copy that follows the acknowledgement.
func (c *testCluster) uploadToAllOwners(content []byte) digest.Hash {
	hash := testutil.RequireValue(c.newClient().UploadBytes(c.t.Context(), content))(c.t)
	ownerCount := len(c.nodes[0].client.getOwners(rendezvous.RankNodes(hash, c.nodes[0].getNodes())))
	for deadline := time.Now().Add(time.Minute); c.countCopies(hash) < ownerCount; time.Sleep(time.Millisecond) {
		for _, node := range c.nodes { // A large copy that has not begun at the acknowledgement is left to the repair.
			if len(content) >= credentials.MinimumBulkBytes && ownerCount == len(c.nodes) && !node.store.hasCopy(hash) {
				_ = node.fetchCopy(c.t.Context(), hash)
			}
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("the blob has %d copies, expected %d", c.countCopies(hash), ownerCount)
		}
	}
	return hash
}

func (c *testCluster) getFirstOwner(hash digest.Hash) *testNode {
	address := rendezvous.SelectNode(hash, c.nodes[0].getNodes())
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.address == address })]
}

func TestFilesOfEverySizeRoundTrip(t *testing.T) {
	client := startCluster(t, 1).newClient()
	for _, content := range [][]byte{
		{}, {1}, generateContent(1, 9000), generateContent(1, maximumInlineBytes), generateContent(1, 1<<20),
		bytes.Repeat([]byte("abcd"), maximumBufferedBytes/4+1),
	} {
		path := filepath.Join(t.TempDir(), "input")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		hash := testutil.RequireValue(client.UploadFile(t.Context(), path))(t)
		if err := client.DownloadFile(t.Context(), hash, path+".copy"); err != nil {
			t.Fatal(err)
		}
		if actual := testutil.RequireValue(digest.HashFile(path + ".copy"))(t); actual != digest.HashBytes(content) {
			t.Errorf("a file of %d bytes changed", len(content))
		}
	}
	if _, err := client.DownloadBytes(t.Context(), digest.Hash{1}); !errors.Is(err, ErrNotFound) {
		t.Errorf("download of an unknown blob: %v, expected ErrNotFound", err)
	}
}

func TestAcknowledgedBlobSurvivesAnyOneNode(t *testing.T) {
	for lostIndex := range 3 {
		cluster, content := startCluster(t, 3), generateContent(2, 1000)
		hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content))(t)
		if count := cluster.countCopies(hash); count < durableCopyCount {
			t.Fatalf("acknowledged with %d copies", count)
		}
		cluster.nodes[lostIndex].killServer()
		requireContent(t, cluster.newClient(), content)
		if err := cluster.nodes[(lostIndex+1)%3].EnsureDurable(t.Context(), hash, digest.Hash{}); err != nil {
			t.Fatal(err)
		}
		if count := cluster.countCopies(testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content[1:]))(t)); count != 2 {
			t.Fatalf("an upload with one node down made %d copies", count)
		}
	}
}

func TestPausedNodeIsBypassed(t *testing.T) {
	cluster, content := startCluster(t, 3), generateContent(3, 1000)
	cluster.getFirstOwner(digest.HashBytes(content)).pauseServer()
	testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content))(t)
	requireContent(t, cluster.newClient(), content)
}

// The paused nodes never answer, so every success comes before the timeout of a transfer to them.
func TestTwoPausedOwnersAreBypassed(t *testing.T) {
	for _, size := range []int{1000, 2 * maximumInlineBytes} {
		cluster, content := startCluster(t, 5), generateContent(5, size)
		ranked := rendezvous.RankNodes(digest.HashBytes(content), cluster.nodes[0].getNodes())
		var timeoutCount atomic.Int32
		var last *testNode
		for _, node := range cluster.nodes {
			if slices.Contains(ranked[:2], node.address) {
				node.setHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					if <-request.Context().Done(); request.Method == http.MethodPut {
						timeoutCount.Add(1)
					}
				}))
			} else if node.address == ranked[4] {
				last = node
			}
		}
		hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content))(t)
		if count := cluster.countCopies(hash); count < durableCopyCount || timeoutCount.Load() > 0 {
			t.Errorf("a blob of %d bytes has %d copies after %d timeouts", size, count, timeoutCount.Load())
		}
		if err := last.EnsureDurable(t.Context(), hash); err != nil {
			t.Error(err)
		}
	}
}

func TestOneCopyIsNeverAcknowledged(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.nodes[1].killServer()
	cluster.nodes[2].killServer()
	for range 2 { // The second attempt finds the copy that the first one left.
		hash, err := cluster.newClient().UploadBytes(t.Context(), []byte("content"))
		if !errors.Is(err, ErrUnavailable) {
			t.Errorf("upload: %v, expected ErrUnavailable", err)
		}
		if err := cluster.nodes[0].EnsureDurable(t.Context(), hash); !errors.Is(err, ErrUnavailable) {
			t.Errorf("EnsureDurable: %v, expected ErrUnavailable", err)
		}
	}
}

func TestEnsureDurableRestoresCopiesOrReportsTheLoss(t *testing.T) {
	cluster := startCluster(t, 3)
	hash := cluster.uploadToAllOwners([]byte("content"))
	for _, node := range cluster.nodes[:2] {
		cluster.restartNode(node, ServiceConfig{Directory: cluster.createDirectory()})
	}
	if err := cluster.nodes[0].EnsureDurable(t.Context(), hash); err != nil || cluster.countCopies(hash) < durableCopyCount {
		t.Errorf("%d copies, error %v", cluster.countCopies(hash), err)
	}
	if err := cluster.nodes[0].EnsureDurable(t.Context(), digest.Hash{1}); !errors.Is(err, ErrNotFound) {
		t.Errorf("unknown blob: %v, expected ErrNotFound", err)
	}
}

func TestFullDisksRefuseUploadsAndServeDownloads(t *testing.T) {
	cluster, content := startCluster(t, 3), []byte("earlier")
	cluster.uploadToAllOwners(content)
	for index, node := range cluster.nodes {
		cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory, MinimumFreeBytes: math.MaxInt64 / 2})
		_, err := cluster.newClient().UploadBytes(t.Context(), []byte{byte(index)})
		if isRefusalExpected := index > 0; isRefusalExpected != errors.Is(err, ErrDiskFull) || !isRefusalExpected && err != nil {
			t.Errorf("upload with %d full disks: %v", index+1, err)
		}
		if err := node.CheckFreeSpace(); !errors.Is(err, ErrDiskFull) {
			t.Errorf("CheckFreeSpace: %v, expected ErrDiskFull", err)
		}
	}
	requireContent(t, cluster.newClient(), content)
}

func TestCorruptCopyIsDetectedAndRepaired(t *testing.T) {
	cluster, content := startCluster(t, 3), generateContent(4, 1000)
	hash := cluster.uploadToAllOwners(content)
	cluster.liveBlobs = []digest.Hash{hash}
	node := cluster.getFirstOwner(hash)

	flipByte(t, node.store.getPath(hash))
	requireContent(t, cluster.newClient(), content)
	if node.store.hasCopy(hash) {
		t.Error("the node kept a copy that a reader reported as corrupt")
	}
	cluster.runMaintenance()
	if err := node.store.verifyCopy(hash, 0); err != nil {
		t.Errorf("after the repair: %v", err)
	}

	flipByte(t, node.store.getPath(hash))
	cluster.restartNode(node, ServiceConfig{Directory: node.config.Directory})
	cluster.runMaintenance()
	if err := node.store.verifyCopy(hash, 0); err != nil {
		t.Errorf("after the scrub: %v", err)
	}
}

func TestBlobsSpreadOverAllNodesAndAnEmptyDiskIsRefilled(t *testing.T) {
	cluster := startCluster(t, 6)
	// The counts are exact only if no node counts as unreachable, however slow the machine is.
	wipeNode := func(node *testNode) {
		cluster.restartNode(node, ServiceConfig{Directory: cluster.createDirectory(), StatusTimeout: time.Hour})
	}
	for _, node := range cluster.nodes {
		wipeNode(node)
	}
	for index := range 24 {
		cluster.liveBlobs = append(cluster.liveBlobs, cluster.uploadToAllOwners([]byte{byte(index)}))
	}
	for _, node := range cluster.nodes {
		expectedCount, _ := node.store.getUsage()
		wipeNode(node)
		cluster.runMaintenance()
		if count, _ := node.store.getUsage(); count != expectedCount || count == 0 || count == len(cluster.liveBlobs) {
			t.Errorf("the node has %d of %d blobs after the repair, and had %d", count, len(cluster.liveBlobs), expectedCount)
		}
	}
	if live := testutil.RequireValue(cluster.nodes[5].client.ListLiveBlobs(t.Context(), cluster.authority.Coordinators))(
		t,
	); !slices.Equal(live.Hashes, cluster.liveBlobs) {
		t.Error("ListLiveBlobs differs from GetLiveBlobs")
	}
}

func TestGarbageCollectionKeepsLiveAndRecentBlobs(t *testing.T) {
	cluster := startCluster(t, 1)
	node, client := cluster.nodes[0], cluster.newClient()
	upload := func(content string) digest.Hash {
		return testutil.RequireValue(client.UploadBytes(t.Context(), []byte(content)))(t)
	}
	live, garbage, reused := upload("live"), upload("garbage"), upload("reused")
	for _, state := range node.store.copies {
		state.retainedAt = time.Now().Add(-2 * DefaultGracePeriod)
	}
	cluster.liveError = errors.New("no leader")
	if err := node.maintainCopies(t.Context()); err == nil || !node.store.hasCopy(garbage) {
		t.Fatal("garbage was collected without a list of live blobs")
	}
	upload("reused")
	recent := upload("recent")
	cluster.liveBlobs, cluster.liveError = []digest.Hash{live}, nil
	cluster.runMaintenance()
	for hash, isExpected := range map[digest.Hash]bool{live: true, reused: true, recent: true, garbage: false} {
		if _, err := os.Stat(node.store.getPath(hash)); (err == nil) != isExpected {
			t.Errorf("blob %s: expected to exist: %t, error: %v", hash, isExpected, err)
		}
	}
}

func TestInvalidRequestsStoreNothing(t *testing.T) {
	cluster := startCluster(t, 1)
	node, hash := cluster.nodes[0], digest.HashBytes([]byte("content"))
	encode := func(content string) []byte {
		var buffer bytes.Buffer
		if err := encodeBlob(&buffer, bytes.NewReader([]byte(content))); err != nil {
			t.Fatal(err)
		}
		return buffer.Bytes()
	}
	for name, test := range map[string]struct {
		path     string
		body     []byte
		expected error
	}{
		"other content":     {getBlobPath(hash), encode("other"), ErrCorrupt},
		"truncated":         {getBlobPath(hash), encode("content")[:10], ErrCorrupt},
		"not compressed":    {getBlobPath(hash), []byte("content"), ErrCorrupt},
		"developer as node": {getBlobPath(hash) + copySuffix, encode("content"), ErrForbidden},
	} {
		request := exchange{method: http.MethodPut, address: node.address, path: test.path, timeout: slowTimeout,
			body: io.NewSectionReader(bytes.NewReader(test.body), 0, int64(len(test.body)))}
		err := request.runExchange(t.Context(), cluster.issueCredential(credentials.Developer).NewHTTPClient(credentials.Coordinator))
		if !errors.Is(err, test.expected) || node.store.hasCopy(hash) {
			t.Errorf("%s: %v, expected %v", name, err, test.expected)
		}
	}
	if entries := testutil.RequireValue(os.ReadDir(filepath.Join(node.config.Directory, temporaryDirectoryName)))(t); len(entries) > 0 {
		t.Errorf("%d temporary files remain", len(entries))
	}
}
