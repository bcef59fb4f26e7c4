package coordinator_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

func useSmallSnapshots(config *coordinator.Config) { config.SnapshotThreshold = 2048 }

func TestLeaderLossRepeatsNoCommittedUnit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, useSmallSnapshots)
	leader := c.waitForLeader()
	jobIDs := c.submitJobs(c.operator, "night", c.newSubmissions(6, 30))

	var mutex sync.Mutex
	committed, grantCount := map[api.UnitID]bool{}, 0
	c.startWorkers(8, func(grant api.Grant) {
		mutex.Lock()
		defer mutex.Unlock()
		if committed[grant.ID] {
			t.Errorf("unit %s ran after one of its children", grant.ID)
		}
		// A grant proves that the parent is committed.
		if path := grant.ID.Path; path != "" {
			committed[api.UnitID{JobID: grant.ID.JobID, Path: path[:len(path)-2]}] = true
		}
		if grantCount++; grantCount == 100 {
			leader.stop()
		}
	})
	c.requireCompletion(jobIDs)
}

func TestFullRestartWithOneEmptyDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, useSmallSnapshots)
	leader := c.waitForLeader()
	jobIDs := c.submitJobs(c.operator, "night", c.newSubmissions(20, 3))
	for _, node := range c.nodes {
		node.stop()
	}
	c.wipeNode(leader)
	for _, node := range c.nodes {
		c.startNode(node)
	}
	c.startWorkers(4, nil)
	c.requireCompletion(jobIDs)
}

// The job is on nodes 0 and 1 only. Node 1 returns with an older disk while node 0 is down. Plain Raft
// would let nodes 1 and 2 elect a leader without the job.
func TestOldDiskDoesNotLoseAcknowledgedJob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	submissions := c.newSubmissions(1, 10)
	backup := filepath.Join(t.TempDir(), "backup")
	c.nodes[1].stop()
	requireNoError(t, os.CopyFS(backup, os.DirFS(c.nodes[1].config.DataDirectory)))
	c.startNode(c.nodes[1])
	c.waitForLeader()

	c.nodes[2].stop()
	jobIDs := c.submitJobs(c.operator, "night", submissions)
	c.nodes[0].stop()
	c.wipeNode(c.nodes[1])
	requireNoError(t, os.Rename(backup, c.nodes[1].config.DataDirectory))
	c.startNode(c.nodes[1])
	c.startNode(c.nodes[2])

	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if list, err := c.operator.GetJobs(ctx, api.JobQuery{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("two stale coordinators answered with %v and error %v", list, err)
	}
	c.startNode(c.nodes[0])
	c.startWorkers(2, nil)
	c.requireCompletion(jobIDs)
}

func TestReplacementAtNewAddress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, useSmallSnapshots)
	dead := c.waitForLeader()
	jobIDs := c.submitJobs(c.operator, "night", c.newSubmissions(20, 3))
	dead.stop()

	replacement := c.addNode()
	replacement.config.ReplacedAddress = dead.config.Address
	c.startNode(replacement)
	c.waitForLeader()

	c.startNode(dead)
	if err := <-dead.result; !errors.Is(err, replication.ErrReplaced) {
		t.Fatalf("the replaced coordinator ended with %v, expected %v", err, replication.ErrReplaced)
	}
	// The replacement is a full member: the group survives the loss of another one.
	for _, node := range c.nodes {
		if node != dead {
			node.stop()
			break
		}
	}
	c.startWorkers(4, nil)
	c.requireCompletion(jobIDs)
}

func TestEveryCoordinatorReadsItsOwnClientsWrites(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	c.waitForLeader()
	for index, submission := range c.newSubmissions(15, 1) {
		query := api.JobQuery{JobSelection: api.JobSelection{JobIDs: c.submitJobs(c.operator, "", []api.Submission{submission})}}
		c.waitUntil("the coordinator answers", func() bool {
			_, err := api.GetJobs.Call(c.ctx, httpClient, c.nodes[index%3].config.Address, query)
			if err != nil && api.ToError(err).Code != api.Unavailable {
				t.Fatal(err)
			}
			return err == nil
		})
	}
}

func TestMajorityOfEmptyDisksNamesTheRemedy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	c.wipeNode(c.nodes[1])
	c.wipeNode(c.nodes[2])
	c.startNode(c.nodes[1])
	c.startNode(c.nodes[2])
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	c.waitUntil("an empty coordinator names the remedy", func() bool {
		_, err := api.ListBatches.Call(c.ctx, httpClient, c.nodes[1].config.Address, api.Empty{})
		if err == nil {
			t.Fatal("two empty disks have formed a group")
		}
		return strings.Contains(err.Error(), "crashcut cluster restore")
	})
}
