package blobstore

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// The defaults of ServiceConfig.
const (
	DefaultMinimumFreeBytes    = 128 << 20
	DefaultGracePeriod         = time.Hour
	DefaultMaintenanceInterval = 5 * time.Second
)

// ServiceConfig configures the storage of one node.
type ServiceConfig struct {
	Directory string
	// Address is this node's entry in GetCoordinators or in Credential.StorageNodes.
	Address    string
	Credential *credentials.Credential
	// GetCoordinators returns the addresses of the current coordinators.
	GetCoordinators func() []string
	// GetLiveBlobs returns every blob that the ledger names, as of a moment after the call began.
	GetLiveBlobs func(context.Context) (LiveBlobs, error)
	// FindInlineBlob, unless nil, returns an encoded blob that is in the ledger, or nil.
	FindInlineBlob func(digest.Hash) []byte
	// ObserveBuild, unless nil, is called when the node has received a build.
	ObserveBuild func(digest.Hash)
	// GetRevokedKeys, unless nil, returns the keys of the revoked credentials, in a set that nobody modifies.
	GetRevokedKeys func() map[string]bool
	// CheckLedger, unless nil, returns an error if the node's ledger would not outlast a restart.
	CheckLedger func() error
	// LedgerDirectory, unless empty, may be on another disk, which a verification also writes to.
	LedgerDirectory string
	// MinimumFreeBytes is the free space below which developers' uploads are refused. Blobs of
	// accepted jobs may use half of it; the other half is left for the ledger.
	MinimumFreeBytes int64
	// GracePeriod is how long a blob that the ledger does not name is kept after its last upload.
	GracePeriod time.Duration
	// MaintenanceInterval is the time between rounds of repair and garbage collection.
	MaintenanceInterval time.Duration
	// StatusTimeout is the time after which a node is listed as unreachable, and others store its copies.
	StatusTimeout time.Duration
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// bodyTimeout, unless 0, replaces slowTimeout as the limit for each read of a request body.
	bodyTimeout time.Duration
}

// Service is one storage node. It is an http.Handler for PathPrefix.
type Service struct {
	config                            ServiceConfig
	store                             *store
	client                            *Client
	tracker                           tracker
	features                          featureIndex
	repair                            repairStatus
	mux                               *http.ServeMux
	metrics                           serviceMetrics
	inlineStoreSlots, conversionSlots *semaphore.Weighted
	// listInstalledBases returns the programs against which a client may make a patch. The first is the preferred base.
	listInstalledBases func() []digest.Hash
	baseStores         singleflight.Group
	// restorations merges the concurrent calls of restoreCopies for one blob, such as a target that many jobs name.
	restorations singleflight.Group
	// verificationRequests ends the wait for the next round of maintenance.
	verificationRequests chan struct{}
	// scrubOffset is the position in the live blobs at which the next round of scrubbing starts.
	scrubOffset int
	// incompleteRoundCounts has the number of consecutive rounds in which each other node has lacked a part of its share.
	incompleteRoundCounts map[string]int
	// copySlots maps the address of a node to the *semaphore.Weighted of the large copies for it.
	copySlots sync.Map
	// bufferBudgets maps the credentials.Identity of a developer to the *semaphore.Weighted of reserveBuffer.
	bufferBudgets sync.Map
	// configuredNodes maps the address of a node to the Credential.StorageNodes of its latest status.
	configuredNodes sync.Map
	// unreachableCoordinators, unless nil, has those that did not answer the latest round of followMembership.
	unreachableCoordinators atomic.Pointer[[]string]
}

