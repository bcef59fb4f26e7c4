package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

const (
	megabyte          = 1e6
	slowestJobCount   = 3
	coordinatorPrefix = "crashcut_coordinator_"
)

func (b *benchmark) printLine(format string, arguments ...any) {
	fmt.Fprintf(b.output, format+"\n", arguments...)
}

func (m *measurement) sumStatistics() (sum report.Statistics) {
	for _, finished := range m.jobs {
		statistics := finished.job.Report.Statistics
		sum.CPUSeconds += statistics.CPUSeconds
		sum.UnitCount += statistics.UnitCount
		sum.ReplayCount += statistics.ReplayCount
	}
	return sum
}

// getReportTime returns the seconds after which percent of the jobs had been reported.
func (m *measurement) getReportTime(percent int) float64 {
	times := make([]float64, len(m.jobs))
	for index, finished := range m.jobs {
		times[index] = finished.finishedAt.Sub(m.startedAt).Seconds()
	}
	return getPercentile(times, percent)
}

func (m *measurement) getWorkerIncrease(name string) float64 {
	return sumIncreases(m.workersBefore, m.workersAfter, name)
}

// getCoordinatorIncrease sums over the samples, so that a counter may restart with a new leader.
func (m *measurement) getCoordinatorIncrease(name string) (sum float64) {
	for _, address := range slices.Collect(maps.Keys(m.coordinatorTimeline[0])) {
		increase, _ := m.getCoordinatorRate(address, name)
		sum += increase
	}
	return sum
}

// getCoordinatorRate returns the growth of one coordinator's counter, and its highest rate per second.
func (m *measurement) getCoordinatorRate(address, name string) (increase, peakRate float64) {
	previous := m.coordinatorTimeline[0][address]
	for _, samples := range m.coordinatorTimeline[1:] {
		if current, exists := samples[address]; exists {
			step := getIncrease(previous, current, name)
			increase, peakRate = increase+step, max(peakRate, step/max(current.takenAt.Sub(previous.takenAt), sampleInterval).Seconds())
			previous = current
		}
	}
	return increase, peakRate
}

func (b *benchmark) printMeasurement(m *measurement) {
	statistics := m.sumStatistics()
	var lastSubmission time.Duration
	for _, finished := range m.jobs {
		lastSubmission = max(lastSubmission, finished.submittedAt.Sub(m.startedAt))
	}
	b.printLine("%d jobs (%.0f MB of traces) from %d developers on %d workers with %d slots: %.1f s", len(m.jobs),
		float64(m.uploadBytes)/megabyte, m.developerCount, m.workerCount, m.slotCount, m.wallSeconds)
	b.printLine("  all submitted after %.1f s; 50%% reported after %.1f s, 99%% after %.1f s", lastSubmission.Seconds(),
		m.getReportTime(50), m.getReportTime(99))
	b.printLine("  %d units, %.0f core-seconds, %.0f%% of the slots' time", statistics.UnitCount, statistics.CPUSeconds,
		100*statistics.CPUSeconds/m.wallSeconds/float64(m.slotCount))
	const unitSeconds = "crashcut_worker_unit_seconds/"
	b.printLine(
		"  slot-seconds: %.0f committed (%.0f waiting for blobs), %.0f discarded, %.0f failed",
		m.getWorkerIncrease(unitSeconds+"committed"),
		m.getWorkerIncrease("crashcut_worker_blob_wait_seconds_total"),
		m.getWorkerIncrease(unitSeconds+"duplicate")+m.getWorkerIncrease(unitSeconds+"obsolete"),
		m.getWorkerIncrease(unitSeconds+"failed"),
	)
	b.printLine("  blobs: %.0f MB from storage nodes, %.0f MB from workers, %.0f failed transfers between workers",
		m.getWorkerIncrease("crashcut_blob_cache_storage_bytes_total")/megabyte,
		m.getWorkerIncrease("crashcut_blob_cache_peer_bytes_total")/megabyte,
		m.getWorkerIncrease("crashcut_blob_cache_peer_failures_total"))
	lostWorkerCount := 0
	for address, before := range m.workersBefore {
		if m.workersAfter[address].values[startMetric] != before.values[startMetric] {
			lostWorkerCount++
		}
	}
	b.printLine("  faults: %d workers died or restarted, %.0f leases lost, %.0f unit failures", lostWorkerCount,
		m.getCoordinatorIncrease(coordinatorPrefix+"lost_leases_total"), m.getCoordinatorIncrease(coordinatorPrefix+"unit_failures_total"))
	b.printCoordinators(m)
	slowest := slices.SortedFunc(slices.Values(m.jobs), func(x, y finishedJob) int { return y.finishedAt.Compare(x.finishedAt) })
	for _, finished := range slowest[:min(len(slowest), slowestJobCount)] {
		statistics := finished.job.Report.Statistics
		b.printLine(
			"  late job %s: submitted after %.1f s, reported after %.1f s, %d units, %.1f core-seconds",
			finished.job.Report.Name,
			finished.submittedAt.Sub(m.startedAt).Seconds(),
			finished.finishedAt.Sub(m.startedAt).Seconds(),
			statistics.UnitCount,
			statistics.CPUSeconds,
		)
	}
	if b.isTimelinePrinted {
		b.printTimeline(m)
	}
}

