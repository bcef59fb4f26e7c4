// Package coordinator is the server that joins the replicated ledger, the scheduler and the blob store
// behind the methods of package api.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
	"lakemoor.example/crashcut/internal/job"
)

// The defaults of Config.
const (
	DefaultRetention         = 14 * 24 * time.Hour
	DefaultSnapshotThreshold = 32 << 20
)

const downloadDirectoryName = "downloads"

// DefaultLimits admits about three times the design load of ten nights.
var DefaultLimits = ledger.Limits{ActiveJobCount: 10_000, DeveloperJobCount: 5_000, PendingUnitCount: 1_000_000, RetainedJobCount: 500_000}

// Config configures one coordinator. A zero limit or duration means its default.
type Config struct {
	// Address is the HOST:PORT at which the other nodes reach this one.
	Address string
	// Peers has the addresses of all coordinators. It is used only while DataDirectory is empty.
	Peers []string
	// ReplacedAddress, if not empty, is the member whose slot this coordinator takes over.
	ReplacedAddress string
	DataDirectory   string
	Credential      *credentials.Credential
	// FoundingToken is needed by one coordinator, at the first start of a cluster.
	FoundingToken credentials.FoundingToken

	// Release is the latest one to which the coordinator lets its cluster upgrade. The default is ledger.LatestRelease.
	Release          ledger.Release
	Limits           ledger.Limits
	Policy           scheduler.Policy
	MinimumFreeBytes int64
	// LedgerBytes bounds the encoded jobs and batches.
	LedgerBytes int64
	// Retention is how long a final job is kept, and BlobGracePeriod how long a blob that no job names.
	Retention       time.Duration
	BlobGracePeriod time.Duration
	// SnapshotThreshold is replication.Config.SnapshotThreshold.
	SnapshotThreshold int

	// NewPageHandler, if not nil, returns the handler of the paths outside /v1/ and /metrics.
	NewPageHandler func(*Server) http.Handler
	Logger         *slog.Logger
}

// Server is a running coordinator.
type Server struct {
	config     Config
	httpClient *http.Client
	machine    *machine
	blobs      *blobstore.Service
	metrics    *metrics
	// build is the hash of this program.
	build digest.Hash
	// replica is nil until the coordinator knows its slot.
	replica atomic.Pointer[replication.Replica]
	// announcedMembers, unless nil, are those that a peer has last named while replica was nil.
	announcedMembers atomic.Pointer[[]replication.Member]
	// startObstacle, unless nil, is why the latest attempt to find a slot has failed.
	startObstacle atomic.Pointer[error]
	// earlierLedger is the content of a directory without a cluster ID, until replica is set.
	earlierLedger atomic.Pointer[backup.LedgerCopy]
	// hasSynchronized means that the ledger has been up to date at least once since the start.
	hasSynchronized atomic.Bool
	// arePeersUpgraded means that all peers have run Config.Release at once, and none has answered with an earlier one since.
	arePeersUpgraded atomic.Bool
	// hasSeenEarlierPeer means that a peer has answered with a release before Config.Release since the start.
	hasSeenEarlierPeer atomic.Bool
	// rollback, unless nil, describes the proof that the ledger has lost committed revisions.
	rollback atomic.Pointer[string]

	// bodyBudgets maps the credentials.Identity of a caller to the *semaphore.Weighted of its large requests.
	bodyBudgets sync.Map

	// agingStart is the beginning of the time that the next call of expireJobs counts.
	agingStart ledgerObservation

	// deposedTerm is 0, or a term in which checkDeposition has found that this coordinator no longer leads.
	deposedTerm atomic.Uint64
	leadership  leadershipMonitor
	latency     latencyMonitor

	// leaderQueries has those of workerContacts that have asked who leads.
	workerContacts, leaderQueries contactSet
	// isolationCount is the number of consecutive calls of checkLeaderHealth that found a better follower.
	isolationCount int
	// minorityCount is the same for those that found that most workers do not reach this leader.
	minorityCount int
	// clockTransferStart is the start of the latest clockTransferWindow.
	clockTransferStart time.Time
	// checkedIndex is the applied index at the start of the previous call of checkLeaderHealth.
	checkedIndex atomic.Uint64
}

