package worker

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// fixture is one worker and a mock coordinator with real blob storage.
type fixture struct {
	t             *testing.T
	authority     *credentials.Authority
	workerAddress string
	config        Config
	grants        chan api.Grant
	responses     chan api.LeaseResponse
	completions   chan api.CompleteRequest
	failures      chan api.FailRequest
	// completeError and heartbeatError, if set, are the answers to those calls.
	completeError, heartbeatError atomic.Pointer[api.Error]
	stopWorker                    context.CancelFunc
	// workerExits receives the result of Run and is then closed.
	workerExits chan error

	mutex     sync.Mutex
	heartbeat api.WorkerState
	obsolete  []api.UnitID
	peers     api.PeerList
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		t.Fatalf("timeout waiting for a %T", *new(T))
		panic("unreachable")
	}
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		f.mutex.Lock()
		isDone := isSatisfied()
		f.mutex.Unlock()
		if isDone {
			return
		}
	}
	f.t.Fatal("timeout waiting until " + description)
}

func handleMethod[Request, Response any](
	mux *http.ServeMux,
	method api.Method[Request, Response],
	serve func(context.Context, Request) (Response, error),
) {
	mux.Handle(method.GetPath(), method.NewHandler(serve))
}

func (f *fixture) newCoordinatorMux() *http.ServeMux {
	mux := http.NewServeMux()
	handleMethod(mux, api.Lease, func(ctx context.Context, _ api.LeaseRequest) (api.LeaseResponse, error) {
		select {
		case grant := <-f.grants:
			return api.LeaseResponse{Grants: []api.Grant{grant}}, nil
		case response := <-f.responses:
			return response, nil
		case <-ctx.Done():
			return api.LeaseResponse{}, nil
		}
	})
	handleMethod(mux, api.Heartbeat, func(_ context.Context, state api.WorkerState) (api.HeartbeatResponse, error) {
		if err := f.heartbeatError.Load(); err != nil {
			return api.HeartbeatResponse{}, err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.heartbeat = state
		return api.HeartbeatResponse{Obsolete: f.obsolete, PeerVersion: f.peers.Version, NeedsInventory: true}, nil
	})
	handleMethod(mux, api.ListPeers, func(context.Context, api.Empty) (api.PeerList, error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.peers, nil
	})
	handleMethod(mux, api.Complete, func(_ context.Context, request api.CompleteRequest) (api.CompleteResponse, error) {
		if err := f.completeError.Load(); err != nil {
			return api.CompleteResponse{}, err
		}
		f.completions <- request
		return api.CompleteResponse{IsApplied: true}, nil
	})
	handleMethod(mux, api.Fail, func(_ context.Context, request api.FailRequest) (api.Empty, error) {
		f.failures <- request
		return api.Empty{}, nil
	})
	return mux
}

// executeScript runs a unit's payload as a shell script, and returns a blob of its output.
func executeScript(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
	if string(unit.Payload) == "panic" {
		panic("executor bug")
	}
	if string(unit.Payload) == "allocate" {
		for parts := [][]byte{}; len(parts) < 2048; time.Sleep(time.Millisecond) {
			parts = append(parts, slices.Repeat([]byte{1}, 1<<20))
		}
	}
	if string(unit.Payload) == "nondeterminism" {
		return job.NewErrorResult(report.Summary{}, branch.ErrNondeterministic), nil
	}
	if string(unit.Payload) == "error" {
		return job.Result{Error: "invalid input"}, nil
	}
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return job.Result{}, err
	}
	output, err := environment.NewCommand(ctx, "/bin/sh", "-c", string(unit.Payload), tracePath).Output()
	if err != nil {
		return job.Result{}, err
	}
	hash, err := environment.PutBlob(ctx, output)
	return job.Result{Children: []job.Unit{{Blobs: []digest.Hash{hash}}}}, err
}

var (
	traceContent = []byte("trace content")
	traceHash    = digest.HashBytes(traceContent)
)

const spinningScript = "while :; do sleep 1; done"

