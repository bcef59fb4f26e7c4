package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/node"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
	"lakemoor.example/crashcut/internal/result/report"
)

const metricPrefix = "crashcut_coordinator_"

type metrics struct {
	registry         *prometheus.Registry
	requests         *prometheus.CounterVec
	submissions      *prometheus.CounterVec
	committedUnits   prometheus.Counter
	discardedResults prometheus.Counter
	commitSeconds    prometheus.Histogram
}

func newMetrics(s *Server) *metrics {
	registry := node.NewRegistry()
	registry.MustRegister(stateCollector{s})
	factory := promauto.With(registry)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	return &metrics{
		registry: registry,
		requests: factory.NewCounterVec(describe("requests_total", "Authorized requests, by method and result."),
			[]string{"method", "result"}),
		submissions:      factory.NewCounterVec(describe("submissions_total", "Submitted jobs, by result."), []string{"result"}),
		committedUnits:   factory.NewCounter(describe("committed_units_total", "Unit results that this coordinator committed as the leader.")),
		discardedResults: factory.NewCounter(describe("discarded_results_total", "Results that arrived for a unit that was not pending.")),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "commit_seconds", Help: "Time from the proposal of a command to its application.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
}

// stateCollector reads the replica, the ledger and the scheduler at each scrape.
type stateCollector struct{ server *Server }

// Describe sends nothing, which makes the collector unchecked: its metrics depend on the role.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	// Nothing is sent under the machine's lock.
	var collected []prometheus.Metric
	add := func(kind prometheus.ValueType, name, help string, value int64, labels prometheus.Labels) {
		collected = append(collected,
			prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, float64(value)))
	}
	addGauge := func(name, help string, value int) { add(prometheus.GaugeValue, name, help, int64(value), nil) }
	addCounter := func(name, help string, value int64) { add(prometheus.CounterValue, name+"_total", help, value, nil) }

	status := c.server.getStatus()
	addGauge("term", "The Raft term.", int(status.Term))
	addGauge("applied_index", "The last log entry that has been applied.", int(status.AppliedIndex))
	jobCounts := readLedger(c.server.machine, func(state *ledger.Ledger) map[report.Status]int64 {
		addGauge("pending_units", "Pending units of the unfinished jobs.", state.GetPendingUnitCount())
		counts := map[report.Status]int64{
			report.Queued:     0,
			report.Running:    0,
			report.Complete:   0,
			report.Incomplete: 0,
			report.Cancelled:  0,
			report.Error:      0,
		}
		for _, record := range state.Jobs {
			counts[record.Status]++
		}
		return counts
	})
	for jobStatus, count := range jobCounts {
		add(prometheus.GaugeValue, "jobs", "Retained jobs, by status.", count, prometheus.Labels{"status": string(jobStatus)})
	}

	isLeader := 0
	_ = c.server.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error { // A follower has no scheduler.
		isLeader = 1
		workers, slotCount, leaseCount := current.ListWorkers(), 0, 0
		for _, worker := range workers {
			slotCount, leaseCount = slotCount+worker.SlotCount, leaseCount+len(worker.Running)
		}
		addGauge("workers", "Live workers.", len(workers))
		addGauge("slots", "Slots of the live workers.", slotCount)
		addGauge("leases", "Units that are running.", leaseCount)
		counters := current.GetCounters()
		addCounter("grants", "Leases granted since this coordinator became the leader.", counters.Grants)
		addCounter("local_grants", "Grants to a worker that had the trace.", counters.LocalGrants)
		addCounter("duplicate_grants", "Grants that repeat a straggler.", counters.DuplicateGrants)
		addCounter("adopted_leases", "Running units that workers announced.", counters.AdoptedLeases)
		addCounter("unit_failures", "Failures that a unit caused.", counters.UnitFailures)
		addCounter("lost_leases", "Leases that ended with the death or a fault of their worker.", counters.LostLeases)
		addCounter("preemptions", "Units that were stopped so that another developer or batch gets its share.", counters.Preemptions)
		addCounter("withheld_results", "Results that waited for an equal one from another worker.", counters.WithheldResults)
		addCounter("confirmed_results", "Results that equal that of another worker.", counters.ConfirmedResults)
		addCounter("lost_votes", "Results that differ from those of two other workers.", counters.LostVotes)
		addCounter("irreproducible_units", "Units without two equal results.", counters.IrreproducibleUnits)
		addCounter("audits", "Grants that repeat a committed unit to test a worker.", counters.Audits)
		return nil
	})
	addGauge("is_leader", "1 if this coordinator leads.", isLeader)
	for _, metric := range collected {
		output <- metric
	}
}
