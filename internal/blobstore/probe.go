package blobstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/api"
	"lakemoor.example/crashcut/internal/coalesce"
	"lakemoor.example/crashcut/internal/job"
)

const (
	// maximumInlineBytes is the largest blob that is sent with its probe, to all owners at once. Below it,
	// the requests of a separate upload cost more than the bytes; see journal/blob-distribution.md.
	maximumInlineBytes = 256 << 10
	// maximumProbeCount bounds the probes of one request.
	maximumProbeCount = 64
)

// probe asks a node to restart the grace period of its copy of a blob.
type probe struct {
	Hash job.Hash `json:"hash"`
	// Encoded, if not empty, is stored if the node has no intact copy.
	Encoded []byte `json:"encoded,omitempty"`
}

// getProbeQueue returns the queue that merges the probes of one node. Its result is true if the node has
// a synced, intact copy.
func (c *Client) getProbeQueue(address string) *coalesce.Queue[probe, bool] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.probeQueues[address] == nil {
		c.probeQueues[address] = coalesce.NewQueue(maximumProbeCount, func(probes []probe) ([]bool, error) { return c.sendProbes(address, probes) })
	}
	return c.probeQueues[address]
}

// sendProbes outlives its callers, so that the slowest owner gets its copy too.
func (c *Client) sendProbes(address string, probes []probe) (hasCopy []bool, err error) {
	body, err := api.Marshal(probes)
	if err != nil {
		return nil, err
	}
	// Later calls prefer other nodes until this one answers.
	defer time.AfterFunc(responseTimeout, func() { c.suspectNode(address) }).Stop()
	err = c.sendExchange(context.Background(), exchange{method: http.MethodPost, address: address, path: retainPath, timeout: slowTimeout,
		body: io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body))),
		receive: func(_ http.Header, response io.Reader) error {
			data, err := io.ReadAll(response)
			return errors.Join(err, api.Unmarshal(data, &hasCopy))
		}})
	return hasCopy, err
}

// probeCopies sends request to nodes and reports whether enough of them have the blob. If not, it also
// returns the nodes that answered. After the first reply it waits at most responseTimeout.
func (c *Client) probeCopies(ctx context.Context, request probe, nodes []string) (isDurable bool, responsive []string) {
	replies := askAll(nodes, func(address string) (bool, error) { return c.getProbeQueue(address).ProcessItem(ctx, request) })
	requiredCount, copyCount := getRequiredCopyCount(nodes), 0
	var silenceTimeout <-chan time.Time
	for pendingCount := len(nodes); pendingCount > 0 && (copyCount+pendingCount >= requiredCount || len(responsive) == 0); pendingCount-- {
		select {
		case <-ctx.Done():
			return false, responsive
		case <-silenceTimeout:
			return false, responsive
		case reply := <-replies:
			if reply.value {
				copyCount++
			}
			if reply.err == nil {
				responsive = append(responsive, reply.address)
			}
		}
		if copyCount >= requiredCount {
			return true, nil
		}
		// A failure is a reply too: a retired node or a revoked credential must not prolong the wait.
		if silenceTimeout == nil {
			silenceTimeout = time.After(responseTimeout)
		}
	}
	return false, responsive
}

// handleProbes answers false for a copy that it could not store. The upload that follows reports the cause.
func (s *Service) handleProbes(writer http.ResponseWriter, request *http.Request) {
	var probes []probe
	body, err := api.ReadBody(http.MaxBytesReader(writer, request.Body, 2*maximumProbeCount*maximumInlineBytes), request.ContentLength)
	if err == nil {
		err = api.Unmarshal(body, &probes)
	}
	if err == nil && len(probes) > maximumProbeCount {
		err = fmt.Errorf("the request has %d probes, limit is %d", len(probes), maximumProbeCount)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	hasCopy := make([]bool, len(probes))
	var group sync.WaitGroup
	for index, current := range probes {
		group.Go(func() {
			hasCopy[index] = s.reportCorruption(s.store.retainCopy(current.Hash)) == nil ||
				len(current.Encoded) > 0 && s.storeCopy(getPeerRole(request), current.Hash, bytes.NewReader(current.Encoded), int64(len(current.Encoded))) == nil
		})
	}
	group.Wait()
	response, _ := api.Marshal(hasCopy) // A slice of bool always has an encoding.
	_, _ = writer.Write(response)       // The client detects a truncated response.
}