func startFixture(t *testing.T, config Config) *fixture {
	t.Parallel()
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))(t)
	addresses := []string{listener.Addr().String()}
	f := &fixture{t: t, authority: testutil.RequireValue(credentials.NewAuthority(addresses))(t), grants: make(chan api.Grant, 8),
		responses:   make(chan api.LeaseResponse),
		completions: make(chan api.CompleteRequest, 8), failures: make(chan api.FailRequest, 8), workerExits: make(chan error, 1)}
	coordinator := f.issueCredential(credentials.Coordinator)
	mux := f.newCoordinatorMux()
	mux.Handle(
		blobstore.PathPrefix,
		testutil.RequireValue(blobstore.NewService(blobstore.ServiceConfig{Directory: t.TempDir(), Address: addresses[0],
			Credential: coordinator, GetCoordinators: func() []string { return addresses }}))(t),
	)
	config.Logger = slog.New(slog.DiscardHandler)
	go func() { _ = node.Serve(t.Context(), coordinator, listener, mux, config.Logger) }()
	testutil.RequireValue(blobstore.NewClient(coordinator).UploadBytes(t.Context(), traceContent))(t)

	config.Name, config.Credential, config.SlotCount, config.Executor = "worker", f.issueCredential(credentials.Worker), 1, executeScript
	config.Listener, config.DataDirectory, config.ScratchParent = testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))(
		t,
	), t.TempDir(), t.TempDir()
	config.Address = config.Listener.Addr().String()
	config.Sandbox = cmp.Or(config.Sandbox, &sandbox.Limits{MemoryBytes: 1 << 30, ScratchBytes: 1 << 30})
	config.ExecutorArguments = []string{executorArgument}
	ctx, cancel := context.WithCancel(t.Context())
	f.config, f.workerAddress, f.stopWorker = config, config.Address, cancel
	go func() {
		f.workerExits <- Run(ctx, config)
		close(f.workerExits)
	}()
	t.Cleanup(func() {
		if err := <-f.workerExits; err != nil {
			t.Error(err)
		}
	})
	return f
}

func (f *fixture) issueCredential(role credentials.Role) *credentials.Credential {
	return testutil.RequireValue(f.authority.Issue(role, "test"))(f.t)
}

func (f *fixture) grantUnit(name, script string) api.UnitID {
	id := api.UnitID{JobID: name}
	f.grants <- api.Grant{ID: id, Spec: job.Spec{Trace: traceHash}, Unit: job.Unit{Payload: []byte(script)}}
	return id
}

func (f *fixture) waitUntilAnnounced(id api.UnitID) {
	f.waitUntil("a heartbeat lists "+id.String(), func() bool { return slices.Contains(f.heartbeat.Running, id) })
}

func (f *fixture) requireCompletion(expected api.UnitID) api.CompleteRequest {
	f.t.Helper()
	completion := receiveValue(f.t, f.completions)
	if completion.ID != expected {
		f.t.Fatalf("unit %s was completed, expected %s", completion.ID, expected)
	}
	return completion
}

func (f *fixture) requireFailure(expected api.UnitID, expectedMessage string, isWorkerFault bool) {
	f.t.Helper()
	if failure := receiveValue(f.t, f.failures); failure.ID != expected || !strings.Contains(failure.Message, expectedMessage) ||
		failure.IsWorkerFault != isWorkerFault {
		f.t.Fatalf("failure is %+v, expected %s with %q and IsWorkerFault %t", failure, expected, expectedMessage, isWorkerFault)
	}
}

func TestResultNamesADurableBlob(t *testing.T) {
	f := startFixture(t, Config{})
	hash := f.requireCompletion(f.grantUnit("job", "tr a-z A-Z < $0; head -c 20000 /dev/urandom")).Result.Children[0].Blobs[0]
	if output := testutil.RequireValue(blobstore.NewClient(f.issueCredential(credentials.Developer)).DownloadBytes(t.Context(), hash))(
		t,
	); string(output[:len(output)-20000]) != "TRACE CONTENT" {
		t.Errorf("output is %.20q", output)
	}
	f.waitUntil("the inventory lists both blobs", func() bool { return f.heartbeat.IsInventory && len(f.heartbeat.AddedBlobs) == 2 })
}

