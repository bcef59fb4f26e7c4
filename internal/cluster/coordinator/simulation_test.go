package coordinator_test

import (
	"bytes"
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// The simulation runs the real replication.Node, ledger and scheduler in virtual time. It injects faults
// for faultDuration, heals them, and then requires every job to complete.
const (
	faultDuration    = 60 * time.Second
	recoveryDuration = 120 * time.Second
	// cleanupDelay is the time after the last fault at which an unfinished simulation with defersCleanup gets its cleanup.
	cleanupDelay = 30 * time.Second
)

var (
	seedCount = flag.Uint64("seeds", 24, "number of simulation seeds")
	firstSeed = flag.Uint64("first-seed", 0, "first simulation seed")
)

// violation is the panic value with which a check ends a simulation.
type violation string

type simulation struct {
	random *rand.Rand
	now    time.Duration
	events eventQueue
	// eventCount orders the events of one instant.
	eventCount int

	isFaulty bool
	// defersCleanup means that the operator does not stop replaced machines. That may halt the group, but
	// must break no other promise.
	defersCleanup bool
	// staleLimit is the number of coordinators that may have lost state and not yet caught up.
	staleLimit  int
	lossPercent int
	// blocked has the pairs of source and destination addresses between which all messages are lost.
	blocked map[[2]string]bool

	// machines has the present occupant of each slot, and hosts also the replaced ones.
	machines []*simulatedCoordinator
	hosts    map[string]*simulatedCoordinator
	workers  []*simulatedWorker

	// commands has the hash of the first command that any coordinator applied at each log index.
	commands map[uint64]digest.Hash
	// observedRevision is the highest revision that a finished request has seen, and reports what it saw.
	observedRevision uint64
	reports          map[string]api.Job
	jobIDs           map[string]string
	submissionCount  int
	committedUnits   map[api.UnitID]bool
	// counts shows that the faults and the paths of interest did occur.
	counts map[string]int
}

type event struct {
	time           time.Duration
	sequenceNumber int
	run            func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequenceNumber < q[j].sequenceNumber
}
func (q *eventQueue) Push(element any) { *q = append(*q, element.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{s.now + delay, s.eventCount, run})
}

// repeatEvent calls run at random intervals around period.
func (s *simulation) repeatEvent(period time.Duration, run func()) {
	s.scheduleEvent(period*3/4+s.drawDuration(period/2), func() {
		run()
		s.repeatEvent(period, run)
	})
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawFault(percent int) bool { return s.isFaulty && s.random.IntN(100) < percent }

func (s *simulation) requireCondition(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		panic(violation(fmt.Sprintf(format, arguments...)))
	}
}

// sendMessage runs deliver zero, one or two times, each after its own delay.
func (s *simulation) sendMessage(source, destination string, deliver func()) {
	if s.blocked[[2]string{source, destination}] || s.drawFault(s.lossPercent) {
		return
	}
	for isDue := true; isDue; isDue = s.drawFault(2) {
		delay := s.drawDuration(10 * time.Millisecond)
		if s.drawFault(4) {
			delay = s.drawDuration(4 * time.Second)
		}
		s.scheduleEvent(delay, deliver)
	}
}

// runSimulation returns the violated promise, or the empty string. It needs isolateTest, because the connections that
// other tests leave behind read the source of randomness which it replaces.
func runSimulation(
	t *testing.T, seed uint64, slotCount, staleLimit int, defersCleanup bool, extraFaults ...func(*simulation),
) (s *simulation, failure string) {
	cryptotest.SetGlobalRandom(t, seed) // The Raft library draws its election timeouts from crypto/rand.
	s = &simulation{
		random: rand.New(rand.NewPCG(seed, 1)), isFaulty: true, staleLimit: staleLimit, defersCleanup: defersCleanup,
		blocked: map[[2]string]bool{}, hosts: map[string]*simulatedCoordinator{}, commands: map[uint64]digest.Hash{},
		reports: map[string]api.Job{}, jobIDs: map[string]string{}, committedUnits: map[api.UnitID]bool{}, counts: map[string]int{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			failure = fmt.Sprintf("at %s: %T: %v", s.now, cause, cause)
		}
	}()
	s.lossPercent = s.random.IntN(10)
	s.startCoordinators(slotCount)
	s.startClients()
	s.repeatEvent(time.Duration(200+s.random.IntN(1500))*time.Millisecond, s.injectFault)
	for _, inject := range extraFaults {
		s.repeatEvent(700*time.Millisecond, func() { inject(s) })
	}
	s.scheduleEvent(faultDuration, func() { s.isFaulty = false; clear(s.blocked) })
	if defersCleanup {
		s.scheduleEvent(faultDuration+cleanupDelay, s.performDeferredCleanup)
	}

	for s.isFaulty || !s.isFinished() {
		if s.now > faultDuration+recoveryDuration {
			s.requireCondition(false, "no completion within %s of the last fault\n%s", recoveryDuration, s.describeState())
		}
		for limit := s.now + time.Second; s.now < limit; {
			next := heap.Pop(&s.events).(event)
			s.now = next.time
			next.run()
		}
	}
	s.requireCondition(len(s.reports) == s.submissionCount, "%d submissions made %d jobs", s.submissionCount, len(s.reports))
	for _, final := range s.reports {
		requireExpectedReport(t, final.Spec, final.Report)
	}
	for _, machine := range s.machines[1:] {
		s.requireCondition(bytes.Equal(machine.encodeLedger(), s.machines[0].encodeLedger()), "the ledgers differ at the same revision")
	}
	return s, ""
}

func (s *simulation) isFinished() bool {
	for _, id := range s.jobIDs {
		if s.reports[id].Report.Status != report.Complete {
			return false
		}
	}
	for _, machine := range s.machines {
		if machine.node == nil || machine.state.Ledger.Revision != s.machines[0].state.Ledger.Revision {
			return false
		}
	}
	return len(s.jobIDs) == s.submissionCount
}

func (s *simulation) describeState() string {
	var text strings.Builder
	for _, c := range s.listHosts() {
		if c.node != nil {
			fmt.Fprintf(&text, "%s: %+v\n", c.address, c.node.GetStatus())
		}
	}
	for _, current := range s.reports {
		if current.Report.Status != report.Complete {
			fmt.Fprintf(&text, "%s: %s %s\n", current.Report.Name, current.Report.Status, current.Report.Error)
		}
	}
	return text.String()
}

func runWithBothCleanups(t *testing.T, test func(t *testing.T, defersCleanup bool)) {
	if !isolateTest(t) {
		return
	}
	t.Run("prompt cleanup", func(t *testing.T) { test(t, false) })
	t.Run("deferred cleanup", func(t *testing.T) { test(t, true) })
}

func TestSimulation(t *testing.T) { runWithBothCleanups(t, simulateFaults) }

func simulateFaults(t *testing.T, defersCleanup bool) {
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		slotCount := []int{3, 3, 5, 3, 5, 3, 5, 1}[seed%8]
		s, failure := runSimulation(t, seed, slotCount, slotCount/2, defersCleanup)
		if failure != "" {
			t.Fatalf("seed %d, %d coordinators: %s", seed, slotCount, failure)
		}
		for name, count := range s.counts {
			totals[name] += count
		}
	}
	t.Log(totals)
	for _, name := range []string{"empty disk", "old disk", "replacement", "failed write", "received snapshot", "read", "commit during faults", "discarded result"} {
		if *seedCount >= 8 && totals[name] == 0 {
			t.Errorf("no seed had the event %q", name)
		}
	}
}

