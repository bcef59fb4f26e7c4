package blobstore

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
)

// slowWriter sends 10 kB a second.
type slowWriter struct{ http.ResponseWriter }

func (w slowWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w slowWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 1000) {
		time.Sleep(100 * time.Millisecond)
		_, _ = w.ResponseWriter.Write(chunk) // Flush fails too.
		if err := http.NewResponseController(w).Flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestDownloadLeavesASlowWorkerAndASlowStorageNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	hash := cluster.uploadToAllOwners(generateContent(1, 2*minimumSharedBytes))
	slowCache, slowServer := cluster.startCache(1 << 30)
	acquireVerified(t, slowCache, hash)()
	for _, server := range []*testServer{slowServer, cluster.getFirstOwner(hash).testServer} {
		handler := *server.handler.Load()
		server.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler.ServeHTTP(slowWriter{writer}, request)
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cache, _ := cluster.startCache(1 << 30)
	if _, _, err := cache.Acquire(ctx, hash); err != nil {
		t.Error(err)
	}
}

func TestLiveBlobsAreListedWhileTheFirstCoordinatorIsStalled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	cluster.liveBlobs = []digest.Hash{{1}}
	cluster.nodes[0].pauseServer()
	ctx, cancel := context.WithTimeout(t.Context(), slowTimeout)
	defer cancel()
	live := testutil.RequireValue(cluster.nodes[3].client.ListLiveBlobs(ctx, cluster.authority.Coordinators))(t)
	if !slices.Equal(live.Hashes, cluster.liveBlobs) {
		t.Errorf("the live blobs are %v, expected %v", live.Hashes, cluster.liveBlobs)
	}
}

// On a slow link, HTTP/2 consumes a body long before the node has received it.
func TestSmallUploadOutlastsTheStallTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	cluster.nodes[0].setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			time.Sleep(stallTimeout + time.Second)
		}
		cluster.nodes[0].ServeHTTP(writer, request)
	}))
	testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), generateContent(1, 2*maximumInlineBytes)))(t)
}

func TestUploadIsRepeatedOnlyForTheRequiredCopies(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	var uploadCount atomic.Int64
	for _, node := range cluster.nodes {
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, copySuffix) {
				<-t.Context().Done() // No link between nodes is slower.
				return
			} else if request.Method == http.MethodPut && uploadCount.Add(1) > durableCopyCount {
				http.Error(writer, "the upload was repeated too often", http.StatusForbidden)
				return
			}
			node.ServeHTTP(writer, request)
		}))
	}
	testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), generateContent(1, 25<<20)))(t)
}

func TestUploadLeavesANodeThatReplicatesSlowly(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	var uploadCount atomic.Int64
	for _, node := range cluster.nodes {
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPut || uploadCount.Add(1) > 1 {
				node.ServeHTTP(writer, request)
				return
			}
			for _, _ = io.Copy(io.Discard, request.Body); request.Context().Err() == nil; time.Sleep(time.Second) {
				writer.WriteHeader(http.StatusProcessing)
			}
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.RequireValue(cluster.newClient().UploadBytes(ctx, generateContent(1, 2<<20)))(t)
}
