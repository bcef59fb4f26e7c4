package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/test/testutil"
)

// This test has its own process, because it changes ledger.LatestRelease, which every coordinator reads.
func TestRollingUpgradeRaisesTheEngineLastAndKeepsRunningJobs(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	present := ledger.LatestRelease
	ledger.LatestRelease.EngineVersion += "0"
	c := newTestCluster(t, 3, func(config *coordinator.Config) { config.Release = present })
	upgraded := make(chan struct{})
	c.startWorkers(1, func(api.Grant) {
		select {
		case <-upgraded:
		case <-c.ctx.Done():
		}
	})
	jobIDs := c.submitJobs(c.operator, "night", c.newSubmissions(2, 3))
	isRaised := func() bool {
		return testutil.RequireValue(c.operator.ListNodes(c.ctx))(t).EngineVersion != present.EngineVersion
	}
	for index, node := range c.nodes {
		c.waitForLeader()
		if time.Sleep(300 * time.Millisecond); isRaised() {
			t.Fatalf("the engine was raised after %d of 3 coordinators", index)
		}
		node.stop()
		node.config.Release = ledger.LatestRelease
		c.startNode(node)
	}
	c.waitUntil("the engine is raised", isRaised)
	close(upgraded)
	c.requireCompletion(jobIDs)
}

func TestNewClusterAcceptsItsFirstJobWithoutOneCoordinator(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.waitForLeader()
	submissions := c.newSubmissions(1, 3)
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	c.nodes[4].stop()
	for _, node := range c.nodes[:4] { // A new process has not observed the release of node 4.
		node.stop()
		c.startNode(node)
		c.waitUntil("the restarted coordinator has caught up", func() bool {
			_, err := api.ListBatches.Call(c.ctx, httpClient, node.config.Address, api.Empty{})
			return err == nil
		})
	}
	c.startWorkers(1, nil)
	c.requireCompletion(c.submitJobs(c.operator, "night", submissions))
}

func TestEmptyLedgerKeepsTheReleaseOfAnEarlierPeer(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	follower := c.nodes[(slices.Index(c.nodes, c.waitForLeader())+1)%len(c.nodes)]
	follower.stop()
	follower.config.Release = ledger.OldestRelease
	c.startNode(follower)
	c.waitUntil("the cluster has the earlier engine", func() bool {
		return testutil.RequireValue(c.operator.ListNodes(c.ctx))(t).EngineVersion == ledger.OldestRelease.EngineVersion
	})
}
