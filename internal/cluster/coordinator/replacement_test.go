package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/cluster/worker"
	"lakemoor.example/crashcut/internal/job"
)

// Each step starts as soon as its condition holds, as in an operator's script.
func TestRollingReplacementLosesNoBlob(t *testing.T) {
	t.Parallel()
	for name, waitUntilReady := range map[string]func(*testCluster){
		"states": func(c *testCluster) {
			for isReady := false; !isReady; {
				nodes, err := c.operator.ListNodes(c.ctx)
				requireNoError(c.t, err)
				isReady = !slices.ContainsFunc(nodes.Coordinators, func(member api.Coordinator) bool {
					return member.State != api.NodeLeader && member.State != api.NodeFollower
				})
			}
		},
		"wait": func(c *testCluster) {
			_, err := c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {})
			requireNoError(c.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, nil)
			submissions := c.newSubmissions(30, 1)
			for index := range submissions {
				submissions[index].Spec.Trace = c.uploadBlob(fmt.Sprint("trace ", index))
			}
			c.submitJobs(c.operator, "night", submissions)
			for _, node := range c.nodes {
				c.wipeNode(node)
				c.startNode(node)
				waitUntilReady(c)
				for _, submission := range submissions {
					_, err := os.Stat(filepath.Join(node.config.DataDirectory, "blobs", "v1", submission.Spec.Trace.String()))
					requireNoError(t, err)
				}
			}
		})
	}
}

func TestNodeThatCannotFetchItsShareIsNotReady(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))
	full := c.nodes[0]
	c.wipeNode(full)
	full.config.MinimumFreeBytes = math.MaxInt64 / 2
	c.startNode(full)

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	nodes, err := c.operator.WaitUntilRedundant(ctx, func(pending []api.StorageNode) {
		if len(pending) == 1 && pending[0].State == api.NodeCatchingUp &&
			strings.Contains(pending[0].Blobs.String(), "1 missing: blob storage is full") {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the wait ended with %+v and the error %v", nodes, err)
	}
}

// The worker and the developer keep running, with credentials that name only the original coordinators.
func TestClientsFollowTheReplacementOfAllCoordinators(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	config := worker.Config{
		Name: "worker", Credential: c.issueCredential(credentials.Worker, "worker"), Listener: listener, Address: listener.Addr().String(),
		DataDirectory: t.TempDir(), ScratchParent: t.TempDir(), SlotCount: 1, Logger: slog.New(slog.DiscardHandler),
		Executor: func(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
			_, err := environment.GetBlobPath(ctx, spec.Trace)
			return executeSyntheticUnit(spec, unit), err
		},
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	workers.Go(func() { _ = worker.Run(ctx, config) }) // Without a worker, runJob fails.
	developer := submit.NewConnection(c.issueCredential(credentials.Developer, "ada"))
	defer developer.Close()
	runJob := func(trace string) {
		// The timeout is shorter than the lifetime of a list of storage nodes.
		ctx, cancel := context.WithTimeout(ctx, 25*time.Second)
		defer cancel()
		results, err := developer.NewSubmitter(ctx, "").SubmitJobs(ctx, submit.Blob{Content: []byte(trace)}, submit.Blob{},
			api.Submission{Spec: newSyntheticSpec(digest.HashBytes([]byte(trace)), 1, 4, 1)})
		requireNoError(t, err)
		requireNoError(t, developer.WaitForJobs(ctx, []string{results[0].JobID}, func(api.Job) {}))
		c.requireCompletion([]string{results[0].JobID})
	}
	runJob("before")
	workers.Go(func() { // The developer follows jobs meanwhile.
		for ctx.Err() == nil {
			_, _ = developer.GetJobs(ctx, api.JobQuery{ChangedAfter: math.MaxUint64, Wait: 200 * time.Millisecond})
		}
	})
	for _, original := range c.nodes[:3] {
		original.stop()
		replacement := c.addNode()
		replacement.config.ReplacedAddress, replacement.config.Peers = original.config.Address, c.operator.GetCoordinators()
		c.startNode(replacement)
		c.waitForLeader()
		_, err := c.operator.ListPeers(ctx)
		requireNoError(t, err)
	}
	runJob("after")
}

func TestEmptyCoordinatorRejoinsAfterAllItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	waitUntilRedundant := func() {
		_, err := c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {})
		requireNoError(t, err)
	}
	c.waitForLeader()
	for _, original := range c.nodes[1:3] {
		original.stop()
		replacement := c.addNode()
		replacement.config.ReplacedAddress = original.config.Address
		c.startNode(replacement)
		waitUntilRedundant()
	}
	c.wipeNode(c.nodes[0])
	c.startNode(c.nodes[0])
	waitUntilRedundant()
	nodes, err := c.operator.ListNodes(c.ctx)
	requireNoError(t, err)
	for slot, member := range nodes.Coordinators {
		expectedID := uint64(slot + 1)
		if member.Address != c.nodes[0].config.Address {
			expectedID += 3
		}
		if member.MemberID != expectedID || nodes.ClusterID != c.authority.GetClusterID() {
			t.Errorf("%s is member %d of the cluster %s, expected %d",
				member.Address, member.MemberID, nodes.ClusterID, expectedID)
		}
	}
}

