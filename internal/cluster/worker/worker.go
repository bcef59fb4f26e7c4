// Package worker leases work units from the coordinators, executes them and commits their results.
// A worker has no durable state, so it may be killed at any time.
package worker

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/cluster/sharedtable"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// The defaults of Config.
const (
	DefaultCacheBytes   = 4 << 30
	DefaultTableBytes   = 128 << 20
	DefaultUnitTimeout  = 3 * time.Minute
	DefaultDrainTimeout = 10 * time.Second
)

// Config configures a worker. A zero size or timeout means its default.
type Config struct {
	// Name is unique in the cluster.
	Name       string
	Credential *credentials.Credential
	// Listener accepts other workers, which reach it at Address.
	Listener net.Listener
	Address  string
	// DataDirectory holds the blob cache. ScratchParent is the argument of execution.CreateScratchRoot.
	DataDirectory string
	ScratchParent string
	// SlotCount is the number of units that execute at once.
	SlotCount int
	Executor  job.Executor
	// Sandbox is nil if submitted code is trusted.
	Sandbox *sandbox.Limits
	// ExecutorArguments, unless empty, make this program call ServeExecutor. With a Sandbox, such processes then replace
	// Executor, and have the same memory limit.
	ExecutorArguments []string
	// ReapsOrphans makes Run wait for the sandboxes of executors that have ended. The process must start no other children.
	ReapsOrphans bool
	CacheBytes   int64
	TableBytes   int64
	// ReserveBytes is the memory that stays resident between units. It has no default.
	ReserveBytes int
	UnitTimeout  time.Duration
	// DrainTimeout is how long running units may continue after the context of Run has ended.
	DrainTimeout time.Duration
	// IdleTimeout, unless 0, is the time without a unit after which Run returns.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

type worker struct {
	config      Config
	incarnation uint64
	build       digest.Hash
	client      *client.Client
	cache       *blobstore.Cache
	table       *sharedtable.Node
	revocations node.Revocations
	scratchRoot *execution.ScratchRoot
	// Exactly one of processes and executors is nil.
	processes *process.Pool
	executors *executorPool
	reserve   *memoryReserve
	metrics   metrics
	// slotFreed wakes the lease loop. peersChanged wakes the peer list loop with the latest version.
	slotFreed    chan struct{}
	peersChanged chan uint64
	// fatalErrors receives the reasons to stop the process.
	fatalErrors chan error
	units       sync.WaitGroup
	slots       *semaphore.Weighted

	mutex sync.Mutex
	// running has each unit from its grant until its status is committed.
	running map[api.UnitID]context.CancelCauseFunc
	// freeSlotCount is negative while units are queued.
	freeSlotCount int
	// changedAt is when the worker started, or a unit was last granted or ended.
	changedAt time.Time
	// stopping ends when the worker stops leasing.
	stopping context.Context
}

// Run works until ctx ends and the running units have drained. It returns an error if the worker cannot
// start, its credential is rejected, or an executor ignores its timeout.
func Run(ctx context.Context, config Config) error {
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.TableBytes = cmp.Or(config.TableBytes, DefaultTableBytes)
	config.UnitTimeout = cmp.Or(config.UnitTimeout, DefaultUnitTimeout)
	config.DrainTimeout = cmp.Or(config.DrainTimeout, DefaultDrainTimeout)
	defer config.Listener.Close()
	build, err := job.GetBuildHash()
	if err != nil {
		return err
	}
	scratchRoot, err := execution.CreateScratchRoot(config.ScratchParent)
	if err != nil {
		return err
	}
	defer scratchRoot.Close()
	if config.Sandbox != nil {
		if err := sandbox.CheckSupport(ctx, *config.Sandbox, scratchRoot.Path); err != nil {
			if waitForDuration(ctx, signalDelay); ctx.Err() != nil {
				return nil
			}
			return err
		}
	}
	registry, incarnation := node.NewRegistry(), rand.Uint64()
	coordinators := client.NewForWorker(config.Credential.Coordinators, config.Credential.NewClientTLS(credentials.Coordinator))
	defer coordinators.Close()
	cacheDirectory := filepath.Join(config.DataDirectory, "blob-cache")
	cache, err := blobstore.NewCache(blobstore.CacheConfig{Directory: cacheDirectory,
		MaximumBytes: config.CacheBytes, Credential: config.Credential, PeerAddress: config.Address,
		GetCoordinators: coordinators.GetCoordinators, GetLeader: coordinators.GetLeader, Incarnation: incarnation, Registerer: registry})
	if err != nil {
		return err
	}
	defer cache.Close()
	var processes *process.Pool
	var executors *executorPool
	if config.Sandbox != nil && len(config.ExecutorArguments) > 0 {
		executors = &executorPool{arguments: config.ExecutorArguments,
			config: executorConfig{ScratchRoot: scratchRoot.Path, BlobDirectory: cacheDirectory, Sandbox: *config.Sandbox, Timeout: config.UnitTimeout}}
		if config.ReapsOrphans {
			stopReaper, err := executors.startReaper()
			if err != nil {
				return err
			}
			defer stopReaper()
		}
		defer executors.closePool()
		err = executors.prepareExecutors(config.SlotCount)
	} else {
		processes = process.NewPool(scratchRoot.Path, config.Sandbox, config.SlotCount)
		defer processes.Close()
		err = processes.PrepareSandboxes(cacheDirectory)
	}
	if err != nil {
		return err
	}
	tableClient := config.Credential.NewHTTPClient(credentials.Worker)
	defer tableClient.CloseIdleConnections()
	w := &worker{
		config: config, incarnation: incarnation, build: build, cache: cache, scratchRoot: scratchRoot, processes: processes,
		executors: executors,
		metrics:   newMetrics(registry, config.SlotCount),
		client:    coordinators,
		table:     sharedtable.NewNode(config.Address, config.TableBytes, tableClient, registry),
		slotFreed: make(chan struct{}, 1), peersChanged: make(chan uint64, 1), fatalErrors: make(chan error, 1),
		running: map[api.UnitID]context.CancelCauseFunc{}, freeSlotCount: config.SlotCount, changedAt: time.Now(),
		slots: semaphore.NewWeighted(int64(config.SlotCount)),
	}
	if w.reserve, err = newMemoryReserve(config.ReserveBytes); err != nil {
		return err
	}
	config.Logger.Info("worker started", "name", config.Name, "address", config.Address, "slot_count", config.SlotCount)
	return w.serveUnits(ctx, w.newHandler(registry))
}

func (w *worker) newHandler(registry *prometheus.Registry) http.Handler {
	mux := node.NewMux(registry)
	mux.Handle(blobstore.PathPrefix, credentials.RequireRole(w.cache.NewHandler(), credentials.Worker))
	mux.Handle(sharedtable.PathPrefix, credentials.RequireRole(w.table.NewHandler(), credentials.Worker))
	return w.revocations.RejectRevoked(mux)
}

// serveUnits leases units until ctx ends. Heartbeats and the peer server continue while the units drain.
func (w *worker) serveUnits(ctx context.Context, handler http.Handler) error {
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	defer endLifetime()
	var background errgroup.Group
	background.Go(func() error {
		err := node.Serve(lifetime, w.config.Credential, w.config.Listener, handler, w.config.Logger)
		w.stopWithError(err)
		return err
	})
	leasing, stopLeasing := context.WithCancel(ctx)
	w.stopping = leasing
	background.Go(func() error { w.sendHeartbeats(lifetime); return nil })
	background.Go(func() error { w.cache.KeepConnected(lifetime); return nil })
	background.Go(func() error { w.reserve.followDemand(lifetime); return nil })
	background.Go(func() error { w.followPeers(lifetime); return nil })
	background.Go(func() error {
		w.client.MonitorLedger(lifetime, w.config.DataDirectory, w.config.Credential.GetClusterID(), w.config.Logger)
		return nil
	})

	var leaseLoop sync.WaitGroup
	leaseLoop.Go(func() { w.leaseUnits(leasing, lifetime) })
	fatalError := w.waitForStop(ctx)
	stopLeasing()
	leaseLoop.Wait()
	w.drainUnits()
	endLifetime()
	if fatalError == nil {
		w.announceStop(context.WithoutCancel(ctx))
	}
	return cmp.Or(fatalError, background.Wait())
}

// waitForStop returns a fatal error, or nil when ctx ends or the worker has been idle for Config.IdleTimeout.
func (w *worker) waitForStop(ctx context.Context) error {
	for ticks := time.Tick(min(w.config.IdleTimeout, api.HeartbeatInterval)); ; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-w.fatalErrors:
			return err
		case <-ticks:
		}
		if unitCount, age := w.getActivity(); unitCount == 0 && age >= w.config.IdleTimeout {
			w.config.Logger.Info("the worker is idle, and exits", "idle_timeout", w.config.IdleTimeout.String())
			return nil
		}
	}
}