// Run serves on listener, which it closes, until ctx ends or the coordinator fails.
func Run(ctx context.Context, listener net.Listener, config Config) error {
	defer listener.Close()
	if role := config.Credential.GetIdentity().Role; role != credentials.Coordinator {
		return fmt.Errorf("the credential has the role %q, expected %q", role, credentials.Coordinator)
	}
	config.setDefaults()
	clusterID := config.Credential.GetClusterID()
	disk, state, err := config.openLedger()
	if err != nil {
		return err
	}
	defer disk.Close()
	s, err := newServer(config, disk)
	if err != nil {
		return err
	}
	defer s.httpClient.CloseIdleConnections()
	defer s.blobs.GetClient().Close()
	// A coordinator with a disk never answers a peer that it is empty.
	if state.ClusterID != "" {
		err = s.createReplica(disk, state)
	} else if len(state.Members) > 0 {
		var earlier backup.LedgerCopy
		earlier, err = backup.NewLedgerCopy(config.Address, state)
		s.earlierLedger.Store(&earlier)
	}
	if err != nil {
		return err
	}

	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return node.Serve(groupContext, config.Credential, listener, s.newHandler(), config.Logger)
	})
	group.Go(func() error {
		if err := s.joinGroup(groupContext, disk); err != nil {
			return err
		}
		group.Go(func() error { s.blobs.Run(groupContext); return nil })
		group.Go(func() error { s.runMaintenance(groupContext); return nil })
		return s.replica.Load().Run(groupContext)
	})
	config.Logger.Info("coordinator started", "address", config.Address, "data_directory", config.DataDirectory,
		"cluster_id", clusterID)
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// openLedger returns the disk, and the part of its content that this coordinator may use.
func (c *Config) openLedger() (*replication.Disk, replication.State, error) {
	directory := filepath.Join(c.DataDirectory, backup.LedgerDirectoryName)
	disk, state, err := replication.OpenDisk(directory, c.Credential.GetClusterID())
	switch {
	case backup.IsBackup(state):
		err = fmt.Errorf("%s is a backup; pass it to 'crashcut cluster restore'", c.DataDirectory)
	case len(state.Members) == 0 || state.Members[state.Slot].Address == c.Address:
		return disk, state, err
	case state.Members[state.Slot].Address == c.ReplacedAddress:
		// A new member has promised nothing. The blobs beside the ledger stay, because they may be the only copies.
		disk.DiscardAtNextSave()
		return disk, replication.State{}, nil
	default:
		err = fmt.Errorf("%s belongs to the coordinator at %s, not to %s; start it at that address, pass that to --replace, "+
			"or move all coordinators with 'crashcut cluster restore'",
			c.DataDirectory, state.Members[state.Slot].Address, c.Address)
	}
	return nil, state, errors.Join(err, disk.Close())
}

// joinGroup creates the replica, unless the disk has done so.
func (s *Server) joinGroup(ctx context.Context, disk *replication.Disk) error {
	if s.replica.Load() != nil {
		return nil
	}
	findState := s.discoverGroup
	if s.earlierLedger.Load() != nil {
		findState = s.upgradeLedger
	}
	state, err := findState(ctx, disk)
	if err != nil {
		return err
	}
	return s.createReplica(disk, state)
}

func (c *Config) setDefaults() {
	c.Limits.ActiveJobCount = cmp.Or(c.Limits.ActiveJobCount, DefaultLimits.ActiveJobCount)
	c.Limits.DeveloperJobCount = cmp.Or(c.Limits.DeveloperJobCount, DefaultLimits.DeveloperJobCount)
	c.Limits.PendingUnitCount = cmp.Or(c.Limits.PendingUnitCount, DefaultLimits.PendingUnitCount)
	c.Limits.RetainedJobCount = cmp.Or(c.Limits.RetainedJobCount, DefaultLimits.RetainedJobCount)
	c.LedgerBytes = cmp.Or(c.LedgerBytes, DefaultLedgerBytes)
	c.Release = cmp.Or(c.Release, ledger.LatestRelease)
	c.Retention = cmp.Or(c.Retention, DefaultRetention)
	c.SnapshotThreshold = cmp.Or(c.SnapshotThreshold, DefaultSnapshotThreshold)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if len(c.Peers) == 0 {
		c.Peers = c.Credential.Coordinators
	}
}

func newServer(config Config, disk *replication.Disk) (s *Server, err error) {
	if err := durable.MakeEmptyDirectory(filepath.Join(config.DataDirectory, downloadDirectoryName)); err != nil {
		return nil, err
	}
	s = &Server{config: config}
	if err := s.loadRollback(); err != nil {
		return nil, err
	}
	if s.build, err = job.GetBuildHash(); err != nil {
		return nil, err
	}
	s.metrics = newMetrics(s)
	s.machine = newMachine(config.Logger, s.metrics)
	s.machine.state.Policy = config.Policy
	s.httpClient = &http.Client{Transport: &peerTransport{credential: config.Credential, revokedKeys: &s.machine.revokedKeys}}
	s.blobs, err = blobstore.NewService(blobstore.ServiceConfig{
		Directory:        filepath.Join(config.DataDirectory, backup.BlobDirectoryName),
		Address:          config.Address,
		Credential:       config.Credential,
		GetCoordinators:  func() []string { return s.getStatus().GetAddresses() },
		GetLiveBlobs:     s.getLiveBlobs,
		FindInlineBlob:   s.findInlineBlob,
		ObserveBuild:     s.prefetchBuild,
		GetRevokedKeys:   func() map[string]bool { return *s.machine.revokedKeys.Load() },
		CheckLedger:      disk.CheckFiles,
		LedgerDirectory:  filepath.Join(config.DataDirectory, backup.LedgerDirectoryName),
		MinimumFreeBytes: config.MinimumFreeBytes,
		GracePeriod:      config.BlobGracePeriod,
		Logger:           config.Logger,
		Registerer:       s.metrics.registry,
	})
	return s, err
}

