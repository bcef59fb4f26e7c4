package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The statuses of an execution.
const (
	statusCommitted = "committed"
	statusDuplicate = "duplicate" // Another execution was committed first.
	statusWithheld  = "withheld"  // The result waits for an equal one.
	statusAudited   = "audited"   // The unit was committed before, and ran to test a worker.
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
			Help: "Time that units spent waiting for their blobs."}),
	}
}