// NewService opens the store in config.Directory.
func NewService(config ServiceConfig) (*Service, error) {
	config.MinimumFreeBytes = cmp.Or(config.MinimumFreeBytes, DefaultMinimumFreeBytes)
	config.GracePeriod = cmp.Or(config.GracePeriod, DefaultGracePeriod)
	config.StatusTimeout = cmp.Or(config.StatusTimeout, statusTimeout)
	config.MaintenanceInterval = cmp.Or(config.MaintenanceInterval, DefaultMaintenanceInterval)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{config: config, client: NewClient(config.Credential), mux: http.NewServeMux(),
		verificationRequests: make(chan struct{}, 1),
		tracker:              tracker{sources: map[digest.Hash][]source{}},
		inlineStoreSlots:     semaphore.NewWeighted(maximumInlineStoreCount), conversionSlots: semaphore.NewWeighted(maximumConcurrentProgramCount)}
	_, err := checkOwner(config.Directory, config.Credential.GetClusterID())
	if err != nil {
		return nil, err
	}
	if s.store, err = openStore(config.Directory, s.storeBase); err != nil {
		return nil, err
	}
	if err := s.store.journal.replayError; err != nil {
		config.Logger.Error("a segment of the blob journal is unreadable; its blobs are repaired from other nodes", "error", err)
	}
	if err := s.store.revisionError; err != nil {
		config.Logger.Error("the present blobs are not collected until a restart; remove this file if it stays unreadable", "error", err)
	}
	s.listInstalledBases = sync.OnceValue(s.client.bases.hashInstalledBases)
	s.metrics = newServiceMetrics(config.Registerer, s.store, &s.repair)
	s.client.GetCoordinators = s.getCoordinators
	if config.GetRevokedKeys != nil {
		s.client.getRevokedKeys = config.GetRevokedKeys
	}
	s.client.getNodes = func(context.Context) ([]string, error) { return s.getNodes(), nil }

	const blobPattern = PathPrefix + "{hash}"
	s.mux.HandleFunc("GET "+nodesPath, s.handleNodes)
	s.mux.HandleFunc("GET "+statusPath, s.handleStatus)
	s.mux.Handle("GET "+livePath, credentials.RequireRole(http.HandlerFunc(s.handleLive), credentials.Coordinator))
	s.mux.Handle("GET "+blobPattern, handleBlob(s.handleDownload))
	s.mux.Handle("PUT "+blobPattern, handleBlob(s.handleUpload))
	s.mux.Handle("PUT "+blobPattern+programSuffix, handleBlob(s.handleProgram))
	s.mux.Handle("PUT "+blobPattern+copySuffix, credentials.RequireRole(handleBlob(s.handleCopy), credentials.Coordinator))
	s.mux.HandleFunc("POST "+retainPath, s.handleProbes)
	s.mux.Handle("POST "+blobPattern+verifySuffix, handleBlob(s.handleVerify))
	s.mux.Handle("POST "+blobPattern+featureInfix+"{feature}", handleBlob(s.handleFeature))
	s.mux.Handle("GET "+blobPattern+chunksSuffix, handleBlob(s.handleChunks))
	s.mux.Handle("PUT "+blobPattern+deltaInfix+"{base}", handleBlob(s.handleDelta))
	return s, nil
}

func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 1 {
		request = request.Clone(request.Context()) // The server examines the original body after the handler.
		request.Body = deadlineBody{request.Body, http.NewResponseController(writer), cmp.Or(s.config.bodyTimeout, slowTimeout)}
	} else {
		request.Body = &receiptBody{request.Body, writer, time.Now()}
	}
	s.mux.ServeHTTP(writer, request)
}

// GetClient returns a client that uses this node's credential and its list of storage nodes.
func (s *Service) GetClient() *Client { return s.client }

// CheckFreeSpace returns ErrDiskFull if this node refuses developers' uploads.
func (s *Service) CheckFreeSpace() error { return s.store.checkFreeSpace(s.config.MinimumFreeBytes) }

func (s *Service) handleNodes(writer http.ResponseWriter, _ *http.Request) {
	for _, hash := range s.listInstalledBases() {
		writer.Header().Add(basesHeader, hash.String())
	}
	s.writeRevokedKeys(writer.Header())
	_ = json.NewEncoder(writer).Encode(s.getNodes()) // The client detects a truncated response.
}

func (s *Service) handleLive(writer http.ResponseWriter, request *http.Request) {
	live, err := s.config.GetLiveBlobs(request.Context())
	if err != nil {
		writeError(writer, errors.Join(ErrUnavailable, err))
		return
	}
	_ = json.NewEncoder(writer).Encode(live) // The client detects a truncated response.
}