func (s *Server) createReplica(disk *replication.Disk, state replication.State) error {
	if err := s.config.FoundingToken.Consume(s.config.Credential.GetClusterID()); err != nil {
		return err
	}
	if err := checkMemberID(s.config.Credential.GetIdentity(), state.Members, state.Slot); err != nil {
		return err
	}
	if err := s.blobs.ClaimDirectory(); err != nil {
		return err
	}
	replica, err := replication.NewReplica(replication.Config{
		State: state, Storage: disk, StateMachine: s.machine, Nonce: rand.Uint64(),
		SnapshotThreshold: s.config.SnapshotThreshold, Logger: s.config.Logger,
	}, s.sendEnvelopes)
	if err == nil {
		s.replica.Store(replica)
		s.earlierLedger.Store(nil)
	}
	return err
}

// GetBlobPath downloads a blob to a file that is removed when ctx ends.
func (s *Server) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	directory, err := os.MkdirTemp(filepath.Join(s.config.DataDirectory, downloadDirectoryName), "")
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, hash.String())
	err = s.blobs.GetClient().DownloadFile(ctx, hash, path)
	context.AfterFunc(ctx, func() { _ = os.RemoveAll(directory) }) // The next start removes whatever is left.
	return path, err
}

// getStatus returns the zero Status until the coordinator knows its slot.
func (s *Server) getStatus() replication.Status {
	if replica := s.replica.Load(); replica != nil {
		status := replica.GetStatus()
		if status.Term == s.deposedTerm.Load() {
			status.Leader = ""
		}
		return status
	}
	return replication.Status{}
}

// synchronizeLedger returns when the local ledger has all that was committed before the call.
func (s *Server) synchronizeLedger(ctx context.Context) error {
	replica := s.replica.Load()
	if replica == nil {
		return s.getStartObstacle()
	}
	if replica.GetStatus().HasLostMajority {
		return errLostMajority
	}
	if err := replica.Synchronize(ctx); err != nil {
		return err
	}
	s.hasSynchronized.Store(true)
	return nil
}

// proposeCommand commits command, and returns its effect. The caller must not read the effect's
// *ledger.Job values, which the ledger goes on changing.
func (s *Server) proposeCommand(ctx context.Context, command ledger.Command) (ledger.Effect, error) {
	replica := s.replica.Load()
	if replica == nil {
		return ledger.Effect{}, s.getStartObstacle()
	}
	startedAt := time.Now()
	if !s.machine.release.Load().Includes(ledger.OldestRelease) && !s.arePeersUpgraded.Load() && s.machine.isLeading.Load() {
		s.observePeerReleases(ctx)
	}
	command.Release = cmp.Or(command.Release, s.getRelease())
	if id := s.machine.leadershipID.Load(); id != nil && command.HasLeadershipIDs() {
		command.LeadershipID = *id
	}
	data, err := command.Encode(startedAt)
	if err != nil {
		return ledger.Effect{}, api.NewError(api.Invalid, "encode ledger command: %v", err)
	}
	result, err := replica.Propose(ctx, data)
	if errors.Is(err, replication.ErrNotLeader) {
		return ledger.Effect{}, s.newRedirection()
	} else if err != nil {
		return ledger.Effect{}, err
	}
	s.metrics.commitSeconds.Observe(time.Since(startedAt).Seconds())
	effect := result.(ledger.Effect)
	if effect.Error != nil {
		return effect, effect.Error
	}
	return effect, nil
}

func (s *Server) newRedirection() error {
	return &api.Error{Code: api.NotLeader, Message: "coordinator " + s.config.Address + " is not the leader", Leader: s.getStatus().Leader}
}

func (s *Server) getLiveBlobs(ctx context.Context) (blobstore.LiveBlobs, error) {
	// After a rollback, the blobs of the lost jobs must not be collected.
	if err := cmp.Or(s.synchronizeLedger(ctx), s.getRollbackError()); err != nil {
		return blobstore.LiveBlobs{}, err
	}
	view := s.machine.openView()
	return blobstore.LiveBlobs{Hashes: view.ListLiveBlobs(), Revision: view.GetRevision()}, nil
}

// getSnapshot follows the synchronizeLedger of checkAccess.
func (s *Server) getSnapshot(ctx context.Context) (api.Snapshot, error) {
	snapshot, err := s.replica.Load().CaptureSnapshot(ctx)
	return api.Snapshot{Term: snapshot.Position.Term, Index: snapshot.Position.Index, Data: snapshot.Data, Rollback: s.describeRollback()}, err
}
