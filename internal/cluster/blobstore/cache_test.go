package blobstore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
)

func readCounter(counter prometheus.Counter) int {
	var metric dto.Metric
	_ = counter.Write(&metric)
	return int(metric.GetCounter().GetValue())
}

// acquireVerified returns the function that releases the blob.
func acquireVerified(t *testing.T, cache *Cache, hash digest.Hash) func() {
	t.Helper()
	path, release, err := cache.Acquire(t.Context(), hash)
	if err != nil {
		t.Error(err)
		return func() {}
	}
	if actual, err := digest.HashFile(path); actual != hash {
		t.Errorf("the cached file has hash %s, expected %s: %v", actual, hash, err)
	}
	return release
}

func TestWorkersPassABlobToEachOther(t *testing.T) {
	const workerCount, size = 15, 2 * minimumSharedBytes
	cluster := startCluster(t, 3)
	hash := cluster.uploadToAllOwners(generateContent(1, size))
	var caches []*Cache
	var group sync.WaitGroup
	for range workerCount {
		cache, _ := cluster.startCache(1 << 30)
		caches = append(caches, cache)
	}
	for _, cache := range caches {
		group.Go(func() { acquireVerified(t, cache, hash)() })
	}
	group.Wait()
	storageCount, failureCount := 0, 0
	for _, cache := range caches {
		storageCount += readCounter(cache.metrics.storageBytes) / size
		failureCount += readCounter(cache.metrics.peerFailures)
	}
	// Each of the three trackers starts a tree if it is asked, and a timeout leads back to storage.
	if storageCount > len(cluster.nodes)+failureCount {
		t.Errorf("%d of %d workers downloaded from storage, after %d failures", storageCount, workerCount, failureCount)
	}
}

// The source of the first worker sends half of the blob, and fails once the second worker has received
// some of it from the first.
func TestPartialBlobIsRelayedAndSurvivesTheFailureOfItsSource(t *testing.T) {
	cluster, content := startCluster(t, 1), generateContent(4, 8*minimumSharedBytes)
	hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content))(t)
	encoded := testutil.RequireValue(os.ReadFile(cluster.nodes[0].store.getPath(hash)))(t)
	_, failing := cluster.startCache(1 << 30)
	first, firstServer := cluster.startCache(1 << 30)
	second, _ := cluster.startCache(1 << 30)
	isRequested, mayFail := make(chan struct{}), make(chan struct{})
	failing.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(encoded[:len(encoded)/2])
		close(isRequested)
		<-mayFail
	}))
	setOnlySource := func(address string) {
		tracker := &cluster.nodes[0].tracker
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.sources[hash] = []source{{sourceID: sourceID{downloadNumber: 1, address: address}, requestedAt: time.Now()}}
	}
	var group sync.WaitGroup
	setOnlySource(failing.address)
	group.Go(func() { acquireVerified(t, first, hash)() })
	<-isRequested
	setOnlySource(firstServer.address)
	group.Go(func() { acquireVerified(t, second, hash)() })
	for info, err := fs.FileInfo(nil), fs.ErrNotExist; err != nil || info.Size() == 0; time.Sleep(time.Millisecond) {
		info, err = os.Stat(second.getPath(hash) + encodedSuffix)
	}
	if _, err := os.Stat(first.getPath(hash)); err == nil {
		t.Error("the second worker received nothing until the first had the whole blob")
	}
	close(mayFail)
	group.Wait()
	if count := readCounter(second.metrics.peerFailures); count != 0 || readCounter(first.metrics.peerFailures) != 1 {
		t.Errorf("the second worker had %d peer failures, expected only one of the first", count)
	}
}

// A worker that has restarted at its old address must not make a requester wait for its new download, which
// may be waiting for that requester.
func TestOnlyTheNamedDownloadIsAwaited(t *testing.T) {
	cluster := startCluster(t, 1)
	restarted, server := cluster.startCache(1 << 30)
	requester, _ := cluster.startCache(1 << 30)
	hash, former := digest.Hash{1}, sourceID{incarnation: 1, downloadNumber: 1, address: server.address}
	current := sourceID{incarnation: 2, downloadNumber: 1, address: server.address}
	restarted.entries[hash] = &cacheEntry{loaded: make(chan struct{}), encoded: newRelay(current, "")}
	request := exchange{method: http.MethodGet, address: server.address, source: former.String(), path: getBlobPath(hash), timeout: slowTimeout}
	if err := request.runExchange(t.Context(), requester.peerClient); !errors.Is(err, ErrNotFound) {
		t.Errorf("the request ended with %v, expected %v", err, ErrNotFound)
	}
}

func TestLostWorkerIsNoSource(t *testing.T) {
	cluster := startCluster(t, 1)
	hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), generateContent(2, 2*minimumSharedBytes)))(t)
	lost, server := cluster.startCache(1 << 30)
	live, _ := cluster.startCache(1 << 30)
	live.config.Incarnation = 1
	acquireVerified(t, lost, hash)()
	acquireVerified(t, live, hash)()
	server.killServer()
	cluster.nodes[0].RetainSources([]uint64{1})
	cache, _ := cluster.startCache(1 << 30)
	acquireVerified(t, cache, hash)()
	if count := readCounter(cache.metrics.peerFailures); count != 0 || readCounter(cache.metrics.peerBytes) == 0 {
		t.Errorf("%d peer failures, expected one download from the live worker", count)
	}
}