// getActivity returns the number of units that the worker has, and the time since that has changed.
func (w *worker) getActivity() (unitCount int, age time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.running), time.Since(w.changedAt)
}

func (w *worker) stopWithError(err error) {
	select {
	case w.fatalErrors <- err:
	default:
	}
}

// drainUnits waits for the running units, and then briefly for the end of those it had to interrupt.
func (w *worker) drainUnits() {
	const reportTimeout = 2 * time.Second
	drained := make(chan struct{})
	go func() {
		w.units.Wait()
		close(drained)
	}()
	for _, timeout := range []time.Duration{w.config.DrainTimeout, reportTimeout} {
		select {
		case <-drained:
			return
		case <-time.After(timeout):
		}
		w.mutex.Lock()
		for _, cancel := range w.running {
			cancel(errObsolete)
		}
		w.mutex.Unlock()
	}
}

// handleCallError stops the worker if its credential is rejected, and otherwise delays the next attempt.
func (w *worker) handleCallError(ctx context.Context, operation string, err error) {
	const retryDelay = 200 * time.Millisecond
	if ctx.Err() != nil {
		return
	}
	if api.HasCode(err, api.Forbidden) {
		w.stopWithError(fmt.Errorf("%s: %w", operation, err))
	}
	w.config.Logger.Warn("coordinator call failed", "operation", operation, "error", err)
	waitForDuration(ctx, retryDelay)
}

func waitForDuration(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
