package blobstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coalesce"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

const (
	// maximumInlineBytes is the largest blob that is sent with its probe, to all owners at once. Below it,
	// the requests of a separate upload cost more than the bytes; see journal/blob-distribution.md.
	maximumInlineBytes = 256 << 10
	// maximumProbeCount bounds the probes of one request.
	maximumProbeCount = 64
	// maximumInlineStoreCount bounds the developers' inline blobs that a node writes at once. The ledger
	// shares the disk, and its syncs wait behind theirs.
	maximumInlineStoreCount = 32
)

// probe asks a node to restart the grace period of its copy of a blob.
type probe struct {
	Hash digest.Hash `json:"hash"`
	// Encoded, if not empty, is stored if the node has no intact copy.
	Encoded []byte `json:"encoded,omitempty"`
	// abandoned is closed when the caller no longer waits for the answer.
	abandoned <-chan struct{}
}

// getProbeQueue returns the queue that merges the probes of one node. Its result is true if the node has
// a synced, intact copy.
func (c *Client) getProbeQueue(address string) *coalesce.Queue[probe, bool] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.probeQueues[address] == nil {
		c.probeQueues[address] = coalesce.NewQueue(maximumProbeCount,
			func(probes []probe) ([]bool, error) { return c.sendProbes(address, probes) })
	}
	return c.probeQueues[address]
}

// sendProbes outlives its callers by responseTimeout. The slowest owner then usually gets its copy too, but
// cannot build up a backlog; it fetches later what it has missed.
func (c *Client) sendProbes(address string, probes []probe) (hasCopy []bool, err error) {
	body, err := codec.Marshal(probes)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for _, current := range probes {
			select {
			case <-ctx.Done():
				return
			case <-current.abandoned:
			}
		}
		time.AfterFunc(responseTimeout, cancel)
	}()
	sentAt := time.Now()
	defer time.AfterFunc(responseTimeout, func() { c.demoteUnresponsiveNode(address, sentAt) }).Stop()
	err = c.sendExchange(ctx, exchange{method: http.MethodPost, address: address, path: retainPath, timeout: slowTimeout,
		body: newSectionReader(body),
		receive: func(_ http.Header, response io.Reader) error {
			data, err := io.ReadAll(response)
			return errors.Join(err, codec.Unmarshal(data, &hasCopy))
		}})
	return hasCopy, err
}

// probeCopies sends request to the blob's owners and reports whether enough of them have the blob. If not,
// it also returns the nodes that answered. It asks further nodes instead of owners that are unresponsive, and
// waits until enough nodes have answered to hold the copies: a transfer would only slow a busy node more.
func (c *Client) probeCopies(ctx context.Context, request probe) (isDurable bool, responsive []string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.abandoned = ctx.Done()
	replies, isQueried := make(chan reply[bool]), map[string]bool{}
	var nodes, holders []string
	pendingCount, requiredCount := 0, 0
	askOwners := func() (err error) {
		nodes, err = c.rankNodes(ctx, request.Hash)
		requiredCount = c.getRequiredCopyCount(nodes)
		for _, address := range c.getOwners(nodes) {
			if isQueried[address] {
				continue
			}
			isQueried[address], pendingCount = true, pendingCount+1
			go func() {
				hasCopy, err := c.getProbeQueue(address).ProcessItem(ctx, request)
				select {
				case replies <- reply[bool]{address, hasCopy, err}:
				case <-ctx.Done():
				}
			}()
		}
		return err
	}
	// The period exceeds the time after which sendProbes demotes a node.
	ticks, hasTicked := time.Tick(responseTimeout+responseTimeout/10), false
	for err = askOwners(); err == nil && pendingCount > 0 && !c.isDurable(holders, nodes); {
		// A failure is an answer too: a retired node or a revoked credential must not prolong the wait.
		if len(isQueried)-pendingCount >= requiredCount && (hasTicked || len(holders)+pendingCount < requiredCount) {
			break
		}
		select {
		case <-ctx.Done():
			err = errors.Join(ErrUnavailable, ctx.Err())
		case <-ticks:
			hasTicked, err = true, askOwners()
		case reply := <-replies:
			if pendingCount--; reply.value {
				holders = append(holders, reply.address)
			}
			if reply.err == nil {
				responsive = append(responsive, reply.address)
			}
		}
	}
	return err == nil && c.isDurable(holders, nodes), responsive, err
}

// handleProbes answers false for a copy that it could not store. The upload that follows reports the cause.
func (s *Service) handleProbes(writer http.ResponseWriter, request *http.Request) {
	var probes []probe
	body, err := api.ReadBody(http.MaxBytesReader(writer, request.Body, 2*maximumProbeCount*maximumInlineBytes), request.ContentLength)
	if err == nil {
		err = codec.Limits{Depth: 4, ElementCount: maximumProbeCount}.Unmarshal(body, &probes)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	hasCopy := make([]bool, len(probes))
	var group errgroup.Group
	group.SetLimit(maximumConcurrentBlobs)
	for index, current := range probes {
		group.Go(func() error {
			hasCopy[index] = s.reportCorruption(s.store.retainCopy(current.Hash)) == nil ||
				len(current.Encoded) > 0 && s.storeInlineCopy(request.Context(), getPeerRole(request), current) == nil
			return nil
		})
	}
	_ = group.Wait()                      // The functions return nil.
	response, _ := codec.Marshal(hasCopy) // A slice of bool always has an encoding.
	_, _ = writer.Write(response)         // The client detects a truncated response.
}

// storeInlineCopy lets the outputs of units pass the developers' uploads. The workers' slots bound them.
func (s *Service) storeInlineCopy(ctx context.Context, sender credentials.Role, request probe) error {
	if !sender.IsNode() {
		if err := s.inlineStoreSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.inlineStoreSlots.Release(1)
	}
	return s.admitCopy(sender, request.Hash, int64(len(request.Encoded)),
		func() error { return s.store.putSmallCopy(request.Hash, request.Encoded) })
}
