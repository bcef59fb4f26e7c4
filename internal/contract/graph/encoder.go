package graph

import (
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/trace"
)

// markerServer holds changes of one rank: either a chain, or unordered changes of one group. The cost of a graph grows
// with its servers, so the rank reuses one after its changes are forced.
type markerServer struct {
	index   int32
	isChain bool
	last    *change
	// markedLength is the size of its file at sectorMarkerPath.
	markedLength int64
}

// encoder builds the trace of a Graph. Until the number of servers is known, the process of rank r is ^r.
type encoder struct {
	*history
	events       []trace.Event
	messageCount int32
	servers      []*markerServer
	rankServers  map[int32][]*markerServer
	edgeMessages map[[2]*change]int32
	markers      []marker
}

// marker is an event whose micro-operations stand for changes.
type marker struct {
	event   int32
	changes []*change
}

// sectorMarkerPath is the file of a server of which one write marks many unordered changes.
const sectorMarkerPath = "/sectors"

// addMarker adds the event for some of the first changes, which belong to one call, and returns their number.
func (e *encoder) addMarker(changes []*change) int {
	server, data, count := e.servers[changes[0].server], changes[0].call.Data, 1
	for !server.isChain && count < min(len(changes), len(data)/int(e.sectorSize)) && changes[count].server == changes[0].server {
		count++
	}
	event := trace.Event{Op: trace.Create, Process: server.index, Path: "/" + strconv.Itoa(len(e.markers))}
	if length := int64(count) * e.sectorSize; count > 1 {
		event.Op, event.Path, event.Offset, event.Data = trace.Write, sectorMarkerPath, server.markedLength, data[:length]
		server.markedLength += length
	}
	e.markers = append(e.markers, marker{e.addEvent(event), changes[:count]})
	return count
}

func (e *encoder) addEvent(event trace.Event) int32 {
	event.Call, event.Site = trace.None, trace.None
	e.events = append(e.events, event)
	return int32(len(e.events) - 1)
}

func (e *encoder) addSend(process int32) (message int32) {
	e.addEvent(trace.Event{Op: trace.Send, Process: process, Message: e.messageCount})
	e.messageCount++
	return e.messageCount - 1
}

func (e *encoder) addReceive(process, message int32) {
	e.addEvent(trace.Event{Op: trace.Receive, Process: process, Message: message})
}

func (e *encoder) addServer(isChain bool) *markerServer {
	e.servers = append(e.servers, &markerServer{index: int32(len(e.servers)), isChain: isChain})
	return e.servers[len(e.servers)-1]
}

// assignServer sets c.server, and makes c the last change of its group there.
func (e *encoder) assignServer(c *change) {
	servers, isChain := e.rankServers[c.call.Rank], len(c.predecessors)+len(c.successors) > 0
	index := slices.IndexFunc(servers, func(server *markerServer) bool {
		return !isChain && !server.isChain && server.last.group == c.group || slices.Contains(c.predecessors, server.last)
	})
	if index < 0 {
		index = slices.IndexFunc(servers, func(server *markerServer) bool {
			return server.isChain == isChain && server.last.group.isForcedBefore(c.call)
		})
	}
	if index < 0 {
		index, servers = len(servers), append(servers, e.addServer(isChain))
		e.rankServers[c.call.Rank] = servers
	}
	server := servers[index]
	if server.last != nil && server.last.group == c.group {
		server.last.signalsGroup = false
	}
	server.last, c.server, c.signalsGroup = c, int(server.index), c.group != nil
}

func (e *encoder) encodeChanges(current *call) {
	for index := 0; index < len(current.changes); index++ {
		c := current.changes[index]
		server := int32(c.server)
		if index == 0 || current.changes[index-1].server != c.server {
			e.addReceive(server, e.addSend(^current.Rank))
		}
		for _, earlier := range c.predecessors {
			if earlier.server != c.server {
				e.addReceive(server, e.edgeMessages[[2]*change{earlier, c}])
			}
		}
		index += e.addMarker(current.changes[index:]) - 1
		c = current.changes[index]
		remote := slices.DeleteFunc(slices.Clone(c.successors), func(later *change) bool { return later.server == c.server })
		if c.signalsGroup || len(remote) > 0 {
			e.addEvent(trace.Event{Op: trace.Syncfs, Process: server})
		}
		for _, later := range remote {
			e.edgeMessages[[2]*change{c, later}] = e.addSend(server)
		}
		if c.signalsGroup {
			c.group.messages = append(c.group.messages, e.addSend(server))
		}
	}
}

