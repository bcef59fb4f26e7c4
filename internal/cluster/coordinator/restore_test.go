package coordinator_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/test/testutil"
)

// copyDirectories stops nodes, copies the data directory with sourceSuffix over the one with targetSuffix, and starts them.
func (c *testCluster) copyDirectories(nodes []*testNode, sourceSuffix, targetSuffix string) {
	for _, node := range nodes {
		node.stop()
	}
	for _, node := range nodes {
		requireNoError(c.t, os.RemoveAll(node.config.DataDirectory+targetSuffix))
		requireNoError(c.t, os.CopyFS(node.config.DataDirectory+targetSuffix, os.DirFS(node.config.DataDirectory+sourceSuffix)))
		c.startNode(node)
	}
}

func TestDiskOfAnAbandonedHistoryAnswersNothing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, func(config *coordinator.Config) { config.SnapshotThreshold = 1 })
	c.waitForLeader()
	c.copyDirectories(c.nodes, "", ".monday")
	for leafCount := range 8 {
		c.submitJobs(c.operator, "abandoned", c.newSubmissions(1, 1+leafCount))
	}
	c.waitForLeader()
	c.copyDirectories(c.nodes, "", ".tuesday")
	c.copyDirectories(c.nodes, ".monday", "")
	var query api.JobQuery
	query.JobIDs = c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))
	c.waitForLeader()

	c.copyDirectories(c.nodes[:1], ".tuesday", "")
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	_, err := api.GetJobs.Call(c.ctx, httpClient, c.nodes[0].config.Address, query)
	requireCode(t, err, api.Unavailable)
	c.wipeNode(c.nodes[0])
	c.startNode(c.nodes[0])
	c.waitForLeader()
	_, err = c.operator.GetJobs(c.ctx, query)
	requireNoError(t, err)
}

func TestReplacementInAnAbandonedHistoryStopsNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the timeout of a read")
	}
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.waitForLeader()
	originals := c.nodes[:5]
	c.copyDirectories(originals, "", ".monday")
	originals[4].stop()
	replacement := c.addNode()
	replacement.config.ReplacedAddress = originals[4].config.Address
	c.startNode(replacement)
	c.submitJobs(c.operator, "abandoned", c.newSubmissions(1, 1))
	c.waitForLeader()
	replacement.stop()
	c.copyDirectories(originals[:1], "", ".tuesday")
	c.copyDirectories(originals, ".monday", "")
	c.operator = c.newClient(c.issueCredential(credentials.Operator, "operator"))
	var query api.JobQuery
	query.JobIDs = c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))
	c.waitForLeader()

	c.copyDirectories(originals[:1], ".tuesday", "")
	c.wipeNode(originals[1])
	c.startNode(originals[1])
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	_, err := api.GetJobs.Call(c.ctx, httpClient, originals[0].config.Address, query)
	requireCode(t, err, api.Unavailable)
	if len(originals[4].result) > 0 {
		t.Fatalf("an intact coordinator stopped: %v", <-originals[4].result)
	}
	for _, node := range originals[1:] {
		c.waitUntil("each other coordinator has the job", func() bool {
			_, err := api.GetJobs.Call(c.ctx, httpClient, node.config.Address, query)
			return err == nil
		})
	}
}

func TestEmptyDiskDiscoversNoReplacementOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	originals := c.nodes[:3]
	c.copyDirectories(originals, "", ".backup")
	originals[2].stop()
	replacement := c.addNode()
	replacement.config.ReplacedAddress = originals[2].config.Address
	c.startNode(replacement)
	c.submitJobs(c.operator, "abandoned", c.newSubmissions(1, 1))
	c.waitForLeader()
	replacement.stop()
	c.copyDirectories(originals, ".backup", "")
	c.operator = c.newClient(c.issueCredential(credentials.Operator, "operator"))
	c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))
	c.waitForLeader()

	c.wipeNode(originals[0])
	c.copyDirectories(originals[1:], "", ".backup") // They then wait for the third.
	c.startNode(replacement)
	originals[0].config.Peers = append(slices.Clone(c.authority.Coordinators), replacement.config.Address)
	originals[0].config.ReplacedAddress = originals[0].config.Address
	c.startNode(originals[0])
	nodes, err := c.operator.ListNodes(c.ctx)
	requireNoError(t, err)
	if slices.ContainsFunc(nodes.Coordinators, func(member api.Coordinator) bool { return member.Address == replacement.config.Address }) {
		t.Error("the group has adopted the replacement")
	}
	for _, hasPeers := range []bool{true, false} {
		if !hasPeers {
			for _, node := range c.nodes {
				node.stop()
			}
			c.startNode(replacement)
		}
		if err := <-replacement.result; !errors.Is(err, replication.ErrReplaced) {
			t.Fatalf("the replacement ended with %v, expected ErrReplaced", err)
		}
	}
}

