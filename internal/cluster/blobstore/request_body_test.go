package blobstore

import (
	"errors"
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

func TestStalledSenderDoesNotBlockRepair(t *testing.T) {
	t.Parallel()
	cluster, content := startCluster(t, 3), generateContent(1, 2*credentials.MinimumBulkBytes)
	hash, node := cluster.uploadToAllOwners(content), cluster.nodes[0]
	cluster.liveBlobs = []digest.Hash{hash}
	cluster.restartNode(node, ServiceConfig{Directory: cluster.createDirectory(), bodyTimeout: time.Second})

	body, sender := io.Pipe()
	defer sender.Close()
	url := "https://" + node.address + getBlobPath(hash) + copySuffix
	request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPut, url, body))(t)
	encoded := newRawFrame(newSectionReader(content))
	request.ContentLength = encoded.Size()
	go func() {
		if response, err := cluster.nodes[1].client.httpClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
	}()
	testutil.RequireValue(io.CopyN(sender, encoded, credentials.MinimumBulkBytes))(t)
	for deadline := time.Now().Add(time.Second); !node.store.isIncoming(hash) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	for deadline := time.Now().Add(time.Minute); !node.store.hasCopy(hash); time.Sleep(100 * time.Millisecond) {
		if cluster.runMaintenance(); time.Now().After(deadline) {
			t.Fatal("the copy is missing 1 minute after its sender stalled, expected a repair after bodyTimeout")
		}
	}
}

func TestFullDisksRefuseALargeUpload(t *testing.T) {
	cluster := startCluster(t, 3)
	for _, node := range cluster.nodes {
		cluster.restartNode(node, ServiceConfig{Directory: cluster.createDirectory(), MinimumFreeBytes: math.MaxInt64 / 2})
	}
	if _, err := cluster.newClient().UploadBytes(t.Context(), generateContent(1, 16<<20)); !errors.Is(err, ErrDiskFull) {
		t.Errorf("UploadBytes returned %v, expected ErrDiskFull", err)
	}
}
