package blobstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serviceMetrics struct {
	sentBytes, receivedBytes, redirections         prometheus.Counter
	corruptCopies, repairedCopies, collectedCopies prometheus.Counter
}

func newCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "crashcut_blob_" + name + "_total", Help: help})
}

func newServiceMetrics(registerer prometheus.Registerer, store *store, repair *repairStatus) serviceMetrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "crashcut_blob_copies", Help: "Blob copies on this node."}, func() float64 {
		copyCount, _ := store.getUsage()
		return float64(copyCount)
	})
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "crashcut_blob_stored_bytes", Help: "Size of the blob copies on this node."},
		func() float64 {
			_, byteCount := store.getUsage()
			return float64(byteCount)
		},
	)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "crashcut_blob_missing_copies",
		Help: "Live blobs that this node owns and lacks. At least 1 until its first scan has finished."}, repair.getMissingGauge)
	return serviceMetrics{
		sentBytes:       newCounter(registerer, "sent_bytes", "Compressed blob bytes sent."),
		receivedBytes:   newCounter(registerer, "received_bytes", "Compressed blob bytes received in uploads."),
		redirections:    newCounter(registerer, "redirections", "Downloads that were directed to a worker."),
		corruptCopies:   newCounter(registerer, "corrupt_copies", "Copies that failed verification."),
		repairedCopies:  newCounter(registerer, "repaired_copies", "Missing copies that were fetched again."),
		collectedCopies: newCounter(registerer, "collected_copies", "Copies removed by garbage collection."),
	}
}

type cacheMetrics struct {
	storageBytes, peerBytes, sentBytes, peerFailures prometheus.Counter
}

func newCacheMetrics(registerer prometheus.Registerer) cacheMetrics {
	return cacheMetrics{
		storageBytes: newCounter(registerer, "cache_storage_bytes", "Compressed bytes downloaded from storage nodes."),
		peerBytes:    newCounter(registerer, "cache_peer_bytes", "Compressed bytes downloaded from other workers."),
		sentBytes:    newCounter(registerer, "cache_sent_bytes", "Compressed bytes sent to other workers."),
		peerFailures: newCounter(registerer, "cache_peer_failures", "Downloads from another worker that failed."),
	}
}
