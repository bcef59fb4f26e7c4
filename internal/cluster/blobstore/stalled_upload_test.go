package blobstore

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/test/testutil"
)

func TestUploadLeavesANodeWithAStalledDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	var hasStalled atomic.Bool
	for _, node := range cluster.nodes {
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && !hasStalled.Swap(true) {
				<-request.Context().Done()
				return
			}
			node.ServeHTTP(writer, request)
		}))
	}
	const byteCount = 400_000
	ctx, cancel := context.WithTimeout(t.Context(), getWriteTimeout(byteCount)+responseTimeout)
	defer cancel()
	testutil.RequireValue(cluster.newClient().UploadBytes(ctx, generateContent(1, byteCount)))(t)
}

// slowBody delivers about 32 kB per second.
type slowBody struct{ io.ReadCloser }

func (b slowBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), 16<<10)])
	time.Sleep(time.Duration(count) * time.Second / 32_000)
	return count, err
}

func TestUploadStaysWithANodeThatReceivesSlowly(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	var uploadCount atomic.Int64
	for _, node := range cluster.nodes {
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && !strings.HasSuffix(request.URL.Path, copySuffix) {
				uploadCount.Add(1)
				request.Body = slowBody{request.Body}
			}
			node.ServeHTTP(writer, request)
		}))
	}
	if _, err := cluster.newClient().UploadBytes(t.Context(), generateContent(1, 400_000)); err != nil || uploadCount.Load() != 1 {
		t.Errorf("%d uploads have ended with the error %v, expected one success", uploadCount.Load(), err)
	}
}
