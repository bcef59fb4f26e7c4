package trace

import (
	"fmt"
	"math"
	"slices"
	"sort"
)

// MaxClockEntries limits the product of a trace's receives and indexed processes. An entry takes 4 bytes.
const MaxClockEntries = 1 << 28

// Order is the happens-before relation of a trace, stored as vector clocks. The events of one
// process share a clock until its next receive. All arguments are indexes into Trace.Events.
//
// The clocks cover only the first processes, which are indexed. Those include the servers and an end of each message, so every path
// from another process passes through one. Thousands of ranks that talk only to servers and to rank 0 then need no element.
type Order struct {
	indexedCount int
	events       []eventRecord
	clocks       []int32
	byProcess    [][]int32
	// successorOffsets has an index into clocks for each event, unless all processes are indexed. See GetFirstSuccessors.
	successorOffsets []int32
}

type eventRecord struct {
	process, position int32
	// clockOffset indexes Order.clocks.
	clockOffset int32
	// send is the matching Send of a Receive, and otherwise None.
	send int32
}

// fullIndexFactor is the ratio of all processes to the necessary ones up to which all are indexed, because a query on
// another one reads a whole clock.
const fullIndexFactor = 8

// BuildOrder computes the order. It returns an error if t.Events is not a linear extension of it.
func BuildOrder(t *Trace) (*Order, error) {
	sends, err := MatchMessages(t.Events)
	if err != nil {
		return nil, err
	}
	processCount, clockCount := len(t.Processes), 1
	order := &Order{indexedCount: max(1, len(t.Servers)), events: make([]eventRecord, len(sends)), byProcess: make([][]int32, processCount)}
	for index, send := range sends {
		process := t.Events[index].Process
		if process < 0 || int(process) >= processCount {
			return nil, fmt.Errorf("event %d: process %d is not below the process count %d", index, process, processCount)
		}
		if send != None {
			clockCount, order.indexedCount = clockCount+1, max(order.indexedCount, 1+int(min(process, order.events[send].process)))
		}
		order.events[index] = eventRecord{process: process, position: int32(len(order.byProcess[process])), send: send}
		order.byProcess[process] = append(order.byProcess[process], int32(index))
	}
	vectorCount := 2 * clockCount
	if processCount <= fullIndexFactor*order.indexedCount {
		order.indexedCount, vectorCount = processCount, clockCount
	}
	if clockCount*order.indexedCount > MaxClockEntries {
		return nil, fmt.Errorf("%d receives times %d processes exceeds the limit of %d", clockCount-1, order.indexedCount, MaxClockEntries)
	}
	order.clocks = make([]int32, 0, vectorCount*order.indexedCount)
	if order.addClocks(); order.indexedCount < processCount {
		order.addSuccessors()
	}
	return order, nil
}

func (o *Order) getVector(offset int32) []int32 {
	end := int(offset) + o.indexedCount
	return o.clocks[offset:end:end]
}

// appendVector stores a copy of vector, and returns its offset.
func (o *Order) appendVector(vector []int32) int32 {
	o.clocks = append(o.clocks, vector...)
	return int32(len(o.clocks) - len(vector))
}

func (o *Order) addClocks() {
	offsets := slices.Repeat([]int32{o.appendVector(slices.Repeat([]int32{None}, o.indexedCount))}, len(o.byProcess))
	for index := range o.events {
		record := &o.events[index]
		if record.send != None {
			offsets[record.process] = o.appendVector(o.getVector(offsets[record.process]))
			clock := o.getVector(offsets[record.process])
			for process, event := range o.GetIndexedClock(record.send) {
				clock[process] = max(clock[process], event)
			}
			if sender := int(o.events[record.send].process); sender < len(clock) {
				clock[sender] = max(clock[sender], record.send)
			}
		}
		record.clockOffset = offsets[record.process]
	}
}