func TestFailingUnitsAffectNoOtherUnit(t *testing.T) {
	f := startFixture(t, Config{UnitTimeout: 3 * time.Second})
	f.requireFailure(f.grantUnit("panic", "panic"), "executor bug", false)
	f.requireFailure(f.grantUnit("crash", "kill -SEGV $$"), "exit status 139", false)
	f.requireFailure(f.grantUnit("spin", spinningScript), "did not finish in 3s", false)
	f.grants <- api.Grant{ID: api.UnitID{JobID: "lost"}, Spec: job.Spec{Trace: digest.Hash{1}}}
	f.requireFailure(api.UnitID{JobID: "lost"}, "blob not found", false)
	f.requireCompletion(f.grantUnit("healthy", "true"))
}

func TestResultIsRetriedWithoutOccupyingTheSlot(t *testing.T) {
	f := startFixture(t, Config{})
	f.completeError.Store(api.NewError(api.Unavailable, "no leader"))
	first, second := f.grantUnit("first", "true"), f.grantUnit("second", "true")
	f.waitUntil("a heartbeat lists both units", func() bool { return len(f.heartbeat.Running) == 2 })
	f.completeError.Store(nil)
	if completed := []api.UnitID{
		receiveValue(t, f.completions).ID,
		receiveValue(t, f.completions).ID,
	}; !slices.Contains(completed, first) ||
		!slices.Contains(completed, second) {
		t.Errorf("completed units are %v", completed)
	}
	f.waitUntil("a heartbeat lists no unit", func() bool { return len(f.heartbeat.Running) == 0 })
}

func TestRejectedResultIsReportedAsAFailure(t *testing.T) {
	f := startFixture(t, Config{})
	f.completeError.Store(api.NewError(api.Invalid, "too large"))
	f.requireFailure(f.grantUnit("job", "true"), "too large", false)
}

func TestObsoleteUnitIsStoppedWithoutAReport(t *testing.T) {
	f := startFixture(t, Config{})
	obsolete := f.grantUnit("obsolete", spinningScript)
	f.mutex.Lock()
	f.obsolete = []api.UnitID{obsolete}
	f.mutex.Unlock()
	f.requireCompletion(f.grantUnit("next", "true"))
	if len(f.failures) > 0 {
		t.Errorf("unexpected failure %+v", <-f.failures)
	}
}

func TestShutdownFinishesTheRunningUnit(t *testing.T) {
	f := startFixture(t, Config{DrainTimeout: time.Minute})
	id := f.grantUnit("job", "sleep 3")
	f.waitUntilAnnounced(id)
	f.stopWorker()
	f.requireCompletion(id)
	if err := receiveValue(t, f.workerExits); err != nil {
		t.Error(err)
	}
}

func TestShutdownReturnsAUnitThatDoesNotFinish(t *testing.T) {
	f := startFixture(t, Config{DrainTimeout: time.Millisecond})
	id := f.grantUnit("job", spinningScript)
	f.waitUntilAnnounced(id)
	f.stopWorker()
	if f.waitUntil("the worker announces its stop", func() bool { return f.heartbeat.HasStopped }); len(f.failures) > 0 {
		t.Errorf("unexpected failure %+v", <-f.failures)
	}
}

func TestIdleWorkerExitsOnlyAfterItsUnit(t *testing.T) {
	f := startFixture(t, Config{IdleTimeout: 3 * time.Second, DrainTimeout: time.Millisecond})
	f.requireCompletion(f.grantUnit("job", "sleep 4"))
	if err := receiveValue(t, f.workerExits); err != nil {
		t.Error(err)
	}
}

func TestRejectedCredentialStopsTheWorker(t *testing.T) {
	f := startFixture(t, Config{})
	f.heartbeatError.Store(api.NewError(api.Forbidden, "revoked"))
	if err := receiveValue(t, f.workerExits); !api.HasCode(err, api.Forbidden) {
		t.Errorf("error is %v, expected Forbidden", err)
	}
}

