package recorder

import "lakemoor.example/crashcut/sdk/trace"

// historyReplay runs the calls of a history one at a time, in their observed order. Only the waits that the
// program has made become messages, so a cut can still hold a later call without an earlier one.
type historyReplay struct {
	history *trace.History
	// successors is the inverse of the calls' Predecessors, and messages holds what has been sent to each call.
	successors [][]int
	messages   [][]int32
	nextIndex  int
	// waitingRanks is indexed by the call for whose turn a rank waits.
	waitingRanks map[int]*tracedRank
}

// NewHistoryRun returns the Job.Run of a job with history.RankCount ranks, for one recording. newExecutor
// returns the function that makes the calls of one rank.
func NewHistoryRun(history *trace.History, newExecutor func(Rank) func(*trace.HistoryCall) error) func(Rank) error {
	replay := &historyReplay{
		history: history, successors: history.ListSuccessors(), messages: make([][]int32, len(history.Calls)),
		waitingRanks: map[int]*tracedRank{},
	}
	return func(rank Rank) error {
		execute := newExecutor(rank)
		for index := range history.Calls {
			if history.Calls[index].Rank != rank.GetIndex() {
				continue
			}
			if err := replay.runCall(rank.(*tracedRank), index, execute); err != nil {
				return err
			}
		}
		return nil
	}
}

func (h *historyReplay) runCall(rank *tracedRank, index int, execute func(*trace.HistoryCall) error) error {
	r := rank.recorder
	if h.nextIndex != index {
		h.waitingRanks[index] = rank
		if err := rank.suspendExecution(); err != nil {
			return err
		}
	}
	for _, message := range h.messages[index] {
		r.addReceive(rank.process, trace.None, message)
	}
	if err := execute(&h.history.Calls[index]); err != nil {
		return err
	}
	for _, successor := range h.successors[index] {
		h.messages[successor] = append(h.messages[successor], r.addSend(rank.process, trace.None))
	}
	h.nextIndex++
	if next := h.waitingRanks[h.nextIndex]; next != nil {
		delete(h.waitingRanks, h.nextIndex)
		r.clock.scheduleDelivery(0, next.resumeExecution)
	}
	return nil
}
