package blobstore

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// repairStatus is the progress of a node toward holding its share of the blobs. Its zero value is that of a node
// that has not compared its copies with the ledger.
type repairStatus struct {
	mutex  sync.Mutex
	status api.BlobStatus
	// scannedAt precedes the listing of the live blobs in the last finished round.
	scannedAt time.Time
}

func (r *repairStatus) getStatus() api.BlobStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status
	if !r.scannedAt.IsZero() {
		status.ScanAge = time.Since(r.scannedAt)
	}
	return status
}

// getMissingGauge returns at least 1 until the node is known to hold its share.
func (r *repairStatus) getMissingGauge() float64 {
	status := r.getStatus()
	if !status.IsComplete {
		return float64(max(status.MissingCount, 1))
	}
	return float64(status.MissingCount)
}

func (r *repairStatus) beginRound(missingCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.MissingCount = missingCount
}

func (r *repairStatus) recordRepair() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.MissingCount--
}

// finishRound takes one element of failures, which may be nil, for each copy that was missing.
func (r *repairStatus) finishRound(scannedAt time.Time, failures []error) {
	status := api.BlobStatus{IsComplete: true}
	for _, err := range failures {
		if err == nil {
			continue
		}
		status.MissingCount++
		if errors.Is(err, ErrNotFound) {
			status.LostCount++
		} else {
			status.IsComplete, status.Error = false, err.Error()
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status, r.scannedAt = status, scannedAt
}

func (s *Service) handleStatus(writer http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(writer).Encode(s.repair.getStatus()) // The client detects a truncated response.
}

// CollectStatuses asks every storage node for its status. The result lacks the addresses that do not answer.
func (s *Service) CollectStatuses(ctx context.Context) map[string]api.BlobStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	nodes, statuses := s.getNodes(), map[string]api.BlobStatus{}
	replies := askAll(nodes, func(address string) (status api.BlobStatus, err error) {
		if address == s.config.Address {
			return s.repair.getStatus(), nil
		}
		err = s.client.getJSON(ctx, address, statusPath, &status)
		return status, err
	})
	for range nodes {
		if reply := <-replies; reply.err == nil {
			statuses[reply.address] = reply.value
		}
	}
	return statuses
}
