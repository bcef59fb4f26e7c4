package coordinator

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
)

const (
	// DefaultLedgerBytes keeps a snapshot within one envelope.
	DefaultLedgerBytes = 1 << 30
	// developerShareDivisor divides Config.LedgerBytes into the limit of one developer's ledger.Sizes.Excess.
	developerShareDivisor = 6
	// measurementLifetime is how long a refusal may rest on one measurement, although retention has freed space.
	measurementLifetime = 5 * time.Second
	quotaRetryDelay     = time.Hour
	// A manifest of one small entry may fill rejectionPercentage of the limits, so that a batch can record a refusal.
	maximumRejectionBytes, rejectionPercentage = 8 << 10, 125
)

// ledgerQuota bounds the bytes of the ledger, which every coordinator has in memory. A measurement encodes the whole ledger,
// so the leader makes one only when the growth since the last could exceed a limit.
type ledgerQuota struct {
	// growthBytes bounds what all applied commands and admitted results have added since sizes was measured.
	growthBytes atomic.Int64

	mutex      sync.Mutex
	sizes      ledger.Sizes
	measuredAt time.Time
	// pending bounds what the admitted submissions will add. No measurement has it before their commands are applied.
	pending ledger.Sizes
}

// addPendingBytes requires q.mutex.
func (q *ledgerQuota) addPendingBytes(developer string, totalBytes, excessBytes int64) {
	if q.pending.Excess == nil {
		q.pending.Excess = map[string]int64{}
	}
	q.pending.Total += totalBytes
	if q.pending.Excess[developer] += excessBytes; q.pending.Excess[developer] == 0 {
		delete(q.pending.Excess, developer)
	}
}

// reserveBytes is checkQuota for a submission. The caller must call release once its command is applied or abandoned.
func (s *Server) reserveBytes(developer string, totalBytes, excessBytes, percentage int64) (release func(), _ error) {
	quota := &s.machine.quota
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	if err := s.checkQuota(developer, quota.pending.Total+totalBytes, quota.pending.Excess[developer]+excessBytes, percentage); err != nil {
		return nil, err
	}
	quota.addPendingBytes(developer, totalBytes, excessBytes)
	return func() {
		quota.mutex.Lock()
		defer quota.mutex.Unlock()
		quota.addPendingBytes(developer, -totalBytes, -excessBytes)
		quota.growthBytes.Add(totalBytes)
	}, nil
}

// checkQuota returns nil if totalBytes more keep the cluster within the given percentage of its limit, and the excessBytes
// among them developer. It requires the quota's mutex.
func (s *Server) checkQuota(developer string, totalBytes, excessBytes, percentage int64) error {
	quota, totalLimit := &s.machine.quota, s.config.LedgerBytes/100*percentage
	developerLimit := totalLimit / developerShareDivisor
	getExcess := func(growthBytes int64) error {
		const format = "the %s would have %d MiB in the ledger, limit is %d MiB; they keep that space until the end of their retention"
		if size := quota.sizes.Excess[developer] + growthBytes + excessBytes; size > developerLimit {
			return fmt.Errorf(format, fmt.Sprintf("batches and large jobs of developer %q", developer), size>>20, developerLimit>>20)
		} else if size := quota.sizes.Total + growthBytes + totalBytes; size > totalLimit {
			return fmt.Errorf(format, "jobs of all developers", size>>20, totalLimit>>20)
		}
		return nil
	}
	// The growth is that of all developers, so only a recent measurement can refuse one. Between two, a little may pass the limit.
	if growthBytes := quota.growthBytes.Load(); getExcess(growthBytes) != nil &&
		(growthBytes > developerLimit/16 || time.Since(quota.measuredAt) > measurementLifetime) {
		quota.sizes = readLedger(s.machine, (*ledger.Ledger).CaptureSizes)()
		quota.growthBytes.Add(-growthBytes)
		quota.measuredAt = time.Now()
	}
	return getExcess(0)
}

// admitSubmission returns the refusal of the new jobs of request, if any, or an error if even its entries do not fit. New jobs
// leave a quarter of each limit to the results of the accepted ones. release is that of reserveBytes.
func (s *Server) admitSubmission(developer string, request api.SubmitRequest) (refusal *api.Error, release func(), err error) {
	requestBytes := int64(len(codec.MustMarshal(request)))
	var excessBytes int64
	copiedBytes := readLedger(s.machine, func(state *ledger.Ledger) (totalBytes int64) {
		totalBytes, excessBytes = state.EstimateCopiedBytes(developer, request, s.build)
		return totalBytes
	})
	release, err = s.reserveBytes(developer, requestBytes+copiedBytes, requestBytes+excessBytes, 75)
	if err == nil {
		return nil, release, nil
	}
	refusal = &api.Error{Code: api.Refused, Message: err.Error(), RetryAfter: quotaRetryDelay}
	percentage := int64(100)
	if len(request.Submissions) == 0 && len(request.Entries) == 1 && requestBytes <= maximumRejectionBytes {
		percentage = rejectionPercentage
	}
	entryBytes := requestBytes + int64(len(request.Submissions)*len(refusal.Message))
	if release, err = s.reserveBytes(developer, entryBytes, entryBytes, percentage); err != nil {
		return nil, nil, refusal
	}
	return refusal, release, nil
}

// admitResult returns an error that counts as a failure of the unit, so that its job becomes incomplete and can be resumed.
func (s *Server) admitResult(developer string, request api.CompleteRequest) error {
	resultBytes := int64(len(codec.MustMarshal(request)))
	quota := &s.machine.quota
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	if err := s.checkQuota(developer, resultBytes, resultBytes, 100); err != nil {
		return api.NewError(api.Invalid, "%v", err)
	}
	quota.growthBytes.Add(resultBytes)
	return nil
}