// addSuccessors is addClocks for the reversed order.
func (o *Order) addSuccessors() {
	offsets := slices.Repeat([]int32{o.appendVector(slices.Repeat([]int32{math.MaxInt32}, o.indexedCount))}, len(o.byProcess))
	// Until the pass reaches a Send, its element holds its Receive, which cannot be event 0.
	o.successorOffsets = make([]int32, len(o.events))
	for index, record := range slices.Backward(o.events) {
		if receive := o.successorOffsets[index]; receive != 0 {
			offsets[record.process] = o.appendVector(o.getVector(offsets[record.process]))
			successors := o.getVector(offsets[record.process])
			for process, event := range o.GetFirstSuccessors(receive) {
				successors[process] = min(successors[process], event)
			}
			if receiver := int(o.events[receive].process); receiver < len(successors) {
				successors[receiver] = min(successors[receiver], receive)
			}
		}
		if o.successorOffsets[index] = offsets[record.process]; record.send != None {
			o.successorOffsets[record.send] = int32(index)
		}
	}
}

// HappensBefore reports whether a is b or happens before it.
func (o *Order) HappensBefore(a, b int32) bool {
	process, record := o.events[a].process, &o.events[b]
	switch {
	case process == record.process || a > b:
		return a <= b
	case int(process) < o.indexedCount:
		return a <= o.clocks[record.clockOffset+process]
	}
	clock := o.getVector(record.clockOffset)
	for indexed, successor := range o.GetFirstSuccessors(a) {
		if successor <= clock[indexed] || successor <= b && int32(indexed) == record.process {
			return true
		}
	}
	return false
}

// KeepEarliest reduces events, in place, to the ascending list of those that follow no other one.
func (o *Order) KeepEarliest(events []int32) []int32 {
	if len(events) < 2 {
		return events
	}
	firstEvents := slices.Repeat([]int32{math.MaxInt32}, len(o.byProcess))
	for _, event := range events {
		firstEvents[o.events[event].process] = min(firstEvents[o.events[event].process], event)
	}
	events = append(events[:0], slices.DeleteFunc(firstEvents, func(event int32) bool { return event == math.MaxInt32 })...)
	slices.Sort(events)
	// followers has the first event of each process that is known to be or follow a kept one.
	followers := slices.Repeat([]int32{math.MaxInt32}, len(o.byProcess))
	return slices.DeleteFunc(events, func(event int32) bool {
		process := o.events[event].process
		if followers[process] <= event {
			return true
		}
		for indexed, last := range o.GetIndexedClock(event) {
			if followers[indexed] <= last {
				return true
			}
		}
		if followers[process] = event; int(process) >= o.indexedCount {
			for indexed, successor := range o.GetFirstSuccessors(event) {
				followers[indexed] = min(followers[indexed], successor)
			}
		}
		return false
	})
}

// GetClock returns, for each other process, its last event that happens before event, or None.
// The element of event's own process is at most event. The caller must not modify the result. Each process that is not
// indexed takes a binary search.
func (o *Order) GetClock(event int32) []int32 {
	clock := o.GetIndexedClock(event)
	for _, events := range o.byProcess[o.indexedCount:] {
		clock = append(clock, None)
		if count := sort.Search(len(events), func(position int) bool { return !o.HappensBefore(events[position], event) }); count > 0 {
			clock[len(clock)-1] = events[count-1]
		}
	}
	return clock
}

// GetIndexedCount returns the number of indexed processes.
func (o *Order) GetIndexedCount() int { return o.indexedCount }

// GetIndexedClock returns, in constant time, the elements of GetClock for the indexed processes.
func (o *Order) GetIndexedClock(event int32) []int32 { return o.getVector(o.events[event].clockOffset) }

// GetFirstSuccessors returns, for each indexed process, its first event that event happens before, or math.MaxInt32. The process
// of event must not be indexed. The caller must not modify the result.
func (o *Order) GetFirstSuccessors(event int32) []int32 {
	return o.getVector(o.successorOffsets[event])
}

// GetEvents returns the events of a process in execution order. The caller must not modify them.
func (o *Order) GetEvents(process int32) []int32 { return o.byProcess[process] }

// GetPosition returns the index of event in GetEvents of its process.
func (o *Order) GetPosition(event int32) int32 { return o.events[event].position }

// GetPrevious returns the preceding event of the same process, or None.
func (o *Order) GetPrevious(event int32) int32 {
	record := o.events[event]
	if record.position == 0 {
		return None
	}
	return o.byProcess[record.process][record.position-1]
}

// GetSend returns the Send that event receives, or None if event is no Receive.
func (o *Order) GetSend(event int32) int32 { return o.events[event].send }