func TestWaitThatSpansARestoreEnds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	selection := api.JobSelection{JobIDs: c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))}
	c.copyDirectories(c.nodes, "", ".backup")
	for leafCount := range 8 {
		c.submitJobs(c.operator, "abandoned", c.newSubmissions(1, 1+leafCount))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 45*time.Second)
	defer cancel()
	requireNoError(t, c.operator.WaitForJobs(ctx, selection.JobIDs, func(current api.Job) {
		if !current.IsFinal() {
			c.copyDirectories(c.nodes, ".backup", "")
			_, err := c.operator.Cancel(ctx, selection)
			requireNoError(t, err)
		}
	}))
}

func TestFullFollowerRedirectsAResumption(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	follower := c.nodes[0]
	if c.waitForLeader() == follower {
		follower = c.nodes[1]
	}
	follower.stop()
	follower.config.MinimumFreeBytes = 1 << 60
	c.startNode(follower)
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	_, err := api.Resume.Call(c.ctx, httpClient, follower.config.Address, api.ControlRequest{})
	requireCode(t, err, api.NotLeader)
}

func TestClientReturnsToTheAddressesOfARestoredBackup(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the timeout of an attempt")
	}
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	originals := c.nodes[:3]
	c.copyDirectories(originals, "", ".backup")
	for _, original := range originals {
		original.stop()
		replacement := c.addNode()
		replacement.config.Peers, replacement.config.ReplacedAddress = c.operator.GetCoordinators(), original.config.Address
		c.startNode(replacement)
		c.waitUntil("the client lists the replacement", func() bool {
			peers, _ := c.operator.ListPeers(c.ctx)
			return slices.Contains(peers.Coordinators, replacement.config.Address)
		})
		c.waitForLeader()
	}
	for _, replacement := range c.nodes[3:] {
		replacement.stop()
	}
	c.copyDirectories(originals, ".backup", "")
	c.operator.RetryTimeout = time.Minute
	_, err := c.operator.ListBatches(c.ctx)
	requireNoError(t, err)
}

func TestBackupStartsAtANewAddress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.waitForLeader().stop()
	moved := c.addNode()
	moved.config.DataDirectory, moved.config.Peers = c.nodes[0].config.DataDirectory, []string{moved.config.Address}
	c.startNode(moved)
	var violation error
	select {
	case violation = <-moved.result:
	case <-time.After(time.Minute):
	}
	testutil.ExpectKnownBug(t, "a backup starts only at its original addresses", violation)
}

func TestReplacementKeepsTheBlobsOfTheReplacedDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	hash := c.uploadBlob("a blob that no repair copies, because no job names it")
	hasCopy := func(node *testNode) bool {
		_, err := os.Stat(filepath.Join(node.config.DataDirectory, "blobs", "v1", hash.String()))
		return err == nil
	}
	original := c.nodes[slices.IndexFunc(c.nodes, hasCopy)]
	original.stop()
	replacement := c.addNode()
	replacement.config.DataDirectory, replacement.config.ReplacedAddress = original.config.DataDirectory, original.config.Address
	c.startNode(replacement)
	c.waitUntil("the replacement is a member", func() bool {
		if len(replacement.result) > 0 {
			t.Fatal(<-replacement.result)
		}
		peers, _ := c.operator.ListPeers(c.ctx)
		return slices.Contains(peers.Coordinators, replacement.config.Address)
	})
	if !hasCopy(replacement) {
		t.Error("the replacement has lost the blob")
	}
}
