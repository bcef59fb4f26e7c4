package coordinator_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/worker"
	"lakemoor.example/crashcut/internal/job"
)

const testTimeout = 4 * time.Minute

// testCluster runs coordinators in the test's process, on real sockets and disks.
type testCluster struct {
	t         testing.TB
	ctx       context.Context
	authority *credentials.Authority
	nodes     []*testNode
	operator  *client.Client
}

// testNode keeps its port while it is stopped, so that no other process can take it.
type testNode struct {
	config coordinator.Config
	// credentialName, unless empty, replaces "coordinator".
	credentialName string
	socket         *net.TCPListener
	stop           func()
	result         chan error
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newStoppedCluster returns a cluster with empty directories, and without a founding token.
func newStoppedCluster(t testing.TB, coordinatorCount int) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx}
	var addresses []string
	for range coordinatorCount {
		addresses = append(addresses, c.addNode().config.Address)
	}
	var err error
	c.authority, err = credentials.NewAuthority(addresses)
	requireNoError(t, err)
	c.operator = c.newClient(c.issueCredential(credentials.Operator, "operator"))
	return c
}

func newTestCluster(t testing.TB, coordinatorCount int, configure func(*coordinator.Config)) *testCluster {
	c := newStoppedCluster(t, coordinatorCount)
	c.nodes[0].config.FoundingToken = credentials.GetFoundingToken(t.TempDir())
	requireNoError(t, c.nodes[0].config.FoundingToken.Write(c.authority.GetClusterID()))
	for _, node := range c.nodes {
		if configure != nil {
			configure(&node.config)
		}
		c.startNode(node)
	}
	return c
}

func (c *testCluster) addNode() *testNode {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(c.t, err)
	node := &testNode{socket: socket, stop: func() {}, config: coordinator.Config{
		Address: socket.Addr().String(), DataDirectory: filepath.Join(c.t.TempDir(), "data"), MinimumFreeBytes: 1,
	}}
	if testing.Verbose() {
		node.config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", len(c.nodes))
	}
	c.nodes = append(c.nodes, node)
	c.t.Cleanup(func() {
		node.stop()
		requireNoError(c.t, socket.Close())
		// A handler whose connection is closed may still store the last copy of an upload, which would fail the removal of TempDir.
		for attempt := 0; attempt < 100 && os.RemoveAll(node.config.DataDirectory) != nil; attempt++ {
			time.Sleep(20 * time.Millisecond)
		}
	})
	return node
}

// startNode starts a coordinator. While it is stopped its port accepts connections and answers none,
// like a paused machine's.
func (c *testCluster) startNode(node *testNode) {
	file, err := node.socket.File()
	requireNoError(c.t, err)
	defer file.Close()
	listener, err := net.FileListener(file)
	requireNoError(c.t, err)
	node.config.Credential = c.issueCredential(credentials.Coordinator, cmp.Or(node.credentialName, "coordinator"))
	ctx, cancel := context.WithCancel(c.ctx)
	result, stopped := make(chan error, 1), make(chan struct{})
	go func(config coordinator.Config) {
		defer close(stopped)
		// The label tells the coordinators apart in a CPU profile.
		pprof.Do(ctx, pprof.Labels("coordinator", config.Address), func(ctx context.Context) { result <- coordinator.Run(ctx, listener, config) })
	}(node.config)
	node.result = result
	node.stop = sync.OnceFunc(func() {
		cancel()
		<-stopped
		if len(result) > 0 {
			requireNoError(c.t, <-result)
		}
	})
}

func (c *testCluster) wipeNode(node *testNode) {
	node.stop()
	requireNoError(c.t, os.RemoveAll(node.config.DataDirectory))
}

func (c *testCluster) issueCredential(role credentials.Role, name string) *credentials.Credential {
	credential, err := c.authority.Issue(role, name)
	requireNoError(c.t, err)
	return credential
}

func (c *testCluster) newClient(credential *credentials.Credential) *client.Client {
	created := client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator))
	c.t.Cleanup(created.Close)
	return created
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for !isSatisfied() {
		select {
		case <-c.ctx.Done():
			c.t.Fatalf("timeout while waiting until %s", description)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// waitForLeader returns the leader, once every coordinator has caught up.
func (c *testCluster) waitForLeader() (leader *testNode) {
	c.t.Helper()
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	c.waitUntil("all coordinators have caught up", func() bool {
		nodes, err := c.operator.ListNodes(c.ctx)
		requireNoError(c.t, err)
		for _, member := range nodes.Coordinators {
			if member.State != "leader" && member.State != "follower" {
				return false
			}
			// The leader's view may be of the member's previous process.
			if _, err := api.ListBatches.Call(c.ctx, httpClient, member.Address, api.Empty{}); err != nil {
				return false
			}
			if member.State == "leader" {
				leader = c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.config.Address == member.Address })]
			}
		}
		return leader != nil
	})
	return leader
}