func TestFaultyPeerIsBypassed(t *testing.T) {
	for name, breakPeer := range map[string]func(*Cache, *testServer, digest.Hash){
		"killed":  func(_ *Cache, server *testServer, _ digest.Hash) { server.killServer() },
		"paused":  func(_ *Cache, server *testServer, _ digest.Hash) { server.pauseServer() },
		"corrupt": func(cache *Cache, _ *testServer, hash digest.Hash) { flipByte(t, cache.getPath(hash)+encodedSuffix) },
		"deleted": func(cache *Cache, _ *testServer, hash digest.Hash) {
			_ = os.Remove(cache.getPath(hash) + encodedSuffix)
		},
	} {
		cluster := startCluster(t, 1)
		hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), generateContent(2, 2*minimumSharedBytes)))(t)
		peer, server := cluster.startCache(1 << 30)
		acquireVerified(t, peer, hash)()
		breakPeer(peer, server, hash)
		cache, _ := cluster.startCache(1 << 30)
		acquireVerified(t, cache, hash)()
		if count := readCounter(cache.metrics.peerFailures); count != 1 {
			t.Errorf("%s: %d peer failures, expected 1", name, count)
		}
	}
}

func TestCacheEvictsOnlyUnusedBlobs(t *testing.T) {
	const size, capacity = 1000, 5
	cluster := startCluster(t, 1)
	cache, _ := cluster.startCache(capacity * size)
	inUse := testutil.RequireValue(cache.Put(t.Context(), generateContent(0, size)))(t)
	defer acquireVerified(t, cache, inUse)()
	var hashes []digest.Hash
	for seed := range byte(4 * capacity) {
		hashes = append(hashes, testutil.RequireValue(cache.Put(t.Context(), generateContent(seed+1, size)))(t))
		if entries := testutil.RequireValue(os.ReadDir(cache.config.Directory))(t); len(entries) > capacity {
			t.Fatalf("the cache has %d files, expected at most %d", len(entries), capacity)
		}
	}
	if cached := cache.ListBlobs(); !cached[inUse] || cached[hashes[0]] || !cached[hashes[len(hashes)-1]] {
		t.Error("the cache did not keep exactly the blob in use and the recent ones")
	}
	acquireVerified(t, cache, hashes[0])()
}

func TestFullDiskEmptiesTheCache(t *testing.T) {
	cache, _ := startCluster(t, 1).startCache(1 << 30)
	hash := testutil.RequireValue(cache.Put(t.Context(), []byte("unused")))(t)
	if err := cache.writeFiles(digest.Hash{1}, new(cacheEntry), false, iotest.ErrReader(syscall.ENOSPC),
		cache.metrics.storageBytes); !isDiskFull(err) ||
		cache.ListBlobs()[hash] {
		t.Errorf("error is %v, and the cache has %v", err, cache.ListBlobs())
	}
}

func TestCorruptCachedFileIsDownloadedAgain(t *testing.T) {
	cache, _ := startCluster(t, 1).startCache(1 << 30)
	hash := testutil.RequireValue(cache.Put(t.Context(), generateContent(3, 1000)))(t)
	flipByte(t, cache.getPath(hash))
	acquireVerified(t, cache, hash)()
}

func TestBlobIsExecutableWhileOtherGoroutinesFork(t *testing.T) {
	cache, _ := startCluster(t, 1).startCache(1 << 30)
	var group sync.WaitGroup
	for goroutine := range byte(8) {
		group.Go(func() {
			for index := range byte(10) {
				hash, err := cache.Put(t.Context(), fmt.Appendf(nil, "#!/bin/sh\n# %d %d", goroutine, index))
				if err == nil {
					err = exec.Command(cache.getPath(hash)).Run()
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
}

func TestTrackerBuildsATreeOfEarlierRequesters(t *testing.T) {
	tracker := tracker{sources: map[digest.Hash][]source{}}
	depths, childCounts := map[string]int{}, map[string]int{}
	for index := range 1000 {
		id := sourceID{address: fmt.Sprint(index)}
		requester, sources := id.String(), tracker.assignSources(digest.Hash{}, id)
		if (len(sources) == 0) != (index == 0) {
			t.Fatalf("request %d has %d sources", index, len(sources))
		}
		for _, source := range sources {
			if depths[source] == 0 {
				t.Fatalf("request %d has a source that has not requested the blob", index)
			}
		}
		if depths[requester] = 1; index > 0 {
			depths[requester] = depths[sources[0]] + 1
			if childCounts[sources[0]]++; childCounts[sources[0]] > fanOut || depths[requester] > 10 {
				t.Fatalf("request %d is child %d of its parent, at depth %d", index, childCounts[sources[0]], depths[requester])
			}
		}
	}
}
