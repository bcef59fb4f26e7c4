package blobstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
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
	// verifiedAt is the scannedAt of the last round that has read every copy. Such a round must begin after requiredAfter.
	verifiedAt, requiredAfter time.Time
}

// verificationParameter, in the query of statusPath, has the argument maximumAge of CollectStatuses.
const verificationParameter = "verification-age"

// nodeStatus is the response of statusPath.
type nodeStatus struct {
	api.BlobStatus
	// StorageNodes is that of the node's credential.
	StorageNodes []string `json:"storage_nodes,omitempty"`
}

// requireVerification reports whether a finished round has read every copy within maximumAge, and requests one if not.
func (r *repairStatus) requireVerification(maximumAge time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit := time.Now().Add(-maximumAge)
	if limit.After(r.requiredAfter) {
		r.requiredAfter = limit
	}
	return r.verifiedAt.After(limit)
}

func (r *repairStatus) isVerificationDue() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.requiredAfter.After(r.verifiedAt)
}

// finishVerification follows finishRound.
func (r *repairStatus) finishVerification() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.status.IsComplete {
		r.verifiedAt = r.scannedAt
	}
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

func (s *Service) getStatus(maximumAge time.Duration) nodeStatus {
	isVerified := maximumAge > 0 && s.repair.requireVerification(maximumAge)
	if maximumAge > 0 && !isVerified {
		select {
		case s.verificationRequests <- struct{}{}:
		default:
		}
	}
	status := nodeStatus{BlobStatus: s.repair.getStatus(), StorageNodes: s.config.Credential.StorageNodes}
	status.IsVerified = isVerified
	if maximumAge > 0 && status.IsComplete {
		if err := s.checkReadiness(); err != nil {
			status.IsComplete, status.Error = false, err.Error()
		}
	}
	return status
}

// checkReadiness returns why the cluster could not rely on this node after the stop of another, which a verification permits.
func (s *Service) checkReadiness() error {
	if s.config.CheckLedger != nil {
		if err := s.config.CheckLedger(); err != nil {
			return fmt.Errorf("its ledger is lost: %w; if the other coordinators are intact, stop it, remove DIR/ledger and start it again", err)
		}
	}
	if addresses := s.unreachableCoordinators.Load(); addresses != nil && len(*addresses) > 0 {
		return fmt.Errorf("it cannot reach the coordinators %v", *addresses)
	}
	return s.CheckFreeSpace()
}

func (s *Service) handleStatus(writer http.ResponseWriter, request *http.Request) {
	maximumAge, _ := time.ParseDuration(request.URL.Query().Get(verificationParameter)) // The parameter is optional.
	_ = json.NewEncoder(writer).Encode(s.getStatus(maximumAge))                         // The client detects a truncated response.
}

// CollectStatuses asks every storage node for its status. The result lacks the addresses that do not answer.
// If maximumAge is positive, each node that has not read all its copies within that time begins to do so.
func (s *Service) CollectStatuses(ctx context.Context, maximumAge time.Duration) map[string]api.BlobStatus {
	return s.requestStatuses(ctx, s.getNodes(), maximumAge)
}

func (s *Service) requestStatuses(ctx context.Context, nodes []string, maximumAge time.Duration) map[string]api.BlobStatus {
	ctx, cancel := context.WithTimeout(ctx, s.config.StatusTimeout)
	defer cancel()
	statuses := map[string]api.BlobStatus{}
	replies := askAll(nodes, func(address string) (status nodeStatus, err error) {
		if address == s.config.Address {
			return s.getStatus(maximumAge), nil
		}
		err = s.client.getJSON(ctx, address, statusPath+"?"+url.Values{verificationParameter: {maximumAge.String()}}.Encode(), &status)
		return status, err
	})
	for range nodes {
		if reply := <-replies; reply.err == nil {
			statuses[reply.address] = reply.value.BlobStatus
			s.configuredNodes.Store(reply.address, reply.value.StorageNodes)
		}
	}
	return statuses
}
