package schedule

import (
	"bytes"
	"maps"
	"slices"
)

// The read that ends a wait races with the change that it awaits. Unless the rank has waited in that execution, the search reverses
// the race, finds the iteration idle, and ends without a class. The races of the other ranks in that execution would be reversed
// again, which multiplies the executions by the waits of each rank.
//
// A rank is deterministic, so a read whose location only its own causal past has changed has a result that this past determines.
// Once one execution has shown that such a read ends an idle iteration, no reversal that leads to it is needed.

// deferralLimit bounds the reversals in IdleReads.Deferred. Further ones are added to the search at once.
const deferralLimit = 1 << 14

// IsolatedRead identifies a read by its causal past, which has every change that the read can see.
type IsolatedRead struct {
	_    struct{} `cbor:",toarray"`
	Site uint64
	Key  Hash
}

// IdleReads is what a search knows of isolated reads.
type IdleReads struct {
	// Sites has each Step.Site that has ended an idle iteration. Only the reversals that lead to those are deferred.
	Sites map[uint64]bool `cbor:",omitempty"`
	// States and Deferred are indexed by IsolatedRead.Key.
	States        map[Hash]ReadState          `cbor:",omitempty"`
	Deferred      map[Hash][]DeferredReversal `cbor:",omitempty"`
	DeferredCount int                         `cbor:",omitempty"`
}

// ReadState says what happens to the reversals that lead to an isolated read.
type ReadState uint8

const (
	// The reversals of an unknown read wait until the unbounded search has no task. One is then added, and the read is probed.
	readUnknown ReadState = iota
	// If that search has no task again and the read is not idle, it is released: all of its reversals are added.
	readProbed
	readReleased
	// The reversals of an idle read are dropped.
	readIdle
)

// DeferredReversal holds the arguments of Search.addReversal.
type DeferredReversal struct {
	_        struct{} `cbor:",toarray"`
	Prefix   Task
	Phase    int
	PhaseKey Hash
	Reversal Reversal
}

// isolationIndex computes the isolated reads of one phase.
type isolationIndex struct {
	steps order
	start Hash
	// pasts has a hash of the causal past of each step, including the step. changes has the steps that change each location.
	pasts   []Hash
	changes map[uint64][]int
}

// newIsolationIndex returns nil for a bounded task, where requests are reordered, and for a phase whose order omits conflicts.
func (p *phase) newIsolationIndex(task Task) *isolationIndex {
	isRelaxed := func(step transition) bool { return len(step.mergedAccesses) > 0 || p.readsCounter(step) }
	if task.IsBounded || len(task.Orders)+len(p.result.Reorderings) > 0 || slices.ContainsFunc(p.steps, isRelaxed) {
		return nil
	}
	return &isolationIndex{steps: p.steps, start: p.result.Key}
}

func (x *isolationIndex) indexSteps() {
	x.pasts, x.changes = make([]Hash, len(x.steps)), map[uint64][]int{}
	for index := range x.steps {
		step := &x.steps[index]
		var predecessors [][]byte
		for _, earlier := range step.races {
			if !x.steps[earlier].isErased {
				predecessors = append(predecessors, x.pasts[earlier][:])
			}
		}
		slices.SortFunc(predecessors, bytes.Compare)
		x.pasts[index] = HashBytes(slices.Concat(x.encodeLocalPast(step), step.Effect[:], slices.Concat(predecessors...)))
		for _, access := range step.Accesses {
			if access.IsChange() {
				x.changes[access.Location] = append(x.changes[access.Location], index)
			}
		}
	}
}

// encodeLocalPast identifies the state of the rank of step before it.
func (x *isolationIndex) encodeLocalPast(step *transition) []byte {
	past := x.start
	if step.previous != none {
		past = x.pasts[step.previous]
	}
	return appendIntegers(past[:], step.rank, int(step.Site), step.RequestNumber)
}