func TestReplacedMachinesFoundNoSecondCluster(t *testing.T) {
	t.Parallel()
	t.Run("after a refusal", func(t *testing.T) { requireNoError(t, restartEmptiedOriginals(t, true, ".")) })
	t.Run("after the removal of a ledger", func(t *testing.T) { requireNoError(t, restartEmptiedOriginals(t, false, "ledger")) })
	t.Run("without contact", func(t *testing.T) { requireNoError(t, restartEmptiedOriginals(t, false, ".")) })
}

// restartEmptiedOriginals replaces two coordinators, removes lostPath in the directory of the third, and starts the three original
// machines first. It returns an error if they answer. hasContact means that the replaced ones have also started beside the group.
func restartEmptiedOriginals(t *testing.T, hasContact bool, lostPath string) error {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	originals := c.nodes[:3]
	for _, original := range originals[:2] {
		c.wipeNode(original)
		replacement := c.addNode()
		replacement.config.ReplacedAddress = original.config.Address
		c.startNode(replacement)
		_, err := c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {})
		requireNoError(t, err)
		if !hasContact {
			continue
		}
		if c.startNode(original); <-original.result == nil {
			t.Fatal("the replaced machine was not refused")
		}
	}
	for _, node := range c.nodes {
		node.stop()
	}
	requireNoError(t, os.RemoveAll(filepath.Join(originals[2].config.DataDirectory, lostPath)))
	for _, original := range originals {
		c.startNode(original)
	}
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	_, err := c.newClient(c.issueCredential(credentials.Operator, "operator")).ListBatches(ctx)
	if !errors.Is(err, context.DeadlineExceeded) {
		return errors.New("three empty coordinators have founded a second cluster")
	}
	c.startNode(c.nodes[3])
	c.startNode(c.nodes[4])
	for _, original := range originals[:2] {
		if <-original.result == nil {
			return errors.New("a replaced machine was not refused")
		}
	}
	c.waitForLeader()
	return nil
}

func TestUncommittedReplacementLeavesItsLedgerUnchanged(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	c.nodes[0].stop()
	c.nodes[1].stop()
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	for _, directory := range []string{t.TempDir(), c.nodes[0].config.DataDirectory} {
		readMembers := func() []replication.Member {
			disk, state, err := replication.OpenDisk(filepath.Join(directory, "ledger"), c.authority.GetClusterID())
			requireNoError(t, err)
			requireNoError(t, disk.Close())
			return state.Members
		}
		expected, replacement := readMembers(), c.addNode()
		replacement.config.DataDirectory, replacement.config.ReplacedAddress = directory, c.nodes[0].config.Address
		c.startNode(replacement)
		c.waitUntil("the replacement requests its slot", func() bool {
			leader, _ := api.GetLeader.Call(c.ctx, httpClient, replacement.config.Address, api.Empty{})
			return len(leader.Coordinators) > 0
		})
		if replacement.stop(); !slices.Equal(readMembers(), expected) {
			t.Errorf("the ledger has the members %v, expected %v", readMembers(), expected)
		}
	}
}

func TestStartAtAnUnlistedAddressDoesNotPreventTheFounding(t *testing.T) {
	t.Parallel()
	var listedAddress string
	c := newTestCluster(t, 1, func(config *coordinator.Config) { listedAddress, config.Address = config.Address, "unlisted.invalid:1" })
	if <-c.nodes[0].result == nil {
		t.Fatal("the unlisted address was accepted")
	}
	c.nodes[0].config.Address = listedAddress
	c.startNode(c.nodes[0])
	c.waitForLeader()
}

// requireWaitToReport requires that a wait lists only node as pending, with cause in its status.
func (c *testCluster) requireWaitToReport(node *testNode, cause string) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	nodes, err := c.operator.WaitUntilRedundant(ctx, func(pending []api.StorageNode) {
		if len(pending) == 1 && pending[0].Address == node.config.Address && strings.Contains(pending[0].Blobs.String(), cause) {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		c.t.Fatalf("the wait ended with %+v and the error %v, expected it to report %q", nodes, err, cause)
	}
}

func TestFullNodeWithItsShareIsNotReady(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	full := c.nodes[0]
	full.stop()
	full.config.MinimumFreeBytes = math.MaxInt64 / 2
	c.startNode(full)
	c.requireWaitToReport(full, "blob storage is full")
}

func TestRunningCoordinatorWithoutItsLedgerIsNotReady(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	node := c.nodes[0]
	requireNoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, "ledger")))
	c.requireWaitToReport(node, "its ledger is lost")
	node.stop()
	c.startNode(node)
	_, err := c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {})
	requireNoError(t, err)
}
