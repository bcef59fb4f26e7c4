package strace

import (
	"slices"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// A sync call covers only what has returned before it began, so a history holds it at that line. If other threads of
// its process make calls before it returns, it runs in a sync agent: a process with its own rank, which the caller joins.

// findConcurrentSyncs returns the sync calls during which another call of the same process begins or returns.
// calls must have been modelled once.
func findConcurrentSyncs(calls []*call) map[*call]bool {
	lines := map[*process][]int{}
	for _, c := range calls {
		if c.thread != nil {
			lines[c.thread.process] = append(lines[c.thread.process], c.entryLine, c.exitLine)
		}
	}
	for _, processLines := range lines {
		slices.Sort(processLines)
	}
	isConcurrent := map[*call]bool{}
	for _, c := range calls {
		if handlers[c.name].isSync && c.entryLine < c.exitLine {
			processLines := lines[c.thread.process]
			next, _ := slices.BinarySearch(processLines, c.entryLine+1)
			isConcurrent[c] = processLines[next] < c.exitLine
		}
	}
	return isConcurrent
}

// beginSync adds the calls that stand for the sync call c.
func (b *historyBuilder) beginSync(m *model, c *call) {
	caller := c.thread.process
	if b.isConcurrentSync[c] {
		agent := &process{program: caller.program}
		if last := len(b.idleAgents[caller]) - 1; last >= 0 {
			agent, b.idleAgents[caller] = b.idleAgents[caller][last], b.idleAgents[caller][:last]
		}
		agent.clock, agent.threadCount, b.agents[c] = slices.Clone(caller.clock), 1, agent
	}
	handlers[c.name].exit(m, c.thread, c)
}

// finishSync orders what the caller of c does next after c.
func (b *historyBuilder) finishSync(c *call) {
	if agent, caller := b.agents[c], c.thread.process; agent != nil {
		caller.clock.mergeClock(agent.clock)
		agent.threadCount, b.idleAgents[caller] = 0, append(b.idleAgents[caller], agent)
	}
}

// isSynchronousWrite reports whether the call after calls[index] is a sync_range of exactly its data.
func isSynchronousWrite(calls []sdktrace.HistoryCall, index int) bool {
	call, next := &calls[index], &calls[min(index+1, len(calls)-1)]
	return next.Name == "sync_range" && next.Rank == call.Rank && next.FileID == call.FileID &&
		next.Offset == call.Offset && next.Length == int64(len(call.Data))
}

// widenRangeSyncs replaces sync_range by fsync for the files that have only synchronous writes. The oracle of the
// file system then requires their durability too.
func widenRangeSyncs(calls []sdktrace.HistoryCall) {
	hasBufferedWrite := map[int]bool{}
	for index, call := range calls {
		if call.Name == "write" && !isSynchronousWrite(calls, index) {
			hasBufferedWrite[call.FileID] = true
		}
	}
	for index := range calls {
		if call := &calls[index]; call.Name == "sync_range" && !hasBufferedWrite[call.FileID] {
			call.Name, call.Offset, call.Length = "fsync", 0, 0
		}
	}
}
