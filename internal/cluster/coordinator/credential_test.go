package coordinator_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/storage"
	"lakemoor.example/crashcut/test/testutil"
)

func TestClientSkipsAnAddressOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c, other := newTestCluster(t, 1, nil), newTestCluster(t, 1, nil)
	credential := c.issueCredential(credentials.Operator, "operator")
	credential.Coordinators = slices.Concat(other.authority.Coordinators, c.authority.Coordinators)
	_, err := c.newClient(credential).ListBatches(c.ctx)
	requireNoError(t, err)
	credential.Coordinators = other.authority.Coordinators
	_, err = c.newClient(credential).ListBatches(c.ctx)
	requireCode(t, err, api.Forbidden)
}

func TestRevokedStorageNodeStops(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.waitForLeader()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	config := storage.Config{
		Credential: c.issueCredential(credentials.Coordinator, "storage"), Address: listener.Addr().String(), Listener: listener,
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- storage.Run(ctx, config) }()
	requireNoError(t, c.operator.RevokeCredentials(ctx, api.RevokeRequest{Keys: []string{config.Credential.GetIdentity().Serial}}))
	requireCode(t, <-result, api.Forbidden)
}

func TestClientRejectsARevokedServer(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	revoked := c.issueCredential(credentials.Coordinator, "storage")
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{revoked.GetIdentity().Serial}}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	service, err := blobstore.NewService(blobstore.ServiceConfig{
		Directory: t.TempDir(), Address: listener.Addr().String(), Credential: revoked, GetCoordinators: c.operator.GetCoordinators,
	})
	requireNoError(t, err)
	var hasRequest atomic.Bool
	server := revoked.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hasRequest.CompareAndSwap(false, request.Method != http.MethodGet)
		service.ServeHTTP(writer, request)
	}))
	go func() { _ = server.ServeTLS(listener, "", "") }() // It ends with Close.
	defer server.Close()
	c.authority.StorageNodes = []string{listener.Addr().String()}
	c.nodes[0].stop()
	c.startNode(c.nodes[0])
	var violation error
	if c.uploadBlob("trace"); hasRequest.Load() {
		violation = errors.New("the revoked server has received an upload")
	}
	testutil.ExpectKnownBug(t, "clients do not test the revocation of a server", violation)
}