func (b *benchmark) printCoordinators(m *measurement) {
	for _, address := range slices.Sorted(maps.Keys(m.coordinatorTimeline[0])) {
		role, peakMemory := "follower", 0.0
		for _, samples := range m.coordinatorTimeline {
			if peakMemory = max(peakMemory, samples[address].values[memoryMetric]); samples[address].values[coordinatorPrefix+"is_leader"] == 1 {
				role = "leader"
			}
		}
		cpuSeconds, peakCores := m.getCoordinatorRate(address, cpuMetric)
		received, peakReceived := m.getCoordinatorRate(address, receivedMetric)
		sent, peakSent := m.getCoordinatorRate(address, sentMetric)
		b.printLine("  %s %s: %.2f cores (peak %.2f), %.0f MB of memory, received %.0f MB (peak %.0f MB/s), sent %.0f MB (peak %.0f MB/s)",
			role, address, cpuSeconds/m.wallSeconds, peakCores, peakMemory/megabyte, received/megabyte, peakReceived/megabyte,
			sent/megabyte, peakSent/megabyte)
	}
}

func (b *benchmark) printTimeline(m *measurement) {
	for index, samples := range m.coordinatorTimeline[1:] {
		for address, current := range samples {
			if previous := m.coordinatorTimeline[index][address]; current.values[coordinatorPrefix+"is_leader"] == 1 {
				b.printLine("  %5.1f s: %4.0f workers, %4.0f leases, %6.0f pending, %5.0f commits, leader %.2f core-seconds",
					current.takenAt.Sub(m.startedAt).Seconds(), current.values[coordinatorPrefix+"workers"],
					current.values[coordinatorPrefix+"leases"], current.values[coordinatorPrefix+"pending_units"],
					getIncrease(previous, current, coordinatorPrefix+"committed_units_total"), getIncrease(previous, current, cpuMetric))
			}
		}
	}
}

// getPercentile returns the nearest-rank percentile of values, which is not empty.
func getPercentile(values []float64, percent int) float64 {
	return slices.Sorted(slices.Values(values))[(len(values)*percent+99)/100-1]
}

// verdictChecker requires that every job is complete, and that all jobs of one trace, in all batches
// that it sees, have the same states and findings.
type verdictChecker map[string]digest.Hash

// checkJobs also compares the verdicts with the manifests if usesManifest is set. It prints a digest of
// the results, which is equal for equal traces on every cluster.
func (digests verdictChecker) checkJobs(b *benchmark, jobs []finishedJob, usesManifest bool) error {
	var manifest night.Manifest
	var reports []report.Report
	var violations []string
	unexplorableCount, reusedCount := 0, 0
	for _, finished := range jobs {
		jobReport := finished.job.Report
		encoded, err := json.Marshal([]any{jobReport.States, jobReport.Findings})
		if err != nil {
			return err
		}
		digest := digest.HashBytes(encoded)
		if digests[finished.source.path] = cmp.Or(digests[finished.source.path], digest); digests[finished.source.path] != digest {
			violations = append(violations, jobReport.Name+": the result differs from another run of the same trace")
		}
		if jobReport.Status != report.Complete {
			violations = append(violations, fmt.Sprintf("%s: status is %s: %s", jobReport.Name, jobReport.Status, jobReport.Error))
		} else if usesManifest && finished.source.workload != nil {
			workload := *finished.source.workload
			workload.Name = jobReport.Name
			manifest.Workloads, reports = append(manifest.Workloads, workload), append(reports, jobReport)
		}
		if !jobReport.States.Unexplorable.IsZero() {
			unexplorableCount++
		}
		if finished.job.Report.ReusedFrom != "" {
			reusedCount++
		}
	}
	violations = append(violations, night.Verify(manifest, reports).Violations...)
	var all []byte
	for _, digest := range slices.SortedFunc(maps.Values(digests), func(x, y digest.Hash) int { return slices.Compare(x[:], y[:]) }) {
		all = append(all, digest[:]...)
	}
	b.printLine("  verdicts: %d checked against a manifest, %d violations, %d jobs with unexplorable states, %d reused results, digest %.12s",
		len(reports), len(violations), unexplorableCount, reusedCount, digest.HashBytes(all))
	for _, violation := range violations[:min(len(violations), 10)] {
		b.printLine("  violation: %.300s", violation)
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d violations", len(violations))
	}
	return nil
}
