package blobstore

import (
	"bytes"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
)

// countingTransport counts the bytes of request bodies.
type countingTransport struct {
	http.RoundTripper
	byteCount atomic.Int64
}

func (t *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.byteCount.Add(request.ContentLength)
	return t.RoundTripper.RoundTrip(request)
}

// measureUpload returns the percentage of content that a new client sends to store it.
func (c *testCluster) measureUpload(content []byte) int {
	c.t.Helper()
	client := c.newClient()
	transport := &countingTransport{RoundTripper: client.httpClient.Transport}
	client.httpClient.Transport = transport
	hash := testutil.RequireValue(client.UploadBytes(c.t.Context(), content))(c.t)
	stored := testutil.RequireValue(client.DownloadBytes(c.t.Context(), hash))(c.t)
	if copyCount := c.countCopies(hash); !bytes.Equal(stored, content) || copyCount < durableCopyCount {
		c.t.Fatalf("%d copies of %d bytes, expected at least %d of %d", copyCount, len(stored), durableCopyCount, len(content))
	}
	return 100 * int(transport.byteCount.Load()) / len(content)
}

func TestSimilarBlobIsUploadedAsADelta(t *testing.T) {
	const size, editBytes = 4 << 20, 4 << 10
	cluster, content := startCluster(t, 5), generateContent(0, size)
	cluster.measureUpload(content)
	for offset := 0; offset < size; offset += 100 * editBytes {
		content = slices.Replace(content, offset, offset+editBytes, generateContent(byte(1+offset/editBytes), editBytes+1)...)
	}
	if percentage := cluster.measureUpload(content); percentage >= 5 {
		t.Errorf("a change of 1%% sent %d%% of the blob", percentage)
	}
	for _, node := range cluster.nodes {
		if base := digest.HashBytes(content); node.store.hasCopy(base) {
			flipByte(t, node.store.getPath(base))
		}
	}
	cluster.measureUpload(append(content, 0)) // A corrupt base costs only a whole upload.
}
