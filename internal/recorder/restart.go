package recorder

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// StateLimit is the number of a server's crash states at one position up to which it restarts on all their images. Beyond
// that, the images lose everything unsynced, or lose, tear or keep one disk call.
const StateLimit = 1024

// serverHistory is the graph of one server's events. The other processes do not constrain its crash states.
type serverHistory struct {
	graph   *persistence.Graph
	builder *image.Builder
}

// projectServer returns the trace of one server up to the next job, in which marks replace the messages. For each
// position, isSeparated tells whether anything but a disk call of the server lies between it and the previous one.
func projectServer(t *trace.Trace, server int) (projected *trace.Trace, isSeparated []bool) {
	projected = &trace.Trace{Servers: t.Servers[server : server+1], Processes: t.Processes[server : server+1]}
	projectEvent := func(event trace.Event) trace.Event {
		if event.Process, event.Call, event.Site = 0, trace.None, trace.None; !event.Op.IsDiskCall() {
			event.Op = trace.Mark
		}
		return event
	}
	for _, event := range t.Setup {
		if int(event.Process) == server {
			projected.Setup = append(projected.Setup, projectEvent(event))
		}
	}
	hasOtherEvent := true
	for _, event := range t.Events {
		if event.IsFaultMark(trace.NextJob) {
			break
		}
		if int(event.Process) == server {
			projected.Events, isSeparated = append(projected.Events, projectEvent(event)), append(isSeparated, hasOtherEvent)
		}
		hasOtherEvent = int(event.Process) != server || !event.Op.IsDiskCall()
	}
	return projected, append(isSeparated, true)
}

// addRestarts omits a restart that no other process can tell from an earlier one: it has the same image, and only disk
// calls of the server lie between them. A kill comes first, because more crash states follow it.
func (l *FaultList) addRestarts(t *trace.Trace, server int) error {
	projected, isSeparated := projectServer(t, server)
	if len(projected.Events) == 0 {
		return nil
	}
	graph, err := persistence.Build(projected)
	if err != nil {
		return err
	}
	history := &serverHistory{graph, image.NewBuilder(graph)}
	isListed := map[digest.Hash]bool{}
	for position := range len(projected.Events) + 1 {
		if isSeparated[position] {
			clear(isListed)
		}
		states, isComplete := history.listStates(position)
		l.IsBounded = l.IsBounded || !isComplete
		for index, state := range states {
			hash, isKill := history.builder.Hash(state), index == 0
			if !isListed[hash] || isKill && !projected.Events[position-1].Op.IsSync() {
				crashed := &CrashImage{history: history, state: state, executed: states[0], IsKill: isKill}
				l.Faults = append(l.Faults, Fault{Kind: ServerRestart, Process: server, Position: position, Image: crashed})
			}
			isListed[hash] = true
		}
	}
	return nil
}

// addLostResponses adds the restarts after which a rank resends a request whose effect the others have already used.
func (l *FaultList) addLostResponses(t *trace.Trace) {
	eventCounts, sends := make([]int, len(t.Servers)), map[int32]Fault{}
	for _, event := range t.Events[:t.FindFaultMark(trace.NextJob)] {
		if server := int(event.Process); server < len(t.Servers) {
			if event.Op == trace.Send {
				sends[event.Message] = Fault{Kind: ServerRestart, Process: server, Position: eventCounts[server]}
			}
			eventCounts[server]++
		} else if fault, isResponse := sends[event.Message]; isResponse && event.Op == trace.Receive {
			l.Faults = append(l.Faults, fault)
		}
	}
}

// listStates returns the crash states of the cut with eventCount events. The first loses nothing.
func (h *serverHistory) listStates(eventCount int) (states []persistence.Set, isComplete bool) {
	cut := h.graph.NewClass()
	if eventCount > 0 {
		cut.Include(h.graph.GetEventNode(int32(eventCount - 1)))
	}
	if eventCount < len(h.graph.Trace.Events) {
		cut.Exclude(h.graph.GetEventNode(int32(eventCount)))
	}
	for state := range h.graph.EnumerateStatesOf(cut) {
		if states = append(states, slices.Clone(state)); len(states) > StateLimit {
			break
		}
	}
	if len(states) <= StateLimit {
		return states, true
	}
	return h.listStatesByCall(cut, states[0], eventCount), false
}

// listStatesByCall returns the states that StateLimit describes. executed is the state of cut that loses nothing.
func (h *serverHistory) listStatesByCall(cut *persistence.Class, executed persistence.Set, eventCount int) []persistence.Set {
	g, forced := h.graph, h.graph.NewSet()
	for node := range executed.GetNodes() {
		if cut.Contains(node) {
			forced.Add(node)
		}
	}
	states := []persistence.Set{executed, forced}
	for event := range int32(eventCount) {
		var unforced []persistence.Node
		for node, end := g.GetPersistNodes(event); node < end; node++ {
			if !forced.Contains(node) {
				unforced = append(unforced, node)
			}
		}
		if len(unforced) == 0 {
			continue
		}
		kept := addNodes(forced, unforced)
		g.CloseDownward(kept)
		states = append(states, kept, h.loseNodes(executed, unforced), h.loseNodes(executed, unforced[len(unforced)/2:]))
	}
	return states
}

func addNodes(set persistence.Set, nodes []persistence.Node) persistence.Set {
	set = slices.Clone(set)
	for _, node := range nodes {
		set.Add(node)
	}
	return set
}

// loseNodes returns state without nodes and all that they precede.
func (h *serverHistory) loseNodes(state persistence.Set, nodes []persistence.Node) persistence.Set {
	result := addNodes(h.graph.NewSet(), nodes)
	h.graph.CloseUpward(result)
	for index, word := range state {
		result[index] = word &^ result[index]
	}
	return result
}
