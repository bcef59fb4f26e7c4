package blobstore

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
)

func TestSmallBlobsAreStoredByProbesAlone(t *testing.T) {
	cluster := startCluster(t, 3)
	for _, node := range cluster.nodes {
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut {
				t.Errorf("a small blob was sent to %s", request.URL.Path)
			}
			node.ServeHTTP(writer, request)
		}))
	}
	client := cluster.newClient()
	var group sync.WaitGroup
	for seed := range byte(2*maximumProbeCount + 1) {
		group.Go(func() {
			hash, err := client.UploadBytes(t.Context(), generateContent(seed, 1000))
			if count := cluster.countCopies(hash); err != nil || count < durableCopyCount {
				t.Errorf("blob %d has %d copies and the error %v", seed, count, err)
			}
		})
	}
	group.Wait()
}

func TestInvalidProbeDoesNotAffectTheOthersOfItsRequest(t *testing.T) {
	cluster, content := startCluster(t, 1), []byte("content")
	node, client := cluster.nodes[0], cluster.newClient()
	var encoded bytes.Buffer
	if err := encodeBlob(&encoded, bytes.NewReader(content)); err != nil {
		t.Fatal(err)
	}
	probes := []probe{
		{Hash: digest.Hash{1}, Encoded: encoded.Bytes()},
		{Hash: digest.HashBytes(content), Encoded: encoded.Bytes()},
		{Hash: digest.Hash{2}},
	}
	hasCopy := testutil.RequireValue(client.sendProbes(node.address, probes))(t)
	if copyCount, _ := node.store.getUsage(); !slices.Equal(hasCopy, []bool{false, true, false}) || copyCount != 1 {
		t.Errorf("the answers are %v and the node has %d copies, expected only the second blob", hasCopy, copyCount)
	}
	if _, err := client.sendProbes(node.address, make([]probe, maximumProbeCount+1)); err == nil ||
		!strings.Contains(err.Error(), "max number of elements 64") {
		t.Errorf("too many probes gave the error %v", err)
	}
}

func TestSlowAnswersStartNoTransfer(t *testing.T) {
	cluster := startCluster(t, 3)
	hash := cluster.uploadToAllOwners(generateContent(1, 2*maximumInlineBytes))
	for _, node := range cluster.nodes[1:] {
		node.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != retainPath {
				t.Errorf("a slow node received %s %s", request.Method, request.URL.Path)
			}
			time.Sleep(responseTimeout * 3 / 2)
			node.ServeHTTP(writer, request)
		}))
	}
	if err := cluster.nodes[0].EnsureDurable(t.Context(), hash); err != nil {
		t.Error(err)
	}
}

func TestProbeOfAPausedNodeEndsAfterTheUpload(t *testing.T) {
	cluster, hasEnded := startCluster(t, 3), make(chan struct{})
	cluster.nodes[0].setHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if <-request.Context().Done(); request.URL.Path == retainPath {
			close(hasEnded)
		}
	}))
	testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), []byte("content")))(t)
	select {
	case <-hasEnded:
	case <-time.After(slowTimeout / 2):
		t.Error("the probe is still waiting for its own timeout")
	}
}
