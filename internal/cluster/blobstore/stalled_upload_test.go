package blobstore

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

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
	_, violation := cluster.newClient().UploadBytes(ctx, generateContent(1, byteCount))
	testutil.ExpectKnownBug(t, "a developer's upload of less than 1 MiB waits 60 s for a node with a stalled disk", violation)
}
