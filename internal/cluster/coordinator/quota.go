package coordinator

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
)

const (
	// DefaultLedgerBytes is that of Config.LedgerBytes.
	DefaultLedgerBytes = 1 << 30
	// MaximumLedgerBytes keeps a snapshot within one envelope, even at rejectionPercentage.
	MaximumLedgerBytes = 3 << 29
	// developerShareDivisor divides Config.LedgerBytes into the limit of one developer's ledger.Sizes.Excess.
	developerShareDivisor = 6
	// measurementLifetime is how long a refusal may rest on one measurement, although retention has freed space.
	measurementLifetime = 5 * time.Second
	// measurementTimeout bounds the time for which a result waits for a measurement.
	measurementTimeout = 50 * time.Millisecond
	quotaRetryDelay    = time.Hour
	// A manifest of one small entry may fill rejectionPercentage of the limits, so that a batch can record a refusal.
	maximumRejectionBytes, rejectionPercentage = 8 << 10, 125
)

// ledgerQuota bounds the bytes of the ledger, which every coordinator has in memory. A measurement encodes the whole ledger,
// so the leader makes one only when the growth since the last could exceed a limit.
type ledgerQuota struct {
	// growthBytes bounds what all applied commands and admitted results have added since the latest measurement.
	growthBytes atomic.Int64

	// latest is nil until the first measurement, and is replaced under mutex. Results read it without waiting for one.
	latest atomic.Pointer[measurement]

	mutex sync.Mutex
	// pending bounds what the admitted submissions will add. No measurement has it before their commands are applied.
	pending ledger.Sizes
}

type measurement struct {
	ledger.Sizes
	measuredAt time.Time
}

// quotaRequest asks whether totalBytes more keep the cluster within percentage of its limit, and the excessBytes among them developer.
type quotaRequest struct {
	developer                           string
	totalBytes, excessBytes, percentage int64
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

// reserveBytes admits a submission. The caller must call release once its command is applied or abandoned.
func (s *Server) reserveBytes(developer string, totalBytes, excessBytes, percentage int64) (release func(), _ error) {
	quota := &s.machine.quota
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	request := quotaRequest{developer, quota.pending.Total + totalBytes, quota.pending.Excess[developer] + excessBytes, percentage}
	if s.isMeasurementDue(request) {
		s.measureLedger()
	}
	if err := s.checkQuota(request, 0); err != nil {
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

func (q *ledgerQuota) getMeasurement() *measurement { return cmp.Or(q.latest.Load(), &measurement{}) }

func (s *Server) getLimits(percentage int64) (totalLimit, developerLimit int64) {
	totalLimit = s.config.LedgerBytes / 100 * percentage
	return totalLimit, totalLimit / developerShareDivisor
}

// checkQuota returns nil if request fits, with growthBytes more than the latest measurement.
func (s *Server) checkQuota(request quotaRequest, growthBytes int64) error {
	const format = "the %s would have %d MiB in the ledger, limit is %d MiB; they keep that space until the end of their retention"
	sizes := s.machine.quota.getMeasurement()
	totalLimit, developerLimit := s.getLimits(request.percentage)
	if size := sizes.Excess[request.developer] + growthBytes + request.excessBytes; size > developerLimit {
		return fmt.Errorf(format, fmt.Sprintf("batches and large jobs of developer %q", request.developer), size>>20, developerLimit>>20)
	}
	if size := sizes.Total + growthBytes + request.totalBytes; size > totalLimit {
		return fmt.Errorf(format, "jobs of all developers", size>>20, totalLimit>>20)
	}
	return nil
}

// isMeasurementDue reports whether request may not fit. The growth is that of all developers, so only a recent measurement can
// refuse one. Between two, a little may pass the limit.
func (s *Server) isMeasurementDue(request quotaRequest) bool {
	growthBytes := s.machine.quota.growthBytes.Load()
	_, developerLimit := s.getLimits(request.percentage)
	return s.checkQuota(request, growthBytes) != nil &&
		(growthBytes > developerLimit/16 || time.Since(s.machine.quota.getMeasurement().measuredAt) > measurementLifetime)
}

// measureLedger requires the quota's mutex.
func (s *Server) measureLedger() {
	quota := &s.machine.quota
	growthBytes := quota.growthBytes.Load()
	quota.latest.Store(&measurement{s.machine.openView().MeasureSizes(), time.Now()})
	quota.growthBytes.Add(-growthBytes)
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
func (s *Server) admitResult(developer string, result api.CompleteRequest) error {
	resultBytes := int64(len(codec.MustMarshal(result)))
	quota, request := &s.machine.quota, quotaRequest{developer, resultBytes, resultBytes, 100}
	if s.isMeasurementDue(request) && quota.mutex.TryLock() {
		measured := make(chan struct{})
		go func() {
			defer close(measured)
			defer quota.mutex.Unlock()
			s.measureLedger()
		}()
		select {
		case <-measured:
		case <-time.After(measurementTimeout):
		}
	}
	if err := s.checkQuota(request, 0); err != nil {
		return api.NewError(api.Invalid, "%v", err)
	}
	quota.growthBytes.Add(resultBytes)
	return nil
}
