package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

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
		statistics := finished.report.Statistics
		sum.CPUSeconds += statistics.CPUSeconds
		sum.UnitCount += statistics.UnitCount
	}
	return sum
}

// getReportTime returns the seconds after which percent of the jobs had been reported.
func (m *measurement) getReportTime(percent int) float64 {
	times := make([]float64, len(m.jobs))
	for index, finished := range m.jobs {
		times[index] = finished.committedAt.Sub(m.startedAt).Seconds()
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
	b.printLine("%d jobs from %d developers on %d workers with %d slots: %.1f s", len(m.jobs),
		m.developerCount, m.workerCount, m.slotCount, m.wallSeconds)
	b.printLine("  all submitted after %.1f s; 50%% reported after %.1f s, 99%% after %.1f s", lastSubmission.Seconds(),
		m.getReportTime(50), m.getReportTime(99))
	b.printLine("  %d units, %.0f core-seconds, %.0f%% of the slots' time; the clients took %.1f core-seconds",
		statistics.UnitCount, statistics.CPUSeconds,
		100*statistics.CPUSeconds/m.wallSeconds/float64(m.slotCount), m.clientCPUSeconds)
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
	slowest := slices.SortedFunc(slices.Values(m.jobs), func(x, y finishedJob) int { return y.committedAt.Compare(x.committedAt) })
	for _, finished := range slowest[:min(len(slowest), slowestJobCount)] {
		statistics := finished.report.Statistics
		b.printLine(
			"  late job %s: submitted after %.1f s, reported after %.1f s, %d units, %.1f core-seconds",
			finished.report.Name,
			finished.submittedAt.Sub(m.startedAt).Seconds(),
			finished.committedAt.Sub(m.startedAt).Seconds(),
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
