package worker

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job/execution"
)

// The statuses of an execution.
const (
	statusCommitted = "committed"
	statusDuplicate = "duplicate" // Another execution was committed first.
	statusObsolete  = "obsolete"  // The leader stopped it.
	statusFailed    = "failed"
)

type metrics struct {
	busySlots       prometheus.Gauge
	unitSeconds     *prometheus.HistogramVec
	blobWaitSeconds prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, slotCount int) metrics {
	factory := promauto.With(registerer)
	factory.NewGauge(prometheus.GaugeOpts{Name: "crashcut_worker_slots", Help: "Units that this worker can execute at once."}).Set(
		float64(slotCount),
	)
	return metrics{
		busySlots: factory.NewGauge(prometheus.GaugeOpts{Name: "crashcut_worker_busy_slots", Help: "Units that are executing."}),
		unitSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{Name: "crashcut_worker_unit_seconds",
			Help: "Duration of unit executions, by outcome.", Buckets: prometheus.ExponentialBuckets(0.01, 4, 8)}, []string{"outcome"}),
		blobWaitSeconds: factory.NewCounter(prometheus.CounterOpts{Name: "crashcut_worker_blob_wait_seconds_total",
			Help: "Time that units spent waiting for blob downloads and uploads."}),
	}
}

// timedBlobs measures the time that units wait for blobs.
type timedBlobs struct {
	blobs   execution.Blobs
	metrics metrics
}

func (b timedBlobs) recordWait(startedAt time.Time) {
	b.metrics.blobWaitSeconds.Add(time.Since(startedAt).Seconds())
}

func (b timedBlobs) Acquire(ctx context.Context, hash digest.Hash) (path string, release func(), err error) {
	defer b.recordWait(time.Now())
	return b.blobs.Acquire(ctx, hash)
}

func (b timedBlobs) Put(ctx context.Context, data []byte) (digest.Hash, error) {
	defer b.recordWait(time.Now())
	return b.blobs.Put(ctx, data)
}
