package coordinator_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// startClusterWithLostWorker also returns a function that reports whether the worker is listed.
func startClusterWithLostWorker(t *testing.T) (*testCluster, func() bool) {
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	peer := httptest.NewServer(http.NotFoundHandler())
	defer peer.Close()
	state := api.WorkerState{Name: "dead", Address: peer.Listener.Addr().String(), Incarnation: 1, SlotCount: 1}
	_, err := c.newClient(c.issueCredential(credentials.Worker, "worker")).SendHeartbeat(t.Context(), state)
	requireNoError(t, err)
	isListed := func() bool {
		nodes, err := c.operator.ListNodes(t.Context())
		return err == nil && len(nodes.LostWorkers) == 1 && nodes.LostWorkers[0].State == api.WorkerLost
	}
	c.waitUntil("the worker is lost", isListed)
	time.Sleep(api.HeartbeatInterval)
	return c, isListed
}

func TestLostWorkerStaysListedUnderTheNextLeader(t *testing.T) {
	t.Parallel()
	c, isListed := startClusterWithLostWorker(t)
	c.waitForLeader().stop()
	c.waitUntil("the next leader lists the worker", isListed)
}

func TestLostWorkerStaysListedAfterAllCoordinatorsRestart(t *testing.T) {
	t.Parallel()
	c, isListed := startClusterWithLostWorker(t)
	c.copyDirectories(c.nodes, "", ".backup")
	c.waitUntil("the restarted cluster lists the worker", isListed)
}