func getPeerRole(request *http.Request) credentials.Role {
	identity, _ := credentials.GetPeerIdentity(request) // The zero role has no privileges.
	return identity.Role
}

func (s *Service) handleDownload(writer http.ResponseWriter, request *http.Request, hash digest.Hash) error {
	sendBytes := func(encoded []byte) error {
		s.metrics.sentBytes.Add(float64(sendEncoded(writer, bytes.NewReader(encoded), int64(len(encoded)))))
		return nil
	}
	if encoded, exists := s.store.unrestoredCopies.Load(hash); exists {
		return sendBytes(encoded.([]byte))
	}
	file, size, err := s.store.openCopy(hash)
	if errors.Is(err, ErrNotFound) && s.config.FindInlineBlob != nil {
		if encoded := s.config.FindInlineBlob(hash); encoded != nil {
			return sendBytes(encoded)
		}
	}
	if err != nil {
		return err
	}
	defer file.Close()
	peer, err := parseSourceID(request.Header.Get(peerHeader))
	if err == nil && size >= minimumSharedBytes && getPeerRole(request) == credentials.Worker {
		if sources := s.tracker.assignSources(hash, peer); len(sources) > 0 {
			s.metrics.redirections.Inc()
			writer.Header().Set(sourcesHeader, strings.Join(sources, " "))
			writer.WriteHeader(http.StatusMultipleChoices)
			return nil
		}
	}
	s.metrics.sentBytes.Add(float64(sendEncoded(writer, file, size)))
	return nil
}

func (s *Service) handleUpload(writer http.ResponseWriter, request *http.Request, hash digest.Hash) error {
	if err := s.handleCopy(writer, request, hash); err != nil {
		return err
	}
	return s.replicateBlob(request.Context(), hash)
}

func (s *Service) handleCopy(_ http.ResponseWriter, request *http.Request, hash digest.Hash) error {
	if request.ContentLength < 0 {
		return errors.Join(ErrCorrupt, errors.New("the request has no Content-Length"))
	}
	body := bufio.NewReaderSize(request.Body, patchHeaderBytes)
	if header, _ := body.Peek(patchHeaderBytes); !parsePatchHeader(header).IsZero() { // decodeBlob reports a failure.
		release, err := s.reserveBuffer(request)
		if err != nil {
			return err
		}
		defer release()
	}
	return s.storeCopy(getPeerRole(request), hash, body, request.ContentLength)
}

// storeCopy stores an encoded blob of size bytes, if a sender with that role may use the space.
func (s *Service) storeCopy(sender credentials.Role, hash digest.Hash, encoded io.Reader, size int64) error {
	return s.admitCopy(sender, hash, size, func() error {
		// One content has encodings of any size, so a developer's never replaces an intact copy.
		if !sender.IsNode() && s.reportCorruption(s.store.retainCopy(hash)) == nil {
			return cmp.Or(decodeBlob(io.Discard, encoded, hash, s.store.getBase), s.store.retainCopy(hash))
		}
		return s.store.putCopy(hash, encoded)
	})
}

func (s *Service) admitCopy(sender credentials.Role, hash digest.Hash, size int64, put func() error) error {
	reservedBytes := s.config.MinimumFreeBytes
	if sender.IsNode() {
		reservedBytes /= 2
	}
	if err := s.store.checkFreeSpace(reservedBytes + min(size, MaximumBlobBytes)); err != nil {
		return err
	}
	if err := put(); err != nil {
		return err
	}
	s.metrics.receivedBytes.Add(float64(size))
	if s.config.ObserveBuild != nil && !s.store.isWholeCopy(hash) {
		s.config.ObserveBuild(hash)
	}
	return nil
}

func (s *Service) handleVerify(_ http.ResponseWriter, _ *http.Request, hash digest.Hash) error {
	return s.reportCorruption(s.store.verifyCopy(hash, 0))
}

// reportCorruption logs and counts err if it is ErrCorrupt, and returns it.
func (s *Service) reportCorruption(err error) error {
	if errors.Is(err, ErrCorrupt) {
		s.metrics.corruptCopies.Inc()
		s.config.Logger.Warn("removed a corrupt blob copy", "error", err)
	}
	return err
}
