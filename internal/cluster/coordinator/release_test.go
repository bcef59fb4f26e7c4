package coordinator_test

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/test/testutil"
)

// This test is not parallel, because it changes ledger.LatestRelease.
func TestRollingUpgradeRaisesTheEngineLastAndKeepsRunningJobs(t *testing.T) {
	present := ledger.LatestRelease
	t.Cleanup(func() { ledger.LatestRelease = present })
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
