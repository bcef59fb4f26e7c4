package record

import (
	"hash/maphash"
	"runtime"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// segmentID names a part of a rank's program in every execution that takes the same path through it.
type segmentID struct {
	// index counts the beginnings and ends of the rank's calls. Each phase starts at a multiple of segmentsPerPhase.
	rank, index int
	// read is zero outside TraceRead.
	read pathRead
	// callSite is zero outside a call. It tells a retry from the call after it, which has the same index.
	callSite Site
}

const segmentsPerPhase = 1 << 32

// segment is the exchanges of a rank between two consecutive call boundaries: an innermost call, or untraced reads.
type segment struct {
	segmentID
	// phase counts the collective calls before the segment. Nothing orders the segments of two ranks in one phase.
	phase int
	// sequence is the segment's index in profile.segments.
	sequence int
	// call indexes profile.calls, or is trace.None.
	call int32
	// exchangeSizes has the number of requests of each exchange.
	exchangeSizes []int
	// exchangeKinds has the result of hashExchangeKind for each exchange.
	exchangeKinds []uint64
	// retryIndex is the first exchange after the last wait for a lock.
	retryIndex int
	servers    []int
	// usesDisk is whether a request has changed or synced a disk.
	usesDisk bool
}

// profile is what the choice of further executions needs to know about the first.
type profile struct {
	// segments is in the order of their first exchanges.
	segments []*segment
	// calls includes the calls that failed.
	calls         []Call
	sites         []Site
	failedCalls   map[int32]bool
	exchangeCount int
	// markedPhases holds the phases in which a rank has a mark.
	markedPhases map[int]bool
	// idleExchangeCount is the longest run of a rank's exchanges without a disk call.
	idleExchangeCount int
	// hasBackgroundWork is whether a timer has fired, and hasServerWaits whether a server has waited for
	// another one or for a concurrent sync.
	hasBackgroundWork, hasServerWaits bool
	hasConcurrentSyncs                bool
	// resumeCount is the highest activeTask.resumeCount.
	resumeCount int
	// hasPeriodicTask is whether a timer was left at the end.
	hasPeriodicTask bool
	idle            idlePeriod
}

// addExchange returns the rank's current segment, with requests added to it.
func (p *profile) addExchange(rank *tracedRank, requests []wire.Request) *segment {
	p.exchangeCount++
	current, id := rank.segment, segmentID{rank: rank.index, index: rank.segmentIndex, read: rank.read}
	if call, t := rank.getCurrentCall(), &rank.recorder.trace; call != trace.None && t.Calls[call].Site != trace.None {
		id.callSite = t.Sites[t.Calls[call].Site]
	}
	if current == nil || current.segmentID != id || current.call != rank.getCurrentCall() {
		current = &segment{
			segmentID: id,
			phase:     rank.phase, sequence: len(p.segments), call: rank.getCurrentCall(),
		}
		rank.segment, p.segments = current, append(p.segments, current)
	}
	current.exchangeSizes = append(current.exchangeSizes, len(requests))
	current.exchangeKinds = append(current.exchangeKinds, hashExchangeKind(requests[0].Message))
	for _, request := range requests {
		if !slices.Contains(current.servers, request.Server) {
			current.servers = append(current.servers, request.Server)
		}
	}
	return current
}

// hashExchangeKind returns a hash of the caller's innermost frames and of the operation of request. It is valid only in this process.
func hashExchangeKind(request []byte) uint64 {
	var kind struct {
		addresses [12]uintptr
		operation [1]byte
	}
	runtime.Callers(2, kind.addresses[:])
	copy(kind.operation[:], request)
	return maphash.Comparable(exchangeKindSeed, kind)
}

var exchangeKindSeed = maphash.MakeSeed()

// hasSharedServer reports whether two ranks use one server in a phase with a disk call. Otherwise every
// schedule of the ranks gives the disk calls the same happens-before order.
func (p *profile) hasSharedServer() bool {
	return p.sharesServerInPhaseOf(func(current *segment) bool { return current.usesDisk })
}

// hasRacingMark reports whether two ranks use one server in a phase with a mark. The order of their requests then
// orders their marks, even without a disk call.
func (p *profile) hasRacingMark() bool {
	return p.sharesServerInPhaseOf(func(current *segment) bool { return p.markedPhases[current.phase] })
}

// sharesServerInPhaseOf reports whether two ranks use one server in the phase of a segment for which isSelected holds.
func (p *profile) sharesServerInPhaseOf(isSelected func(*segment) bool) bool {
	type phaseServer struct{ phase, server int }
	users, isShared, hasSelected := map[phaseServer]int{}, map[int]bool{}, map[int]bool{}
	for _, current := range p.segments {
		hasSelected[current.phase] = hasSelected[current.phase] || isSelected(current)
		for _, server := range current.servers {
			key := phaseServer{current.phase, server}
			if rank, isUsed := users[key]; isUsed && rank != current.rank {
				isShared[current.phase] = true
			}
			users[key] = current.rank
		}
		if isShared[current.phase] && hasSelected[current.phase] {
			return true
		}
	}
	return false
}
