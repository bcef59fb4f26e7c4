package graph

import (
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/trace"
)

// encoder builds the trace of a Graph. Until the number of servers is known, the process of rank r is ^r.
type encoder struct {
	*history
	markerLayout
	events       []trace.Event
	messageCount int32
	edgeMessages map[[2]*change]int32
	markers      []marker
}

func newEncoder(h *history) *encoder {
	return &encoder{history: h, markerLayout: placeMarkers(h.changingCalls), edgeMessages: map[[2]*change]int32{}}
}

// marker is an event whose micro-operations stand for changes.
type marker struct {
	event   int32
	changes []*change
}

// markerData is the payload of the markers of sectors.
var markerData [16 << 20]byte

// addMarker adds the event for some of the first changes, which belong to one call, and returns their number.
func (e *encoder) addMarker(changes []*change) int {
	first, count, unique := changes[0], 1, strconv.Itoa(len(e.markers))
	event := trace.Event{Op: trace.Create, Process: first.server.index, Path: "/" + unique}
	switch marked := first.file; {
	case marked == nil:
	case first.kind != Data:
		event.Op, event.Path, event.Name, event.Data = trace.Setxattr, marked.path, strconv.Itoa(first.slot), []byte(unique)
	default:
		if event.Path = marked.path; !marked.hasSize { // A write beyond the size would make further micro-operations.
			event.Op, event.Offset, marked.hasSize = trace.Truncate, int64(marked.slotCount)*e.sectorSize, true
			e.addEvent(event)
		}
		for ; count < min(len(changes), len(markerData)/int(e.sectorSize)); count++ {
			if next := changes[count]; next.kind != Data || next.file != marked || next.slot != first.slot+count {
				break
			}
		}
		event.Op, event.Offset, event.Data = trace.Write, int64(first.slot)*e.sectorSize, markerData[:count*int(e.sectorSize)]
	}
	e.markers = append(e.markers, marker{e.addEvent(event), changes[:count]})
	e.events[len(e.events)-1].Call = first.call.index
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

func (e *encoder) encodeChanges(current *call) {
	for index := 0; index < len(current.changes); index++ {
		c := current.changes[index]
		server := c.server.index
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
		isLocal := func(later *change) bool { return later.server == c.server }
		remote := slices.DeleteFunc(slices.Clone(c.successors), isLocal)
		if c.signalsGroup || len(remote) > 0 {
			e.addEvent(trace.Event{Op: trace.Syncfs, Process: server})
		}
		for _, later := range remote {
			e.edgeMessages[[2]*change{c, later}] = e.addSend(server)
		}
		if c.signalsGroup {
			current.group.messages = append(current.group.messages, e.addSend(server))
		}
	}
}

// encodeForcing makes the rank of sync wait for the changes that sync forces.
func (e *encoder) encodeForcing(sync *call) {
	for _, group := range sync.forcedGroups {
		if local := group.localMarkers; local != nil {
			e.addEvent(trace.Event{Op: trace.Fsync, Process: local.server.index, Path: local.path})
			e.addReceive(^sync.Rank, e.addSend(local.server.index))
		}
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

func (e *encoder) encodeTrace(edges []Edge) *trace.Trace {
	recorded := e.recorded
	t := &trace.Trace{
		Calls: slices.Clone(recorded.Calls), Sites: recorded.Sites, Checksums: recorded.Checksums,
		System: recorded.System, Workload: recorded.Workload, HasMarkerServers: true,
	}
	e.encodeEvents(edges, t.Calls)
	if len(e.servers) == 0 {
		e.addServer(false) // Readers take the sector size from the first server.
	}
	for _, server := range e.servers {
		described := trace.Server{Name: strconv.Itoa(int(server.index)), Model: "unordered", SectorSize: int(e.sectorSize)}
		if server.isChain {
			described.Model = "ext4-journal"
		}
		t.Servers, t.Processes = append(t.Servers, described), append(t.Processes, described.Name)
	}
	for _, marked := range e.markerFiles {
		t.Setup = append(t.Setup, trace.Event{
			Op: trace.Create, Process: marked.server.index, Call: trace.None, Site: trace.None, Path: marked.path,
		})
	}
	t.Processes, t.Events = append(t.Processes, recorded.Processes[len(recorded.Servers):]...), e.events
	for index := range t.Events {
		if process := &t.Events[index].Process; *process < 0 {
			*process = int32(len(t.Servers)) + ^*process
		}
	}
	return t
}

// encodeEvents merges the events of the ranks with the markers, and updates the event indexes in calls.
func (e *encoder) encodeEvents(edges []Edge, calls []trace.Call) {
	recorded, pending := e.recorded, slices.DeleteFunc(slices.Clone(e.changingCalls), (*call).isSetup)
	barrierMessages, targets, incoming := map[int32]int32{}, map[int32][]int32{}, map[int32][]int32{}
	for _, edge := range edges {
		source, target := edge.getEvents(recorded)
		targets[source] = append(targets[source], target)
	}
	for time := range int32(len(recorded.Events)) {
		for ; len(pending) > 0 && pending[0].effectTime <= time; pending = pending[1:] {
			e.encodeChanges(pending[0])
		}
		if rank := recorded.Events[time].Process - int32(len(recorded.Servers)); rank >= 0 {
			for _, message := range incoming[time] {
				e.addReceive(^rank, message)
			}
			e.copyRankEvent(recorded.Events[time], ^rank, calls, barrierMessages)
			for _, target := range targets[time] {
				incoming[target] = append(incoming[target], e.addSend(^rank))
			}
		}
	}
}

// copyRankEvent omits the messages between ranks and servers.
func (e *encoder) copyRankEvent(event trace.Event, process int32, calls []trace.Call, messages map[int32]int32) {
	switch event.Op { //nolint:exhaustive // A rank makes no disk calls, and a mark is only copied.
	case trace.Send:
		if event.Call != trace.None && calls[event.Call].Name == "barrier" {
			messages[event.Message] = e.addSend(process)
		}
		return
	case trace.Receive:
		if message, isFromRank := messages[event.Message]; isFromRank {
			e.addReceive(process, message)
		}
		return
	case trace.CallBegin:
		if calls[event.Call].Name == "mark" { // Its syncs have returned before it, and it takes effect before its end.
			e.encodeForcing(&e.calls[event.Call])
		}
		calls[event.Call].Begin = int32(len(e.events))
	case trace.CallEnd:
		if calls[event.Call].Name != "mark" {
			e.encodeForcing(&e.calls[event.Call])
		}
		calls[event.Call].End = int32(len(e.events))
	}
	event.Process = process
	e.events = append(e.events, event)
}