func (s *simulation) transferLeadership() {
	for _, c := range s.machines {
		if slot := s.random.IntN(len(s.machines)); s.isFaulty {
			c.runInput(func() error { c.node.TransferLeadership(slot); return nil })
		}
	}
}

func TestSimulationWithLeadershipTransfers(t *testing.T) {
	runWithBothCleanups(t, simulateLeadershipTransfers)
}

func simulateLeadershipTransfers(t *testing.T, defersCleanup bool) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		slotCount := []int{3, 5}[seed%2]
		if _, failure := runSimulation(t, seed, slotCount, slotCount/2, defersCleanup, (*simulation).transferLeadership); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	first, _ := runSimulation(t, 7, 3, 1, true)
	second, _ := runSimulation(t, 7, 3, 1, true)
	if first.eventCount != second.eventCount || !bytes.Equal(first.machines[0].encodeLedger(), second.machines[0].encodeLedger()) {
		t.Fatalf("two runs of one seed had %d and %d events, or different ledgers", first.eventCount, second.eventCount)
	}
}

// The checks must notice the data loss that follows when the fault model is exceeded.
func TestSimulationDetectsLossOfAllDisks(t *testing.T) {
	if !isolateTest(t) {
		return
	}
	for seed := range uint64(50) {
		if _, failure := runSimulation(t, seed, 3, 3, false); strings.Contains(failure, "violation") && !strings.Contains(failure, "no completion") {
			t.Log(failure)
			return
		}
	}
	t.Fatal("no seed violated a promise")
}
