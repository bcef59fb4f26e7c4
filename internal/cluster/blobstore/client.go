package blobstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/coalesce"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
)

const (
	nodeListLifetime  = time.Minute
	keepAliveInterval = 15 * time.Second
	// backoffPeriod is how long a node that did not answer is tried last.
	backoffPeriod = 10 * time.Second
)

// Client uploads and downloads blobs. It is safe for concurrent use. An operation tries every storage
// node, and leaves later retries to the caller.
type Client struct {
	// UsesDeltas makes an upload send only its differences from a similar blob. It is initially set for
	// developers and operators, and may be changed before the first upload.
	UsesDeltas bool
	// GetCoordinators, unless nil, returns the current coordinators, which may have replaced all that the
	// credential names. It may be set before the first operation.
	GetCoordinators func() []string
	// GetLeader, unless nil, returns the busiest node, which a download does not try first.
	GetLeader func() string

	httpClient   *http.Client
	coordinators []string
	// getNodes returns the addresses of all storage nodes.
	getNodes func(context.Context) ([]string, error)
	// getRevokedKeys returns a set that nobody modifies.
	getRevokedKeys func() map[string]bool
	uploads        singleflight.Group
	listings       singleflight.Group
	// uploadSlots bounds the large uploads, each of which holds its compressed blob.
	uploadSlots *semaphore.Weighted
	bases       baseSet
	// receiptTimes maps the address of a node to its exchange.receiptTime.
	receiptTimes sync.Map

	mutex         sync.Mutex
	nodes         []string
	leader        string
	clusterBases  []digest.Hash
	nodesListedAt time.Time
	// listedCoordinators is the result of listCoordinators at nodesListedAt.
	listedCoordinators []string
	// listedRevocations has the revoked keys of all listings.
	listedRevocations map[string]bool
	// failedAt has the nodes that have not answered since, and respondedAt each node's latest answer.
	failedAt, respondedAt map[string]time.Time
	probeQueues           map[string]*coalesce.Queue[probe, bool]
}

// NewClient returns a client of the cluster that credential names.
func NewClient(credential *credentials.Credential) *Client {
	client := &Client{
		UsesDeltas:   !credential.GetIdentity().Role.IsNode(),
		httpClient:   credential.NewUploadClient(credentials.Coordinator),
		coordinators: credential.Coordinators,
		uploadSlots:  semaphore.NewWeighted(maximumConcurrentBlobs),
		bases:        baseSet{installedPaths: listInstalledPrograms()},
		failedAt:     map[string]time.Time{},
		respondedAt:  map[string]time.Time{},
		probeQueues:  map[string]*coalesce.Queue[probe, bool]{},
	}
	client.getNodes, client.getRevokedKeys = client.listNodes, client.getListedRevocations
	return client
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Connect opens the connections to the coordinators. The first operation reports a failure.
func (c *Client) Connect(ctx context.Context) { _, _ = c.listNodes(ctx) }

func (c *Client) listCoordinators() []string {
	if c.GetCoordinators == nil {
		return c.coordinators
	}
	return c.GetCoordinators()
}

// listNodes returns a list of the storage nodes that is at most nodeListLifetime old, and not older than the
// last replacement of a coordinator.
func (c *Client) listNodes(ctx context.Context) ([]string, error) {
	coordinators := c.listCoordinators()
	c.mutex.Lock()
	nodes, isFresh := c.nodes, time.Since(c.nodesListedAt) < nodeListLifetime && slices.Equal(coordinators, c.listedCoordinators)
	c.mutex.Unlock()
	if nodes != nil && isFresh {
		return nodes, nil
	}
	return c.refreshNodes(ctx)
}

func (c *Client) expireNodeList() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodesListedAt = time.Time{}
}

// refreshNodes shares one listing between concurrent callers, so the listing outlives ctx.
func (c *Client) refreshNodes(ctx context.Context) ([]string, error) {
	select {
	case <-ctx.Done():
		return nil, errors.Join(ErrUnavailable, ctx.Err())
	case listing := <-c.listings.DoChan("", func() (any, error) { return c.fetchNodes() }):
		return listing.Val.([]string), listing.Err
	}
}

// fetchNodes returns the list of storage nodes from whichever coordinator answers first. The other requests
// continue, so that their connections get established.
func (c *Client) fetchNodes() ([]string, error) {
	ctx := context.Background()
	coordinators := c.listCoordinators()
	// The nodes of the previous list include the replacements of dead coordinators.
	c.mutex.Lock()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(coordinators, c.nodes))))
	c.mutex.Unlock()
	replies := askAll(addresses, func(address string) (nodeListing, error) { return c.requestNodes(ctx, address) })
	kind := ErrUnavailable
	var failure error
	for range addresses {
		reply := <-replies
		if failure = reply.err; failure == nil && len(reply.value.nodes) > 0 {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.nodes, c.nodesListedAt, c.listedCoordinators = reply.value.nodes, time.Now(), coordinators
			c.clusterBases = reply.value.bases
			return reply.value.nodes, nil
		}
		if errors.Is(failure, ErrForbidden) {
			kind = ErrForbidden
		}
	}
	return nil, fmt.Errorf("%w: no coordinator lists the storage nodes: %v", kind,
		failure) //nolint:errorlint // Only kind classifies the error.
}

