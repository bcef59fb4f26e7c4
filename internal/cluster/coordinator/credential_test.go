package coordinator_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/cluster/replication"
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

// The server keeps running, and the coordinators have connections to it from before the revocation.
func TestClientRejectsARevokedServer(t *testing.T) {
	t.Parallel()
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	c := newTestCluster(t, 3, nil)
	revoked := c.issueCredential(credentials.Coordinator, "storage")
	service, err := blobstore.NewService(blobstore.ServiceConfig{
		Directory: t.TempDir(), Address: listener.Addr().String(), Credential: revoked, GetCoordinators: c.operator.GetCoordinators,
	})
	requireNoError(t, err)
	var uploadCount atomic.Int64
	server := revoked.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			uploadCount.Add(1)
		}
		service.ServeHTTP(writer, request)
	}))
	go func() { _ = server.ServeTLS(listener, "", "") }() // It ends with Close.
	defer server.Close()
	c.authority.StorageNodes = []string{listener.Addr().String()}
	for _, node := range c.nodes {
		node.stop()
		c.startNode(node)
	}
	c.waitUntil("the leader reaches the server", func() bool {
		nodes := testutil.RequireValue(c.operator.ListNodes(c.ctx))(t)
		return nodes.StorageNodes[0].State != api.NodeUnreachable
	})
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{revoked.GetIdentity().Serial}}))
	c.waitForLeader()
	for index := range 16 {
		content := make([]byte, 100+index%2*credentials.MinimumBulkBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
		c.uploadBlob(string(content))
	}
	if count := uploadCount.Load(); count > 0 {
		t.Errorf("the revoked server has received %d uploads", count)
	}
	if state := testutil.RequireValue(c.operator.ListNodes(c.ctx))(t).StorageNodes[0].State; state != api.NodeUnreachable {
		t.Errorf("the revoked server is %s, expected %s", state, api.NodeUnreachable)
	}
}

// The revoked server is first in the credential, and names itself as the only member and as the leader of a later term.
func TestClientRejectsARevokedCoordinator(t *testing.T) {
	t.Parallel()
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	address, c := listener.Addr().String(), newTestCluster(t, 3, nil)
	revoked := c.issueCredential(credentials.Coordinator, "retired")
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{revoked.GetIdentity().Serial}}))
	c.waitForLeader()
	mux := http.NewServeMux()
	mux.Handle("/", api.ListPeers.NewHandler(func(context.Context, api.Empty) (api.PeerList, error) {
		return api.PeerList{}, nil
	}))
	mux.Handle(api.GetLeader.GetPath(), api.GetLeader.NewHandler(func(context.Context, api.Empty) (api.Leader, error) {
		return api.Leader{Address: address, Term: 99, Coordinators: []string{address}}, nil
	}))
	go func() { _ = node.Serve(c.ctx, revoked, listener, mux, slog.New(slog.DiscardHandler)) }() // It ends with c.ctx.
	tlsConfig := c.issueCredential(credentials.Worker, "worker").NewClientTLS(credentials.Coordinator)
	checkAnswer := func(caller *client.Client) error {
		defer caller.Close()
		caller.FindLeader()
		if peers := testutil.RequireValue(caller.ListPeers(c.ctx))(t); len(peers.Coordinators) == 0 {
			return errors.New("the client has accepted the answer of a revoked coordinator")
		}
		return nil
	}
	addresses := append([]string{address}, c.authority.Coordinators[1:]...)
	requireNoError(t, checkAnswer(client.New(addresses, tlsConfig)))
	requireNoError(t, checkAnswer(client.NewForWorker(addresses, tlsConfig)))
}

func TestCredentialOfAnotherMemberIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	identity := credentials.Identity{Role: credentials.Coordinator, Name: "second", MemberID: 2}
	httpClient := testutil.RequireValue(c.authority.IssueIdentity(identity, time.Hour))(t).NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	address := c.waitForLeader().config.Address
	for slot := range 3 {
		_, err := api.Method[map[string]any, any]{Name: "deliver-envelopes"}.Call(c.ctx, httpClient, address, map[string]any{
			"header": map[string]any{"protocol_version": 1, "cluster_id": c.authority.GetClusterID()},
			"body":   []replication.Envelope{{From: slot, To: slot, Members: make([]replication.Member, 3)}},
		})
		if (err == nil) != (slot == 1) {
			t.Errorf("an envelope of slot %d gives the error %v", slot, err)
		}
	}
}
