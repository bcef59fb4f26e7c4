package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// A leader with a slow processor or link still sends its heartbeats in time. So the followers compare its response time with
// each other's, and it hands over if its own work does not explain the difference; see journal/leadership-transfer.md.
const (
	// latencyProbeCount probes, one per latencyProbeInterval, decide by their median.
	latencyProbeInterval, latencyProbeCount = 250 * time.Millisecond, 9
	// A slow leader answers after at least slowLatency, and slowLatencyFactor times later than a follower.
	slowLatency, slowLatencyFactor = 50 * time.Millisecond, 10
	// A leader that uses busyCoreFraction of a core is busy, as its successor would be.
	busyCoreFraction = 0.5
	// slowTransferInterval bounds the rate of transfers if the load follows the leader, as on a link that it fills.
	slowTransferInterval = time.Minute
)

// latencyMonitor has the latest probes. It is safe for concurrent use.
type latencyMonitor struct {
	mutex sync.Mutex
	// term is that of all latencies, which are by address and oldest first.
	term      uint64
	latencies map[string][]time.Duration
	// usages has this process's CPU time at each probe.
	usages []usage
	// transferredAt is when this coordinator has last begun to hand over for its latency.
	transferredAt time.Time
}

type usage struct {
	measuredAt time.Time
	cpuTime    time.Duration
}

func appendProbe[T any](values []T, value T) []T {
	return append(values[max(0, len(values)+1-latencyProbeCount):], value)
}

func (m *latencyMonitor) recordProbes(term uint64, latencies map[string]time.Duration, current usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latencies == nil || m.term != term {
		m.term = term
		m.latencies = map[string][]time.Duration{}
	}
	for address, latency := range latencies {
		m.latencies[address] = appendProbe(m.latencies[address], latency)
	}
	m.usages = appendProbe(m.usages, current)
}

// isSlow reports whether the coordinator at address is slow in comparison with any other.
func (m *latencyMonitor) isSlow(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	getMedian := func(latencies []time.Duration) time.Duration {
		return slices.Sorted(slices.Values(latencies))[len(latencies)/2]
	}
	if len(m.latencies[address]) < latencyProbeCount {
		return false
	}
	latency := getMedian(m.latencies[address])
	for _, others := range m.latencies {
		if latency >= max(slowLatency, slowLatencyFactor*getMedian(others)) {
			return true
		}
	}
	return false
}

// isTransferDue reports whether this coordinator must hand over, now that the followers find it slow.
func (m *latencyMonitor) isTransferDue(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.usages) < 2 {
		return false
	}
	first, last := m.usages[0], m.usages[len(m.usages)-1]
	if (last.cpuTime - first.cpuTime).Seconds() >= busyCoreFraction*last.measuredAt.Sub(first.measuredAt).Seconds() {
		return false
	}
	if now.Sub(m.transferredAt) >= slowTransferInterval {
		m.transferredAt = now
	}
	return now.Sub(m.transferredAt) < clockTransferWindow
}

// probeLatencies runs once per latencyProbeInterval, on one goroutine. A failed probe counts as that interval.
func (s *Server) probeLatencies(ctx context.Context, _ time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, latencyProbeInterval)
	defer cancel()
	status, latencies := s.getStatus(), map[string]time.Duration{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, member := range status.Members {
		if member.Address == s.config.Address || status.Leader == s.config.Address || status.Leader == "" {
			continue
		}
		probes.Go(func() {
			startedAt, latency := time.Now(), latencyProbeInterval
			if _, err := api.GetLeader.Call(ctx, s.httpClient, member.Address, api.Empty{}); err == nil {
				latency = time.Since(startedAt)
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies[member.Address] = latency
		})
	}
	probes.Wait()
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	s.latency.recordProbes(status.Term, latencies, usage{time.Now(), time.Duration(resources.Utime.Nano() + resources.Stime.Nano())})
}

// selectComplaints returns replies with only the followers that find the leader slow, or nil unless those are a majority of all members.
func selectComplaints(replies []peerHealth) []peerHealth {
	complaints, count := make([]peerHealth, len(replies)), 0
	for slot, health := range replies {
		if health.IsLeaderSlow {
			complaints[slot] = health
			count++
		}
	}
	if count <= len(replies)/2 {
		return nil
	}
	return complaints
}

// transferIfSlow takes a new result of collectHealth. The successor's log may lag, because a slow leader sends it late.
func (s *Server) transferIfSlow(ctx context.Context, members []replication.MemberStatus, replies []peerHealth) {
	if slot, _ := rankSuccessors(members, selectComplaints(replies), 0); slot >= 0 && s.latency.isTransferDue(time.Now()) {
		s.transferLeadership(ctx, slot, fmt.Sprintf("the leader answers %d times later than the followers", slowLatencyFactor))
	}
}