type nodeListing struct {
	nodes []string
	bases []digest.Hash
}

func (c *Client) requestNodes(ctx context.Context, address string) (listing nodeListing, err error) {
	err = c.sendExchange(ctx, exchange{method: http.MethodGet, address: address, path: nodesPath, timeout: slowTimeout,
		receive: func(header http.Header, body io.Reader) error {
			c.addRevokedKeys(header)
			for _, text := range header.Values(basesHeader) {
				hash, err := digest.ParseHash(text)
				if err != nil {
					return err
				}
				listing.bases = append(listing.bases, hash)
			}
			return json.NewDecoder(body).Decode(&listing.nodes)
		}})
	return listing, err
}

// ListLiveBlobs returns the blobs that the ledger names, from the first of coordinators that answers.
func (c *Client) ListLiveBlobs(ctx context.Context, coordinators []string) (LiveBlobs, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The requests are staggered, because a listing is large and a coordinator with a stalled disk never answers.
	replies := askAll(coordinators, func(address string) (live LiveBlobs, err error) {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(time.Duration(slices.Index(coordinators, address)) * responseTimeout):
			err = c.getJSON(ctx, address, livePath, &live)
		}
		return live, err
	})
	failures := []error{ErrUnavailable}
	for range coordinators {
		reply := <-replies
		if reply.err == nil {
			return reply.value, nil
		}
		failures = append(failures, reply.err)
	}
	return LiveBlobs{}, errors.Join(failures...)
}

func (c *Client) getJSON(ctx context.Context, address, path string, value any) error {
	return c.sendExchange(ctx, exchange{method: http.MethodGet, address: address, path: path, timeout: slowTimeout,
		receive: func(_ http.Header, body io.Reader) error { return json.NewDecoder(body).Decode(value) }})
}

// sendExchange runs an exchange with a storage node and records whether the node answered.
func (c *Client) sendExchange(ctx context.Context, request exchange) error {
	receiptTime, _ := c.receiptTimes.LoadOrStore(request.address, new(atomic.Pointer[time.Time]))
	request.revokedKeys, request.receiptTime = c.getRevokedKeys(), receiptTime.(*atomic.Pointer[time.Time])
	err := request.runExchange(ctx, c.httpClient)
	if _, isResponse := errors.AsType[*remoteError](err); err == nil || isResponse {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.failedAt, request.address)
		c.respondedAt[request.address] = time.Now()
	} else if ctx.Err() == nil {
		c.demoteUnresponsiveNode(request.address, time.Now())
	}
	return err
}

// demoteUnresponsiveNode ranks a node last, unless it has answered any request after the time since.
func (c *Client) demoteUnresponsiveNode(address string, since time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.respondedAt[address].After(since) {
		c.failedAt[address] = time.Now()
	}
}

// followLeader returns the result of GetLeader or "". It demotes a former leader, which has probably failed.
func (c *Client) followLeader() string {
	if c.GetLeader == nil {
		return ""
	}
	leader := c.GetLeader()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader != leader && c.leader != "" {
		c.failedAt[c.leader] = time.Now()
	}
	c.leader = leader
	return leader
}

// rankNodes returns all storage nodes in the rendezvous order of hash, with the demoted ones last.
func (c *Client) rankNodes(ctx context.Context, hash digest.Hash) ([]string, error) {
	nodes, err := c.getNodes(ctx)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var responsive, demoted []string
	for _, node := range rendezvous.RankNodes(hash, nodes) {
		if failedAt, hasFailed := c.failedAt[node]; hasFailed && time.Since(failedAt) < backoffPeriod {
			demoted = append(demoted, node)
		} else {
			responsive = append(responsive, node)
		}
	}
	return slices.Concat(responsive, demoted), nil
}

type reply[T any] struct {
	address string
	value   T
	err     error
}

// askAll calls ask for all addresses concurrently. The channel receives one reply for each.
func askAll[T any](addresses []string, ask func(address string) (T, error)) <-chan reply[T] {
	replies := make(chan reply[T], len(addresses))
	for _, address := range addresses {
		go func() {
			value, err := ask(address)
			replies <- reply[T]{address, value, err}
		}()
	}
	return replies
}
