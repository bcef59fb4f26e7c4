package trace

import "fmt"

// MaxClockEntries limits the product of a trace's receives and processes. An entry takes 4 bytes.
const MaxClockEntries = 1 << 28

// Order is the happens-before relation of a trace, stored as vector clocks. The events of one
// process share a clock until its next receive. All arguments are indexes into Trace.Events.
type Order struct {
	processCount int
	events       []eventRecord
	clocks       []int32
	byProcess    [][]int32
}

type eventRecord struct {
	process, position int32
	// clockOffset indexes Order.clocks.
	clockOffset int32
	// send is the matching Send of a Receive, and otherwise None.
	send int32
}

// BuildOrder computes the order. It returns an error if t.Events is not a linear extension of it.
func BuildOrder(t *Trace) (*Order, error) {
	sends, err := MatchMessages(t.Events)
	if err != nil {
		return nil, err
	}
	processCount, clockCount := len(t.Processes), 1
	for _, send := range sends {
		if send != None {
			clockCount++
		}
	}
	if clockCount*processCount > MaxClockEntries {
		return nil, fmt.Errorf("%d receives times %d processes exceeds the limit of %d", clockCount-1, processCount, MaxClockEntries)
	}
	order := &Order{
		processCount: processCount,
		events:       make([]eventRecord, len(t.Events)),
		clocks:       make([]int32, processCount, clockCount*processCount),
		byProcess:    make([][]int32, processCount),
	}
	for process := range order.clocks {
		order.clocks[process] = None
	}
	clockOffsets := make([]int32, processCount)
	for index, send := range sends {
		process := t.Events[index].Process
		if process < 0 || int(process) >= processCount {
			return nil, fmt.Errorf("event %d: process %d is not below the process count %d", index, process, processCount)
		}
		if send != None {
			clockOffsets[process] = order.appendClock(clockOffsets[process], send)
		}
		order.events[index] = eventRecord{process, int32(len(order.byProcess[process])), clockOffsets[process], send}
		order.byProcess[process] = append(order.byProcess[process], int32(index))
	}
	return order, nil
}

// appendClock stores the join of the clock at offset and that of send, and returns its offset.
func (o *Order) appendClock(offset, send int32) int32 {
	start := len(o.clocks)
	o.clocks = append(o.clocks, o.clocks[offset:int(offset)+o.processCount]...)
	clock := o.clocks[start:]
	for process, event := range o.GetClock(send) {
		clock[process] = max(clock[process], event)
	}
	sender := o.events[send].process
	clock[sender] = max(clock[sender], send)
	return int32(start)
}

// HappensBefore reports whether a is b or happens before it.
func (o *Order) HappensBefore(a, b int32) bool {
	process, record := o.events[a].process, &o.events[b]
	if process == record.process {
		return a <= b
	}
	return a <= o.clocks[record.clockOffset+process]
}

// GetClock returns, for each other process, its last event that happens before event, or None.
// The element of event's own process is at most event. The caller must not modify the result.
func (o *Order) GetClock(event int32) []int32 {
	offset := int(o.events[event].clockOffset)
	return o.clocks[offset : offset+o.processCount : offset+o.processCount]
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
