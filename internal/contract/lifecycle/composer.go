package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/task"
)

// composeTrace puts the first crash and the recovery before the events of s.recorded, which it consumes.
func (s *secondTrace) composeTrace() *trace.Trace {
	t, first := s.recorded, s.runner.graph
	startEvents, useEvents := t.Setup, t.Events
	t.Setup, t.Events = nil, make([]trace.Event, 0, len(useEvents)+3*(len(s.recovery)+len(startEvents)+len(t.Processes)))
	c := composer{trace: t, operator: int32(len(t.Processes)), messageCount: int32(len(useEvents)), siteIndexes: map[trace.Site]int32{}}
	t.Processes = append(t.Processes, operatorName)

	crashed, isVolatile := s.runner.builder.Build(s.firstCrash), findVolatileServers(first, s.firstCrash, s.recovery)
	recovery := s.recovery
	if s.recovered != nil {
		crashed, recovery, isVolatile = s.recovered, nil, make([]bool, len(t.Servers))
	}
	for server := range t.Servers {
		switch {
		case s.scenario.StartsOnEmptyDisks:
		case isVolatile[server]:
			c.copyServerEvents(first, s.firstCrash, int32(server))
		default:
			t.Setup = crashed.AppendJoinedSetup(t.Setup, server, image.NewAllocationTest(first, s.firstCrash, int32(server)))
		}
	}
	recoverSite := recorder.GetFunctionSite(task.Program.Recover)
	s.beginEvent = c.addMark(beginLabel, recoverSite)
	active := c.operator
	for _, call := range recovery {
		c.addMessage(active, call.Event.Process)
		active = call.Event.Process
		c.addDiskCall(call.Event, call.Site)
	}
	c.addMessage(active, c.operator)
	c.addStart(startEvents)

	s.startedEvent = c.addMark(startedLabel, recoverSite)
	for process := range c.operator {
		c.addMessage(c.operator, process)
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Begin != trace.None {
			call.Begin, call.End = call.Begin+int32(len(t.Events)), call.End+int32(len(t.Events))
		}
	}
	t.Events = append(t.Events, useEvents...)
	return t
}

// findVolatileServers reports for each server whether a second crash can lose operations from before
// the first, and keep a change that recovery has derived from them. That needs a server which was only
// killed, and which recovery does not sync before its first change.
func findVolatileServers(graph *persistence.Graph, crash persistence.Set, recovery []recorder.DiskCall) []bool {
	isVolatile := slices.Repeat([]bool{true}, len(graph.Trace.Servers))
	for _, call := range recovery {
		if !call.Event.Op.IsSync() {
			break
		}
		isVolatile[call.Event.Process] = isVolatile[call.Event.Process] && call.Event.Op != trace.Syncfs
	}
	for server := range isVolatile {
		isVolatile[server] = isVolatile[server] && findUnsyncedEvent(graph, crash, int32(server)) != trace.None
	}
	return isVolatile
}

// findUnsyncedEvent returns the last event of server that crash keeps and no sync in its cut forces.
// It returns trace.None if there is none, or if the server has lost power.
func findUnsyncedEvent(graph *persistence.Graph, crash persistence.Set, server int32) int32 {
	unsynced, hasExecuted := int32(trace.None), newCutPredicate(graph, crash)
	for _, event := range graph.Order.GetEvents(server) {
		if !hasExecuted(event) {
			break
		}
		for node, end := graph.GetPersistNodes(event); node < end; node++ {
			if !crash.Contains(node) {
				return trace.None
			}
			if forcing := graph.GetForcingEvent(node); forcing == trace.None || !hasExecuted(forcing) {
				unsynced = event
			}
		}
	}
	return unsynced
}

// composer appends events to a second trace.
type composer struct {
	trace                  *trace.Trace
	operator, messageCount int32
	siteIndexes            map[trace.Site]int32
}

func (c *composer) getSiteIndex(site trace.Site) int32 {
	index, isKnown := c.siteIndexes[site]
	if !isKnown {
		index = int32(len(c.trace.Sites))
		c.siteIndexes[site], c.trace.Sites = index, append(c.trace.Sites, site)
	}
	return index
}

func (c *composer) addMessage(sender, receiver int32) {
	if sender == receiver {
		return
	}
	send := trace.Event{Op: trace.Send, Process: sender, Message: c.messageCount, Call: trace.None, Site: trace.None}
	receive := send
	receive.Op, receive.Process = trace.Receive, receiver
	c.trace.Events, c.messageCount = append(c.trace.Events, send, receive), c.messageCount+1
}

// addMark appends a mark of the operator, and returns its index.
func (c *composer) addMark(label string, site trace.Site) int32 {
	mark := trace.Event{Op: trace.Mark, Process: c.operator, Call: trace.None, Site: c.getSiteIndex(site), Name: label}
	c.trace.Events = append(c.trace.Events, mark)
	return int32(len(c.trace.Events) - 1)
}

func (c *composer) addDiskCall(event trace.Event, site trace.Site) {
	event.Call, event.Site = trace.None, c.getSiteIndex(site)
	c.trace.Events = append(c.trace.Events, event)
}

// copyServerEvents repeats the setup of a server in graph, and its disk calls in the cut of crash.
func (c *composer) copyServerEvents(graph *persistence.Graph, crash persistence.Set, server int32) {
	for _, event := range graph.Trace.Setup {
		if event.Call, event.Site = trace.None, trace.None; event.Process == server {
			c.trace.Setup = append(c.trace.Setup, event)
		}
	}
	events := graph.Order.GetEvents(server)
	for position, index := range events {
		event := graph.Trace.Events[index]
		if !event.Op.IsDiskCall() || !crash.Contains(graph.GetEventNode(index)) {
			continue
		}
		// The server's messages are not copied.
		concurrent := events[max(0, position-int(event.ConcurrentCount)):position]
		event.ConcurrentCount = 0
		for _, other := range concurrent {
			if graph.Trace.Events[other].Op.IsDiskCall() {
				event.ConcurrentCount++
			}
		}
		c.addDiskCall(event, getSite(graph.Trace, event.Site))
	}
	c.addMessage(server, c.operator)
}

func getSite(t *trace.Trace, index int32) trace.Site {
	if index == trace.None {
		return trace.Site{}
	}
	return t.Sites[index]
}

// addStart appends the disk calls with which the servers have started, concurrently.
func (c *composer) addStart(events []trace.Event) {
	for server := range int32(len(c.trace.Servers)) {
		c.addMessage(c.operator, server)
	}
	c.trace.Events = append(c.trace.Events, events...)
	for server := range int32(len(c.trace.Servers)) {
		c.addMessage(server, c.operator)
	}
}