func TestPeerServerAdmitsOnlyUnrevokedWorkers(t *testing.T) {
	f := startFixture(t, Config{})
	getStatus := func(credential *credentials.Credential, path string) int {
		response, err := credential.NewHTTPClient(credentials.Worker).Get("https://" + f.workerAddress + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	developer, peer, blobPath := f.issueCredential(credentials.Developer), f.issueCredential(
		credentials.Worker,
	), blobstore.PathPrefix+traceHash.String()
	actual := []int{
		getStatus(developer, "/metrics"),
		getStatus(developer, blobPath),
		getStatus(developer, "/v1/table/store"),
		getStatus(peer, blobPath),
	}
	if expected := []int{http.StatusOK, http.StatusForbidden, http.StatusForbidden, http.StatusNotFound}; !slices.Equal(actual, expected) {
		t.Errorf("statuses are %v, expected %v", actual, expected)
	}
	f.mutex.Lock()
	f.peers = api.PeerList{Version: 1, Revoked: []string{peer.GetIdentity().Serial}}
	f.mutex.Unlock()
	f.waitUntil("the revoked worker is rejected", func() bool { return getStatus(peer, blobPath) == http.StatusForbidden })
}

func TestSmallOutputTravelsWithTheResultAndTheGrant(t *testing.T) {
	f := startFixture(t, Config{})
	parent := f.requireCompletion(f.grantUnit("parent", "tr a-z A-Z < $0"))
	child := api.Grant{ID: api.UnitID{JobID: "child"}, Unit: parent.Result.Children[0], InlineBlobs: parent.InlineBlobs}
	child.Spec.Trace, child.Unit.Payload, child.Unit.OnlyCounts = child.Unit.Blobs[0], []byte("cat $0 $0"), true
	f.grants <- child
	hash := digest.HashBytes([]byte("TRACE CONTENTTRACE CONTENT"))
	testutil.RequireValue(blobstore.DecodeInlineBlob(hash, f.requireCompletion(child.ID).InlineBlobs[hash]))(t)
}

func TestQueuedUnitIsReturnedBehindALongOne(t *testing.T) {
	f := startFixture(t, Config{DrainTimeout: time.Millisecond})
	long := api.Grant{ID: api.UnitID{JobID: "long"}, Spec: job.Spec{Trace: traceHash}, Unit: job.Unit{Payload: []byte(spinningScript)}}
	queued := api.Grant{ID: api.UnitID{JobID: "queued"}, Spec: long.Spec, Unit: job.Unit{Payload: []byte("true")}}
	f.responses <- api.LeaseResponse{Grants: []api.Grant{long, queued}}
	f.waitUntil("a heartbeat lists only the long unit", func() bool { return slices.Equal(f.heartbeat.Running, []api.UnitID{long.ID}) })
	if len(f.completions)+len(f.failures) > 0 {
		t.Error("the queued unit has run without a slot, or has failed")
	}
}

func TestAnnouncedBlobIsFetched(t *testing.T) {
	f := startFixture(t, Config{})
	f.responses <- api.LeaseResponse{Prefetches: []digest.Hash{traceHash}}
	f.waitUntil("the inventory lists the blob", func() bool { return slices.Contains(f.heartbeat.AddedBlobs, traceHash) })
}

func TestErrorIsCommittedOnlyByASecondAttempt(t *testing.T) {
	f := startFixture(t, Config{})
	id := f.grantUnit("job", "error")
	select {
	case completion := <-f.completions:
		t.Fatalf("the first attempt has committed %q", completion.Result.Error)
	case failure := <-f.failures:
		if !failure.HasResultError || failure.IsWorkerFault {
			t.Fatalf("failure is %+v, expected only HasResultError", failure)
		}
	}
	id.Path = "/0"
	f.grants <- api.Grant{ID: id, Unit: job.Unit{Payload: []byte("error")}, MayCommitError: true}
	if message := f.requireCompletion(id).Result.Error; message != "invalid input" {
		t.Errorf("the second attempt has committed the error %q", message)
	}
}

func TestRemovedDirectoriesAreCreatedAgain(t *testing.T) {
	f := startFixture(t, Config{})
	f.requireCompletion(f.grantUnit("first", "true"))
	for _, directory := range []string{f.config.DataDirectory, f.config.ScratchParent} {
		for _, path := range testutil.RequireValue(filepath.Glob(directory + "/*"))(t) {
			if err := os.RemoveAll(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	f.waitUntil("the scratch root exists", func() bool { return len(testutil.RequireValue(os.ReadDir(f.config.ScratchParent))(t)) > 0 })
	f.requireCompletion(f.grantUnit("second", "cat $0"))
}

func TestNondeterminismIsCommittedByTheFirstAttempt(t *testing.T) {
	f := startFixture(t, Config{})
	if message := f.requireCompletion(f.grantUnit("job", "nondeterminism")).Result.Error; message != branch.ErrNondeterministic.Error() {
		t.Errorf("the first attempt has committed the error %q", message)
	}
}
