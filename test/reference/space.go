package reference

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// ErrTooLarge means that a trace exceeds the Limits, or has over 64 micro-operations on one server.
var ErrTooLarge = errors.New("the trace is too large for the reference")

// Limits bounds an enumeration.
type Limits struct {
	// StateCount limits the crash states, and PairCount the (cut, state) pairs.
	StateCount, PairCount int
}

// Space holds every crash state of a trace.
type Space struct {
	// States is in order of discovery.
	States []*State

	trace   *trace.Trace
	servers []*server
	// events lists the events of each process, and positions is its inverse.
	events    [][]int32
	positions []int32
}

// State is a crash state with all the cuts that permit it.
type State struct {
	// Cuts holds the number of executed events of each process.
	Cuts [][]int32
	// sets holds the persisted operations of each server.
	sets []uint64
}

// EnumerateStates returns the crash states of t.
func EnumerateStates(t *trace.Trace, limits Limits) (*Space, error) {
	space, err := executeTrace(t)
	if err != nil {
		return nil, err
	}
	permittedSets := make([][][]uint64, len(space.servers))
	for index, current := range space.servers {
		if len(current.operations) <= 64 && !t.IsVersion1 {
			current.addReuses(space.events[index])
		}
		if len(current.operations) > 64 {
			return nil, ErrTooLarge
		}
		for eventCount := range len(space.events[index]) + 1 {
			sets, isComplete := current.listPermittedSets(eventCount, limits.StateCount)
			if !isComplete {
				return nil, ErrTooLarge
			}
			permittedSets[index] = append(permittedSets[index], sets)
		}
	}
	cuts, err := space.listCuts(limits.PairCount)
	if err != nil {
		return nil, err
	}
	states := map[string]*State{}
	pairCount := 0
	sets := make([]uint64, len(space.servers))
	var choose func(cut []int32, server int, key []byte) bool
	choose = func(cut []int32, server int, key []byte) bool {
		if server == len(sets) {
			state := states[string(key)]
			if state == nil {
				state = &State{sets: slices.Clone(sets)}
				states[string(key)] = state
				space.States = append(space.States, state)
			}
			state.Cuts = append(state.Cuts, cut)
			pairCount++
			return pairCount <= limits.PairCount && len(states) <= limits.StateCount
		}
		for _, sets[server] = range permittedSets[server][cut[server]] {
			if !choose(cut, server+1, binary.AppendUvarint(key, sets[server])) {
				return false
			}
		}
		return true
	}
	key := make([]byte, 0, binary.MaxVarintLen64*len(sets))
	for _, cut := range cuts {
		if !choose(cut, 0, key) {
			return nil, ErrTooLarge
		}
	}
	return space, nil
}

func executeTrace(t *trace.Trace) (*Space, error) {
	space := &Space{trace: t, events: make([][]int32, len(t.Processes))}
	for _, described := range t.Servers {
		if !slices.Contains(GetModelNames(), described.Model) {
			return nil, fmt.Errorf("the reference does not implement the model %q", described.Model)
		}
		added := &server{Server: described, live: newMemoryDisk(), allocated: map[sectorAddress]*operation{}}
		added.finishSetup()
		space.servers = append(space.servers, added)
	}
	for index := range t.Setup {
		if err := space.servers[t.Setup[index].Process].executeCall(trace.None, &t.Setup[index]); err != nil {
			return nil, err
		}
	}
	for _, current := range space.servers {
		current.finishSetup()
	}
	for index := range t.Events {
		process := int(t.Events[index].Process)
		space.positions = append(space.positions, int32(len(space.events[process])))
		space.events[process] = append(space.events[process], int32(index))
		if process < len(space.servers) {
			if err := space.servers[process].executeCall(int32(index), &t.Events[index]); err != nil {
				return nil, err
			}
		}
	}
	return space, nil
}

// Contains reports whether cut contains an event.
func (s *Space) Contains(cut []int32, event int32) bool {
	return s.positions[event] < cut[s.trace.Events[event].Process]
}

// listCuts returns every set of events that is closed under happens-before. It adds the events in
// trace order, each to all the cuts that hold its predecessors.
func (s *Space) listCuts(limit int) ([][]int32, error) {
	cuts := [][]int32{make([]int32, len(s.events))}
	sends := map[int32]int32{}
	for index := range s.trace.Events {
		event := &s.trace.Events[index]
		if event.Op == trace.Send {
			sends[event.Message] = int32(index)
		}
		for _, cut := range cuts {
			if cut[event.Process] == s.positions[index] && (event.Op != trace.Receive || s.Contains(cut, sends[event.Message])) {
				extended := slices.Clone(cut)
				extended[event.Process]++
				cuts = append(cuts, extended)
			}
		}
		if len(cuts) > limit {
			return nil, ErrTooLarge
		}
	}
	return cuts, nil
}

// DescribeCrash returns the stored form of a state together with one of its cuts.
func (s *Space) DescribeCrash(state *State, cut []int32) report.Crash {
	crash := report.Crash{Cut: cut}
	for serverIndex, current := range s.servers {
		for index, candidate := range current.operations {
			if s.Contains(cut, candidate.event) && state.sets[serverIndex]&(1<<index) == 0 {
				crash.Lost = append(crash.Lost, report.LostRange{Event: candidate.event, First: candidate.index, Count: 1})
			}
		}
	}
	slices.SortStableFunc(crash.Lost, func(a, b report.LostRange) int { return int(a.Event - b.Event) })
	return crash
}
