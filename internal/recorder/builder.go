package recorder

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// traceBuilder appends events and calls to a trace.
type traceBuilder struct {
	trace Trace
	// isSetup keeps only disk calls, and sends them to Trace.Setup.
	isSetup bool
	// isDryRun only counts the events, in droppedEventCount.
	isDryRun          bool
	droppedEventCount int
	siteIndexes       map[Site]int32
	messageCount      int32
	payloadBytes      int64
	failedCalls       map[int32]bool
	// timedOutProcesses are the ranks whose errors are timeouts.
	timedOutProcesses []int32
	payloads          payloadPool
	// finders is indexed by server.
	finders []trace.SliceFinder
	// serverEventCounts, unless nil, counts the events of each server after the setup.
	serverEventCounts []int
}

func (b *traceBuilder) getSiteIndex(site Site) int32 {
	index, isKnown := b.siteIndexes[site]
	if !isKnown {
		index = int32(len(b.trace.Sites))
		b.siteIndexes[site] = index
		b.trace.Sites = append(b.trace.Sites, site)
	}
	return index
}

// addEvent appends an event that is not a disk call, and returns its index.
func (b *traceBuilder) addEvent(event trace.Event) int32 {
	if b.isSetup {
		return trace.None
	}
	event.Site = trace.None
	b.appendEvent(&b.trace.Events, &event)
	return int32(len(b.trace.Events) - 1)
}

// appendEvent doubles a full list. The built-in append would copy a long one five times over.
func (b *traceBuilder) appendEvent(list *[]trace.Event, event *trace.Event) {
	if b.isDryRun && !b.isSetup {
		b.droppedEventCount++
		return
	}
	if !b.isSetup && int(event.Process) < len(b.serverEventCounts) {
		b.serverEventCounts[event.Process]++
	}
	if len(*list) == cap(*list) {
		*list = append(make([]trace.Event, 0, 2*len(*list)+64), *list...)
	}
	*list = append(*list, *event)
}

// addSend returns the new message.
func (b *traceBuilder) addSend(process, call int32) int32 {
	b.messageCount++
	b.addEvent(trace.Event{Op: trace.Send, Process: process, Call: call, Message: b.messageCount - 1})
	return b.messageCount - 1
}

func (b *traceBuilder) addReceive(process, call, message int32) {
	b.addEvent(trace.Event{Op: trace.Receive, Process: process, Call: call, Message: message})
}

func (b *traceBuilder) addDiskEvents(server, call int32, events []diskEvent) {
	list := &b.trace.Events
	if b.isSetup {
		list = &b.trace.Setup
	}
	for _, event := range events {
		b.payloadBytes += int64(len(event.Data))
		if event.Op == trace.Write && !event.isRetained {
			event.Data = b.retainPayload(server, call, event.Data)
		}
		b.appendEvent(list, &trace.Event{
			Op: event.Op, Process: server, Call: call, Site: b.getSiteIndex(event.Site), Handle: event.handle,
			Path: event.Path, NewPath: event.NewPath, Name: event.Name, Offset: event.Offset, Length: event.Length, Data: event.Data,
		})
	}
}

// addConcurrentSyncs appends sync calls that began when the trace had begin events.
func (b *traceBuilder) addConcurrentSyncs(server, call int32, events []diskEvent, begin int) {
	end := len(b.trace.Events)
	b.addDiskEvents(server, call, events)
	var concurrentCount int32
	for index := begin; index < len(b.trace.Events); index++ {
		if event := &b.trace.Events[index]; event.Process == server {
			if index >= end {
				event.ConcurrentCount = concurrentCount
			}
			concurrentCount++
		}
	}
}

// checkLimits stops a program that never ends, or whose trace could not be read.
func (b *traceBuilder) checkLimits() error {
	if max(len(b.trace.Setup), len(b.trace.Events), len(b.trace.Calls), int(b.messageCount), b.droppedEventCount) > trace.MaxEventCount {
		return rankError{fmt.Errorf("the recording exceeds the limit of %d events", trace.MaxEventCount)}
	}
	if b.payloadBytes > trace.MaxPayloadBytes {
		return rankError{fmt.Errorf("the recording exceeds the limit of %d bytes written", int64(trace.MaxPayloadBytes))}
	}
	return nil
}

// isRemovedEvent reports whether event is a boundary of a failed call, or the error of a timeout.
func (b *traceBuilder) isRemovedEvent(event *trace.Event) bool {
	return (event.Op == trace.CallBegin || event.Op == trace.CallEnd) && b.failedCalls[event.Call] ||
		event.IsRankError() && slices.Contains(b.timedOutProcesses, event.Process)
}

// removeFailedCalls deletes the failed calls, and gives their events and children to their parents.
func (b *traceBuilder) removeFailedCalls() {
	if len(b.failedCalls) == 0 && len(b.timedOutProcesses) == 0 {
		return
	}
	t := &b.trace
	newIndexes := map[int32]int32{trace.None: trace.None}
	var calls []Call
	for index, call := range t.Calls {
		call.Parent = newIndexes[call.Parent]
		newIndexes[int32(index)] = call.Parent
		if !b.failedCalls[int32(index)] {
			newIndexes[int32(index)] = int32(len(calls))
			calls = append(calls, call)
		}
	}
	for index := range t.Setup {
		t.Setup[index].Call = newIndexes[t.Setup[index].Call]
	}
	events := t.Events[:0]
	for _, event := range t.Events {
		if b.isRemovedEvent(&event) {
			continue
		}
		event.Call = newIndexes[event.Call]
		switch event.Op {
		case trace.CallBegin:
			calls[event.Call].Begin = int32(len(events))
		case trace.CallEnd:
			calls[event.Call].End = int32(len(events))
		}
		events = append(events, event)
	}
	t.Calls, t.Events, b.failedCalls = calls, events, nil
}