// encodeForcing makes the rank of sync wait for the changes that sync forces.
func (e *encoder) encodeForcing(sync *call) {
	for _, group := range sync.forcedGroups {
		if len(group.syncs) > 1 && !group.isRelayed { // A relay replaces n×m messages by n+m.
			relay, messages := e.addServer(false).index, group.messages
			group.messages, group.isRelayed = nil, true
			for _, message := range messages {
				e.addReceive(relay, message)
			}
			for range group.syncs {
				group.messages = append(group.messages, e.addSend(relay))
			}
		}
		messages := group.messages
		if group.isRelayed {
			messages, group.messages = messages[:1], messages[1:]
		}
		for _, message := range messages {
			e.addReceive(^sync.Rank, message)
		}
	}
}

// encodeTrace returns nil if separate sectors exceed maximumServersPerRank.
func (e *encoder) encodeTrace(order []Edge) *trace.Trace {
	pending, recorded := e.sortCalls(), e.recorded
	pending = slices.DeleteFunc(pending, func(c *call) bool { return c.isSetup() || len(c.changes) == 0 })
	for _, current := range pending {
		for _, c := range current.changes {
			if e.assignServer(c); len(e.rankServers[current.Rank]) > maximumServersPerRank && !e.mergesSectors {
				return nil
			}
		}
	}
	if len(e.servers) == 0 {
		e.addServer(false) // Readers take the sector size from the first server.
	}
	t := &trace.Trace{Calls: slices.Clone(recorded.Calls), Sites: recorded.Sites, System: recorded.System, Workload: recorded.Workload}
	t.Checksums = recorded.Checksums
	barrierMessages, laterEnds, orderMessages := map[int32]int32{}, map[int32][]int32{}, map[int32][]int32{}
	for _, edge := range order {
		source, target := edge.getEvents(recorded)
		laterEnds[source] = append(laterEnds[source], target)
	}
	for index := range recorded.Events {
		for ; len(pending) > 0 && pending[0].getEffectTime() <= int32(index); pending = pending[1:] {
			e.encodeChanges(pending[0])
		}
		if rank := recorded.Events[index].Process - int32(len(recorded.Servers)); rank >= 0 {
			for _, message := range orderMessages[int32(index)] {
				e.addReceive(^rank, message)
			}
			e.copyRankEvent(recorded.Events[index], ^rank, t.Calls, barrierMessages)
			for _, end := range laterEnds[int32(index)] {
				orderMessages[end] = append(orderMessages[end], e.addSend(^rank))
			}
		}
	}
	for _, server := range e.servers {
		described := trace.Server{Name: strconv.Itoa(int(server.index)), Model: "unordered", SectorSize: int(e.sectorSize)}
		if server.isChain {
			described.Model = "ext4-journal"
		}
		if server.markedLength > 0 {
			event := trace.Event{Op: trace.Create, Process: server.index, Call: trace.None, Site: trace.None, Path: sectorMarkerPath}
			t.Setup = append(t.Setup, event)
			event.Op, event.Offset = trace.Truncate, server.markedLength
			t.Setup = append(t.Setup, event)
		}
		t.Servers, t.Processes = append(t.Servers, described), append(t.Processes, described.Name)
	}
	t.Processes, t.Events = append(t.Processes, recorded.Processes[len(recorded.Servers):]...), e.events
	for index := range t.Events {
		if process := &t.Events[index].Process; *process < 0 {
			*process = int32(len(t.Servers)) + ^*process
		}
	}
	return t
}

// copyRankEvent omits the messages between ranks and servers, and updates the event indexes in calls.
func (e *encoder) copyRankEvent(event trace.Event, process int32, calls []trace.Call, barrierMessages map[int32]int32) {
	switch event.Op { //nolint:exhaustive // A rank makes no disk calls, and a mark is only copied.
	case trace.Send:
		if event.Call != trace.None && calls[event.Call].Name == "barrier" {
			barrierMessages[event.Message] = e.addSend(process)
		}
		return
	case trace.Receive:
		if message, isFromRank := barrierMessages[event.Message]; isFromRank {
			e.addReceive(process, message)
		}
		return
	case trace.CallBegin:
		calls[event.Call].Begin = int32(len(e.events))
	case trace.CallEnd:
		e.encodeForcing(&e.calls[event.Call])
		calls[event.Call].End = int32(len(e.events))
	}
	event.Process = process
	e.events = append(e.events, event)
}
