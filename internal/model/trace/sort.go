package trace

import "errors"

// ErrCycle is the cause of an *EventError about a receive that happens before its own send.
var ErrCycle = errors.New("the messages are cyclic: this receive happens before its own send")

// ErrUnmatched is the cause of an *EventError about a receive without a send.
var ErrUnmatched = errors.New("the message is unmatched: it is received but never sent")

// SortEvents returns the indexes of events in a linear extension of happens-before. The events of
// each process must be in execution order. It only delays events that wait for a send, so it keeps
// an order that is valid already.
func SortEvents(events []Event) ([]int32, error) {
	sorter := eventSorter{
		events: events, order: make([]int32, 0, len(events)),
		queues: map[int32][]int32{}, isSent: map[int32]bool{}, receivers: map[int32][]int32{},
	}
	for index := range events {
		process := events[index].Process
		sorter.queues[process] = append(sorter.queues[process], int32(index))
		if len(sorter.queues[process]) == 1 {
			sorter.drainQueues(process)
		}
	}
	if len(sorter.order) < len(events) {
		return nil, sorter.findBlockedReceive()
	}
	return sorter.order, nil
}

type eventSorter struct {
	events []Event
	order  []int32
	// queues holds the delayed events of each process, which start with a receive.
	queues map[int32][]int32
	isSent map[int32]bool
	// receivers maps a message to the processes that wait for it.
	receivers map[int32][]int32
}

// drainQueues emits the events of process up to a receive without a send, and all that they unblock.
func (s *eventSorter) drainQueues(process int32) {
	for ready := []int32{process}; len(ready) > 0; ready = ready[1:] {
		queue := s.queues[ready[0]]
		for ; len(queue) > 0; queue = queue[1:] {
			event := &s.events[queue[0]]
			if event.Op == Receive && !s.isSent[event.Message] {
				s.receivers[event.Message] = append(s.receivers[event.Message], event.Process)
				break
			}
			if event.Op == Send {
				s.isSent[event.Message] = true
				ready = append(ready, s.receivers[event.Message]...)
				delete(s.receivers, event.Message)
			}
			s.order = append(s.order, queue[0])
		}
		s.queues[ready[0]] = queue
	}
}

// findBlockedReceive follows the wait-for edges from the first delayed event to their cause.
func (s *eventSorter) findBlockedReceive() error {
	senders, index := map[int32]int32{}, int32(len(s.events))
	for process, queue := range s.queues {
		for _, delayed := range queue {
			index = min(index, delayed)
			if event := &s.events[delayed]; event.Op == Send {
				senders[event.Message] = process
			}
		}
	}
	for isVisited := map[int32]bool{}; !isVisited[index]; {
		isVisited[index] = true
		sender, exists := senders[s.events[index].Message]
		if !exists {
			return &EventError{Index: int(index), Err: ErrUnmatched}
		}
		index = s.queues[sender][0]
	}
	return &EventError{Index: int(index), Err: ErrCycle}
}