func (c *testCluster) uploadBlob(content string) (hash digest.Hash) {
	blobs := blobstore.NewClient(c.issueCredential(credentials.Operator, "operator"))
	defer blobs.Close()
	c.waitUntil("the upload succeeds", func() bool {
		var err error
		hash, err = blobs.UploadBytes(c.ctx, []byte(content))
		return err == nil
	})
	return hash
}

// newSubmissions returns jobs with distinct specs, of firstLeafCount leaves and more.
func (c *testCluster) newSubmissions(jobCount, firstLeafCount int) (submissions []api.Submission) {
	trace := c.uploadBlob("trace")
	for index := range jobCount {
		leafCount := int64(firstLeafCount + index)
		submissions = append(submissions,
			api.Submission{Name: fmt.Sprint("job-", leafCount), Spec: newSyntheticSpec(trace, leafCount, 4, 100), Cost: leafCount})
	}
	return submissions
}

func (c *testCluster) submitJobs(developer *client.Client, batch string, submissions []api.Submission) (jobIDs []string) {
	c.t.Helper()
	results, err := developer.Submit(c.ctx, batch, submissions)
	requireNoError(c.t, err)
	for _, result := range results {
		if result.Error != nil {
			c.t.Fatal(result.Error)
		}
		jobIDs = append(jobIDs, result.JobID)
	}
	return jobIDs
}

// requireCompletion waits for the jobs, and checks each report that it sees.
func (c *testCluster) requireCompletion(jobIDs []string) {
	c.t.Helper()
	latest := map[string]api.Job{}
	requireNoError(c.t, c.operator.WaitForJobs(c.ctx, jobIDs, func(current api.Job) {
		if earlier, isKnown := latest[current.Report.JobID]; isKnown {
			if regression := findRegression(earlier.Report, current.Report); regression != "" {
				c.t.Errorf("job %s: %s", current.Report.Name, regression)
			}
		}
		latest[current.Report.JobID] = current
	}))
	for _, id := range jobIDs {
		requireExpectedReport(c.t, latest[id].Spec, latest[id].Report)
	}
}

// startRealWorker runs a worker with one slot until the test ends.
func (c *testCluster) startRealWorker(name string, executor job.Executor) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	config := worker.Config{
		Name: name, Credential: c.issueCredential(credentials.Worker, "worker"), Listener: listener, Address: listener.Addr().String(),
		DataDirectory: c.t.TempDir(), ScratchParent: c.t.TempDir(), SlotCount: 1, Logger: slog.New(slog.DiscardHandler), Executor: executor,
	}
	var group sync.WaitGroup
	group.Go(func() { _ = worker.Run(c.ctx, config) }) // Without the worker, the test times out.
	c.t.Cleanup(group.Wait)
}

// testWorker has one slot, and follows the protocol of package api.
type testWorker struct {
	client *client.Client
	mutex  sync.Mutex
	state  api.WorkerState
}

// startWorkers runs workers until the test ends. They call beforeUnit, if not nil, at the start of each unit.
func (c *testCluster) startWorkers(workerCount int, beforeUnit func(api.Grant)) {
	credential := c.issueCredential(credentials.Worker, "worker")
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(c.ctx)
	for index := range workerCount {
		name := fmt.Sprint("worker-", index)
		w := &testWorker{
			client: c.newClient(credential),
			state:  api.WorkerState{Name: name, Address: name + ".invalid:1", SlotCount: 1, IsInventory: true},
		}
		w.client.RetryTimeout = testTimeout
		group.Go(func() { w.runUnits(ctx, beforeUnit) })
		group.Go(func() {
			for ctx.Err() == nil {
				_, _ = w.client.SendHeartbeat(ctx, w.getState())
				w.mutex.Lock()
				w.state.IsInventory = false
				w.mutex.Unlock()
				select {
				case <-ctx.Done():
				case <-time.After(api.HeartbeatInterval):
				}
			}
		})
	}
	c.t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func (w *testWorker) getState() api.WorkerState {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.state
}

func (w *testWorker) setRunning(running ...api.UnitID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.state.Running = running
}

func (w *testWorker) runUnits(ctx context.Context, beforeUnit func(api.Grant)) {
	for ctx.Err() == nil {
		// A call fails only when ctx ends.
		response, _ := w.client.LeaseUnits(ctx, api.LeaseRequest{Worker: w.getState(), UnitCount: 1, Wait: 10 * time.Second})
		for _, grant := range response.Grants {
			w.setRunning(grant.ID)
			if beforeUnit != nil {
				beforeUnit(grant)
			}
			_, _ = w.client.CompleteUnit(ctx, api.CompleteRequest{
				WorkerName: w.getState().Name, ID: grant.ID, InputHash: grant.InputHash, Result: executeSyntheticUnit(grant.Spec, grant.Unit),
			})
			w.setRunning()
		}
	}
}