// findIsolatedRead returns nil unless the step at index is an isolated read once the block at omittedNode is left out.
func (x *isolationIndex) findIsolatedRead(index, omittedNode int) *IsolatedRead {
	read := &x.steps[index]
	if read.RequestNumber > 0 || slices.ContainsFunc(read.Accesses, Access.IsChange) {
		return nil
	}
	if x.pasts == nil {
		x.indexSteps()
	}
	data := x.encodeLocalPast(read)
	for _, access := range compactAccesses(read.Accesses) {
		for _, change := range x.changes[access.Location] {
			isInPast := read.previous != none && x.steps.happensBefore(change, read.previous)
			if change < index && !isInPast && x.steps[change].node != omittedNode && hasConflict(x.steps[change].Accesses, []Access{access}) {
				return nil
			}
		}
		data = appendIntegers(data, int(access.Location), int(access.Start), int(access.End))
	}
	return &IsolatedRead{Site: read.Site, Key: HashBytes(data)}
}

// findReversedRead returns the isolated read that the block later becomes before the block earlier, or nil. x may be nil.
func (x *isolationIndex) findReversedRead(earlier, later *transition) *IsolatedRead {
	if x == nil || later.isErased {
		return nil
	}
	// A block of the unbounded search ends with its only step that has accesses.
	offset := slices.IndexFunc(x.steps[later.firstStep:], func(step transition) bool { return len(step.Accesses) > 0 })
	return x.findIsolatedRead(later.firstStep+offset, earlier.node)
}

// listIdleReads returns the isolated reads that are the last step with accesses of an idle iteration. x may be nil.
func (x *isolationIndex) listIdleReads() (reads []IsolatedRead) {
	if x == nil {
		return nil
	}
	hasLaterRead := make([]bool, len(x.steps))
	for index := len(x.steps) - 1; index >= 0; index-- {
		step := &x.steps[index]
		if !step.isErased {
			continue
		}
		if step.previous != none {
			hasLaterRead[step.previous] = hasLaterRead[index] || len(step.Accesses) > 0
		}
		if len(step.Accesses) > 0 && !hasLaterRead[index] {
			if read := x.findIsolatedRead(index, none); read != nil {
				reads = append(reads, *read)
			}
		}
	}
	return reads
}

func (r *IdleReads) setState(key Hash, state ReadState) {
	if r.States == nil {
		r.States = map[Hash]ReadState{}
	}
	r.States[key] = state
}

// takeDeferred removes the first count deferred reversals of key, and returns them.
func (r *IdleReads) takeDeferred(key Hash, count int) []DeferredReversal {
	deferred := r.Deferred[key]
	if r.DeferredCount -= count; count == len(deferred) {
		delete(r.Deferred, key)
	} else {
		r.Deferred[key] = deferred[count:]
	}
	return deferred[:count]
}

func (r *IdleReads) addIdleRead(read IsolatedRead) {
	if r.Sites == nil {
		r.Sites = map[uint64]bool{}
	}
	r.Sites[read.Site] = true
	r.setState(read.Key, readIdle)
	r.takeDeferred(read.Key, len(r.Deferred[read.Key]))
}

// deferReversal reports whether it has dropped or stored candidate. Otherwise the caller adds it to the search.
func (r *IdleReads) deferReversal(candidate DeferredReversal) bool {
	read := candidate.Reversal.Read
	switch {
	case read == nil || !r.Sites[read.Site] || r.States[read.Key] == readReleased:
		return false
	case r.States[read.Key] == readIdle:
		return true
	case r.DeferredCount >= deferralLimit:
		return false
	case r.Deferred == nil:
		r.Deferred = map[Hash][]DeferredReversal{}
	}
	r.Deferred[read.Key], r.DeferredCount = append(r.Deferred[read.Key], candidate), r.DeferredCount+1
	return true
}

// releaseReversals adds deferred reversals until the unbounded search has a task, or none is left.
func (s *Search) releaseReversals() {
	for r := &s.IdleReads; s.Levels[unboundedLevel].OpenCount == 0 && r.DeferredCount > 0; {
		for _, key := range slices.SortedFunc(maps.Keys(r.Deferred), func(a, b Hash) int { return bytes.Compare(a[:], b[:]) }) {
			state, count := readReleased, len(r.Deferred[key])
			if r.States[key] == readUnknown {
				state, count = readProbed, 1
			}
			r.setState(key, state)
			for _, deferred := range r.takeDeferred(key, count) {
				s.addReversal(deferred.Prefix, deferred.Phase, deferred.PhaseKey, deferred.Reversal)
			}
		}
	}
}
