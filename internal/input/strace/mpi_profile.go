package strace

import (
	_ "embed"
	"fmt"
	"slices"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// In any call, an MPI library reads all sockets that are ready, so a read does not show a wait. A preloaded library reports
// the usual calls, which then order the ranks as the standard says. Bytes that one such call sends and another reads
// order nothing. All other bytes, such as those of MPI-IO, still do.

//go:embed mpiprofile/profile.c
var mpiProfileSource []byte

// mpiStepFormat is that of the paths with which the library reports a step: its name, the key of the communicator, the own rank
// and that of the peer in it, the tag, and the handles of the communicator and the request.
const mpiStepFormat = "/crashcut-mpi/%s %d %d %d %d %d %d"

// The peers that are no ranks.
const allRanks, noRank = -1, -2

// mpiRoute identifies a sequence of messages, or that of the collectives of a communicator.
type mpiRoute struct {
	communicator, source, destination, tag int
	// creationNumber separates the messages of communicators with equal members.
	creationNumber int
	isCollective   bool
}

// mpiOperation is one element of such a sequence.
type mpiOperation struct {
	mpiRoute
	index int
}

// mpiJob is shared by the descendants of one launcher.
type mpiJob struct {
	// sends holds the clocks of the messages, and arrivals those with which each rank has entered a collective.
	sends    map[mpiRoute][]clock
	arrivals map[mpiOperation]map[int]clock
	// handles holds the communicators of the sends. Those with equal members have one key, unless their creation was reported.
	handles map[mpiRoute][]int
	callers []*mpiCaller
	// isUnsupported is set by a call after which messages cannot be matched. Every read then counts as a wait.
	isUnsupported bool
	// mergesErrors is that of the launcher's thread.
	mergesErrors bool
}

func newMPIJob() *mpiJob {
	return &mpiJob{sends: map[mpiRoute][]clock{}, arrivals: map[mpiOperation]map[int]clock{}, handles: map[mpiRoute][]int{}}
}

// mpiCaller is the thread of a rank that calls MPI.
type mpiCaller struct {
	thread                 *thread
	isInCall, isFinalizing bool
	// drainedClock covers what the library has read without the program's waiting for it.
	drainedClock clock
	// counts holds the number of receives or collectives that have begun.
	counts map[mpiRoute]int
	// creationCounts is indexed by a key, and creationNumbers by a handle. All members create communicators in one order.
	creationCounts, creationNumbers map[int]int
	// requests is indexed by a handle. MPICH has one handle for all sends that are complete at once.
	requests map[int][]mpiOperation
}

func (t *thread) isInMPICall() bool {
	caller := t.process.mpiCaller
	return caller != nil && caller.thread == t && caller.isInCall && !t.process.mpiJob.isUnsupported
}

// getReadClock returns the clock that learns of the bytes from profiled calls, and of the ends of streams.
func (t *thread) getReadClock() clock {
	if t.isInMPICall() {
		return t.process.mpiCaller.drainedClock
	}
	return t.process.clock
}

// applyMPIStep models an access call, which may be a report of the library.
func (m *model) applyMPIStep(t *thread, c *call) {
	var step string
	var route mpiRoute
	var handle, request int
	_, err := fmt.Sscanf(c.names.absent, mpiStepFormat, &step, &route.communicator, &route.destination, &route.source, &route.tag, &handle, &request)
	if err != nil {
		return
	}
	p, job := t.process, t.process.mpiJob
	if p.mpiCaller == nil {
		p.mpiCaller = &mpiCaller{thread: t, drainedClock: m.timeline.newClock(), counts: map[mpiRoute]int{}, requests: map[int][]mpiOperation{}}
		p.mpiCaller.creationCounts, p.mpiCaller.creationNumbers = map[int]int{}, map[int]int{}
		job.callers = append(job.callers, p.mpiCaller)
	}
	if step == "unsupported" || p.mpiCaller.thread != t {
		job.isUnsupported = true
		for _, caller := range job.callers {
			caller.thread.process.clock.mergeClock(caller.drainedClock)
		}
	}
	switch caller := p.mpiCaller; step {
	case "create":
		caller.creationCounts[route.communicator]++
		caller.creationNumbers[handle] = caller.creationCounts[route.communicator]
	case "destroy":
		delete(caller.creationNumbers, handle)
	}
	if route.creationNumber = p.mpiCaller.creationNumbers[handle]; step == "send" {
		route.source, route.destination = route.destination, route.source
		job.handles[route] = slices.Compact(append(job.handles[route], handle))
	}
	if !job.isUnsupported {
		p.mpiCaller.applyStep(step, route, request)
	}
}

func (c *mpiCaller) applyStep(step string, route mpiRoute, request int) {
	p, collectives := c.thread.process, mpiRoute{communicator: route.communicator, isCollective: true}
	switch job := p.mpiJob; step {
	case "enter", "leave":
		c.isInCall = step == "enter"
	case "finalize":
		c.isFinalizing = true
		p.clock.mergeClock(c.drainedClock)
	case "send":
		job.sends[route] = append(job.sends[route], slices.Clone(p.clock))
	case "probe":
		c.receiveMessage(mpiOperation{route, c.counts[route]})
	case "receive":
		c.receiveMessage(c.beginOperation(route))
	case "post":
		c.requests[request] = append(c.requests[request], c.beginOperation(route))
	case "complete":
		if posted := c.requests[request]; len(posted) == 0 {
			p.clock.mergeClock(c.drainedClock)
		} else if posted[0].source != noRank {
			c.receiveMessage(posted[0])
		}
		fallthrough
	case "free":
		c.requests[request] = c.requests[request][min(len(c.requests[request]), 1):]
	case "arrive":
		operation := c.beginOperation(collectives)
		if job.arrivals[operation] == nil {
			job.arrivals[operation] = map[int]clock{}
		}
		job.arrivals[operation][route.destination] = slices.Clone(p.clock)
	case "depart":
		for rank, arrival := range job.arrivals[mpiOperation{collectives, c.counts[collectives] - 1}] {
			if route.source == allRanks || route.source == rank {
				p.clock.mergeClock(arrival)
			}
		}
	}
}

func (c *mpiCaller) beginOperation(route mpiRoute) mpiOperation {
	c.counts[route]++
	return mpiOperation{route, c.counts[route] - 1}
}

func (c *mpiCaller) receiveMessage(message mpiOperation) {
	p := c.thread.process
	if sends := p.mpiJob.sends[message.mpiRoute]; message.index < len(sends) && len(p.mpiJob.handles[message.mpiRoute]) == 1 {
		p.clock.mergeClock(sends[message.index])
	} else {
		p.clock.mergeClock(c.drainedClock)
	}
}

// listMPICoverage returns an entry if the waits of some ranks are known only from their sockets.
func (m *model) listMPICoverage() []sdktrace.ScheduleCoverage {
	ranks := map[*process]bool{}
	for _, t := range m.threads {
		if p := t.process; p.mpiRank != nil && (p.mpiJob.isUnsupported || len(p.mpiJob.callers) == 0) {
			ranks[p.mpiRank] = true
		}
	}
	if len(ranks) == 0 {
		return nil
	}
	const text = "MPI ranks whose calls could not be profiled, so each counts as waiting for every message that its library has read"
	return []sdktrace.ScheduleCoverage{{Kind: "unprofiled_mpi_ranks", Text: text, Count: len(ranks)}}
}
