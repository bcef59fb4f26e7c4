package blobstore

import (
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

// testServer is a loopback server whose handler a test can replace.
type testServer struct {
	address  string
	listener net.Listener
	handler  atomic.Pointer[http.Handler]
	server   *http.Server
}

func openTestServer(t *testing.T) *testServer {
	t.Helper()
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	return &testServer{address: listener.Addr().String(), listener: listener}
}

func (s *testServer) setHandler(handler http.Handler) { s.handler.Store(&handler) }

func (s *testServer) serveHandler(t *testing.T, credential *credentials.Credential, handler http.Handler) {
	s.setHandler(handler)
	s.server = credential.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*s.handler.Load()).ServeHTTP(writer, request)
	}))
	s.server.ErrorLog = log.New(io.Discard, "", 0)
	go func() { _ = s.server.ServeTLS(s.listener, "", "") }()
	t.Cleanup(s.killServer)
}

func (s *testServer) killServer() { _, _ = s.server.Close(), s.listener.Close() }

// pauseServer makes the server accept requests and never answer them.
func (s *testServer) pauseServer() {
	s.setHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
}

type testNode struct {
	*testServer
	*Service
}

type testCluster struct {
	t         *testing.T
	authority *credentials.Authority
	nodes     []*testNode
	liveBlobs []digest.Hash
	liveError error
	revision  uint64
}

// startCluster starts nodeCount storage nodes, of which the first three are coordinators.
func startCluster(t *testing.T, nodeCount int) *testCluster {
	return startClusterWithCoordinators(t, nodeCount, min(3, nodeCount))
}

func startClusterWithCoordinators(t *testing.T, nodeCount, coordinatorCount int) *testCluster {
	c := &testCluster{t: t}
	var addresses []string
	for range nodeCount {
		server := openTestServer(t)
		c.nodes, addresses = append(c.nodes, &testNode{testServer: server}), append(addresses, server.address)
	}
	c.authority = testutil.RequireValue(credentials.NewAuthority(addresses[:coordinatorCount]))(t)
	c.authority.StorageNodes = addresses[coordinatorCount:]
	for _, node := range c.nodes {
		c.restartNode(node, ServiceConfig{Directory: c.createDirectory()})
		node.serveHandler(t, node.config.Credential, node.Service)
	}
	return c
}

// createDirectory is t.TempDir for a directory that a third copy may still reach as the test ends.
func (c *testCluster) createDirectory() string {
	directory := testutil.RequireValue(os.MkdirTemp("", "blobstore-test-"))(c.t)
	c.t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

func (c *testCluster) restartNode(node *testNode, config ServiceConfig) {
	config.Address, config.Credential = node.address, c.issueCredential(credentials.Coordinator)
	config.GetCoordinators = func() []string { return c.authority.Coordinators }
	config.GetLiveBlobs = func(context.Context) (LiveBlobs, error) { return LiveBlobs{c.liveBlobs, c.revision}, c.liveError }
	node.Service = testutil.RequireValue(NewService(config))(c.t)
	node.setHandler(node.Service)
}

func (c *testCluster) issueCredential(role credentials.Role) *credentials.Credential {
	return testutil.RequireValue(c.authority.Issue(role, "test"))(c.t)
}

func (c *testCluster) newClient() *Client { return NewClient(c.issueCredential(credentials.Developer)) }

func (c *testCluster) startCache(maximumBytes int64) (*Cache, *testServer) {
	server, credential := openTestServer(c.t), c.issueCredential(credentials.Worker)
	config := CacheConfig{Directory: c.createDirectory(), MaximumBytes: maximumBytes, Credential: credential, PeerAddress: server.address}
	cache := testutil.RequireValue(NewCache(config))(c.t)
	server.serveHandler(c.t, credential, cache.NewHandler())
	return cache, server
}

func (c *testCluster) countCopies(hash digest.Hash) (copyCount int) {
	for _, node := range c.nodes {
		if node.store.hasCopy(hash) {
			copyCount++
		}
	}
	return copyCount
}

func (c *testCluster) runMaintenance() {
	for _, node := range c.nodes {
		if err := node.maintainCopies(c.t.Context()); err != nil {
			c.t.Fatal(err)
		}
	}
}

// generateContent returns incompressible bytes.
func generateContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func flipByte(t *testing.T, path string) {
	t.Helper()
	content := testutil.RequireValue(os.ReadFile(path))(t)
	content[len(content)/2] ^= 1
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
}
